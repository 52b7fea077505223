package agenthost

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/base/memory"
	"jubilee.example/jubilee/internal/protocol/message"
)

const slowLatency = 2 * time.Second

// newSlowFixture returns a Host whose only Prepare has taken slowLatency. The agent answers the next ones after that time again.
func newSlowFixture(t *testing.T) *hostFixture {
	f := newHostFixture(t)
	f.bulk.quota = memory.NewQuota(100 * minGrantedBytes)
	a := f.startFakeAgent(0)
	a.runOnLoop(t, func() { a.deadline = slowLatency })
	require.Zero(t, f.deliverOne(newPrepare(1, maxActiveBulkBytes)))
	<-f.replies
	a.runOnLoop(t, func() { a.deadline = 2 * slowLatency })
	return f
}

func TestSlowStoreGetsOneLargePrepareAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newSlowFixture(t)
		const sizeBytes = minScaledBytes
		require.Empty(t, f.Deliver(clientAddress, []*message.Message{newPrepare(2, sizeBytes), newPrepare(3, sizeBytes)}))
		time.Sleep(slowLatency - time.Millisecond)
		require.InDelta(t, sizeBytes, f.bulk.quota.GetUsedBytes(), 1000, "the second Prepare must still be waiting")
		require.Equal(t, message.Failure_OVERLOADED, f.deliverOne(newReservation(4, 1)))
		require.EqualValues(t, 2, (<-f.replies).RequestId)
		require.EqualValues(t, 3, (<-f.replies).RequestId)
	})
}

func TestSlowStoreGetsSeveralPreparesBelowTheLargestValue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newSlowFixture(t)
		for timeMs := range int64(10) {
			require.Zero(t, f.deliverOne(newPrepare(2+timeMs, minScaledBytes/10)))
		}
		synctest.Wait()
		require.Zero(t, f.bulk.quota.GetUsedBytes())
	})
}

func TestSlowNodeReportsItsLatencyAndRequiresReservations(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newSlowFixture(t)
		unreserved := newPrepare(2, maxActiveBulkBytes)
		unreserved.GetPrepare().CanReserve = true
		refusals := f.Deliver(clientAddress, []*message.Message{unreserved})
		require.Len(t, refusals, 1)
		require.EqualValues(t, slowLatency.Milliseconds(), refusals[0].GetFailure().BulkLatencyMs)

		require.Zero(t, f.deliverOne(newReservation(2, maxActiveBulkBytes)))
		grant := &message.StatusReply{}
		f.routeReply(clientAddress, &message.Message{Body: &message.Message_StatusReply{StatusReply: grant}})
		require.EqualValues(t, slowLatency.Milliseconds(), grant.BulkLatencyMs)
		time.Sleep(slowLatency)
		require.Zero(t, f.deliverOne(unreserved), "its reservation must outlast the latency")
	})
}

func TestOnlySuccessesWithoutAWaitLengthenTheLease(t *testing.T) {
	now := time.Now()
	request := &bulkRequest{arrivedAt: now.Add(-slowLatency), startedAt: now.Add(-slowLatency)}
	var latency bulkLatency
	latency.observeResult(request, &message.Message{HasWaited: true}, now)
	require.Zero(t, latency.reportedMs.Load())
	latency.observeResult(request, newRefusal(newPrepare(1, 0), &message.Failure{Reason: message.Failure_BLOCKED}), now)
	require.EqualValues(t, slowLatency.Milliseconds(), latency.reportedMs.Load())
	require.Equal(t, bulkLease, latency.getLease())
	latency.observeResult(request, &message.Message{}, now)
	require.Greater(t, latency.getLease(), slowLatency)
	for range 12 {
		latency.observeResult(&bulkRequest{arrivedAt: now, startedAt: now}, &message.Message{}, now)
	}
	require.Equal(t, bulkLease, latency.getLease())
	require.Zero(t, latency.reportedMs.Load())
}

func TestCopyOfAnOverduePrepareNeedsNoCapacity(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newHostFixture(t)
		f.bulk.quota = memory.NewQuota(2 * maxActiveBulkBytes)
		a := f.startFakeAgent(0)
		a.runOnLoop(t, func() { a.deadline = time.Hour })
		prepare := newPrepare(1, maxActiveBulkBytes)
		require.Zero(t, f.deliverOne(prepare))
		time.Sleep(2 * bulkLease)
		require.Nil(t, f.bulk.reserveCapacity(newReservation(2, maxActiveBulkBytes)))
		require.Zero(t, f.deliverOne(prepare))
		a.runOnLoop(t, func() { require.Len(t, a.pending, 2) })
		time.Sleep(2 * maxOverdueDuration)
		require.Zero(t, f.bulk.startedCount.Load())
	})
}

func TestValidationNeitherWaitsInTheQueueNorCountsAsItsResult(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newSlowFixture(t)
		f.startFakeAgent(1)
		validation := newPrepare(3, maxActiveBulkBytes)
		validation.Shard, validation.GetPrepare().IsValidation = 1, true
		require.Empty(t, f.Deliver(clientAddress, []*message.Message{newPrepare(2, maxActiveBulkBytes), validation}))
		require.EqualValues(t, 3, (<-f.replies).RequestId)
		require.EqualValues(t, slowLatency.Milliseconds(), f.bulk.latency.reportedMs.Load())
	})
}

func TestFirstResultAfterAnIdlePeriodReplacesTheLatency(t *testing.T) {
	now := time.Now()
	var latency bulkLatency
	latency.observeResult(&bulkRequest{arrivedAt: now.Add(-slowLatency), startedAt: now.Add(-slowLatency)}, &message.Message{}, now)
	for _, idleDuration := range []time.Duration{time.Second, time.Minute} {
		require.NotZero(t, latency.reportedMs.Load())
		now = now.Add(idleDuration)
		latency.observeResult(&bulkRequest{arrivedAt: now, startedAt: now}, &message.Message{}, now)
	}
	require.Equal(t, bulkLease, latency.getLease())
	require.Zero(t, latency.reportedMs.Load())
}
