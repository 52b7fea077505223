package storage

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLoaderPausesOnlyAfterSmallBatchesAtAHighRate(t *testing.T) {
	for _, test := range []struct {
		keyCount           int
		interval, expected time.Duration
	}{
		{1, time.Millisecond, 0},
		{3, time.Millisecond, maxLoadDelay},
		{loadBatchKeyCount / 2, 250 * time.Microsecond, 500 * time.Microsecond},
		{loadBatchKeyCount, time.Millisecond, 0},
	} {
		l, now, actual := &loader{}, time.Now(), time.Duration(0)
		for range 2000 {
			now = now.Add(test.interval)
			actual = l.countBatch(now, test.keyCount)
		}
		require.Equal(t, test.expected, actual, "%+v", test)
	}
}
