# A cut-off shard: keys that stay in doubt

## Problem

A writer that has not sent Commit retracts its attempt (C8), and prepares nothing more while the shard is down. That leaves
the attempts whose Commit was in flight at the cut. Nobody outside the shard can know their outcome, and their versions block
keys on healthy shards for the whole cut. There are few: commit rate × one commit latency ÷ shards. But they are on keys
in proportion to popularity, so the damage has a long tail.

The first `--scenario cut-shard` run (`boards`, 12,000/s, 102 shards, 400,000 keys, `--ids random`, an otherwise idle 32-core VM)
had 10 blocked keys until the cut ended. Transactions that avoided the shard had 99.61% success; the target is 99.9%.

## Options

| option | assessment |
|---|---|
| Put the status key on the hottest written key's shard (T3) | Already the library's default. It does not help a caller's own random ID, or the second hottest key. |
| Ask the writer, which knows that it has acknowledged nothing | Unsafe: another agent may have learned "committed" before the cut and shown it to a reader. |
| Keep the decision on two shards | A third replicated write in every commit, for a rare fault. Not built. |
| Bound every commit timestamp by the ceiling, as guards are | No format change, but every commit would have to finish in 400 ms. Not built. |
| **Store a bound in the version, and let a later write overwrite it (G9)** | Chosen. |

Once the clock is above a version's maxCommitTs, a new write is certainly ordered after it, so C2 needs no query. If that write
replaces everything that the version wrote, the outcome no longer matters. The hotter the key, the sooner this happens. The cost is
9 bytes per unfolded version, and a retry for an attempt that takes over 1.5 s, which the orphan timeout would have aborted.

Three conditions came from working through it on paper. The version is dropped only in the step that folds the overwriting write;
otherwise a reloaded record could serve a snapshot between the two. The key's history is discarded for the same reason. And a field
write counts only on an item that certainly exists, because the version in doubt could have created it. Six mutations check the
rule. Random seeds (about 2,900 drops in 5,000 seeds) find three; the field cases needed a script.

## Results

To get versions in doubt in every run, these use 6 shards: `--rate 5000 --shards 6 --storage-nodes 3 --keys 20000 --ids random
--timeout 2s`, an 8 s cut, six busy cores, one run each. The figures are for transactions that avoid the shard.

| workload | G9 | throughput during/before | success | blocked keys, most and at the end |
|---|---|---|---|---|
| `hot-put` | off | 0.004 | 7.6% | 9, 9 |
| `hot-put` | on | 0.984 | 99.92% | 37, 4 |
| `hot-list` | on | 1.006 | 99.74% | 16, 1 |

The hot value is unavailable for about 1.7 s, which is the p99 of that phase.

`boards` at 20,000/s with 102 shards, 1.2 million keys and `--ids random`, a 10 s cut on the idle VM: 100% success, commit p99 36 ms
(38 ms after the cut), no blocked key. Errors of the affected transactions came at most 28 ms after their deadline.

With `--ids home`, at 3,000/s on three nodes and six shared cores: 100% success, no blocked key, and all 511 errors named the shard.

## Errors that named no shard, or the wrong one

- A closure under a caller's ID whose read timed out reported only "deadline exceeded": the rollback was canceled before it
  started, and dropped the read's error. 19 of 352 errors in one run.
- A call that had waited for the whole cut and timed out just after it named whichever healthy shard it was then waiting for:
  15 of 5,260. It now names the shard that was down.
- The same, if the shard then reported a brief wait for another one: that wait was counted from the first copy of the request, and won the tie.
  1 of 2,421. It now counts from the end of the outage.

## What stays blocked

A cold key, until something overwrites it. A counter with an addition in doubt. One member of a list, and with it reads of the whole
list, until that member is set or deleted again. Conditions on any of these. They fail by their deadline and name the shard.

## The tail during a cut still misses its target

Six runs at `b018436` (`results-e4c8eb3.md` has the command) gave 1.3 to 14 times the normal commit p99 for transactions that avoid
the shard; the target is 1.5. In the four quietest, p99 went from 17-18 ms to 24-49 ms while p50 rose by at most 0.6 ms. This has not
been profiled. There are two suspects. The load process grows by 250 to 300 MiB as about 5,000 calls wait for the shard until their deadline,
each with a goroutine, and a paused node shows the same pattern with more calls and a worse tail. And for the first 200 ms of a cut, before
writers retract, versions that wait for that shard delay their readers, which is 3% of a 6 s phase.

Two runs with a 20 s cut were meant to separate the two. By then the VM served only 5,000 to 7,500 transactions/s even before the cut,
with the same binary, so they show nothing. CPU steal was 36% a few minutes later; it was not sampled during the runs.

## Profile of the tail

Four runs with 10 s phases on a healthy VM, with the latency sampled every 100 ms, gave 1.11, 1.48 (home IDs), 0.91 and 0.47 (random IDs) times
the normal commit p99. The last ratio is low because the VM was slow in the first second. Both suspects are real, and neither affects the steady state:

- With home IDs the start of the cut is invisible. Each garbage collection of the load generator gives one interval with a p99 of 30 to 45 ms,
  against 18 ms, as it scans the stacks of 5,000 waiting calls.
- With random IDs, versions wait for the shard until their writers retract: p99 was 168 and 89 ms for two intervals. In the other run a hot key had a version
  in doubt, and p99 fell linearly from 1.9 s until G9 overwrote it. Under 1% of that phase's transactions waited.

So the 6 s phases had measured mostly the start of the cut, and the worst runs a slow VM.

The errors that named a healthy shard were closures. Their read had waited for the cut-off shard until it returned, and the deadline then passed
in the commit, which knew nothing of that. An error now names the shard that delayed the whole call longest.
