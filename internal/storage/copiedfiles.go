package storage

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"jubilee.example/jubilee/internal/storage/raftlog"
)

// A tool that copies files cannot keep their birth time, whereas a remount, a rename and a change of owner do. A copy may be
// old, so it cannot stand in for another voter that has lost its data. docs/recovery.md has the argument.

// birthTimeName is the file of the data directory that holds its own birth time.
const birthTimeName = "birth-time"

// invalidBirthTime is no prefix of a birth time after 1970.
const invalidBirthTime = "0"

// readBirthTime returns an empty string if the file system does not state one.
func (d *dataDirectory) readBirthTime() string {
	file, err := d.fs.Open(d.getPath(birthTimeName))
	if err != nil {
		return ""
	}
	defer func() { _ = file.Close() }()
	return getBirthTime(file)
}

func getBirthTime(file vfs.File) string {
	var status unix.Statx_t
	if file.Fd() == vfs.InvalidFd || unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_BTIME, &status) != nil || status.Mask&unix.STATX_BTIME == 0 {
		return ""
	}
	return fmt.Sprintf("%d.%09d", status.Btime.Sec, status.Btime.Nsec)
}

func (d *dataDirectory) isCopy() bool {
	recorded, _ := readFile(d.fs, d.getPath(birthTimeName))
	return len(recorded) > 0 && string(recorded) != d.readBirthTime()
}

// renewBirthTime replaces the file, so that an earlier copy which overwrites it in place is detected too.
func (d *dataDirectory) renewBirthTime() error {
	return d.replaceBirthTime(func(file vfs.File) []byte { return []byte(getBirthTime(file)) })
}

// recordCopy durably makes isCopy true, until markCopiedReplicas has run.
func (d *dataDirectory) recordCopy() error {
	return d.replaceBirthTime(func(vfs.File) []byte { return []byte(invalidBirthTime) })
}

// replaceBirthTime also invalidates the previous file if a hard link to it remains, as in a backup by `cp -al`.
// A failure of that step loses only the detection of the backup.
func (d *dataDirectory) replaceBirthTime(buildContent func(vfs.File) []byte) error {
	path := d.getPath(birthTimeName)
	if d.readBirthTime() == "" {
		return replaceFile(d.fs, path, buildContent)
	}
	previous, err := d.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return replaceFile(d.fs, path, buildContent)
	}
	defer func() { _ = previous.Close() }()
	if err := replaceFile(d.fs, path, buildContent); err != nil {
		return err
	}
	var status unix.Stat_t
	//mutation:copy.hardLink replace 0 => 1
	if unix.Fstat(int(previous.Fd()), &status) == nil && status.Nlink > 0 {
		_, _ = previous.WriteAt([]byte(invalidBirthTime), 0)
		_ = previous.Sync()
	}
	return nil
}

// advanceBirthTime invalidates the copies of a running node. A failure loses only their detection.
func (n *Node) advanceBirthTime() {
	// A copy that has replaced the files since the start must be marked by the next incarnation.
	if d := n.directory; d.readBirthTime() != "" && !d.isCopy() && n.CheckDirectory() == nil {
		_ = d.renewBirthTime()
	}
}

// markCopiedReplicas follows loadSyncRecords. A sync record is better evidence than a birth time, unless it is incomplete.
// The marks are stored before any other log write, which would create a sync record of the copy.
func (inc *incarnation) markCopiedReplicas() error {
	isCopy := inc.node.directory.isCopy()
	var updates []raftlog.Update
	for shard, r := range inc.replicas {
		//mutation:copy.incompleteRecord false 3 of 4
		if record, hasRecord := inc.syncRecords.records[shard]; isCopy && (!hasRecord || record.IsIncomplete) && r.log.last.Index > 0 {
			r.recovery.CopiedHistoryID = new(r.configuration.HistoryId)
			updates = append(updates, raftlog.Update{Group: uint64(shard), Metadata: r.encodeMetadata()})
		}
	}
	if len(updates) > 0 {
		if err := inc.log.Write(updates, true); err != nil {
			return err
		}
	}
	if d := inc.node.directory; d.renewBirthTime() != nil && isCopy {
		_ = d.fs.Remove(d.getPath(birthTimeName)) // A failure, as on a full disk, loses only the detection.
	}
	return nil
}
