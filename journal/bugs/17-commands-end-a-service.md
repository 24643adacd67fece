# Bug 17: ordinary commands took a service down or replaced it

**Found by** a model tester, on router processes.

| How it showed | Cause | Fix |
|---|---|---|
| `service withdraw` on a standby hid the primary's record until its next renewal. | The registry ignored the role. | It is `REJECTED` and changes nothing, unless the standby has saved a record, or been the primary, since it last found another host's. |
| A standby that got a renewed key without `--standby` became a second primary. | An omitted role meant primary. | An update keeps the role. `--no-standby` and `"standby": false` promote. |
| A registration with `@40s` ended after 40 s. | The command converted the duration once. | `EntryPoint` has a lifetime, which each publish resolves. The host republishes before a standby would take over. |

**Tests.** `ServiceRegistryTest`: `waitingStandbyDoesNotWithdrawTheRecordOfTheActiveHost`, `updateKeepsTheRoleUnlessItNamesOne` and
`lifetimeOfAnEntryPointOutlastsARestart`. `ServiceLapseTest.entryPointWithALifetimeIsRenewedBeforeAStandbyTakesOver`, and `CommandsIT.standbyKeepsItsRoleUntilItIsPromoted`.

**Cost.** A script that promoted a standby by omitting the role must name it. One that registers `@40s` again and again as a heartbeat must give a time, or the entry point outlives it.
A short lifetime means more publishes. Such a registration's row has a new format.
