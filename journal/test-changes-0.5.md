# Released tests that changed after 0.4.0

Most entries name the tests that their change replaced. This one has the others.

| Test | Change |
|---|---|
| `TestReadmeListsExactlyTheOpenBugsWithTheirTests` | Now `TestKnownIssuesPageListsExactlyTheOpenBugsWithTheirTests`, since the table moved. It also fails if its pattern matches no row. |

## Independent review

A model that wrote none of these changes compared each released test with its replacement.

| Change | Verdict |
|---|---|
| [Halts](bug-restart-accepts-loss.md) | As strict or stricter on safety, with the same timeouts. Where a restart served, the tests now require a halt and then service after the acceptance. Two no longer require service on a complete copy without the command, which is that design's stated cost. |
| [State files](bug-agent-serves-without-state-file.md) | Stricter. The corrupt and the foreign file moved to a test that requires their refusal. |
| [`--discard-writes`](bug-bootstrap-discards-saved-data.md) | As strict. Tests of other refusals pass the flag, so the new refusal cannot hide theirs. The audit passes it after a demotion too, so it checks the writes but not the need for the flag. |
| [Import](bug-retry-after-import-without-horizon.md) | Stricter: two expected failures must pass, the ID is 9 instead of 5 minutes ahead, and one's own file may take 1 s instead of 1 minute. The two removed tests covered only deleted code. |
| Outside stores | No assertion changed. The fake etcd member now serves metrics. |
| [Undo](remove-undo.md) | The removed tests were judged by their names and by the removed code, which only the command used. The test of `accept-loss` in their file was kept. The audit and the test of table replacement are stricter. |
| [Board](bug-board-refused-removal-forgotten.md) | As strict: a 409 became the requirement that the card exists and the member is gone. One case had been lost, since an injected unknown outcome now applies to the record instead of the removal. `TestPostCommitsAfterARemovalThatCommittedWithAnUnknownOutcome` restores it. |

## With the recovery decision

Four tests moved to `storage/recovery` and `storage/rollback` under their names. One expected message now says "1, 3 or 5" replicas.
The test of a stalled birth-time file no longer skips on a file system without birth times.
