package transport

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"jubilee.example/jubilee/internal/config/credentials"
)

const (
	processorsPerPoller = 4
	maxEventsPerPoll    = 256
	// A storage node's poller that gets minPacedEvents within paceSamplePeriod starts a round only every
	// roundInterval, unless an event has more than maxPacedFrames, as from relays. In a client that only
	// added latency.
	paceSamplePeriod = 50 * time.Millisecond
	minPacedEvents   = 100
	maxPacedFrames   = 4
	roundInterval    = 2 * time.Millisecond
	// maxReadsPerEvent keeps a connection with a large backlog from delaying the others.
	maxReadsPerEvent = 64
	watchedEvents    = unix.EPOLLIN | unix.EPOLLRDHUP | unix.EPOLLET
)

// pollerSet holds the pollers of a Transport, which start when they get their first connection.
type pollerSet struct {
	mutex   sync.Mutex
	pollers map[uint64]*poller
	// suspension is held from SuspendReading to ResumeReading. wasSuspended stays set.
	suspension   sync.RWMutex
	wasSuspended atomic.Bool
}

// poller reads many connections on one goroutine, in rounds. With few connections, each read returns
// many frames. With hundreds, it returns one, and waking a goroutine for it costs more than the read.
type poller struct {
	// sockets is an epoll instance that watches the connections. notifier is one that watches sockets,
	// only while the poller waits for an event, and that the runtime watches in turn.
	sockets, notifier *os.File
	connections       sync.Map // From file descriptor, as int32, to *polledConnection.
}

type polledConnection struct {
	connection *Connection
	socket     *detachedSocket
	poller     *poller
	descriptor uintptr
	// mutex is held during a read. reader is nil once serveConnection has returned.
	mutex  sync.Mutex
	reader *frameReader
}

// shouldAdopt reports whether a poller should take over the reading of connection. Raft messages must
// not wait for a round.
func (s *pollerSet) shouldAdopt(connection *Connection, session *session) bool {
	return session.lane == laneProtocol && (s.wasSuspended.Load() || connection.transport.hasManyConnections())
}

// serveConnection has a poller read connection, and returns when that is closed.
func (s *pollerSet) serveConnection(connection *Connection, session *session, reader *frameReader) error {
	p, err := s.getPoller(connection)
	if err != nil {
		return fmt.Errorf("start poller: %w", err)
	}
	socket := session.socket
	socket.mutex.Lock()
	detached, err := detachSocket(socket.Conn, socket.raw)
	if err == nil {
		socket.replaceConnection(detached, detached.raw)
	}
	socket.mutex.Unlock()
	if err != nil {
		return fmt.Errorf("detach socket: %w", err)
	}
	defer detached.Close()
	polled := &polledConnection{poller: p, connection: connection, socket: detached, reader: reader}
	controlErr := detached.raw.Control(func(descriptor uintptr) {
		polled.descriptor = descriptor
		p.connections.Store(int32(descriptor), polled)
		defer p.connections.Delete(int32(descriptor))
		if err = controlEpoll(p.sockets, unix.EPOLL_CTL_ADD, descriptor, watchedEvents); err == nil {
			polled.readFrames(false) // TLS may hold records that it has read ahead.
			<-connection.ctx.Done()
			_ = controlEpoll(p.sockets, unix.EPOLL_CTL_DEL, descriptor, 0) // Fails only if the poller has ended.
		}
	})
	polled.mutex.Lock()
	defer polled.mutex.Unlock()
	polled.reader = nil
	return errors.Join(controlErr, err, context.Cause(connection.ctx))
}

func (s *pollerSet) getPoller(connection *Connection) (*poller, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index := connection.id % uint64((runtime.GOMAXPROCS(0)+processorsPerPoller-1)/processorsPerPoller)
	if p := s.pollers[index]; p != nil {
		return p, nil
	}
	p, err := newPoller()
	if err != nil {
		return nil, err
	}
	if s.pollers == nil {
		s.pollers = map[uint64]*poller{}
	}
	s.pollers[index] = p
	t := connection.transport
	context.AfterFunc(t.ctx, func() { p.notifier.Close() })
	t.goroutines.Go(func() {
		defer p.sockets.Close()
		if err := p.pollConnections(t); t.ctx.Err() == nil {
			panic(fmt.Sprintf("poll sockets: %v", err)) // epoll fails only on invalid arguments.
		}
	})
	return p, nil
}

