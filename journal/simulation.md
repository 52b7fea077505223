# Simulation: what makes random seeds find bugs

## Problem

The agent and the writer have about 170 clauses that matter, most of them only when a takeover, a delayed CAS and
collection coincide. The budget was 10 ms of CPU per seed, so that 1,000,000 seeds take ten minutes on 16 cores. A
simulator that reports no violation proves little, so the measure throughout was how many mutations it detects, and how soon.

## Design

- **Callbacks on one event heap**, no goroutines or coroutines. The production code is already a state machine. A seed has
  about 4,000 events and costs 5.8 ms (300,000 seeds in 29 CPU minutes).
- **The oracle takes a transaction's content from the client's request**, not from the Prepare messages. Otherwise a writer
  that dropped a condition would agree with itself. The mutations `R6.*` depend on this.
- **Session order is tracked without the token.** The oracle computes the last write that each result revealed.
- **Each seed turns most faults off.** With all faults on, nearly nothing commits.

## What was tried

| Step | Effect |
|---|---|
| First version: latency 0.3 to 2 ms, 250 to 500 ms of faults, 300 ms deadlines | 2.4 to 11.3 commits per seed, by profile. Timers made most events, and one lost message idled a session for the whole run. It still found bug 1 of `bugs-protocol.md`, in 4 of 60,000 seeds. |
| Latency 0.05 to 0.6 ms, 60 ms deadlines, shorter runs | 4.9 to 17.3 commits per seed, for about 30% more CPU. |
| First mutation run, 2,000 seeds each | 36 of the 137 that finished survived: nearly all of O2, O3 and O5, and C2, R2.rewrite, R4.token. |
| Stalls, new writers for each call, messages without clocks (added together) | Five of those then failed within 300 seeds: C2.refresh, C4.replyClock, R2.rewrite, R4.clock and R4.token. O3.read needed 3,485, and most of O2, O3 and O5 survived 4,000. |
| Sending only one kind of request to a deposed agent, and dropping its queries | Not measured by itself. |
| Checking chunk references at every store write, not at the end | L1.durableFirst from seed 2,473 and L3.stored from seed 1,411 (all profiles) to seed 1 (profile `chunks`). |
| Scripted races for the rest | 25 mutations, each in milliseconds. |

Wrong guess: that frequent takeovers and stale routing would exercise the ownership checks. Removing the check from reads
survived 2,000 seeds. A successor starts its clock above the old ceiling, so almost any message moves the deposed agent's
clock above its own ceiling, and it then has to write the shard record and notices. The rules protect each other, and a
test of one must get past the others. That is also why some seeds remove the clocks from messages: no promise depends on
them, and they hide mistakes in T1, C5, R2 and R4. Production cannot lose them, so the mutations that only such seeds detect
are less severe than their violations suggest.

The 25 scripted races remain a weakness: random seeds reach those interleavings rarely or never, so a new bug of the same
depth around ceilings and deposed agents could pass a million seeds.

## What failed

- **Clock jumps at every step** made every timer due at every step, and retransmissions multiplied to millions of events.
  Skew now comes from messages with high clocks, which leave timers alone.
- **Five mutated builds looped inside one Flush and took all 125 GB of the machine for 13 minutes.** The event limit cannot
  see a loop within an event. A watchdog now reports `hang` after 5 s without an event, or after 0.5 s with a large heap.
- **False alarms of the oracle**, each narrowed to what the protocol promises: a closure's repeated and prefetched reads are
  only as recent as its first; an ID refused as out of range is not ordered with later commits; an after-transaction ID from
  the future is not thereby aborted; with clocks removed, a failed condition need not reflect a write that committed during the
  call; and the two liveness cases at the end of `bugs-protocol.md`.

## Mutation checks

A table of exact replacements was chosen over patch files: it survives edits to neighboring lines, and a unit test checks
in a second that every entry still matches once. Each mutant is a test binary, so seeds and scripted races share one
mechanism. The build dominates, at about 3 s per mutant. The harness replays a failing seed on the unmodified code, so an
existing bug cannot count as a detection.

In the first complete run the median detection was at seed 9, and the slowest at seed 3,000. `C1.horizon` and `C7.resolve`
were detected in it only as failures of progress. After later changes to the agent and the writer both survived 30,000
seeds. They are now listed as redundant: C6 refuses the commit of an expired ID, and Resolve only saves time.
