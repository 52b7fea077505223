package coordinator

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestGateHoldsCallsUntilLateProbeArrives(t *testing.T) {
	const callCount = 1000
	gate := &cpuGate{isProbeInFlight: true, probeSentAt: getElapsed() - time.Hour}
	require.NoError(t, gate.startProbing())
	defer gate.probeWriter.Close()
	var calls sync.WaitGroup
	for range callCount {
		calls.Go(gate.waitForCPU)
	}
	require.Eventually(t, func() bool {
		gate.mutex.Lock()
		defer gate.mutex.Unlock()
		return len(gate.waiters) == callCount
	}, time.Minute, time.Millisecond)
	require.Greater(t, gate.measureProbeAge(getElapsed()), time.Hour)
	require.Positive(t, gate.getDelay(getElapsed()))

	_, err := gate.probeWriter.Write([]byte{0})
	require.NoError(t, err)
	calls.Wait()
	require.Zero(t, gate.getDelay(getElapsed()))
}
