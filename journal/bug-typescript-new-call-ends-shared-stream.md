# A read that 0.4.0 does not know fails unrelated TypeScript calls

State: open.

Found by a model testing clients, credentials and connectors. A client sent 20 descending reads and 100 commits per second to coordinators of 0.4.0. Each read was retried for 10 s instead of being refused, and 93, 15 and 1 of 600 commits failed. With ascending reads none did.

**Suspected cause.** The unknown field ends the `Execute` stream of all calls with `invalid_argument`. The client keeps that code only for a request with its own stream (`coordinator.ts`), so the read is repeated, and ends each later stream too.

No fix has been tried yet. Idea: after that rejection, repeat each affected call on a stream of its own.

**Test.** `TestReproduction/connectors/typescript-new-call-ends-shared-stream` is expected to fail.
The figures above are of 0.5.0. In one run of 0.5.1 the reads failed as before. No commit failed, but one took 8.5 s.
