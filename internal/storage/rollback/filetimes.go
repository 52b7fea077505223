package rollback

import (
	"os"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"jubilee.example/jubilee/internal/storage/raftlog"
)

// A BirthTimeFile misses a copy from its last renewal, and one of a release without it. The times that a tool leaves on
// the files expose most of those. docs/internals/rollback-detection.md has the argument.

// maxBirthTimeWriteDelay bounds the time between the creation of a BirthTimeFile and its only write.
const maxBirthTimeWriteDelay = time.Second

// fileTimes is zero for a missing file, and on a file system without birth times.
type fileTimes struct {
	birth, modification, change time.Time
	// isUnallocated means that the file has no blocks.
	isUnallocated bool
}

func (t fileTimes) isModifiedLate() bool { return t.modification.Sub(t.birth) > maxBirthTimeWriteDelay }

func readFileTimes(path string) fileTimes {
	const mask = unix.STATX_BTIME | unix.STATX_MTIME | unix.STATX_CTIME | unix.STATX_BLOCKS
	var status unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, mask, &status) != nil || status.Mask&mask != mask {
		return fileTimes{}
	}
	convertTime := func(t unix.StatxTimestamp) time.Time { return time.Unix(t.Sec, int64(t.Nsec)) }
	return fileTimes{birth: convertTime(status.Btime), modification: convertTime(status.Mtime), change: convertTime(status.Ctime), isUnallocated: status.Blocks == 0}
}

// resetLateModificationTime sets the modification time of a new file to its birth time if a stall has delayed its write by more
// than maxBirthTimeWriteDelay, which HasTimesOfCopy would take for an overwrite. A failure can only cause that false positive.
func resetLateModificationTime(fileSystem vfs.FS, path string) {
	if vfs.Root(fileSystem) != vfs.Default {
		return
	}
	if times := readFileTimes(path); times.isModifiedLate() {
		_ = os.Chtimes(path, time.Time{}, times.birth)
	}
}

// HasTimesOfCopy examines the other files of the data directory. It must precede the opening of the log.
func (f BirthTimeFile) HasTimesOfCopy(logDirectory, identityPath, reservePath string) bool {
	if vfs.Root(f.FS) != vfs.Default {
		return false
	}
	var segment fileTimes // The one with the last write.
	names, _ := f.FS.List(logDirectory)
	for _, name := range names {
		if times := readFileTimes(f.FS.PathJoin(logDirectory, name)); strings.HasPrefix(name, raftlog.SegmentPrefix) && times.modification.After(segment.modification) {
			segment = times
		}
	}
	marker, identity := readFileTimes(f.Path), readFileTimes(identityPath)
	isSegmentRecreated := segment.birth.After(segment.modification)
	// `chown -R` changes the identity too. A tool that overwrites all files does the same, but frees the space of the reserve.
	mayBeChown := identity.change.After(segment.modification) && !IsUnallocated(reservePath)
	isSegmentOverwritten := segment.change.After(segment.modification) && !mayBeChown
	return isSegmentRecreated || isSegmentOverwritten || marker.isModifiedLate()
}

// IsUnallocated reports whether the file exists and has no blocks.
func IsUnallocated(path string) bool { return readFileTimes(path).isUnallocated }
