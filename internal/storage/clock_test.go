package storage

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

var processStartTime = time.Now()

// isClockSimulated relies on the clock of synctest, which starts in the year 2000.
func isClockSimulated() bool { return time.Now().Year() < processStartTime.Year() }

// runWithSimulatedClock runs test in parallel. Its clock advances only while all its goroutines are blocked.
func runWithSimulatedClock(t *testing.T, test func(*testing.T)) {
	t.Parallel()
	synctest.Test(t, test)
}

// markParallel does nothing within synctest.Test, where t.Parallel is not allowed.
func markParallel(t *testing.T) {
	if !isClockSimulated() {
		t.Parallel()
	}
}

// advanceClock returns once the nodes have handled every tick of duration, however busy the machine is.
func advanceClock(t testing.TB, duration time.Duration) {
	t.Helper()
	require.True(t, isClockSimulated(), "the test must use runWithSimulatedClock")
	time.Sleep(duration)
	synctest.Wait()
}
