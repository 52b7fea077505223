// Package directorylock serializes the commands that change a directory.
package directorylock

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/gofrs/flock"
)

const pollInterval = 10 * time.Millisecond

// Acquire waits until no other caller on this host has the lock of directory. The lock is on the directory
// itself, so it needs no write permission and leaves no file. It ends with its process.
func Acquire(ctx context.Context, directory string) (io.Closer, error) {
	lock := flock.New(directory, flock.SetFlag(os.O_RDONLY))
	if _, err := lock.TryLockContext(ctx, pollInterval); errors.Is(err, context.DeadlineExceeded) {
		return nil, fmt.Errorf("another command is still changing %s, so this one changed nothing: %w", directory, err)
	} else if err != nil {
		return nil, fmt.Errorf("lock %s: %w", directory, err)
	}
	return lock, nil
}
