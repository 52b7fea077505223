package storage

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"jubilee.example/jubilee/internal/verify/knownbug"
	"jubilee.example/jubilee/internal/verify/testtier"
)

// fileTimeGranularity exceeds that of the kernel's file times.
const fileTimeGranularity = 50 * time.Millisecond

// skipWithoutBirthTimes uses no code under test, so that a regression cannot cause the skip.
func skipWithoutBirthTimes(t *testing.T) {
	var status unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, t.TempDir(), 0, unix.STATX_BTIME, &status) != nil || status.Mask&unix.STATX_BTIME == 0 {
		testtier.SkipUnsupported(t, "the file system of the temporary directory has no birth times")
	}
}

type fileChange func(path string, info fs.FileInfo) error

// isCopyAfterChange stops a cluster, applies change to each file of node B, and reports whether its replica then counts as a copy.
// The file of the birth time thus has its last content, as in a copy from just before a crash.
func isCopyAfterChange(t *testing.T, change fileChange) (isCopy bool) {
	t.Parallel()
	skipWithoutBirthTimes(t)
	directory := t.TempDir()
	c := startClusterWithOptions(t, clusterOptions{nodeCount: 3, shardCount: 1, adjustConfig: func(config *Config) { useRealFiles(config, directory) }})
	c.writeValue("old", c.ids...)
	c.requireEqualReplicas()
	dataDirectory := c.getNode(nodeB).config.DataDirectory
	for range 2 { // The reserve is created between two renewals of the birth time.
		previous := c.getNode(nodeB).directory.getBirthTimeFile().ReadBirthTime()
		c.waitUntil("node B renews its birth time", func() bool { return c.getNode(nodeB).directory.getBirthTimeFile().ReadBirthTime() != previous })
	}
	for _, id := range c.ids {
		c.closeNode(id)
	}
	time.Sleep(fileTimeGranularity)
	require.NoError(t, filepath.Walk(dataDirectory, func(path string, info fs.FileInfo, err error) error {
		if err != nil || info.IsDir() {
			return err
		}
		return change(path, info)
	}))
	c.startNodes(nodeB)
	require.NoError(t, c.getNode(nodeB).runInControlTask(t.Context(), func(inc *incarnation) error {
		isCopy = inc.replicas[0].recovery.IsUnconfirmedCopy(inc.replicas[0].describeLog())
		return nil
	}))
	return isCopy
}

// copyFile returns the change that a tool makes to each file whose name starts with prefix. It sets the modification time to the original one plus delay.
func copyFile(prefix string, isInPlace bool, delay time.Duration) fileChange {
	return func(path string, info fs.FileInfo) error {
		content, err := os.ReadFile(path)
		if err != nil || !strings.HasPrefix(info.Name(), prefix) {
			return err
		}
		if !isInPlace {
			err = os.Remove(path)
		}
		return errors.Join(err, os.WriteFile(path, content, info.Mode()), os.Chtimes(path, time.Time{}, info.ModTime().Add(delay)))
	}
}

func TestFileTimesExposeACopyWhoseBirthTimeIsCurrentOrMissing(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	for name, change := range map[string]fileChange{
		"rsync -a":           copyFile("segment-", false, 0),
		"rsync -a --inplace": copyFile("segment-", true, 0),
		"cp -r in place":     copyFile("", true, time.Minute),
		"cp -a of an earlier release": func(path string, info fs.FileInfo) error {
			if info.Name() == birthTimeName {
				return os.Remove(path)
			}
			return copyFile("", false, 0)(path, info)
		},
	} {
		t.Run(name, func(t *testing.T) { require.True(t, isCopyAfterChange(t, change)) })
	}
}

func TestFileTimesOfAnOriginalAreNoCopy(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	for name, change := range map[string]fileChange{
		"unchanged": func(string, fs.FileInfo) error { return nil },
		"chown -R":  func(path string, _ fs.FileInfo) error { return os.Chown(path, os.Getuid(), os.Getgid()) },
	} {
		t.Run(name, func(t *testing.T) { require.False(t, isCopyAfterChange(t, change)) })
	}
}

// `tar --atime-preserve` resets the times of each file that it has read, which leaves out the empty ones.
func TestOriginalIsNoCopyAfterABackupThatPreservesAccessTimes(t *testing.T) {
	isCopy := isCopyAfterChange(t, func(path string, info fs.FileInfo) error {
		if info.Size() == 0 {
			return nil
		}
		return os.Chtimes(path, info.ModTime(), info.ModTime())
	})
	knownbug.ExpectFailure(t, "changed-ctime-counts-as-copy", func(t require.TestingT) { require.False(t, isCopy) })
}

// `cp -a` over the directory changes the same file times as `chown -R`.
func TestReserveExposesACopyThatOverwritesAllFiles(t *testing.T) {
	probe, err := os.Create(filepath.Join(t.TempDir(), "probe"))
	require.NoError(t, err)
	defer func() { require.NoError(t, probe.Close()) }()
	var status unix.Stat_t
	if unix.Fallocate(int(probe.Fd()), unix.FALLOC_FL_KEEP_SIZE, 0, 1<<20) != nil || unix.Fstat(int(probe.Fd()), &status) != nil || status.Blocks == 0 {
		testtier.SkipUnsupported(t, "the file system of the temporary directory cannot preallocate")
	}
	require.True(t, isCopyAfterChange(t, copyFile("", true, 0)))
}
