# Bug 13: one flipped bit blocked the other floodfills' catch-up

**Found by** a model tester, on router processes.

**How it showed.** One bit of a stored version flipped on one floodfill. After a restart the intact floodfills never caught up, for any
key, and the service's valid publishes were `REJECTED` as forged.

**Cause.** `RecordStore` parsed its rows at the start but did not verify them. The false version outranked every real one, and each peer
that fetched it failed its whole session.

**Fix.** The start verifies each row's body hash and signature. A row that fails counts as a damaged disk, as one that does not parse
already did, so the floodfill catches up before it answers. No signature covers a row's routing key, so a peer now skips an authentic record
under a wrong key and goes on with the session. The sender does not count as a source for that key.

**Tests.** `FloodfillTest.recordWithAFlippedBitCountsAsALostDisk` and `rowWithADamagedRoutingKeyBlocksNoCatchUpOfOtherKeys`.

**Cost.** One signature check per stored record at each start.

**Rejected without a trial.** A checksum per row would be faster, but changes the format and does not cover existing rows. Deleting rows
under a wrong key at the start would erase a floodfill's records after a mistaken edit of `rotation_period`.
