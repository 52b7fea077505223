package agenthost

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/base/memory"
	"jubilee.example/jubilee/internal/protocol/message"
)

func newReservation(timeMs int64, sizeBytes uint32) *message.Message {
	reservation := &message.CapacityReservation{Attempt: newPrepare(timeMs, 0).GetPrepare().Attempt, SizeBytes: sizeBytes}
	return &message.Message{RequestId: 1000 + uint64(timeMs), Body: &message.Message_Status{Status: &message.StatusRequest{Reservation: reservation}}}
}

func newRetraction(timeMs int64, releasesCapacity bool) *message.Message {
	resolve := &message.Resolve{Attempt: newPrepare(timeMs, 0).GetPrepare().Attempt, IsRetraction: true, ReleasesCapacity: releasesCapacity}
	return &message.Message{Body: &message.Message_Resolve{Resolve: resolve}}
}

func TestReservedCapacityAdmitsOnlyItsOwnPrepare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newHostFixture(t)
		f.bulk.quota = memory.NewQuota(2 * maxActiveBulkBytes)
		f.startFakeAgent(0)
		f.startFakeAgent(1)
		require.Zero(t, f.deliverOne(newReservation(10, maxActiveBulkBytes)))
		require.Equal(t, message.Failure_OVERLOADED, f.deliverOne(newReservation(20, 1)))
		require.Equal(t, message.Failure_OVERLOADED, f.deliverOne(newPrepare(20, maxActiveBulkBytes)))
		secondPart := newReservation(10, maxActiveBulkBytes)
		secondPart.Shard = 1
		require.Zero(t, f.deliverOne(secondPart))
		require.Zero(t, f.deliverOne(newPrepare(10, maxActiveBulkBytes)))
		synctest.Wait()

		require.Equal(t, message.Failure_OVERLOADED, f.deliverOne(newReservation(20, maxActiveBulkBytes)))
		release := newRetraction(10, true)
		release.Shard = 1
		require.Zero(t, f.deliverOne(release))
		require.Zero(t, f.deliverOne(newReservation(20, maxActiveBulkBytes)))

		require.Equal(t, message.Failure_OVERLOADED, f.deliverOne(newReservation(30, 1)))
		time.Sleep(reservationLease)
		require.Zero(t, f.deliverOne(newReservation(30, 1)))
	})
}

func TestPreparesOfARetractedAttemptAreNotExecuted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newHostFixture(t)
		f.bulk.quota = memory.NewQuota(100 * maxActiveBulkBytes)
		a := f.startFakeAgent(0)
		a.runOnLoop(t, func() { a.deadline = bulkLease / 2 })
		for _, timeMs := range []int64{10, 20, 30, 40} {
			require.Zero(t, f.deliverOne(newPrepare(timeMs, maxActiveBulkBytes)))
			synctest.Wait()
		}
		abort := newRetraction(30, false)
		abort.GetResolve().IsRetraction = false
		require.Empty(t, f.Deliver(clientAddress, []*message.Message{newRetraction(20, false), abort}))
		for _, expected := range []uint64{10, 0, 0, 40} { // A fakeAgent also answers each Resolve.
			require.Equal(t, expected, (<-f.replies).RequestId)
		}
		require.Zero(t, f.bulk.quota.GetUsedBytes())
	})
}

func TestIdleQueueGrantsLessThanItsMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newHostFixture(t)
		f.bulk.quota = memory.NewQuota(100 * minGrantedBytes)
		f.startFakeAgent(0)
		require.Zero(t, f.deliverOne(newReservation(10, minGrantedBytes)))
		require.Equal(t, message.Failure_OVERLOADED, f.deliverOne(newReservation(20, 1)))
		unreserved := newPrepare(30, maxActiveBulkBytes)
		unreserved.GetPrepare().CanReserve = true
		require.Equal(t, message.Failure_OVERLOADED, f.deliverOne(unreserved), "it must not pass the refused reservation")
		require.Zero(t, f.deliverOne(newPrepare(40, maxActiveBulkBytes)), "its writer cannot wait for a reservation")
	})
}

func TestOldestRefusedTransactionGetsCapacityAfterADelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newHostFixture(t)
		f.bulk.quota = memory.NewQuota(100 * minGrantedBytes)
		f.startFakeAgent(0)
		for _, expected := range []message.Failure_Reason{message.Failure_OVERLOADED, message.Failure_OVERLOADED, 0} {
			f.bulk.reserveCapacity(newReservation(30, minGrantedBytes)) // It renews the reservation, and keeps the queue full.
			require.Equal(t, message.Failure_OVERLOADED, f.deliverOne(newReservation(20, 1)))
			require.Equal(t, expected, f.deliverOne(newReservation(10, 1)))
			time.Sleep(priorityDelay / 2)
		}
		f.bulk.reserveCapacity(newReservation(30, minGrantedBytes))
		require.Equal(t, message.Failure_OVERLOADED, f.deliverOne(newReservation(20, 1)))
	})
}

func TestEmptyReservationsUseCapacity(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newHostFixture(t)
		f.bulk.quota = memory.NewQuota(100 * minGrantedBytes)
		for timeMs := range int64(minGrantedBytes / message.MinReservedBytes) {
			require.Nil(t, f.bulk.reserveCapacity(newReservation(1+timeMs, 0)))
		}
		require.True(t, f.bulk.reserveCapacity(newReservation(10_000, 0)).HasWaited)
	})
}

func TestManyRefusalsDelayAllButTheOldestTransaction(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newHostFixture(t)
		require.Nil(t, f.bulk.reserveCapacity(newReservation(1, minGrantedBytes)))
		getDelayMs := func(timeMs int64) uint32 {
			return f.bulk.reserveCapacity(newReservation(timeMs, 1)).GetFailure().GetRetryDelayMs()
		}
		for timeMs := range int64(100) {
			getDelayMs(10 + timeMs)
		}
		require.Greater(t, getDelayMs(11), uint32(1000))
		require.Zero(t, getDelayMs(10))
	})
}
