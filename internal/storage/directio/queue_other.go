//go:build !linux

package directio

// Queue fails every read on this system.
type Queue struct{}

// NewQueue returns nil.
func NewQueue() *Queue { return nil }

// SetEnabled has no effect.
func SetEnabled(uintptr, bool) bool { return false }

// ReadAll has no effect.
func (*Queue) ReadAll([]Read) {}

// Close has no effect.
func (*Queue) Close() {}
