package replication

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/storage/storagepb"
)

func TestSendWindowFollowsTheLinkAndKeepsTheOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const messageBytes, targetDelay = 64 << 10, 200 * time.Millisecond
		var window SendWindow
		var offeredCount, sentCount, frameNumber uint64
		// sendRound fills the window with one frame, and acknowledges it after its transmission.
		sendRound := func(bytesPerSecond int) {
			previousCount := sentCount
			for message, _ := window.TakeAppend(); message != nil; message, _ = window.TakeAppend() {
				require.Equal(t, sentCount, message.Index)
				sentCount++
			}
			for ; offeredCount < sentCount+100; offeredCount++ {
				if window.OfferAppend(&storagepb.RaftMessage{Index: offeredCount}, messageBytes) {
					require.Equal(t, sentCount, offeredCount)
					sentCount++
				}
			}
			frameBytes := int(sentCount-previousCount) * messageBytes
			frameNumber++
			window.RecordFrame(frameNumber, frameBytes)
			time.Sleep(time.Duration(frameBytes) * time.Second / time.Duration(bytesPerSecond))
			window.AcknowledgeFrames(frameNumber, targetDelay)
		}
		for _, bytesPerSecond := range []int{100 << 20, 4 << 20, 100 << 10, 20 << 20} {
			for range 3 {
				sendRound(bytesPerSecond)
			}
			require.InEpsilon(t, max(bytesPerSecond/5, MinWindowBytes), window.GetSize(), 0.01)
		}
		window.ExpireAppends(time.Minute)
		require.NotEmpty(t, window.waiting)
		time.Sleep(time.Minute)
		window.ExpireAppends(time.Minute)
		require.Empty(t, window.waiting)
	})
}

// The peer acknowledges a heartbeat only with its next frame, when the link has long been delivering the following append.
func TestLateAcknowledgmentOfAHeartbeatDoesNotInflateTheWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const heartbeatBytes, appendBytes, targetDelay = 50, 800 << 10, 200 * time.Millisecond
		var window SendWindow
		window.RecordFrame(1, heartbeatBytes)
		require.True(t, window.OfferAppend(&storagepb.RaftMessage{}, appendBytes))
		window.RecordFrame(2, appendBytes)
		time.Sleep(targetDelay / 2)
		window.AcknowledgeFrames(1, targetDelay)
		window.RecordFrame(3, heartbeatBytes)
		time.Sleep(targetDelay / 2)
		window.AcknowledgeFrames(3, targetDelay)
		require.InEpsilon(t, appendBytes, window.GetSize(), 0.01)
	})
}
