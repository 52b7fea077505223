# A slow TypeScript closure never committed on a busy key

State: fixed.

Found by models testing the transaction protocol and the clients. A closure of 400 ms on a key with 20 writes/s ran 23 times and timed out, in 3 of 3 calls. So did 6 of 6 closures of 1.2 s beside 50 writes/s. The same closures commit in their second run in Go.

**Cause.** Go adds twice the closure's run time to the lease of its locks. The API could not pass a duration, so the lease lasted 16 commit latencies in every run.

**Fix.** `ReadRequest` has `reserve_duration_ms`, and the client sends twice its longest run. It does so only if the coordinator has announced the field, in a header of its stream.
Both scripts then committed 3 of 3 closures.

**What failed.** The first version measured whole runs, as Go does. But each read of a TypeScript run had its own priority, so two runs could wait for each other until a lease ended, and that wait doubled the next lease.
The test of concurrent transfers took 41 s. Now the reads with a duration have the priority of their ID's time, and the run time omits waits for locks. That test takes 1.5 s.

The first version also sent the field to every coordinator, and repeated the read after a refusal. That passed with a mock. A real coordinator of 0.5.0 ends the whole stream for an unknown field, so every repeated run timed out.

The field is optional, because the JSON encoder otherwise adds it to every read.

**Safety.** Locks affect only progress: the commit still has its conditions.

**Cost.** One field of the API, and `ReadRequest.ReserveDuration` in Go. A slow closure delays its keys' other writers, as in Go. A coordinator of 0.5.0 keeps the short lease. While coordinators of both releases serve, a client can lose a stream to one of 0.5.0 that it has not yet recognized. It then repeats its calls, and the refused read without the field.
At first that read failed its closure: a model reviewing the change saw 6 of 846 fail behind a load balancer, and none of 797 afterwards.

**Tests.** "a slow closure keeps its lock until its commit", "a repeated run omits its duration for a coordinator that does not announce that field" and the test after it in the TypeScript client, `TestReproduction/history/slow-typescript-closure-starves` and `TestReproduction/connectors/typescript-slow-closure-starves`.
