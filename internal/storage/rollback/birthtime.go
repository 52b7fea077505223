package rollback

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"jubilee.example/jubilee/internal/storage/smallfile"
)

// invalidBirthTime is no prefix of a birth time after 1970.
const invalidBirthTime = "0"

// BirthTimeFile holds its own birth time. A tool that copies files cannot keep that, whereas a remount, a rename and
// a change of owner do.
type BirthTimeFile struct {
	FS   vfs.FS
	Path string
}

// ReadBirthTime returns an empty string if the file system does not state one.
func (f BirthTimeFile) ReadBirthTime() string {
	file, err := f.FS.Open(f.Path)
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

// IsCopy reports whether the directory of the file is a copy, which may be old.
func (f BirthTimeFile) IsCopy() bool {
	recorded, _ := smallfile.ReadFile(f.FS, f.Path)
	return len(recorded) > 0 && string(recorded) != f.ReadBirthTime()
}

// RenewBirthTime replaces the file, so that an earlier copy which overwrites it in place is detected too.
func (f BirthTimeFile) RenewBirthTime() error {
	return f.replaceBirthTime(func(file vfs.File) []byte { return []byte(getBirthTime(file)) })
}

// RecordCopy durably makes IsCopy true, until the next RenewBirthTime.
func (f BirthTimeFile) RecordCopy() error {
	return f.replaceBirthTime(func(vfs.File) []byte { return []byte(invalidBirthTime) })
}

// replaceBirthTime also invalidates the previous file if a hard link to it remains, as in a backup by `cp -al`.
// A failure of that step loses only the detection of the backup.
func (f BirthTimeFile) replaceBirthTime(buildContent func(vfs.File) []byte) error {
	writeContent := func(file vfs.File, temporaryPath string) error {
		_, err := file.Write(buildContent(file))
		resetLateModificationTime(f.FS, temporaryPath)
		return err
	}
	if f.ReadBirthTime() == "" {
		return smallfile.ReplaceFile(f.FS, f.Path, writeContent)
	}
	previous, err := f.FS.OpenReadWrite(f.Path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return smallfile.ReplaceFile(f.FS, f.Path, writeContent)
	}
	defer func() { _ = previous.Close() }()
	if err := smallfile.ReplaceFile(f.FS, f.Path, writeContent); err != nil {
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
