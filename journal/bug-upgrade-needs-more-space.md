# Incompressible values stopped the compression of their neighbors

State: fixed.

Found by a model testing upgrades. With one thumbnail per 30 cards, the conversion grew the files from 85 to 174 MiB, and stopped on a full disk.

**Cause.** One block that did not shrink suspended compression for the next 64.

**Fix.** The suspension is an eighth of the current sequence of uncompressed blocks, and at most 64. Merges and rebuilds use the same writer.

**Cost.** An incompressible run is tried about 35 times more before the longest suspension applies.

**Test.** `TestIncompressibleValuesDoNotStopTheCompressionOfOthers`.
