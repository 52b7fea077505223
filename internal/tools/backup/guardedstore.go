package backup

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"

	"jubilee.example/jubilee/internal/tools/objectstore"
)

// guardedStore creates an object, or reports one as absent, only while checkOwner succeeds. That detects a location
// which no longer holds the backup of this process.
type guardedStore struct {
	objectstore.Store
	checkOwner func(context.Context) error
}

func (s guardedStore) CreateObject(ctx context.Context, name string, write func(io.Writer) error) error {
	if err := s.checkOwner(ctx); err != nil {
		return err
	}
	return s.Store.CreateObject(ctx, name, func(output io.Writer) error {
		if err := write(output); err != nil {
			return err
		}
		return s.checkOwner(ctx)
	})
}

func (s guardedStore) OpenRange(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	input, err := s.Store.OpenRange(ctx, name, offset, length)
	return input, s.confirmAbsence(ctx, err)
}

func (s guardedStore) GetSize(ctx context.Context, name string) (int64, error) {
	sizeBytes, err := s.Store.GetSize(ctx, name)
	return sizeBytes, s.confirmAbsence(ctx, err)
}

func (s guardedStore) ListDirectory(ctx context.Context, directory string) ([]string, error) {
	names, err := s.Store.ListDirectory(ctx, directory)
	if err == nil && len(names) == 0 {
		return nil, s.checkOwner(ctx)
	}
	return names, s.confirmAbsence(ctx, err)
}

func (s guardedStore) confirmAbsence(ctx context.Context, err error) error {
	if isInaccessible(err) {
		return cmp.Or(s.checkOwner(ctx), err)
	}
	return err
}

// isInaccessible matches the errors of a path below a mount point without its volume.
func isInaccessible(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission)
}
