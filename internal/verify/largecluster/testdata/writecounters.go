package wait

import (
	"os"
	"runtime/coverage"
	"time"
)

// The test adds this file to internal/base/wait, because a process that is killed writes no coverage counters at its exit.
// An overlay cannot add a file to an instrumented package, such as cmd/jubilee.
func init() {
	go func() {
		for range time.Tick(500 * time.Millisecond) {
			_ = coverage.WriteCountersDir(os.Getenv("GOCOVERDIR")) // The test fails if counters are missing.
		}
	}()
}
