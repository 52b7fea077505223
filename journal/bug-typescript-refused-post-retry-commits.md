# In TypeScript, the retry of a post still committed after its aborted predecessor

State: fixed.

- **Found by** a model testing [the first fix](bug-retried-post-misses-aborted-predecessor.md), in 6 of 6 runs on real processes.
- **Cause.** A post that could not abort its own ID counted as refused, not as unknown, so the session stored no predecessors for it. The first test's mock returned the one error code that was stored.
- **Fix.** That abort counts as an attempt, so its failure makes the ID unknown, as in Go. [Another fix](bug-settled-post-retry-omits-predecessor.md) covers a commit that starts later.
- **Cost.** The session's next commit waits for the post's status shard.
- **Test.** `clients/typescript/test/predecessor.test.ts`.
