# A large read from the bundled store never got more time

State: fixed.

- **Found by** a full CI run beside load: the scan of `TestBundledStoreConformanceThroughTheNetwork/LargestRequests` timed out after 5 s, with `-race`.
- **Cause.** One key [gets more time](bug-large-read-timeout-livelock.md) only while its server answers other calls. External agents have one connection to a storage node,
  so those answers wait behind the large reply. A value that needed over 5 s could never be read.
- **Fix.** A large frame in progress on that connection also extends the timeout. The test is unchanged.
- **Result.** With eight copies of the test on two cores, a read failed in 3 of 24 runs before, and in none of 24 after. On such a host the write of 40 MiB
  [still times out](bug-tests-depend-on-host-speed.md), in 3 and 6 of those runs.
- **Cost.** Such a read can report its failure after 75 s instead of 5.
- **Test.** `TestReadOfOneKeyGetsMoreTimeWhileItsConnectionTransfers`.
