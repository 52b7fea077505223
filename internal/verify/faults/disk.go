package faults

import (
	"errors"
	"os"
)

func getCopyPath(dataDirectory string) string { return dataDirectory + ".copy" }

// SaveDiskCopy copies the dataDirectory of a stopped node, and replaces any earlier copy.
func SaveDiskCopy(dataDirectory string) error {
	return errors.Join(DeleteDiskCopy(dataDirectory), os.CopyFS(getCopyPath(dataDirectory), os.DirFS(dataDirectory)))
}

// RestoreDiskCopy replaces dataDirectory by its copy. If there is none, dataDirectory is deleted, and the
// error matches os.ErrNotExist.
func RestoreDiskCopy(dataDirectory string) error {
	if err := os.RemoveAll(dataDirectory); err != nil {
		return err
	}
	return os.Rename(getCopyPath(dataDirectory), dataDirectory)
}

// DeleteDiskCopy deletes the copy of dataDirectory, if there is one.
func DeleteDiskCopy(dataDirectory string) error { return os.RemoveAll(getCopyPath(dataDirectory)) }
