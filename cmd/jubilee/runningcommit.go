package main

import (
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"jubilee.example/jubilee"
)

const runningCommitFilePrefix = "running."

// runningCommit is the file that names the commit of a command before its first message. The command holds
// a lock on it, so others can distinguish a killed command, whose outcome is unknown, from a concurrent one.
type runningCommit struct {
	file *os.File
	path string
	// err is the first failure of recordID.
	err error
}

// recordID replaces the earlier ID of the command, which has no attempt that can commit.
func (r *runningCommit) recordID(directory string, id jubilee.TransactionID) {
	if r.err != nil || directory == "" {
		return
	}
	pathPrefix := filepath.Join(directory, rand.Text()+nonceSeparator)
	if r.file == nil { // The file gets its final name only once it is locked.
		r.path = pathPrefix + "new"
		if r.file, r.err = os.OpenFile(r.path, os.O_CREATE|os.O_RDWR, 0o600); r.err != nil {
			return
		}
		if r.err = syscall.Flock(int(r.file.Fd()), syscall.LOCK_EX); r.err != nil {
			return
		}
	}
	path := pathPrefix + runningCommitFilePrefix + id.String()
	if r.err = os.Rename(r.path, path); r.err == nil {
		r.path = path
	}
}

// removeFile follows saveSession, which has stored an unknown outcome.
func (r *runningCommit) removeFile() error {
	if r.file == nil {
		return r.err
	}
	return errors.Join(r.err, os.Remove(r.path), r.file.Close())
}

// convertKilledCommits renames each file in names whose command has been killed to that of an unknown commit.
// isChanged reports that names is outdated.
func convertKilledCommits(directory string, names []string) (isChanged bool, err error) {
	for _, name := range names {
		if !strings.HasPrefix(trimNonce(name), runningCommitFilePrefix) {
			continue
		}
		switch renameErr := renameUnlockedFile(directory, name, strings.Replace(name, runningCommitFilePrefix, unknownCommitFilePrefix, 1)); {
		case renameErr == nil, errors.Is(renameErr, fs.ErrNotExist):
			isChanged = true
		case !errors.Is(renameErr, syscall.EWOULDBLOCK):
			err = errors.Join(err, renameErr)
		}
	}
	return isChanged, err
}

func renameUnlockedFile(directory, name, newName string) error {
	file, err := os.Open(filepath.Join(directory, name))
	if err != nil {
		return err
	}
	defer file.Close()
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_SH|syscall.LOCK_NB); err != nil {
		return err
	}
	return os.Rename(file.Name(), filepath.Join(directory, newName))
}
