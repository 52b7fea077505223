# How the benchmark generates, measures and injects

Every later speed claim rests on this tool, so the question for each choice was: how could the number be better than the
system? All measurements here come from a 32-core VM that other jobs kept at a load average of up to 85. They show behavior,
not speed.

## Open loop, and what counts

| choice | rejected | why |
|---|---|---|
| Poisson arrivals, latency from the scheduled start | closed loop | In `TestStallShowsInLatency`, a 1 s stall in 10 s gives a p99 of 900 ms. A closed loop would send a handful of transactions into it and report 1 ms. |
| Throughput counts what *ended* in the window; latency and failures count what was *scheduled* in it | one population for both | With "scheduled" for both, an overloaded run gets credit for up to 8,192 transactions that drain after the CPU sample. With "ended" for both, the slowest transactions drop out of the p99. |
| An arrival beyond the bound is shed and fails | block the scheduler | Blocking turns the loop into a closed one exactly when it matters. |
| False conditions are neither success nor failure | count as success | They write nothing, so they would be cheap throughput. They are about 0.1% of `boards`. |
| Unknown outcomes wait 3 s before Settle, in a session that has moved on | let the session settle them at its next commit | The bench would otherwise clean up the orphans whose cost it is meant to measure. |

Wrong guess: a fixed 3 s delay looked safe for the shortest ID retention, 5 s. But a commit that times out is already 5 s old. A
45 s `churn` run with all faults and that retention left 342 outcomes unknown. The delay now shrinks with the ID's age. That cannot
help an ID that expires during the call itself, so such runs also need a shorter `--timeout`.

## Generator

One goroutine generates all traffic, so a seed fixes the sequence. It took 5.1 µs and 10 allocations per `boards` transaction
(`BenchmarkGenerateBoards`, one run), which would limit one process to about 200,000/s and is 1.5% of a budget of 333 µs per
transaction. Generating in the workers would scale further but make the sequence depend on scheduling. For higher rates,
there are [several processes](distributed-benchmark.md).

- **Zipf.** `rand.Zipf` refuses exponents below 1, and a full table is 8 B per key in each process. The sampler keeps exact
  weights for 4,096 ranks and inverts the integral beyond them. The head also makes clipping exact.
- **Clipping, first attempt wrong.** I capped each draw at 1/(60 × 5.6). The ratio test then found the most popular card in 1.42%
  of transactions instead of 1.67%, an easier workload than specified: read-modify-writes draw uniform keys, and one key of a
  conditional commit is an access list. The cap now counts Zipf draws only.
- **Hot list.** Choosing a random member and a random operation makes half the commits no-ops. A window that slides over a ring
  makes each one a real change and keeps the size constant.
- **Churn** never reuses a name. Reuse would bound the tombstones even with no garbage collection, and hide its absence.
- **Read-back** enumerates the key space instead of tracking written keys, which keeps a map insert per key out of the timed run.
  1.2 million keys took 12.0 s to preload and 6.4 s to read back.

## Contractor assertion

The obvious invariant, "no member sees a confidential card", is false in a correct system: a post with an unknown outcome may
apply after the next grant. So each grant has an ID, which both membership entries and the later card carry. A read is wrong
only if it shows the card of grant g together with membership g, or two entries that differ. That needs no state, and holds
with overlapping cases and late commits.

## Rate search

At first, doubling used 3 s probes and bisection 10 s probes. Bisection never looks above a failing rate, so a failure during doubling is
probed twice. The first version trusted the bracket's lower end: 8,000/s passed a 3 s probe, all four longer probes above it failed,
and so did the timed run at 8,000/s. A long probe now confirms that end first. The search can still overestimate, so the
result has `meets_limits`, and a figure without it must not be quoted as a peak.

That version returned a rate within 5% of one that had failed, on the evidence of 10 s, for a run of 60 s. Now probes of 2 s and 5 s only locate the
rate. One of 30 s must confirm it, each failure lowers it by 10%, and the result is 96% of what passed. The time comes from stopping a probe
once its late or failed transactions exceed what the whole probe allows; that also keeps a probe at twice the peak from leaving a backlog.
No margin helps against a neighbor: on six shared cores a rate confirmed at a p99 of 30 ms then ran at 102 ms.

Checking 6 million synthetic events, a minute at 100,000/s, took 7.3 s and 4.1 GB on six cores with `GOGC=50`, which bench now sets for the
check, and 8.4 s and 5.1 GB with 200 (one run each). A full search at that rate adds about twice as many events.

## Faults

One fault at a time is easy to read but never tests a rebuild over a bad network. Unrestricted overlap can destroy two replicas of
a shard, and then a lost write proves nothing. The compromise is two concurrent tracks, process and network, where the process
track waits until all replicas vote again. Each kind occurs once per shuffled round, so a short run does not skip one by chance.

Alone, at 400 transactions/s, `kill`, `old-disk` and `cut-shard` caused no failure; after a kill the slowest transaction took 0.93 s.
Overlapping, 28% of a 50 s run at 1,000/s failed, with no violation. A run with `--faults all` says little about availability.

## Found by the first runs

- No cluster became ready. vtprotobuf sizes a oneof with a nil message as 3 bytes but writes 2, so admin requests began with a
  stale buffer byte. It was fixed in the admin client.
- Goodput collapses under overload instead of leveling off. With 8,000/s offered, `boards` delivered 4,001/s and 55% failed, and
  the client profile showed many restarted attempts. With three nodes at `GOMAXPROCS=1` and 3,000/s offered, goodput fell from
  1,839/s in the first second to about 650/s. Other jobs competed for the CPU in both runs, so the cause needs a quiet machine.
