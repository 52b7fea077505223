# How blocking callers share the writer state machine

## Problem

One process has to drive 100,000 transactions/s of about six keys each: roughly 600,000 requests and
as many replies. The protocol code has to stay a deterministic state machine for the simulator.

## Options

| option | |
|---|---|
| A goroutine per shard request | Not built: six goroutine starts and wake-ups per round, and blocking code that the simulator cannot run. |
| Event loops with inboxes | Not built: each call and each reply pays one more hand-off between goroutines. |
| State machines behind mutexes ("stripes") | Chosen. The caller runs the first step, the connection's reader runs the later ones, and the caller is woken once. |

Validation, copying, grouping by shard and the digest happen before the mutex is taken. The values are
copied into the same buffer that is hashed, so the digest needs no second encoding.

## Number of stripes

`BenchmarkClient` (six keys, a router that only echoes), `-cpu 8`, `GOGC=800`, variants alternated,
on a shared 32-core VM with a load average of 37. Microseconds of wall time per transaction, three runs:

| stripes | read | commit |
|---|---|---|
| 1 | 18.1, 17.1, 16.9 | 23.5, 22.4, 23.9 |
| 8 | 13.1, 12.2, 13.3 | 16.8, 14.5, 14.5 |
| 32 | 11.0, 9.6, 11.3 | 12.4, 10.8, 14.1 |
| 128 | 8.7, 10.1, 12.2 | 11.9, 16.0, 15.8 |

The first guess, at most 8, was too low. The limit is now 32, and never more than GOMAXPROCS, because
each stripe learns latency, hot keys and down shards by itself.

On that busy machine eight cores were only 37% busy, and a preempted mutex holder was the suspect. An
idle machine did not confirm it: see [client-coalescing.md](client-coalescing.md). A read makes 47
allocations and a commit 57, counting the echo router's replies.

## Not tried

Encoding outside the mutex; pooling messages, which needs the router to say when it has finished with one.
