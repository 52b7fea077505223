# A TypeScript watch stays silent while its connections are retired

State: fixed. It was a gap in [the fix of rule W7](bug-watch-stale-behind-cut-status-shard.md).

Found by a model testing that fix. A coordinator reached no node, and the same client opened another watch every 2.5 s. The first watch had no interruption within 45 s, in 3 of 3 runs.

**Cause.** An isolated coordinator answers a request with GOAWAY. The client then closed all streams of the connection, and opened them again without a report.
A new stream reports after 9 s, and none lived that long. The replacement of a stream after a discarded snapshot restarted the time too, and so did a feed scan behind a proxy that sends GOAWAY.

**Options.** The first two were rejected on paper.

- Report an interruption unless the new stream delivers within 1 s. That is a false report at each GOAWAY on a distant link, or with many watches.
- Stay on the retired connection. The watch would never leave an isolated coordinator or a draining proxy.
- Keep the replaced stream open for its interruptions and failures, until the next snapshot or interruption. Chosen.

**Argument.** Each moment since the last snapshot is covered by a stream that was open then, and that stream stays open until the caller has a snapshot or a report.
A change whose snapshot the replaced stream sends is dropped, but it is later than the start of the new stream, which delivers it or reports within 9 s.
A retired connection sends no PING, so it is closed about 8 s after its retirement, which is reported as well.

A feed scan needs no second stream: a follower gets batches also from an idle feed, so after a retirement the client itself reports 10 s of waiting without one.

**Result.** The reproduction reports after 8.8 to 8.9 s in 3 of 3 runs, and its control after 8.9 s.

**Cost.** A watch counts twice toward `--max-watches` during the first read of its new stream. At that limit, or a proxy's limit of streams, the replacement is reported as an interruption.

**Tests.** In `watch.test.ts`: "a watch and a feed scan report an outage in which each of their connections is retired", and "a watch keeps the stream of a discarded snapshot until the next stream has delivered one".
