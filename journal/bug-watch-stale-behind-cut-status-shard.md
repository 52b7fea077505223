# A stale watch stays silent

State: fixed. 0.5.0 has it.

Found by models testing watches and outside software. A removed member's watch reported nothing, or too late, in four ways. The fix is rule W7, with additions to W2 and W6.

| Case | Cause | Fix |
|---|---|---|
| A lost Resolve, and then a cut-off status shard: 11 to 25 of about 97 watches were silent for the whole cut | Only a known commit invalidated | The agent asks for the outcome at each review, and invalidates if the status shard is unreachable |
| Any outage: the first report came after 16 s | The timer started after the renewal interval and the request timeout | It counts 9 s from the last confirmed request, or 5 s from the start of a due read. Renewals are at most 4 s apart, not 10 |
| A hung coordinator behind an HTTP/2 proxy: nothing for 45 s | The proxy answers PINGs | Heartbeats on each stream that asks for them. TypeScript fails a stream after 9 s without data |
| A watch of one name behind thousands of a busy list. It was a lead from reading, and a unit test confirms it | One queue per key for the rate limit | One queue per first name, served in turn. A wait of 3 s is reported as an interruption |

**Argument.** An invalidation only causes a read, so a further one cannot make a snapshot wrong. The agent invalidates once per undecidedAtTs of the attempt: a read that passes the version has learned that it was
undecided later than that, which raises the value. A report of a delay is always followed by an invalidation or a new confirmation, and so by a snapshot. The client ignores a report that a later batch has overtaken.
The bounds add up to less than 10 s for one fault. A coordinator that hangs during another outage adds its own 9 s. `delayed_ids` is a new field that earlier clients ignore, and heartbeats need a request header.

**Options for the proxy.** A health call per connection is cheaper, but a proxy sends each stream to any coordinator, over any of its connections. The first version passed heartbeats through connect-node.
With 5,000 idle watches that took 18 to 20% of a core in Node.js, and 115 MiB. They are now dropped before it.

**Cost.** 5,000 idle TypeScript watches take 2% of a core in Node.js instead of none, and 4.0 to 4.3% in the coordinator instead of 1.4 to 1.7%. A client of more than 2,000 shards renews up to 2.5 times as often.
A read of a watch that needs more than 5 s is interrupted, and repeated with the whole timeout. Watches that the rate limit delays by more than 3 s now get interruptions.

**Tests.** `watchinterruption_test.go`, `TestBusySelectionsDoNotDelayAnotherName`, `TestDelayedInvalidationIsReportedUntilItIsSent`, and in TypeScript "a watch and a feed scan notice a silent coordinator".
The simulation's oracle excused every watch of an unavailable key. It now requires that such a watch is waiting. 6,000 random seeds pass that. A search of 100 s did not detect the mutation `W2.unreachableStatus`,
so `TestWatchReadsWhileTheStatusShardOfACommitIsCutOff` scripts the case. The audit does not check the 10 s, which a pause of its own process would violate.
