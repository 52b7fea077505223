package engine

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/storage/faultfs"
)

// writePebbleDatabase stores shards 0 and 7 as a data directory of version 3 does, in several files.
func writePebbleDatabase(t *testing.T, disk *faultfs.Disk) {
	database, err := pebble.Open("/engine", &pebble.Options{FS: disk.GetFS(), DisableWAL: true, FormatMajorVersion: pebble.FormatTableFormatV6, DisableAutomaticCompactions: true})
	require.NoError(t, err)
	for _, shard := range []uint32{0, 7} {
		require.NoError(t, database.Set(encodePebblePrefix(shard, pebbleStateTag), fmt.Append(nil, "state", shard), pebble.NoSync))
		for _, key := range []string{"a", "b", "deleted"} {
			require.NoError(t, database.Set(append(encodePebblePrefix(shard, pebbleDataTag), key...), binary.LittleEndian.AppendUint64(nil, 5), pebble.NoSync))
		}
		require.NoError(t, database.Flush())
		require.NoError(t, database.Delete(append(encodePebblePrefix(shard, pebbleDataTag), "deleted"...), pebble.NoSync))
	}
	require.NoError(t, database.Flush())
	require.NoError(t, database.Close())
}

// TestConversionSurvivesACrashAtEachOperation also shows that a failed Open leaves no goroutine, because synctest
// fails the test if one remains.
func TestConversionSurvivesACrashAtEachOperation(t *testing.T) {
	disk := faultfs.NewDisk(1)
	writePebbleDatabase(t, disk)
	image := disk.TakeImage()
	synctest.Test(t, func(t *testing.T) {
		for operation, isInterrupted := 1, true; isInterrupted; operation++ {
			disk.Restore(image)
			disk.SetFaults(faultfs.Faults{FailingOperation: operation})
			engine, err := openEngine(disk.GetFS())
			if isInterrupted = err != nil; isInterrupted {
				require.ErrorIs(t, err, syscall.EIO)
				require.NotErrorIs(t, err, ErrCorrupt)
			} else {
				require.Greater(t, operation, 20, "number of operations of Open")
				require.NoError(t, engine.Close())
			}
			disk.SetFaults(faultfs.Faults{})
			require.NoError(t, disk.Crash(faultfs.DropRandomBlocks, nil))
			engine, err = openEngine(disk.GetFS())
			require.NoError(t, err)
			require.Equal(t, "state0 a b, state7 a b", describeShard(t, engine, 0)+", "+describeShard(t, engine, 7))
			require.NoError(t, engine.Close())
			for _, file := range disk.ListFiles("/engine") {
				require.Regexp(t, "shard-|"+convertedMarkerName, file.Path)
			}
		}
	})
}

func TestEveryDamagedByteAndMissingFileIsCorruption(t *testing.T) {
	disk := faultfs.NewDisk(1)
	engine, err := openEngine(disk.GetFS())
	require.NoError(t, err)
	shard := engine.OpenShard(3, 0)
	for _, key := range []string{"first", "second"} {
		applyPrivateValue(shard, key, 1)
		require.NoError(t, shard.Flush())
	}
	require.NoError(t, engine.Close())
	image, usedFiles := disk.TakeImage(), slices.Collect(shard.files.iterateFiles)
	requireCorruption := func(damage func() error) {
		disk.Restore(image)
		require.NoError(t, damage())
		expected, options := disk.ListFiles("/engine"), engine.options
		options.FS = disk.GetFS()
		damaged, err := Open(options)
		if err == nil {
			_, err = damaged.VerifyTables(time.Hour)
			require.NoError(t, damaged.Close())
		}
		require.ErrorIs(t, err, ErrCorrupt)
		require.Equal(t, expected, disk.ListFiles("/engine"))
	}
	for _, file := range disk.ListFiles("/engine") {
		isUsed := slices.ContainsFunc(usedFiles, func(used *tableFile) bool { return strings.HasSuffix(file.Path, used.getName()) })
		if !isUsed && !strings.HasSuffix(file.Path, "shard-3") {
			continue
		}
		requireCorruption(func() error { return disk.GetFS().Remove(file.Path) })
		for offset := range file.SizeBytes {
			requireCorruption(func() error { return disk.CorruptFile(file.Path, offset) })
		}
	}
}

func TestOtherManifestVersionIsNotCorruption(t *testing.T) {
	_, err := (&Shard{}).decodeManifest(appendChecksum([]byte{manifestVersion + 1}, 0, 0))
	require.ErrorIs(t, err, ErrUnsupportedFormat)
}

func FuzzDecoders(f *testing.F) {
	builder := indexBuilder{hashes: []uint64{1}, blockEnds: []int{100}}
	builder.startBlock(nil, "key")
	f.Add(builder.appendIndex(nil, 1, oldestRunBitsPerKey))
	f.Add(append(append([]byte{13}, NewRecord("key", 1, 0)...), codecNone))
	f.Add((&Shard{}).encodeManifest(&manifest{state: []byte("state")}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if index, err := decodeIndex(data, 100); err == nil {
			index.filter.mayContain(hashForFilter(string(data)))
			require.LessOrEqual(t, index.getBlockEnd(index.findBlock("key")), int64(100))
		}
		sealed := appendChecksum(slices.Clone(data), 0, 0)
		if payload, err := decodeBlock(sealed, 0, new([]byte)); err == nil {
			if record, _ := findRecord(payload, "key"); record != nil {
				require.Less(t, len(record.GetResult().Value), len(payload))
			}
		}
		if contents, err := (&Shard{}).decodeManifest(sealed); err == nil {
			newFileSet(contents)
		}
	})
}
