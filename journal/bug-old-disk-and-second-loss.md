# One old disk and a second lost one lose writes silently

State: not reached.

A model found it among the manual's limits. `TestOldDiskAndEmptyDiskDoNotHideALostWrite` is expected to fail.
