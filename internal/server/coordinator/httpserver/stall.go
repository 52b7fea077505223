package httpserver

import (
	"net/http"
	"slices"
	"sync/atomic"
	"time"
)

// http1ChunkBytes is the unit in which the progress of an HTTP/1.1 reply is observed.
const http1ChunkBytes = 64 << 10

// stallCheckCount is the number of checks in StallPolicy.Timeout. Each follows the previous one, so
// a pause of this process counts as one check, and not as a stall of the peer.
const stallCheckCount = 20

// StallPolicy ends the transfers of a peer that has stalled, if other requests need the capacity that they hold.
type StallPolicy struct {
	// Timeout is the time without progress after which a transfer is stalled.
	Timeout time.Duration
	// IsCapacityLow must not block.
	IsCapacityLow func() bool
}

func (p StallPolicy) getCheckInterval() time.Duration { return p.Timeout / stallCheckCount }

// shouldAbort takes the number of consecutive checks that found no progress.
func (p StallPolicy) shouldAbort(checkCount int) bool {
	return checkCount >= stallCheckCount && p.IsCapacityLow()
}

// WatchTransfer calls abort once the transfer is stalled while capacity is low, unless stop was called before.
// stop returns the duration of the transfer, in which a pause of this process counts as at most two checks.
func (p StallPolicy) WatchTransfer(abort func()) (stop func() time.Duration) {
	var isStopped atomic.Bool
	var checkCount atomic.Int64
	startTime := time.Now()
	timer := time.AfterFunc(p.getCheckInterval(), func() {
		for !isStopped.Load() {
			if p.shouldAbort(int(checkCount.Add(1))) {
				abort()
				return
			}
			time.Sleep(p.getCheckInterval())
		}
	})
	return func() time.Duration {
		isStopped.Store(true)
		timer.Stop()
		return min(time.Since(startTime), time.Duration(checkCount.Load()+1)*p.getCheckInterval())
	}
}

// ReplaceTransferTimeout lets the peer set the pace of the reply of writer, which is that of a handler of a Server. Only policy
// then ends a write, instead of the Server's TransferTimeout and StallPolicy. It must precede the first write.
func ReplaceTransferTimeout(writer http.ResponseWriter, policy StallPolicy) {
	switch w := writer.(type) {
	case *replyWriter:
		w.stream.updateState(func() { w.stream.ownPolicy = &policy })
	case *http1Writer:
		w.policy, w.hasOwnPolicy = policy, true
		w.setWriteDeadline(time.Time{})
	}
}

// http1Writer applies a StallPolicy to an HTTP/1.1 reply.
type http1Writer struct {
	http.ResponseWriter
	policy       StallPolicy
	hasOwnPolicy bool
}

func (w *http1Writer) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w *http1Writer) setWriteDeadline(deadline time.Time) {
	_ = http.NewResponseController(w.ResponseWriter).SetWriteDeadline(deadline) // It fails only for a closed connection.
}

// SetWriteDeadline serves http.ResponseController. It has no effect after ReplaceTransferTimeout.
func (w *http1Writer) SetWriteDeadline(deadline time.Time) error {
	if !w.hasOwnPolicy {
		w.setWriteDeadline(deadline)
	}
	return nil
}

func (w *http1Writer) abortWrite() { w.setWriteDeadline(time.Unix(1, 0)) }

func (w *http1Writer) Flush() {
	if w.hasOwnPolicy {
		defer w.policy.WatchTransfer(w.abortWrite)()
	}
	w.ResponseWriter.(http.Flusher).Flush()
}

func (w *http1Writer) Write(data []byte) (writtenBytes int, err error) {
	for chunk := range slices.Chunk(data, http1ChunkBytes) {
		stop := w.policy.WatchTransfer(w.abortWrite)
		count, err := w.ResponseWriter.Write(chunk)
		stop()
		if writtenBytes += count; err != nil {
			return writtenBytes, err
		}
	}
	return writtenBytes, nil
}

// sendProgress is what a stream and its connection have sent.
type sendProgress struct{ pendingBytes, connectionFrameCount int }

func (s *http2Stream) getSendProgress() sendProgress {
	return sendProgress{len(s.pendingData), s.connection.dataFrameCount}
}

// isStalledSince is false for a stream that only waits for its turn on a slow connection.
func (s *http2Stream) isStalledSince(previous sendProgress) bool {
	current := s.getSendProgress()
	return current == previous || current.pendingBytes == previous.pendingBytes && s.sendWindow <= 0
}

// WatchStreamWindow calls onExhausted at most once, if a check finds that a write of writer waits for the window of its own
// HTTP/2 stream, and so not for the connection. It checks every interval until stop is called.
func WatchStreamWindow(writer http.ResponseWriter, interval time.Duration, onExhausted func()) (stop func()) {
	w, isHTTP2 := writer.(*replyWriter)
	if !isHTTP2 {
		return func() {}
	}
	var isStopped atomic.Bool
	timer := time.AfterFunc(interval, func() {
		for ; !isStopped.Load(); time.Sleep(interval) {
			if w.stream.isWindowExhausted() {
				onExhausted()
				return
			}
		}
	})
	return func() {
		isStopped.Store(true)
		timer.Stop()
	}
}

func (s *http2Stream) isWindowExhausted() bool {
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	return len(s.pendingData) > 0 && s.sendWindow <= 0
}