func newPoller() (*poller, error) {
	sockets, err := createEpoll(false)
	if err != nil {
		return nil, err
	}
	notifier, err := createEpoll(true)
	if err == nil {
		err = controlEpoll(notifier, unix.EPOLL_CTL_ADD, sockets.Fd(), unix.EPOLLONESHOT)
	}
	if err != nil {
		return nil, errors.Join(err, sockets.Close(), notifier.Close())
	}
	return &poller{sockets: sockets, notifier: notifier}, nil
}

func createEpoll(isWatchedByRuntime bool) (*os.File, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	if err := unix.SetNonblock(descriptor, isWatchedByRuntime); err != nil {
		return nil, errors.Join(err, unix.Close(descriptor))
	}
	return os.NewFile(uintptr(descriptor), "epoll"), nil
}

func controlEpoll(epoll *os.File, operation int, descriptor uintptr, events uint32) error {
	raw, err := epoll.SyscallConn()
	if err != nil {
		return err
	}
	controlErr := raw.Control(func(epollDescriptor uintptr) {
		err = unix.EpollCtl(int(epollDescriptor), operation, int(descriptor), &unix.EpollEvent{Events: events, Fd: int32(descriptor)})
	})
	return errors.Join(controlErr, os.NewSyscallError("epoll_ctl", err))
}

// pollEvents returns the prefix of events that it has filled. It does not block.
func pollEvents(epollDescriptor uintptr, events []unix.EpollEvent) []unix.EpollEvent {
	count, _, _ := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, epollDescriptor, uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0)
	return events[:max(int(count), 0)]
}

// pollConnections reads the connections until t is closed.
func (p *poller) pollConnections(t *Transport) error {
	notifier, err := p.notifier.SyscallConn()
	if err != nil {
		return err
	}
	sockets, buffer := p.sockets.Fd(), make([]unix.EpollEvent, maxEventsPerPoll)
	var events []unix.EpollEvent
	var armErr error
	pollOrArm := func(notifierDescriptor uintptr) (isDone bool) {
		if events = pollEvents(sockets, buffer); len(events) > 0 {
			return true
		}
		armErr = unix.EpollCtl(int(notifierDescriptor), unix.EPOLL_CTL_MOD, int(sockets), &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT})
		return armErr != nil
	}
	var meter eventMeter
	isNode := t.config.Credentials.Identity.Role == credentials.RoleStorage
	for t.ctx.Err() == nil {
		t.pollers.waitUntilResumed()
		if events = pollEvents(sockets, buffer); len(events) == 0 {
			if err := errors.Join(notifier.Read(pollOrArm), armErr); err != nil {
				return err
			}
		}
		startTime := time.Now()
		frameCount := p.handleEvents(events)
		if isNode && meter.addEvents(startTime, len(events), frameCount) && len(events) < len(buffer) && t.hasManyConnections() {
			time.Sleep(roundInterval - time.Since(startTime))
		}
	}
	return nil
}

func (p *poller) handleEvents(events []unix.EpollEvent) (frameCount int) {
	for _, event := range events {
		if polled, isFound := p.connections.Load(event.Fd); isFound {
			frameCount += polled.(*polledConnection).readFrames(event.Events&unix.EPOLLRDHUP != 0)
		}
	}
	return frameCount
}

// eventMeter counts the events of a poller in the period that began at startTime.
type eventMeter struct {
	startTime              time.Time
	eventCount, frameCount int
	isBusy                 bool
}

// addEvents reports whether the previous period had minPacedEvents, with few frames each.
func (m *eventMeter) addEvents(now time.Time, eventCount, frameCount int) (isBusy bool) {
	if elapsed := now.Sub(m.startTime); elapsed >= paceSamplePeriod {
		*m = eventMeter{startTime: now, isBusy: m.eventCount >= minPacedEvents && m.frameCount <= maxPacedFrames*m.eventCount && elapsed < 2*paceSamplePeriod}
	}
	m.eventCount, m.frameCount = m.eventCount+eventCount, m.frameCount+frameCount
	return m.isBusy
}

// readFrames handles what has arrived on the connection. isEnding means that the peer has closed it.
func (p *polledConnection) readFrames(isEnding bool) (frameCount int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.reader == nil {
		return 0
	}
	p.socket.startReads(maxReadsPerEvent)
	var err error
	for err == nil {
		err = p.connection.receiveBatch(p.reader)
		frameCount += len(p.reader.frames)
	}
	switch {
	case !errors.Is(err, unix.EAGAIN):
		p.connection.cancel(err)
	case isEnding || !p.socket.isDrained:
		// More is readable, which causes no further event unless the watch is renewed.
		if err := controlEpoll(p.poller.sockets, unix.EPOLL_CTL_MOD, p.descriptor, watchedEvents); err != nil {
			p.connection.cancel(err)
		}
	}
	return frameCount
}
