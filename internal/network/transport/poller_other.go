//go:build !linux

package transport

// pollerSet is empty: without epoll every connection keeps its own reader goroutine.
type pollerSet struct{}

func (*pollerSet) shouldAdopt(*Connection, *session) bool { return false }

func (*pollerSet) serveConnection(*Connection, *session, *frameReader) error { return nil }

// SuspendReading has no effect without epoll.
func (*Transport) SuspendReading() (read, resume func()) { return func() {}, func() {} }
