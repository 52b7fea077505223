# The race detector crashes in tests with virtual time

State: fixed.

Found by CI. With `-race`, `internal/storage` and `internal/tools/backup` sometimes ended with `ThreadSanitizer: CHECK failed`, and with no result of a test.

**Cause.** In Go 1.26, all timers of a `testing/synctest` bubble run in one context of the detector (golang/go#78156). The bubble's scheduler runs most of them, one at a time.
A timer that is already due when a goroutine sets or reads it runs on that goroutine's thread, so several threads can use the context at once. The package `backup` crashed in 1 of 2 local runs, with `SIGSEGV` below `runtime.(*timer).unlockAndRun`.

**What failed.**

- Removing such timers from the product. `wait.ForDuration` without a delay caused every sampled one in `internal/storage`, and now returns at once. But any ticker that is read late is one too.
- Repeating a package once after that message. `internal/tools/backup` then aborted twice in a row, and a `SIGSEGV` has no such message. That repetition is deleted.

**Fix.** `.ci/go-race` builds with an overlay that changes two lines of `runtime/time.go`: such a timer gets the context of its processor, as every timer outside a bubble does. No other thread can use that context.
The installed toolchain and the product are unchanged. Delete the script once the test below passes without it.

**Test.** `TestDetectorSurvivesConcurrentTimersOfOneBubble` crashed in 3 of 3 runs with a plain `go test -race`, and passed 20 of 20 with the overlay.
