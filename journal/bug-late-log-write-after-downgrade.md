# A late log write could overwrite entries after a revert to 0.4.0

State: fixed.

Stated by the model that [introduced io_uring](immediate-elections.md), and listed by a model reading the journal. It was not reproduced: it needs a write that hangs in the device until 0.4.0 has reused the segment.

**Cause.** A write through io_uring can end after its killed process. Later releases wait for it with an `flock`, which 0.4.0 does not know. The manual promises a revert without loss until the finalization.

**Fix.** Until the cluster has version 5, the log writes through `io_submit`, as 0.4.0 does. A killed process waits for those writes before it releases `LOCK`.
The first write after the finalization switches to the ring, without a restart, since both signal one eventfd. The node has saved the finalization by then, so 0.4.0 refuses the directory.

Keeping `LOCK` in the ring was rejected: a restart of either release would then fail as "in use" for tens of milliseconds after a crash.

**Cost.** Before the finalization, the peers of a killed node notice its end about 60 ms later, as measured for 0.4.0.

**Test.** `TestRingIsUsedOnlyOnceAWriteMayOutliveTheProcess`, with the mutation `appender.earlierRelease`.
