package storage

import (
	"fmt"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/storage/faultfs"
)

// listDataFiles returns the table files and log segments below the named directory of a node, with relative paths.
func listDataFiles(disk *faultfs.Disk, directoryName string) (files []faultfs.File) {
	directory := path.Join(testDirectory, directoryName)
	for _, file := range disk.ListFiles(directory) {
		if file.Path = strings.TrimPrefix(file.Path, directory); strings.HasSuffix(file.Path, ".sst") || strings.Contains(file.Path, "segment-") {
			files = append(files, file)
		}
	}
	return files
}

func TestOpeningADamagedDirectoryDestroysNothing(t *testing.T) {
	c := startCluster(t, 1, func(config *Config) { config.KeyCacheBytes = 1 << 20 })
	c.createKeys(0, "key", 200)
	batchCount := 0
	c.waitUntil("node 2 has flushed", func() bool {
		batchCount++ // The log is truncated only while it exceeds LogRetentionBytes.
		c.createKeys(0, fmt.Sprint("batch", batchCount, "/"), 1)
		return c.getStatus(2).Shards[0].FirstIndex > 100
	})
	original := c.crashNode(2)
	c.crashNode(1)
	c.crashNode(3)
	damages := map[string]func(*faultfs.Disk) error{}
	for _, file := range original.ListFiles(path.Join(testDirectory, stateName)) {
		damages["remove "+file.Path] = func(disk *faultfs.Disk) error { return disk.GetFS().Remove(file.Path) }
		for offset := int64(0); offset < file.SizeBytes; offset += file.SizeBytes/4 + 1 {
			damages[fmt.Sprint("invert byte ", offset, " of ", file.Path)] = func(disk *faultfs.Disk) error { return disk.CorruptFile(file.Path, offset) }
		}
		var first, last uint64
		if _, err := fmt.Sscanf(path.Base(file.Path), "range-%x-%x", &first, &last); err == nil {
			damages["rename "+file.Path] = func(disk *faultfs.Disk) error {
				return disk.GetFS().Rename(file.Path, path.Join(path.Dir(file.Path), fmt.Sprintf("range-%016x-%016x", last, last)))
			}
		}
	}
	c.machines[2].isCorruptionExpected.Store(true)
	quarantinedCount := 0
	for name, damage := range damages {
		disk := newDisk()
		disk.Restore(original.TakeImage())
		require.NoError(t, damage(disk))
		expected := listDataFiles(disk, stateName)
		c.startNode(2, disk)
		c.closeNode(2)
		if actual := listDataFiles(disk, damagedPrefix+"1"); len(actual) > 0 {
			if quarantinedCount++; !strings.Contains(name, "/log/") { // An intact log may reuse a spare segment.
				expected = slices.DeleteFunc(expected, func(file faultfs.File) bool { return strings.HasPrefix(file.Path, "/log/") })
			}
			require.Subset(t, actual, expected, name)
		}
	}
	require.Greater(t, quarantinedCount, len(damages)/4)
}
