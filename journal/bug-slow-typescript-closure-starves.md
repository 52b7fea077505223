# A slow TypeScript closure never commits on a busy key

State: open.

Found by models testing the transaction protocol and the clients. A closure of 400 ms on a key with 20 writes/s ran 23 times and timed out, in 3 of 3 calls. So did 6 of 6 closures of 1.2 s beside 50 writes/s. The same closures commit in their second run in Go, and so do short ones in TypeScript.

**Suspected cause.** Go adds twice the closure's run time to the lease of its locks (`writer/reservation.go`). The API cannot pass a duration, so the lease lasts 16 commit latencies in every run.

No fix has been tried yet. Idea: let `Read` take a hold time, which the client derives from the previous run.

**Tests.** `TestReproduction/history/slow-typescript-closure-starves` and `TestReproduction/connectors/typescript-slow-closure-starves` are expected to fail.
The figures above are of 0.5.0. Each script showed the fault on 0.5.1 too.
