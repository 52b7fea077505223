package agenthost

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/base/memory"
	"jubilee.example/jubilee/internal/protocol/message"
)

// newSlowServerFixture returns a Host with two store servers. A Prepare of shard 0 has taken latency, and its next ones get no reply.
func newSlowServerFixture(t *testing.T, latency time.Duration) *hostFixture {
	f := newFixtureWithServers(t, 2)
	quota := memory.NewQuota(4 * minGrantedBytes)
	f.bulkQueues[0].quota, f.bulkQueues[1].quota = quota, quota
	a := f.startFakeAgent(0)
	f.startFakeAgent(1)
	a.runOnLoop(t, func() { a.deadline = latency })
	require.Zero(t, f.deliverOne(newPrepare(1, maxActiveBulkBytes)))
	<-f.replies
	a.runOnLoop(t, func() { a.deadline = time.Hour })
	return f
}

func TestSlowStoreServerDelaysNoLargePrepareOfAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newSlowServerFixture(t, 2*maxOutsideLatency)
		for timeMs := int64(2); f.deliverOne(newPrepare(timeMs, maxActiveBulkBytes)) == 0; timeMs++ {
			synctest.Wait()
		}
		require.GreaterOrEqual(t, f.bulk.quota.GetUsedBytes(), f.bulk.quota.GetLimit()/2)
		other, startTime := newPrepare(100, maxActiveBulkBytes), time.Now()
		other.Shard, other.GetPrepare().CanReserve = 1, true
		require.Zero(t, f.deliverOne(other))
		require.Equal(t, other.RequestId, (<-f.replies).RequestId)
		require.Zero(t, time.Since(startTime))

		for shard, expected := range []time.Duration{2 * maxOutsideLatency, 0} {
			status := &message.StatusReply{}
			f.routeReply(clientAddress, &message.Message{Shard: uint32(shard), Body: &message.Message_StatusReply{StatusReply: status}})
			require.EqualValues(t, expected.Milliseconds(), status.BulkLatencyMs)
		}
	})
}

func TestLatencyOfAnOutsideStoreKeepsTheRateOfItsPrepares(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newSlowServerFixture(t, slowLatency)
		require.Empty(t, f.Deliver(clientAddress, []*message.Message{newPrepare(2, maxActiveBulkBytes), newPrepare(3, maxActiveBulkBytes)}))
		time.Sleep(bulkLease + time.Millisecond)
		require.Zero(t, f.bulk.quota.GetUsedBytes())
	})
}

func TestReservationsOfAnIdleServerExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixtureWithServers(t, 2)
		for timeMs := range int64(2) {
			require.Nil(t, f.bulk.reserveCapacity(newReservation(1+timeMs, message.MinReservedBytes)))
			time.Sleep(reservationLease / 4)
		}
		require.EqualValues(t, 2*message.MinReservedBytes, f.reservedBytes.Load())
		time.Sleep(reservationLease)
		require.Zero(t, f.reservedBytes.Load())
	})
}
