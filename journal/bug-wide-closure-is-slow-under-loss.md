# A read-only closure of many reads can exceed its timeout under heavy loss

State: open after an attempt.

Found by a model repeating the test of [the fix of starved closures](bug-tickets-starve-read-only-closure.md). A closure made 50 reads of 200 busy keys, while 5% of all messages were lost.
On 2,000 shards and four shared cores, 1 of 47 closures timed out after 10 s, in its eighth run. Another took 8.9 s. Before that fix, about half timed out.

**Suspected cause.** Nearly each read of the locked run (R9) validates all earlier keys, and waits for the retransmissions of that round. A client without concurrent calls detects no loss, so it does not hedge them.
A run also loses its locks when lost probes mark a healthy shard down, or after 5 s. The writers that have waited then leave undecided versions on all keys.

**Tried.** [bounded-reads.md](bounded-reads.md) lists four steps that shortened these closures. Not tried: detecting a loss within one round, and renewing the lease.

**Test.** `TestWideClosureOfAQuietClientEndsInTimeUnderLoss` is expected to fail.
