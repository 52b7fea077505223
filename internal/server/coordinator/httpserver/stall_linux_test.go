package httpserver

import (
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/verify/testtier"
)

// The test suspends the whole process, so it must not be parallel.
func TestPauseOfTheServerIsNoStallOfItsPeer(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	resumer := exec.CommandContext(t.Context(), "sh", "-c", "while sleep 3 && kill -CONT $PPID; do :; done")
	require.NoError(t, resumer.Start())
	t.Cleanup(func() { _ = resumer.Wait() })

	policy := StallPolicy{Timeout: 2 * time.Second, IsCapacityLow: func() bool { return true }}
	abortTimes := make(chan time.Time, 1)
	defer policy.WatchTransfer(func() { abortTimes <- time.Now() })()
	time.Sleep(time.Millisecond)
	runtime.LockOSThread() // A signal to the calling thread takes effect before the call returns.
	defer runtime.UnlockOSThread()
	require.NoError(t, syscall.Tgkill(os.Getpid(), syscall.Gettid(), syscall.SIGSTOP))
	resumeTime := time.Now()
	require.Greater(t, (<-abortTimes).Sub(resumeTime), policy.Timeout/10)
}
