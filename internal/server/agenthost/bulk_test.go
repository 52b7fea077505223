package agenthost

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/base/bulk"
	"jubilee.example/jubilee/internal/base/memory"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
)

// newPrepare returns a request whose transaction has the time timeMs, which is also its request ID.
func newPrepare(timeMs int64, sizeBytes int) *message.Message {
	attempt := record.Attempt{ID: record.NewID(timeMs, 0, 0)}
	request := &message.PrepareRequest{Attempt: attempt.Encode(), Keys: []*message.KeyPrepare{{Key: strings.Repeat("k", sizeBytes)}}}
	return &message.Message{RequestId: uint64(timeMs), Body: &message.Message_Prepare{Prepare: request}}
}

func TestLargePreparesRunOldestFirstAndSmallOnesPassThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newHostFixture(t)
		f.bulk.quota = memory.NewQuota(6 * maxActiveBulkBytes)
		a := f.startFakeAgent(0)
		a.runOnLoop(t, func() { a.deadline = bulkLease / 2 })
		for _, timeMs := range []int64{50, 40, 20, 30} {
			require.Zero(t, f.deliverOne(newPrepare(timeMs, maxActiveBulkBytes)))
			synctest.Wait()
		}
		require.Equal(t, message.Failure_IN_PROGRESS, f.deliverOne(newPrepare(40, maxActiveBulkBytes)))
		require.Equal(t, message.Failure_OVERLOADED, f.deliverOne(newPrepare(60, maxActiveBulkBytes)))
		require.Zero(t, f.deliverOne(newPrepare(10, maxActiveBulkBytes)))
		require.Zero(t, f.deliverOne(newPrepare(70, 1)))
		for _, expected := range []uint64{50, 70, 10, 20, 30, 40} {
			reply := <-f.replies
			require.Equal(t, expected, reply.RequestId)
			require.Equal(t, expected != 70, reply.HasWaited)
		}
		require.Less(t, time.Since(f.startTime), bulkLease)
	})
}

func TestUnansweredLargePrepareDelaysOthersOnlyForItsLease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newHostFixture(t)
		blocked := f.startFakeAgent(0)
		blocked.runOnLoop(t, func() { blocked.deadline = time.Hour })
		f.startFakeAgent(1)
		other := newPrepare(2, maxActiveBulkBytes)
		other.Shard = 1
		require.Empty(t, f.Deliver(clientAddress, []*message.Message{newPrepare(1, maxActiveBulkBytes), other}))
		require.Equal(t, other.RequestId, (<-f.replies).RequestId)
		require.Equal(t, bulkLease, time.Since(f.startTime))
	})
}

func TestLargePreparesPauseOnlyBesideSmallRequests(t *testing.T) {
	const duration = time.Millisecond
	for hasSmallRequest, expected := range map[bool]time.Duration{false: duration, true: duration + bulk.GetPause(duration)} {
		synctest.Test(t, func(t *testing.T) {
			f := newHostFixture(t)
			a := f.startFakeAgent(0)
			if hasSmallRequest {
				require.Zero(t, f.deliverOne(newPrepare(1, 1)))
				<-f.replies
			}
			a.runOnLoop(t, func() { a.deadline = duration })
			require.Empty(t, f.Deliver(clientAddress, []*message.Message{newPrepare(2, maxActiveBulkBytes), newPrepare(3, maxActiveBulkBytes)}))
			<-f.replies
			<-f.replies
			require.Equal(t, expected, time.Since(f.startTime))
		})
	}
}

func TestLargePrepareWaitsWhileTheStoreIsFull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newHostFixture(t)
		f.startFakeAgent(0)
		quota := f.config.MemoryPool.GetQuota(memory.StoreRequests)
		quota.AddBytes(quota.GetLimit())
		time.AfterFunc(time.Second, func() { quota.AddBytes(-1) })
		require.Empty(t, f.Deliver(clientAddress, []*message.Message{newPrepare(1, maxActiveBulkBytes), newPrepare(2, 1)}))
		require.EqualValues(t, 2, (<-f.replies).RequestId)
		require.EqualValues(t, 1, (<-f.replies).RequestId)
		require.InDelta(t, time.Second, time.Since(f.startTime), float64(storePollInterval))
	})
}
