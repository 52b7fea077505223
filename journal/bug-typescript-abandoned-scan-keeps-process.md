# An abandoned TypeScript feed scan keeps its process alive

State: fixed. 0.5.0 has it.

Found by a model that was writing a test of watches. A program took one batch with `next()`, and called `client.close()` or aborted the scan's signal. It did not exit.

**Cause.** Only the generator's `finally` released the connection and its PING timer, and that does not run while the generator is suspended at a `yield`.

**Fix.** The scan's signal releases the connection too, as it already did for a watch. A key scan holds nothing between its pages. It has no cost.

**Test.** In `feed.test.ts`: "a scan that is abandoned at a batch lets the process exit", for both calls.
