# Bug 163: A restored online backup can lose a registration without a report

Found by a model tester, on unchanged router processes.

## Promise

A restored `state.db` that has lost a registration creates `services.lost` (`docs/configuration.md`).

## Steps

1. Register services, while SQLite's online backup copies `state.db` repeatedly.
2. Choose a copy that has the last call's change count but not its registration. The call was `SAVED`.
3. Stop the host, restore only that copy, and start it.

## Result

The host is healthy, and the service is `NOT_FOUND`. This showed in 3 of 3 runs, and on 0f8ccf8b. With fsyncs of 200 ms, 2 of 12 registrations had
such a state. The backup must fall between two commits of the last change. By the code, a withdrawal is undone in the same way. It is a variant of bug 16.

Control: a copy from before the call makes the host unhealthy.

## Cause

`RollbackDetector` submits the count before the change, and the writer may commit the count alone. `RouterOptions` writes its count last for this reason.

## Test

`CommitBoundaryTest.registrationSharesItsTransactionWithTheChangeCount`.

## Fix

A change and its count share one transaction. In 120 registrations, no backup had the count alone.

## Cost

The writer waits while both writes are queued. That was not measured.
