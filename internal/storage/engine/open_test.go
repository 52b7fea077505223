package engine

import (
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/storage/faultfs"
)

// TestFailedOpenLeavesNoGoroutine fails the disk at each operation of Open. A goroutine that outlives
// the failure can start a compaction on freed caches; synctest fails the test if one remains.
func TestFailedOpenLeavesNoGoroutine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := faultfs.NewDisk(1)
		openAndClose := func() error {
			opened, err := openEngine(disk.GetFS())
			if err != nil {
				return err
			}
			return opened.Close()
		}
		require.NoError(t, openAndClose())
		image := disk.TakeImage()
		for operation := 1; ; operation++ {
			disk.Restore(image)
			disk.SetFaults(faultfs.Faults{FailingOperation: operation})
			err := openAndClose()
			if err == nil {
				require.Greater(t, operation, 20, "number of operations of Open")
				return
			}
			require.ErrorIs(t, err, syscall.EIO)
			require.NotErrorIs(t, err, ErrCorrupt)
		}
	})
}
