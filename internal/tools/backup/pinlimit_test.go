package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRestorePointsContinueWhileExportsHaveAllPins(t *testing.T) {
	runWithRig(t, func(t *testing.T, r *continuousRig) {
		r.options.BaseInterval = 20 * time.Second
		r.startProcess(r.getAllShards())
		r.waitForPoint()
		options := newOptions()
		options.Lease = time.Hour
		for range 4 {
			reader := r.newExporter(options)
			require.Eventually(t, func() bool { return reader.pinSnapshot(t.Context()) == nil }, testTimeout, 10*time.Millisecond)
			reader.meter.finishRun()
		}
		time.Sleep(2 * r.options.BaseInterval)
		r.waitForPoint()
	})
}
