# Review of the safety fixes of 0.5.0

A model that wrote none of the fixes compared each argument with its code, and followed the manual on real processes.
Each case ran once unless a count is given, on four shared cores. [test-changes-0.5.md](test-changes-0.5.md) has the review of the changed tests.

## Findings

| Finding | Effect | State |
|---|---|---|
| [The acceptance reads every lease once per shard](bug-acceptance-overloads-store.md) | The command failed with 2,000 shards | Fixed |
| [The offline export misses a later quorum](bug-offline-export-misses-later-quorum.md) | An incomplete export with exit code 0 | Fixed |
| [The board loses a removal's record](bug-board-removal-record-lost.md), in two ways | A leak, in the example | Fixed |
| [A missing shard cannot be accepted](bug-missing-shard-cannot-be-accepted.md) | An outage until a restore | Open; the manual was wrong |

## Halts and state files

The six rules of [the argument](bug-restart-accepts-loss.md) match the code. These ran on PostgreSQL 18, and none served lost state before an acceptance.

| Case | Result |
|---|---|
| The command is killed, and then an agent: 6 times, with 6 and 600 shards | Halted until a repetition. Once it had already finished. |
| The executing agent is killed between the requests: 3 times, with 1,000 shards and five agents | Halted until a repetition that names it. A second loss halted again. |
| One of two servers is restored during the command: 4 times, at first beside one writer | Accepted with the first loss once, and halted again three times |
| A named agent is paused across the command | It restarts its node, and a later removal stays. |
| Two commands at once | Both succeed. |
| `jubilee up` on a halted cluster | It waits, names the command, and becomes ready after it. |
| The state directory is replaced by a file during a halt | That agent stays halted until the directory returns. If it is the executing one, the command fails. |
| The state directories are full | No commit, and a start fails. The loss is detected once there is space. |
| `--external-agents`, after `accept-loss 1 2` on the storage nodes | As documented |
| 32 callers and their coordinator keep running across the loss and the command: 3 times | Service resumes at once. In two runs, 22 and 18 waiting reads missed their caller's commit. The 18 were classified, and had been acknowledged before the restore ended. The manual now stops the clients first, so that users return only after the data is checked. |
| 8,192 shards on three agents, after the fix | The command took 27 s, and a read succeeded. `status --check` then found 1,143 shards serving. No run without a loss shows whether four cores can renew that many leases. |

The command returns when all shards serve, which can precede an agent's adoption of the acceptance. `status --check` fails until then.
If that agent cannot write its file, `status` still names the command instead of the file.

## Bootstrap, accept-loss and sync records

| Case | Result |
|---|---|
| Erased directories; a wrong `--data-dir` on all nodes, twice in a row; three of six hosts reinstalled | Refused. The original directories then served after the wrong path. |
| A copied directory beside an empty one. Its sync record is on the disk, behind a link from tmpfs, or copied back to tmpfs. | The shard waits, and `status` names the copy. |
| A killed first bootstrap, repeated | No flag needed |
| `accept-loss` of one node under writes, once during a drain and 7 times as a demoted node returns | No acknowledged key was missing. |
| Two nodes are upgraded together while the third is down | They wait, as the changelog says. `accept-loss 3` needs no flag, and loses nothing. |
| Node 1 is rebuilt in a wrong `--data-dir`, and commits with node 2. It returns to its first directory, while node 2 starts in a wrong one. | **The commit is lost silently,** with no reboot. |

The last case is an old disk beside an empty one, so it is [outside the fault model](bug-old-disk-and-second-loss.md), and gets no detector.
`recovery.md` said that records do not apply at another path. The guarantees and the known issues now say so too.

The exemption for an interrupted bootstrap does compare clocks. A wrong clock removes only the evidence "data of other shards", which matters only
if all three replicas have lost both their disks and their sync records, and no node knows a commit. That is outside the fault model.
With three reinstalled hosts, all six nodes knew a commit. No clock was wrong in these runs.

## Outside stores, import, export and clients

| Case | Result |
|---|---|
| etcd's `/metrics` hangs | Running agents still served after 40 s. New ones refuse, and serve within 3 s of its return. `status` names the cause, but the logged warnings that were read name only a timeout. |
| A standby catches up slowly, under an unprivileged role | Service pauses until the documented grant, and again from streaming until the standby is synchronous. `pg_basebackup` causes no pause. |
| Imports without a source, with a wrong one, from a pipe, of truncated gzip, or of no input; a kill during the wait of `old-export` | Each loads whole or is refused. The kill writes nothing. |
| A killed import of this release, and one of 0.4.0, resumed from standard input | Every item is present, with its counter unchanged. |
| Offline exports of 0.4.0's directories: one, the same twice, two histories, truncated and corrupt logs, a running node | Unconfirmed or refused |
| An undo by 0.4.0, and then a rolling upgrade | Both kinds of export have all 22 keys. |
| Chromium: a post 0 to 50 ms after a removal, 10 times; a closed tab and a post from a second browser, 10 times | No leak to a polling member |
| Chromium: a removal during an outage, and a restart of the browser, after the fix | No leak |
| TypeScript: 2,000 values of 0 to 100,000 bytes from 400 concurrent sessions, each overwritten and detached | Each had its own buffer. |

Only read, not run: PostgreSQL before 16.9, and the promotion of a standby.

## Second review

Another model read the three fixes of this review, and ran no further case.

| Fix | Verdict |
|---|---|
| One adoption per node (1bd2ff55) | Sound. A skipped adoption leaves the node halted, and the next poll repeats it. |
| Quorums of the offline export (27385b3a) | Sound. Half of a configuration's voters, rounded up, intersect each of its majorities. |
| The board's removal cookie (25384643) | Sound. A removal that ignores an invalid token loses only its order after its causes. |
