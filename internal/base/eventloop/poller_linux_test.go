package eventloop

import (
	"encoding/binary"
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
	if runtime.GOMAXPROCS(0) == 1 {
		t.Skip("the writer spins while the loop runs, which needs two threads")
	}
	loop := New(tuning.Values{SlackPercent: 99})
	defer loop.Close()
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
