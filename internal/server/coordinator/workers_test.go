package coordinator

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
		pool := &workerPool{tasks: make(chan func()), shutdown: shutdown}
		var startedCount atomic.Int64
		for range 2 * maxIdleWorkerCount {
			pool.startTask(func() { startedCount.Add(1); <-release })
		}
		synctest.Wait()
		require.EqualValues(t, 2*maxIdleWorkerCount, startedCount.Load())
		close(release)
		synctest.Wait()
		require.EqualValues(t, maxIdleWorkerCount, pool.idleCount.Load())

		pool.startTask(func() { <-shutdown })
		synctest.Wait()
		require.EqualValues(t, maxIdleWorkerCount-1, pool.idleCount.Load(), "an idle worker took the task")
	})
}
