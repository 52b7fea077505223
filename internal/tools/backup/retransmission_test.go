package backup

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/client/router"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
)

// listCopyIntervals returns the times between the copies of an unanswered request with a value of valueBytes.
func listCopyIntervals(t *testing.T, valueBytes int, timeout time.Duration) (intervals []time.Duration) {
	var sentAt time.Time
	cluster, err := Connect("", 1, func(router.Receiver) (router.Router, error) {
		return filteringRouter{nil, func(*message.Message) bool {
			if !sentAt.IsZero() {
				intervals = append(intervals, time.Since(sentAt).Round(100*time.Millisecond))
			}
			sentAt = time.Now()
			return true
		}}, nil
	})
	require.NoError(t, err)
	items := []*record.Item{{Key: "key", Value: make([]byte, valueBytes)}}
	_, err = cluster.callShard(t.Context(), timeout, 0, &message.SnapshotRequest{Action: message.SnapshotRequest_RESTORE_ITEMS, Items: items})
	require.ErrorContains(t, err, "gave no result")
	return intervals
}

func TestCopiesOfALargeRequestWaitForItsTransfer(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const ms = time.Millisecond
		require.Equal(t, []time.Duration{500 * ms, 500 * ms, 500 * ms, 500 * ms}, listCopyIntervals(t, 50_000, 2200*ms))
		require.Equal(t, []time.Duration{900 * ms, 1300 * ms, 2100 * ms, 3700 * ms, 3700 * ms}, listCopyIntervals(t, 1_000_000, 14*time.Second))
		require.Equal(t, []time.Duration{1500 * ms, 1500 * ms}, listCopyIntervals(t, 8_000_000, 4*time.Second))
	})
}
