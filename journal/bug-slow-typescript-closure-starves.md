# A slow TypeScript closure never committed on a busy key

State: fixed.

Found by models testing the transaction protocol and the clients. A closure of 400 ms on a key with 20 writes/s ran 23 times and timed out, in 3 of 3 calls. So did 6 of 6 closures of 1.2 s beside 50 writes/s. The same closures commit in their second run in Go.

**Cause.** Go adds twice the closure's run time to the lease of its locks. The API could not pass a duration, so the lease lasted 16 commit latencies in every run.

**Fix.** `ReadRequest` has `reserve_duration_ms`, and the client sends twice its longest run. A coordinator of 0.5.0 refuses the unknown field, so the client then repeats the read without it.
Both scripts then committed 3 of 3 closures.

**What failed.** The first version measured whole runs, as Go does. But each read of a TypeScript run had its own priority, so two runs could wait for each other until a lease ended, and that wait doubled the next lease.
The test of concurrent transfers took 41 s. Now the reads with a duration have the priority of their ID's time, and the run time omits waits for locks. That test takes 1.5 s.

**Safety.** Locks affect only progress: the commit still has its conditions.

**Cost.** One field of the API, and `ReadRequest.ReserveDuration` in Go. A slow closure delays its keys' other writers, as in Go. With a coordinator of 0.5.0, each read of a repeated run takes one more call.

**Tests.** "a slow closure keeps its lock until its commit" and "a repeated run omits its duration for a coordinator that refuses it" in the TypeScript client, `TestReproduction/history/slow-typescript-closure-starves` and `TestReproduction/connectors/typescript-slow-closure-starves`.
