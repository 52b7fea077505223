package coordinator

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

func countReleased(calls []<-chan struct{}) (count int) {
	for _, released := range calls {
		select {
		case <-released:
			count++
		default:
			return count
		}
	}
	return count
}

func TestGateReleasesOneBatchPerProbeAndRefusesOnlyWhileFull(t *testing.T) {
	gate := newCPUGate(1)
	var calls []<-chan struct{}
	for released := gate.joinQueue(); released != nil; released = gate.joinQueue() {
		calls = append(calls, released)
	}
	require.Len(t, calls, (1+maxQueuedBatchCount)*batchCallsPerCPU)
	for batchCount := 1; batchCount <= maxQueuedBatchCount; batchCount++ {
		require.Equal(t, batchCount*batchCallsPerCPU, countReleased(calls))
		<-gate.probeRequests
		gate.releaseBatch()
		require.NotNil(t, gate.joinQueue())
	}
}

func TestGateQueuesOneBatchWhileTheLibraryRefusesMostCalls(t *testing.T) {
	gate := newCPUGate(1)
	countJoined := func() (count int) {
		for gate.joinQueue() != nil {
			count++
		}
		<-gate.probeRequests
		return count
	}
	gate.refusedCount.Store(batchCallsPerCPU)
	gate.releaseBatch()
	require.Equal(t, 2*batchCallsPerCPU, countJoined())
	gate.releaseBatch()
	require.Equal(t, maxQueuedBatchCount*batchCallsPerCPU, countJoined())
}

func TestProbesReleaseEveryCall(t *testing.T) {
	gate := newCPUGate(1)
	stopProbing, err := gate.startProbing()
	require.NoError(t, err)
	defer stopProbing()
	var callers sync.WaitGroup
	for range 1000 {
		callers.Go(func() {
			for range 20 {
				<-gate.joinQueue()
			}
		})
	}
	callers.Wait()
	require.Empty(t, gate.queued)
}
