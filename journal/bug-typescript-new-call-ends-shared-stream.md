# A read that 0.4.0 does not know fails unrelated TypeScript calls

State: fixed.

Found by a model testing clients, credentials and connectors. A client sent 20 descending reads and 100 commits per second to coordinators of 0.4.0. Each read was retried for 10 s instead of being refused, and 93, 15 and 1 of 600 commits failed. With ascending reads none did.

**Cause.** The unknown field ends the `Execute` stream of all calls with `invalid_argument`. The client could not tell which call was meant, so it repeated all on the next shared stream, which ended too.

**Fix.** After that rejection, each call without a result is repeated at once on a stream of its own, where a rejection is final. Those calls had no effect: a coordinator first sends the results of all that it has started.
The 120 reads of the reproduction are now refused within 53 ms, and its 600 commits succeed within 93 ms.

**Cost.** Each such read still replaces the shared stream. Its rejection waits for the earlier calls of that stream, and so do the later calls.

**Tests.** `TestReproduction/connectors/typescript-new-call-ends-shared-stream`, and in `connection.test.ts` "a call for which the coordinator rejects its whole stream fails alone".
