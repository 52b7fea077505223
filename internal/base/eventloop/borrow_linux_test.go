package eventloop

import (
	"encoding/binary"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// newBorrowedLoop returns a borrowed Loop that polls on any number of cores.
func newBorrowedLoop(t *testing.T) *Loop {
	loop := newPollingLoop(t, false)
	loop.mutex.Lock()
	loop.spareCoreCount = 1
	loop.mutex.Unlock()
	require.Eventually(t, loop.TryBorrow, 10*time.Second, time.Millisecond)
	return loop
}

func TestBorrowerRunsItsTasksWithoutTheDriver(t *testing.T) {
	loop, runCount := newBorrowedLoop(t), 0 // The race detector reports a run on another goroutine.
	require.False(t, loop.TryBorrow())
	loop.NewTask(Send, func() { runCount++ }).Schedule()
	loop.Return(0, nil)
	require.Equal(t, 1, runCount)
	require.True(t, loop.TryBorrow(), "the driver was woken")
	loop.Return(0, nil)
}

func TestDriverRunsWhatTheBorrowerLeaves(t *testing.T) {
	for name, schedule := range map[string]func(*Loop, *Task){
		"timer":         func(_ *Loop, task *Task) { task.ScheduleWithin(5 * time.Millisecond) },
		"earlier stage": func(loop *Loop, task *Task) { loop.NewTask(Send, task.Schedule).Schedule() },
	} {
		t.Run(name, func(t *testing.T) {
			loop, hasRun := newBorrowedLoop(t), atomic.Bool{}
			schedule(loop, loop.NewTask(Receive, func() { hasRun.Store(true) }))
			loop.Return(0, nil)
			require.Eventually(t, hasRun.Load, 10*time.Second, time.Millisecond)
		})
	}
}

func TestPollingEnds(t *testing.T) {
	isNeverDone := func() bool { return false }
	t.Run("at the input", func(t *testing.T) {
		loop, hasInput := newBorrowedLoop(t), atomic.Bool{}
		descriptor, err := unix.Eventfd(0, 0)
		require.NoError(t, err)
		defer unix.Close(descriptor)
		unwatch, err := loop.Watch(descriptor, loop.NewTask(Receive, func() { hasInput.Store(true) }))
		require.NoError(t, err)
		defer unwatch()
		time.AfterFunc(5*time.Millisecond, func() { _, _ = unix.Write(descriptor, binary.NativeEndian.AppendUint64(nil, 1)) })
		loop.Return(time.Minute, hasInput.Load)
		require.True(t, hasInput.Load())
	})
	t.Run("at the timeout", func(t *testing.T) {
		loop, startedAt := newBorrowedLoop(t), time.Now()
		loop.Return(5*time.Millisecond, isNeverDone)
		require.GreaterOrEqual(t, time.Since(startedAt), 5*time.Millisecond)
	})
	t.Run("at once while another loop polls", func(t *testing.T) {
		first, second, hasReturned := newBorrowedLoop(t), newBorrowedLoop(t), atomic.Bool{}
		first.NewTask(Send, func() {
			second.Return(maxWait, func() bool {
				t.Error("the second loop polls")
				return true
			})
			hasReturned.Store(true)
		}).Schedule()
		first.Return(maxWait, hasReturned.Load)
	})
	t.Run("at Close", func(t *testing.T) {
		loop := newBorrowedLoop(t)
		time.AfterFunc(5*time.Millisecond, loop.Close)
		loop.Return(maxWait, isNeverDone)
		require.False(t, loop.TryBorrow())
	})
}

// A borrower polls briefly before or during each write, and then leaves the input to the driver.
func TestNoInputIsMissedAfterPolling(t *testing.T) {
	loop := newBorrowedLoop(t)
	loop.Return(0, nil)
	descriptor, err := unix.Eventfd(0, unix.EFD_NONBLOCK)
	require.NoError(t, err)
	defer unix.Close(descriptor)
	reads := make(chan struct{}, 1)
	unwatch, err := loop.Watch(descriptor, loop.NewTask(Receive, func() {
		if _, err := unix.Read(descriptor, make([]byte, 8)); err == nil {
			reads <- struct{}{}
		}
	}))
	require.NoError(t, err)
	defer unwatch()
	for index := range 5000 {
		var borrower sync.WaitGroup
		borrower.Go(func() {
			if loop.TryBorrow() {
				loop.Return(time.Duration(index%50)*time.Microsecond, func() bool { return false })
			}
		})
		if index%3 == 0 {
			borrower.Wait()
		}
		_, err := unix.Write(descriptor, binary.NativeEndian.AppendUint64(nil, 1))
		require.NoError(t, err)
		select {
		case <-reads:
		case <-time.After(10 * time.Second):
			require.FailNow(t, "input was not read", "index %d", index)
		}
		borrower.Wait()
	}
}
