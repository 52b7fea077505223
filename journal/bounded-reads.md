# A bound on the runs of dependent reads

## The problem

[A read that follows references](bug-referenced-read-never-ends.md) and [a read-only closure](bug-tickets-starve-read-only-closure.md) learn their keys from keys that keep changing.
Rule V5 ends a read of known keys by pausing their writes. V3 extended that to later keys with a round of all shards, but it does not pause those.
A write of a later key that is submitted and committed between a watermark and the snapshot still needs a validation, which finds the first key changed. So V3 has no bound.
That window is about 1 ms on an idle network, and 400 ms on 2,000 shards with 5% loss.

[Some writes must wait](../docs/internals/protocol/real-time-order.md). With unknown keys, those are either all writes of the cluster (V6), or the writes of the known keys until the reader has the others.

## Options

| Option | Result |
|---|---|
| Only repair the count of restarts and the test of the token | It suffices for three of the four scripts. In the latency model with one shard 40 ms away, both synchronized runs failed for most calls. |
| Let a step of V5 proceed without late shards | Not built. The shards with keys lose messages too, so the window stays at several retransmissions. |
| Locks from the first conflict on | Not built. Writers would wait for distant readers in cases that a synchronized run ends without that. |
| Synchronized runs, then shared locks (chosen, R9) | Bounded, and the locks are those of Q4, so agents are unchanged. |

The wide closure under loss needed four more steps, each found in the latency model:

1. Replies of members raised the reader's timeouts to 1 or 2 s. They are no samples now.
2. A round of all shards took 1.4 to 4 s and gained one or two of 50 reads. Locks now replace it while the network is lossy or a shard has just missed such a round.
3. The locked run outlasted twice the longest earlier run, which had ended early. The released backlog of writers then stalled the next run for over 6 s. A closure whose runs advance now asks for the longest lease.
4. Three consecutive copies of a release were all lost for one of 200 keys, which stalled it for 5 s. Five copies are now spread over 0.3 s.

`TestWideClosureEndsUnderLoss`, with 25 closures on 2,000 shards, then needed 4 to 6 runs and at most 2.9 s.

## Safety

- Shared locks only delay writers. A locked run makes the same validations as any other.
- A new run of a one-shot read discards all states and views, and keeps only its timestamp, which may only rise. Its synchronized run is that of a closure, so the argument for V3 applies: the references are later keys.
- A later key may now be read at S although the session token is above S. That is the rule for a prefetched key (R5): a run is one read, and follows only the finished calls that have seen or written that key, nested calls and merged tokens.
  `TestEachRunSeesTheEarlierWritesOfItsSession` fails without that exception.

## Cost

Writers of the locked keys wait for one run of the reader: up to 0.6 s in the model with a reader 30 ms away, and up to 3 s under 5% loss. A reader that dies meanwhile delays them for its lease, at most 5 s.
The locked run also waits for undecided writes of its keys, and can abort a stalled one (Q7). Calls that end within three runs, or nine rounds, are unchanged.

`jubilee bench --workload boards --storage-nodes 6 --keys 100000 --duration 5s --rate 30000` ran three times alternately, on an idle VM with 32 cores. Before R9 it used 13.9, 13.2 and 11.5 cores, and with it 12.1, 12.9 and 12.0.

## What has no bound

A closure that runs for over 4 s takes no locks, since no lease would cover it. A commit that is older than [its locks](bug-read-only-closures-stall-writers.md) passes them, and can cost one more run.
A client that makes no concurrent calls does not detect loss, and so does not hedge. In the model, some of its closures of 50 reads then exceeded 10 s at 5% loss.

## Checks of progress

After the faults, the simulation reads all keys while four sessions write them, and requires the bounds and no error but an overload. It skips the seeds whose history is shorter than a synchronized round:
there, trimmed origins (V1) made reads take up to 19 rounds. The audit ends with reads of a growing list, and permits twice the bounds. With the previous library it reported a closure of 600 runs.

Changes to existing tests:

- The latency model panicked at any CAS mismatch without loss. A retry that has waited for a lock now tries to create a status record that exists, so a creating CAS may mismatch.
- The tests of a hot pointer also require that no run takes locks, since those would hide a broken V3. The case of a cut-off, unsuspected shard requires locks, and lost its extra second.
- The mutation `N5.check` was first detected by seed 18,226. It now has a scripted test.
