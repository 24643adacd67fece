# Bug 282: a private service's standby never took over after a lapse

**Found by** a model tester, as a lead. A model confirmed it in simulation only.

**How it showed.** A standby that started over 13 minutes after the last publish was `REJECTED` with the current list, also if that publish was its own.

**Cause.** Only a record within the retention confirmed a standby's list. That rule of [bug 38](38-private-service-gains-readers.md) predates the retirements, which keep a private service's last record.

**Fix.** A retirement confirms the list too. A standby that finds no record at all still waits.

**Test.** `UnknownReadersTest.standbyThatStartsAfterALapsePublishesTheLastList`.

**Cost.** If the replicas have lost the last record but show an earlier retirement, a standby that missed a removal publishes its list, as a primary does.
