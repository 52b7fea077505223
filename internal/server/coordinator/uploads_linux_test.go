package coordinator

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/verify/testtier"
)

// pausingReader suspends the process in the first Read at or after pauseOffset.
type pausingReader struct {
	offset, pauseOffset int
	hasPaused           bool
}

func (r *pausingReader) Read(buffer []byte) (count int, err error) {
	if r.offset >= r.pauseOffset && !r.hasPaused {
		r.hasPaused = true
		runtime.LockOSThread() // A signal to the calling thread takes effect before the call returns.
		defer runtime.UnlockOSThread()
		err = syscall.Tgkill(os.Getpid(), syscall.Gettid(), syscall.SIGSTOP)
	}
	r.offset += len(buffer)
	return len(buffer), err
}

// The test suspends the whole process, so it must not be parallel.
func TestPauseOfTheCoordinatorIsNoSlowUpload(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	resumer := exec.CommandContext(t.Context(), "sh", "-c", "while sleep 4 && kill -CONT $PPID; do :; done")
	require.NoError(t, resumer.Start())
	t.Cleanup(func() { _ = resumer.Wait() })

	handler := &admissionHandler{budget: newBudget(16, 16<<20)}
	handler.budget.used.Store(9 << 20)
	require.True(t, handler.budget.isLow())
	body := &admittedBody{controller: http.NewResponseController(httptest.NewRecorder())}
	body.handler = handler
	source := &pausingReader{pauseOffset: minMediumBytes}
	body.reader = chargedReader{source: source, reservation: &body.reservation}
	_, err := io.CopyN(io.Discard, body, 4*minMediumBytes)
	require.NoError(t, err)
	require.True(t, source.hasPaused)
}
