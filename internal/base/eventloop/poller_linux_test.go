package eventloop

import (
	"encoding/binary"
	"os"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"jubilee.example/jubilee/internal/base/tuning"
)

// Each write follows the previous read at a different delay, so some arrive while the loop prepares to wait.
func TestNoInputIsMissed(t *testing.T) {
	t.Run("scheduler", func(t *testing.T) { checkNoInputIsMissed(t, newPollingLoop(t, false)) })
	t.Run("kernel", func(t *testing.T) { checkNoInputIsMissed(t, newPollingLoop(t, true)) })
	t.Run("polling", func(t *testing.T) {
		loop := newPollingLoop(t, true)
		loop.latency.preferredUntil.Store(int64(maxWait))
		checkNoInputIsMissed(t, loop)
	})
}

// The first task blocks the driver, and nothing replaces it.
func TestSecondDriverReadsInputDuringACycleAndEndsWhenIdle(t *testing.T) {
	loop := newPollingLoop(t, true)
	loop.DisableWatchdog()
	descriptor, err := unix.Eventfd(0, 0)
	require.NoError(t, err)
	defer unix.Close(descriptor)
	reads := make(chan struct{}, 1)
	unwatch, err := loop.Watch(descriptor, loop.NewTask(Receive, func() { reads <- struct{}{} }))
	require.NoError(t, err)
	defer unwatch()
	results := make(chan bool)
	blocker := func() {
		_, _ = unix.Write(descriptor, binary.NativeEndian.AppendUint64(nil, 1))
		select {
		case <-reads:
			results <- true
		case <-time.After(stallTimeout): // A busy host can delay the input beyond maxSecondDriverIdleTime.
			results <- false
		}
	}
	hasSecondDriver := func() bool {
		loop.mutex.Lock()
		defer loop.mutex.Unlock()
		return loop.latency.hasSecondDriver
	}
	require.Eventually(t, func() bool {
		loop.mutex.Lock()
		loop.spareCoreCount, loop.pacing.utilization, loop.pacing.cycleStartedAt, loop.latency.lostShare = 1, 0.7, loop.getElapsed(), 0
		loop.mutex.Unlock()
		loop.PreferLatency()
		loop.NewTask(Execute, blocker).Schedule()
		if <-results {
			return true
		}
		<-reads
		return false
	}, 10*time.Second, time.Millisecond)
	require.Eventually(t, func() bool { return !hasSecondDriver() }, 10*time.Second, time.Millisecond)
}

// newPollingLoop returns a Loop that has a poller.
func newPollingLoop(t *testing.T, mayBlockThread bool) *Loop {
	loop := New(tuning.Values{SlackPercent: 99})
	t.Cleanup(loop.Close)
	descriptor, err := unix.Eventfd(0, 0)
	require.NoError(t, err)
	defer unix.Close(descriptor)
	unwatch, err := loop.Watch(descriptor, loop.NewTask(Receive, nil))
	require.NoError(t, err)
	unwatch()
	loop.mutex.Lock()
	defer loop.mutex.Unlock()
	loop.mayBlockThread, loop.pacing.utilization = mayBlockThread, 0.5
	return loop
}

func TestWakeThreadEndsTheWait(t *testing.T) {
	p, err := newPoller()
	require.NoError(t, err)
	defer p.closeFiles()
	for range 2 {
		time.AfterFunc(time.Millisecond, p.wakeThread)
		for len(p.pollEvents(p.sockets)) == 0 {
			p.blockUntilEvent(maxWait, true)
		}
		require.Empty(t, p.pollEvents(p.sockets))
	}
}

// The read of an empty eventfd stands for a write to a hung disk.
func TestHungSystemCallStopsNeitherTasksNorCollector(t *testing.T) {
	loop := newPollingLoop(t, true)
	descriptor, err := unix.Eventfd(0, 0)
	require.NoError(t, err)
	file := os.NewFile(uintptr(descriptor), "eventfd")
	defer file.Close()
	events := make(chan string, 1)
	loop.NewTask(Sync, func() {
		events <- "hung"
		_, _ = file.Read(make([]byte, 8))
		events <- "resumed"
	}).Schedule()
	require.Equal(t, "hung", <-events)
	other := loop.NewTask(Send, func() { events <- "sent" })
	for range 5 {
		other.Schedule()
		require.Equal(t, "sent", <-events)
		runtime.GC()
	}
	_, err = file.Write(binary.NativeEndian.AppendUint64(nil, 1))
	require.NoError(t, err)
	require.Equal(t, "resumed", <-events)
}

func checkNoInputIsMissed(t *testing.T, loop *Loop) {
	if runtime.GOMAXPROCS(0) == 1 {
		t.Skip("the writer spins while the loop runs, which needs two threads")
	}
	descriptor, err := unix.Eventfd(0, unix.EFD_NONBLOCK)
	require.NoError(t, err)
	defer unix.Close(descriptor)
	var readCount atomic.Int64
	unwatch, err := loop.Watch(descriptor, loop.NewTask(Receive, func() {
		if _, err := unix.Read(descriptor, make([]byte, 8)); err == nil {
			readCount.Add(1)
		}
	}))
	require.NoError(t, err)
	defer unwatch()
	for index := range int64(20_000) {
		for startedAt := time.Now(); time.Since(startedAt) < time.Duration(index%100*50); {
			require.Equal(t, index, readCount.Load())
		}
		_, err := unix.Write(descriptor, binary.NativeEndian.AppendUint64(nil, 1))
		require.NoError(t, err)
		for startedAt := time.Now(); readCount.Load() == index; {
			require.Less(t, time.Since(startedAt), 10*time.Second, "write %d was not read", index)
		}
	}
}

func TestRequestsAreReadOnlyWhileTheAdmissionIsOpen(t *testing.T) {
	loop := newPollingLoop(t, true)
	readNames := make(chan string, 2)
	watchEvents := func(name string, watch func(int, *Task) (func(), error)) (sendEvent func()) {
		descriptor, err := unix.Eventfd(0, 0)
		require.NoError(t, err)
		t.Cleanup(func() { unix.Close(descriptor) })
		unwatch, err := watch(descriptor, loop.NewTask(Receive, func() { readNames <- name }))
		require.NoError(t, err)
		t.Cleanup(unwatch)
		return func() {
			_, err := unix.Write(descriptor, binary.NativeEndian.AppendUint64(nil, 1))
			require.NoError(t, err)
		}
	}
	sendRequest, sendAppend := watchEvents("request", loop.WatchRequests), watchEvents("append", loop.Watch)
	for _, nextInterval := range []time.Duration{time.Millisecond, 0} {
		loop.SetAdmissionInterval(100 * 365 * 24 * time.Hour)
		sendAppend()
		require.Equal(t, "append", <-readNames)
		sendRequest()
		for range 2 {
			sendAppend()
			require.Equal(t, "append", <-readNames)
		}
		loop.SetAdmissionInterval(nextInterval)
		require.Equal(t, "request", <-readNames)
		sendRequest()
		require.Equal(t, "request", <-readNames)
	}
}
