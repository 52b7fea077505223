package engine

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/storage/faultfs"
)

func TestOverwritesOfASmallShardDoNotFillTheDisk(t *testing.T) {
	const valueBytes = 100 << 10
	synctest.Test(t, func(t *testing.T) {
		disk := faultfs.NewDisk(1)
		disk.SetFaults(faultfs.Faults{CapacityBytes: 6 * valueBytes})
		engine, err := openEngine(disk.GetFS(), func(*Options) {})
		require.NoError(t, err)
		defer engine.Close()
		m := newModelShard(t, engine.OpenShard(1, 0), 1)
		for range 2 * minMergedRunCount {
			m.writeValue("key", make([]byte, valueBytes))
			require.NoError(t, m.Flush())
			synctest.Wait()
		}
		m.requireContents(m.Shard)
	})
}
