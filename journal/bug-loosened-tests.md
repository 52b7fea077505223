# Tests that were loosened for 0.5.0, or cannot fail

State: open.

Found by a model reviewing the changes to tests between 0.4.0 and 0.5.0. It ran the former versions where the table gives a count.

| Test | Change | What it no longer shows |
|---|---|---|
| `TestSaturatedNodeOfSmallClientsRefusesOnlyItsExcess` | c35acdd4 moved its window from seconds 4 to 8 to seconds 7 to 10. | With the former window, `hot_key` failed 3 of 3 runs of 0.5.0: twice by a p90 of 215 and 241 ms on other nodes, against 150. [Its flakiness is fixed](bug-throttle-refuses-nearly-all.md), but the window is not restored. |
| `TestRefusalOfAShortTimeoutDoesNotRefuseLongerOnes` | d665d4aa shortened it from 5 s to 1 s. | At 5 s it failed 22 of 300 runs. Waiting calls start in random order, so one can lose every draw, and then starts the shedding for others. |
| `TestSlowUploadsOfManyConnectionsLeaveCapacityForOthers` | b3153d03 made it wait for the fault to end. | [The refusals meanwhile](bug-slow-uploads-refuse-other-calls.md), which have an expected failure again. |
| `TestRebuildEndsOnALinkThatIsSlowerThanTheWrites` | Since 923faeb7, one installed round satisfies it. | The replica does not vote until the writes slow down. |
| `TestRollingUpgrade` | Eased by e53fa73d, 3f5a45d2 and a8092812, after 3,754 of 8,995 and 46 of 4,473 calls had failed. | The host was blamed without a control. An upgrade of 400 machines then failed 19%. |
| `TestBacklogOfAFailoverMovesNoLeader` | 8998089d permitted two moves. | Nothing: its first form is back. |
| `TestLeadersLeaveANodeWithLossyLinksOnlyIfOthersAreBetter` | 0c5c9546 raised its stalls from 13 to 34% of the time, and doubled its limit. | Periodic stalls between heartbeats stay undetected. |
| `TestBurstIsNotRefused` | 246ac759 gave it virtual time, after one refusal with the race detector. | A backlog of CPU work. That refusal was never explained. |
| The oracle of the profile `references` | It accepts any later key once a closure has followed an index. | Two of the six reports that led to this [were never traced](review-of-backups-and-references.md). |

These checks can pass without checking their subject:

- The tests of asynchronous log writes and of copied directories skip if the kernel or `TMPDIR` lacks support. No variable makes CI require them.
- `TestTypeScriptExportWithARetiredElementIsAccepted` runs no TypeScript, and `TestOldAgentThatHaltedOnAFinalizedLeaseCanBeUpgraded` no old agent. Neither can notice a fix there.
- Five expected failures accept any error, in `wideread_test.go`, `limits_test.go`, `overwrite_test.go` and `slow_writer_test.go` of the simulation, and in `lease/acceptance_test.go`. That of `lossy_update_test.go` has no lower bound.

The command in `docs/security.md` named a test that had been renamed, so it ran none in one package. That is corrected. No other fix has been tried yet.

**Test.** None shows this, since it is a property of the tests.
