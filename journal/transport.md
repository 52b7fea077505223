# Transport: who performs the write

## Problem

The unit-cost measurements made before any code showed that a wake-up of another thread costs far more
than encoding or encrypting a small message. The usual design, one writer goroutine per connection, adds
one wake-up to every hop. But an event loop must never block on a socket, and `tls.Conn.Write` blocks, makes
one system call per 16 KiB record, and leaves the connection unusable after a write timeout.

## Options

1. **Writer goroutine.** `Send` appends to a queue and wakes it.
2. **Inline write.** A wrapper under `tls.Conn` collects ciphertext in memory, so TLS never blocks. The sender
   then makes one non-blocking `write`. Only a remainder goes to the goroutine.

`BenchmarkRoundTrip`: 300-byte echo over TLS on loopback, both ends in one process, `-cpu 4`, three alternating
runs. The 32-core machine had a load average of about 40, so trust only the large differences. CPU is user plus
system time of the process per round trip, setup included.

| in flight | inline: µs per round trip | goroutine | inline: CPU µs | goroutine |
|---|---|---|---|---|
| 1 | 22.0, 22.6, 22.9 | 41.8, 45.1, 45.2 | 27, 29, 28 | 54, 57, 56 |
| 16 | 4.5, 4.5, 4.4 | 3.5, 4.1, 6.5 | 5.0, 5.0, 5.0 | 4.3, 5.0, 9.3 |
| 256 | 1.09, 1.09, 1.05 | 1.45, 1.51, 1.60 | 2.2, 2.3, 2.2 | 2.1, 2.1, 2.3 |

Inline halves time and CPU when there is nothing to batch, which is the state of most connections in a large
cluster. With batches the CPU is equal. Both are kept: event loops pass a `Batch`, clients pass the
one of a [`Coalescer`](client-coalescing.md), and other callers pass nil.

## Decided by reasoning, not measured

- **A second connection for Raft**, rather than priorities on one. Priorities do not help once client bytes are
  in the kernel's buffer. It costs at most four more connections per node. Heartbeats can still wait behind the
  store's own large messages.
- **Passive keepalives**, rather than pings. Pings cost in proportion to the number of idle connections, and a
  ping queued behind an 80 MiB frame times out on a healthy link. A receiver that acknowledges bytes has neither
  problem. Timeouts count ticks, so a resumed process does not declare every peer dead.
- **An accepted connection is also the outgoing route.** A restarted node then does not wait for its peers'
  backoff, and requests and replies of a pair share writes.
- **A new connection per admin request.** It needs no request IDs or retransmission, and errors are exact. The cost
  showed when a bug made a readiness check poll forever: three idle nodes used 18% of a core each, against 7%.

## Not tried

- Each batch ends with a `read` that returns EAGAIN before the goroutine parks. Avoiding it needs the whole reader
  inside one `RawConn.Read` callback.
- Decoding without copying: messages outlive the read buffer, so this needs reference-counted buffers.

## Number of agent loops: inconclusive

The default, one per 4 of GOMAXPROCS, is a guess. `bench --workload boards --keys 30000 --rate 4000 --duration 5s`,
alternating, gave 307, 572 and 668 transactions/s per core with 2 loops, and 288, 681 and 556 with 6. The load average
was 70 to 80, and the spread between runs exceeds any difference. Repeat it on a quiet machine, with 1 loop too.
