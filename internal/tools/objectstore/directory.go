package objectstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"jubilee.example/jubilee/internal/base/atomicfile"
)

// directoryStore is the path of a directory, which several hosts may share.
type directoryStore string

func (s directoryStore) GetLocation(name string) string { return filepath.Join(string(s), name) }

func (s directoryStore) CreateObject(_ context.Context, name string, write func(io.Writer) error) error {
	path := s.GetLocation(name)
	if err := atomicfile.CreateDirectory(filepath.Dir(path)); err != nil {
		return err
	}
	file, err := OpenPartialFile(path, 0)
	if err != nil {
		return err
	}
	defer file.Release()
	if err = checkAbsent(path); err == nil {
		err = write(file)
	}
	if err == nil {
		err = checkAbsent(path) // The lock excludes only the writers that use this package.
	}
	if err != nil {
		return errors.Join(err, file.Remove())
	}
	return file.Publish()
}

func checkAbsent(path string) error {
	_, err := os.Lstat(path)
	if err == nil {
		return &fs.PathError{Op: "create", Path: path, Err: fs.ErrExist}
	} else if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func (s directoryStore) OpenRange(_ context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	file, err := os.Open(s.GetLocation(name))
	if err != nil {
		return nil, classifyReadError(err)
	}
	if length == ToEnd {
		length = math.MaxInt64 - offset
	}
	return fileRange{io.NewSectionReader(file, offset, length), file}, nil
}

type fileRange struct {
	section io.Reader
	io.Closer
}

func (r fileRange) Read(buffer []byte) (int, error) {
	byteCount, err := r.section.Read(buffer)
	return byteCount, classifyReadError(err)
}

// classifyReadError marks the errors of the file system itself, such as EIO and ESTALE, which say nothing about the path.
func classifyReadError(err error) error {
	errno, isErrno := errors.AsType[syscall.Errno](err)
	pathErrors := []syscall.Errno{syscall.ENOENT, syscall.ENOTDIR, syscall.EISDIR, syscall.ENAMETOOLONG, syscall.ELOOP, syscall.EINVAL, syscall.EACCES, syscall.EPERM}
	if !isErrno || slices.Contains(pathErrors, errno) {
		return err
	}
	return fmt.Errorf("%w: %w", ErrRequestFailed, err)
}

func (s directoryStore) GetSize(_ context.Context, name string) (int64, error) {
	info, err := os.Stat(s.GetLocation(name))
	if err != nil {
		return 0, classifyReadError(err)
	}
	return info.Size(), nil
}

func (s directoryStore) ListDirectory(_ context.Context, directory string) (names []string, err error) {
	entries, err := os.ReadDir(s.GetLocation(directory))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, classifyReadError(err)
	}
	for _, entry := range entries {
		name := entry.Name()
		if entry.IsDir() {
			name += "/"
		}
		names = append(names, name)
	}
	slices.Sort(names)
	return names, nil
}

func (s directoryStore) DeleteObjects(_ context.Context, name string) error {
	path, remove := s.GetLocation(name), os.Remove
	if strings.HasSuffix(name, "/") {
		remove = os.RemoveAll
	}
	err := remove(path)
	if err == nil {
		err = atomicfile.SyncDirectory(filepath.Dir(path))
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
