# Large commits delay the small ones of other clients

State: open.

Found by a model testing large commits. In one run, eight callers with commits of 15 MiB raised another client's commit p99 from 4 to 47 ms. The target is five times.

**Suspected cause.** Not examined.

No fix has been tried yet.

**Test.** None shows it.
