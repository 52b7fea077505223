# Many small additions in one commit wrap a counter

State: fixed.

Found by a model testing the transaction protocol. One commit with 307,200 additions of 2^44 to a counter of 2^62 - 1 succeeded, and the counter read -8430738502437568513, in 5 of 5 runs. Release 0.4.0 refused it.

**Cause.** `IsFarFromLimits` skipped the overflow check for deltas up to 2^44, because its test of the entry count admitted at most 100,000 operations. Release 0.5.0 subtracts the net growth from that count, and additions to one existing counter add no entry. A pending version was undercounted in the same way.

**Fix.** The totals of a key sum the magnitudes of the deltas, rounded up to units of 2^40, and the shortcut needs a sum of at most 2^62. It no longer depends on another limit. A single large delta now takes the shortcut too.
The other additions were read: the sums of bounded additions saturate, and a closure's overlay checks each step.

**Test.** `TestManySmallAdditionsAreNotFarFromLimits`, for one commit and for two. The reproduction passed 3 of 3 runs on real processes.
