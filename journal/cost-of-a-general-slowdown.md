# The cost of a general slowdown

**Problem.** In an overload, a transaction cost more messages and aborts as it became slower, so the overload sustained itself. The suspects were retransmissions, guards and orphan timeouts.

## Where the copies came from

Nine nodes on one CPU, and 450 clients on another, got 5,000 `boards` calls/s for 20 s. Other work shared those CPUs, so only the counts are comparable, and runs differ widely.
In two runs, 904 and 4,346 requests timed out, but 23,202 and 70,273 were repeated for a supposed loss of their path. [False detours](bug-slow-path-causes-detours.md) were the main cause.

Two guesses were wrong:

- **Orphan timeouts were no large cost.** "G1 orphan timed out" counted an attempt on each shard at each review, until its query was answered: 472/s stood for 21 aborts per second. It now counts once per shard.
- **The timeouts of a client do adapt** to a steady latency. They fail at its onset, since a small client has under one sample per second of each node, and the estimate over all nodes ended at 1 s.

## Changes, in the scale model

`scalemodel --rate 2000 --shards 45 --clients 500 --keys 200000 --cycle 2ms --warm-up 6s --duration 3s --cool-down 1s`, one seed. Calls time out after 5 s.
*Steady* is `--hop 150ms`, with commits of 2.2 s. *Step* is `--hop 5ms --slowdown 30 --slowdown-at 5s`. Each row adds to the one before. Counts are per transaction.

| Change | Steady: messages; aborted versions; timeouts; failed | Step: messages; timeouts; repeated queries; failed |
|---|---|---|
| None | 20.0; 0.41; 0.07; 7.6% | 20.4; 0.65; 0.40; 17.4% |
| Timeouts and the expected duration (C13) follow the median of the last eight replies of all nodes | 19.8; 0.39; under 0.01; 9.2% | 19.4; 0.40; 0.41; 10.3% |
| Guards last 1.5 expected durations, up to 3 s | 19.0; 0.20; under 0.01; 2.4% | 19.5; 0.41; 0.41; 7.2% |
| The timeout of a query follows the own store; a hot key's orphan timeout gets the whole extension | 19.2; 0.10; under 0.01; 0.7% | 18.6; 0.39; 0.01; 7.8% |
| **Chosen:** the same, but no guard exceeds the usual lookahead of the ceiling | 19.2; 0.20; under 0.01; 5.8% | 18.7; 0.42; 0.01; 11.6% |

The last row also has the changes of the tickets from the same day. It gives up much of the gain of the guards. But a higher ceiling moves all clocks further at the next takeover, which on 400 machines
cost far more than expired guards. The model had no takeovers. Replies that wait for the ceiling rose from 0.04 to 0.26 per transaction at `--hop 100ms`.

| Commit p50 | 83 ms | 0.7 s | 1.4 s | 2.2 s |
|---|---|---|---|---|
| Messages before | 14.6 | 16.3 | 18.2 | 20.0 |
| Messages after | 14.6 | 16.3 | 17.7 | 19.2 |

**So the curve of a steady latency is only a little flatter.** Most of its rise is second rounds of reads and status queries, because more versions of a hot key are undecided.
The orphan timeout is unchanged in a healthy cluster, and a slow writer still gets at most 3 s.

## On real processes

The first setup, with the new admission of calls in both builds, alternating. "With" has these changes and the rule for detours. No call failed without a refusal.

| Build | Completed in 20 s | Detours | Copies for a lost path | Timeouts | Repeated queries per second |
|---|---|---|---|---|---|
| Without | 22,810; 27,327; 24,772 | 137; 700; 46 | 511; 3,672; 234 | 172; 938; 56 | 24; 62; 7 |
| With | 33,075; 15,941; 30,420 | 33; 10; 16 | 157; 218; 147 | 140; 32; 51 | 0; 1; 2 |

The throughput decides nothing: the clients' CPU was shared, and was the limit in three of these runs.

## Not done

- The requests that are in flight at a sudden slowdown still time out once: that silence looks like a failure.
- A copy that arrives after the reply to its Prepare writes the record again. The agent could repeat the stored reply instead.
- A request that is redirected also starts a probe. With few timeouts, 200 to 2,100 probes per run remained; redirects are the suspected cause.
