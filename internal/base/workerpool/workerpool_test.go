package workerpool

import (
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

// synctest.Test also fails if a worker remains after the shutdown.
func TestWorkerPoolNeverQueuesAndBoundsIdleWorkers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shutdown, release := make(chan struct{}), make(chan struct{})
		defer close(shutdown)
		pool := New(shutdown)
		var startedCount atomic.Int64
		for range 2 * maxIdleWorkerCount {
			pool.StartTask(func() { startedCount.Add(1); <-release })
		}
		synctest.Wait()
		require.EqualValues(t, 2*maxIdleWorkerCount, startedCount.Load())
		close(release)
		synctest.Wait()
		require.EqualValues(t, maxIdleWorkerCount, pool.idleCount.Load())

		pool.StartTask(func() { <-shutdown })
		synctest.Wait()
		require.EqualValues(t, maxIdleWorkerCount-1, pool.idleCount.Load(), "an idle worker took the task")
	})
}
