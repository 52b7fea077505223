package bench

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWorstWindowCoversOnlyWholeWindows(t *testing.T) {
	var tracker windowTracker
	addSeconds := func(first, last int, commitMicroseconds, readMicroseconds int64) {
		for second := first; second <= last; second++ {
			interval := newTally()
			require.NoError(t, interval.commitLatencies.RecordValues(commitMicroseconds, 100))
			require.NoError(t, interval.readLatencies.RecordValues(readMicroseconds, 100))
			if second == 20 {
				interval.failureCounts[failureShed] = 500
			}
			tracker.addInterval(interval, time.Duration(second)*time.Second, windowDuration)
		}
	}
	addSeconds(1, 9, 100, 900)
	require.Nil(t, tracker.worst)

	addSeconds(10, 10, 100, 900)
	addSeconds(11, 19, 200, 300)
	addSeconds(20, 20, 800, 300)
	addSeconds(21, 29, 2000, 2000)
	require.Equal(t, &WorstWindow{Seconds: 10, FailedFraction: 0.2, CommitP50Ms: 0.2, CommitP99Ms: 0.8, ReadP99Ms: 0.9}, tracker.worst)
}
