package writerhost

import (
	"math/rand/v2"
	"sync"
	"time"

	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/writer"
)

// maxIdleWaiters covers the calls of a stripe that one batch of replies ends.
const maxIdleWaiters = 128

// stripe is one Writer and its Environment. Whoever locks mutex ends with unlockWriter.
type stripe struct {
	host   *Host
	mutex  sync.Mutex
	writer *writer.Writer
	// timer fires at timerAt, which is never after the Writer's next timer. It is not moved later
	// when operations finish, so that most operations do not touch it.
	timer   *time.Timer
	timerAt time.Duration
	// deferredCalls holds calls of the Writer that arose inside one of its callbacks.
	deferredCalls []func()
	// idleWaiters is no sync.Pool: each of those takes one global mutex after every garbage collection. In a process with
	// many clients and saturated CPUs, calls queued there for seconds, before any admission could see them.
	idleWaiters chan *waiter
}

func newStripe(host *Host, config writer.Config) *stripe {
	s := &stripe{host: host, timerAt: writer.Never, idleWaiters: make(chan *waiter, maxIdleWaiters)}
	s.writer = writer.New(config, s)
	s.timer = time.AfterFunc(writer.Never, s.runTimers)
	return s
}

func (s *stripe) takeWaiter() *waiter {
	select {
	case w := <-s.idleWaiters:
		return w
	default:
		return newWaiter()
	}
}

func (s *stripe) releaseWaiter(w *waiter) {
	select {
	case s.idleWaiters <- w:
	default:
	}
}

func (s *stripe) GetElapsed() time.Duration { return s.host.getElapsed() }

func (s *stripe) GetRandom() uint64 { return rand.Uint64() }

// SendRequest reports a request that the router drops as NOT_OWNER, which retransmits it soon.
func (s *stripe) SendRequest(request *message.Message, isRetry bool) {
	if s.host.router.Send(request, isRetry) || !message.ExpectsReply(request) {
		return
	}
	s.deferredCalls = append(s.deferredCalls, func() {
		failure := &message.Message_Failure{Failure: &message.Failure{Reason: message.Failure_NOT_OWNER}}
		s.writer.Receive(&message.Message{Shard: request.Shard, RequestId: request.RequestId, Body: failure})
	})
}

func (s *stripe) runTimers() {
	s.mutex.Lock()
	s.timerAt = writer.Never
	s.writer.RunTimers()
	s.unlockWriter()
}

func (s *stripe) unlockWriter() {
	for index := 0; index < len(s.deferredCalls); index++ {
		s.deferredCalls[index]()
	}
	s.deferredCalls = nil
	if next := s.writer.GetNextTimer(); next < s.timerAt {
		s.timerAt = next
		s.timer.Reset(next - s.GetElapsed())
	}
	s.mutex.Unlock()
}

// startOperation starts operation, or cancels it if the Host is closed.
func (s *stripe) startOperation(operation writer.Operation, call writer.Call) {
	s.mutex.Lock()
	defer s.unlockWriter()
	if s.host.isClosed.Load() || s.host.isAbandoned.Load() && writer.IsStreamOperation(operation) {
		call.CancelCause = ErrClosed
	}
	s.writer.Start(operation, call)
}

func (s *stripe) cancelOperation(operation writer.Operation, cause error) {
	s.mutex.Lock()
	defer s.unlockWriter()
	s.writer.Cancel(operation, cause)
}

func (s *stripe) refuseConflicting(operation writer.Operation) {
	s.mutex.Lock()
	defer s.unlockWriter()
	s.writer.RefuseConflicting(operation, errConflictShed)
}

func (s *stripe) resumeOperation(operation writer.Operation, refusal error) {
	s.mutex.Lock()
	defer s.unlockWriter()
	s.writer.Resume(operation, refusal)
}
