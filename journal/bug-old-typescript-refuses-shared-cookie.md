# The TypeScript client of 1217076 refused the cookies of other callers after an upgrade

State: fixed.

Found by a model testing [positions in session tokens](bug-cluster-copy-accepted.md). That client validates the tokens that an application passes to it, and knows only format 1. The manual said that it needs no rebuild.

The [upgrade steps](../docs/upgrades.md#steps) now update TypeScript applications first. The current client accepts both formats, and gets only format 1 from the coordinators of 1217076,
so old and new clients can share cookies until the cluster's upgrade. This order was checked on real processes.

**Cost:** one more upgrade step. The released client still refuses format 2.
