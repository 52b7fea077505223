package transport

import (
	"maps"
	"slices"

	"golang.org/x/sys/unix"
)

// SuspendReading is for a caller that handles frames in frequent rounds. Until resume, a frame that arrives
// wakes no thread, and read passes those that have arrived to the Handler. It does not affect Raft's
// connections, a connection before its next frame, or a Transport with many connections, whose pollers
// have their own rounds. Suspensions must not overlap.
func (t *Transport) SuspendReading() (read, resume func()) {
	if t.hasManyConnections() {
		return func() {}, func() {}
	}
	s, buffer := &t.pollers, make([]unix.EpollEvent, maxEventsPerPoll)
	s.wasSuspended.Store(true)
	s.suspension.Lock()
	var pollers []*poller
	return func() {
		s.mutex.Lock()
		pollers = slices.AppendSeq(pollers[:0], maps.Values(s.pollers))
		s.mutex.Unlock()
		for _, p := range pollers {
			if raw, err := p.sockets.SyscallConn(); err == nil { // Both calls fail only if the poller has ended.
				_ = raw.Control(func(sockets uintptr) { p.handleEvents(pollEvents(sockets, buffer)) })
			}
		}
	}, s.suspension.Unlock
}

func (s *pollerSet) waitUntilResumed() {
	s.suspension.RLock()
	defer s.suspension.RUnlock()
}
