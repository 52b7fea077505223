package rollback

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// IsInMemory reports whether path is on tmpfs or ramfs.
func IsInMemory(path string) bool {
	var status unix.Statfs_t
	return unix.Statfs(path, &status) == nil && (status.Type == unix.TMPFS_MAGIC || uint32(status.Type) == unix.RAMFS_MAGIC)
}

// ReadFileIdentity returns the attributes of the file that no new file shares. CheckOrigin requires them in its contents.
func ReadFileIdentity(path string) []byte {
	var status unix.Stat_t
	if unix.Stat(path, &status) != nil {
		return nil
	}
	bootID, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // Inode numbers repeat after a reboot, and ramfs has no birth times.
	return fmt.Appendf(nil, "inode %d birth %d boot %s", status.Ino, readFileTimes(path).birth.UnixMicro(), bootID)
}

// CheckOrigin returns why the file at path may have been restored together with a data directory, or nil.
func CheckOrigin(path string, directory BirthTimeFile) error {
	var fileStatus, directoryStatus unix.Stat_t
	content, err := os.ReadFile(path)
	switch err = errors.Join(err, unix.Stat(path, &fileStatus)); {
	case err != nil:
		return err
	//mutation:origin.inMemory false
	case !IsInMemory(path):
		return errors.New("the file is not on tmpfs or ramfs")
	//mutation:origin.identity replace ReadFileIdentity(path) => nil
	case !bytes.Contains(content, ReadFileIdentity(path)):
		return errors.New("the file is a copy, or from a release before 0.5.0")
	//mutation:origin.changeTime false
	case fileStatus.Ctim != fileStatus.Mtim:
		return errors.New("the file has been overwritten, or its attributes have changed")
	//mutation:origin.fileSystem false
	case directory.IsCopy() && unix.Stat(filepath.Dir(directory.Path), &directoryStatus) == nil && directoryStatus.Dev == fileStatus.Dev:
		return errors.New("the data directory is a copy on the same file system")
	}
	return nil
}
