package credentials

import (
	"context"
	"crypto/sha256"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

// pollInterval is the time between two reads of a Source's files. A change takes effect after two.
const pollInterval = 400 * time.Millisecond

// Source holds a value that is parsed from files, and replaces it when they change. It is safe for
// concurrent use.
type Source[T any] struct {
	// subject names the value in the log.
	subject string
	paths   []string
	load    func() (*T, error)
	current atomic.Pointer[T]

	mutex                      sync.Mutex
	loadedDigest, polledDigest [sha256.Size]byte
}

func newSource[T any](load func() (*T, error), paths ...string) (*Source[T], error) {
	source := &Source[T]{subject: "credentials", paths: paths, load: load}
	source.loadedDigest = source.hashFiles()
	value, err := load()
	if err != nil {
		return nil, err
	}
	source.current.Store(value)
	return source, nil
}

// GetCurrent returns the latest valid value, which must not be modified.
func (s *Source[T]) GetCurrent() *T { return s.current.Load() }

// ReadLatest returns the value that the files hold now, or GetCurrent if they are invalid. It precedes the refusal of a
// secret, which another process may have loaded first. It does not replace the current value, since a copy may be in progress.
func (s *Source[T]) ReadLatest() *T {
	s.mutex.Lock() // Bounds the threads and file descriptors that invalid secrets take.
	defer s.mutex.Unlock()
	if value, err := s.load(); err == nil {
		return value
	}
	return s.GetCurrent()
}

// Watch follows the files until ctx ends. Invalid files are logged, and the previous value stays in
// use. afterPoll, if not nil, is called after every poll.
func (s *Source[T]) Watch(ctx context.Context, logger *slog.Logger, afterPoll func()) {
	ticker := time.NewTicker(pollInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		if isReloaded, err := s.pollFiles(); err != nil {
			logger.Error(s.subject+" not reloaded", "paths", s.paths, "error", err)
		} else if isReloaded {
			logger.Info(s.subject+" reloaded", "paths", s.paths)
		}
		if afterPoll != nil {
			afterPoll()
		}
	}
}

// pollFiles loads the files once they are changed and equal to those of the previous poll, so that
// it does not act on a copy in progress.
func (s *Source[T]) pollFiles() (isReloaded bool, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	digest := s.hashFiles()
	if digest == s.loadedDigest || digest != s.polledDigest {
		s.polledDigest = digest
		return false, nil
	}
	s.loadedDigest = digest
	value, err := s.load()
	if err == nil {
		s.current.Store(value)
	}
	return err == nil, err
}

func (s *Source[T]) hashFiles() [sha256.Size]byte {
	var contents []byte
	for _, path := range s.paths {
		content, err := os.ReadFile(path)
		if err != nil {
			content = []byte(err.Error())
		}
		contents = append(append(contents, content...), 0)
	}
	return sha256.Sum256(contents)
}
