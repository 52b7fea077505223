package credentials

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/gofrs/flock"
)

const lockPollInterval = 10 * time.Millisecond

// LockDirectory waits until no other caller on this host has the lock of directory, and completes the replacement of files that
// an earlier holder has begun. A caller that issues or rotates credentials must hold it from its first read to its last write.
// The lock is on the directory itself, so it needs no write permission, and ends with its process.
func LockDirectory(ctx context.Context, directory string) (io.Closer, error) {
	lock := flock.New(directory, flock.SetFlag(os.O_RDONLY))
	if _, err := lock.TryLockContext(ctx, lockPollInterval); errors.Is(err, context.DeadlineExceeded) {
		return nil, fmt.Errorf("another command is still changing %s, so this one changed nothing: %w", directory, err)
	} else if err != nil {
		return nil, fmt.Errorf("lock %s: %w", directory, err)
	}
	if err := installStagedFiles(directory); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return lock, nil
}
