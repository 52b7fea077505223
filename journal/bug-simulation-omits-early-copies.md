# The simulation omitted rule Q9, and one mutation was detected by chance

State: fixed.

Found by a model reading the tests.

- The random simulation turned off early copies and repeated grants, to keep its seeds. The profile `early-copies` adds them to another profile. It is not part of `all`, so no seed has moved.
  50,000 seeds sent 191,294 early copies with no violation, and 3,000 passed with the `invariants` tag. Test: `TestQuickSeedsWithEarlyCopies`.
- `Q6.relativeGrowth` survived at a2c7ab4, because its test relied on a random walk of queue lengths. `TestSmallRelativeGrowthOfALongQueueIsNotOverload` adds 120 callers to 480 at a fixed rate.
  With 60, 120 and 240 added, and 10 random sequences each, the mutation failed all 30 runs and the product none. The former test is unchanged.
