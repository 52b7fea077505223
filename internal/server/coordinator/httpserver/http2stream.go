package httpserver

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// http2Stream is the body of one request, and sends its reply.
type http2Stream struct {
	connection   *http2Connection
	id           uint32
	cancel       context.CancelFunc
	isAnonymous  bool
	expiryPolicy ExpiryPolicy
	// changed follows every change that can end a wait of Read or sendBody.
	changed sync.Cond
	// err is set when the stream was reset, or its handler has returned.
	err error

	input         bytes.Buffer
	receiveWindow receiveWindow
	// missingBytes is the rest of Content-Length, if hasLength is set.
	missingBytes             int64
	hasLength, isInputClosed bool
	isRequestEnded           bool
	readDeadline             time.Time

	// pendingData belongs to the caller of sendBody.
	pendingData            []byte
	sendWindow             int
	isSender, isReplyEnded bool
	// ownPolicy is that of ReplaceTransferTimeout, or nil.
	ownPolicy *StallPolicy
}

// openStream refuses the request that c.header holds, or starts its handler.
func (c *http2Connection) openStream(id uint32) error {
	isAnonymous := !c.authenticateRequest()
	if c.lastStreamID = id; c.isClosing || len(c.streams) >= maxStreamCount || isAnonymous && !c.tryAcquireAnonymousStream() {
		return http2.StreamError{StreamID: id, Code: http2.ErrCodeRefusedStream}
	}
	fields := c.header.fields
	path, _, _ := strings.Cut(fields.findValue(":path"), "?")
	expiryPolicy := c.server.getExpiryPolicy(path, fields)
	c.announceExpiry(expiryPolicy)
	handler := c.server.SelectHandler(path, fields.findValue("content-type"))
	if reply, isFixed := handler.(*FixedReply); isFixed && fields.findValue(":method") != http.MethodHead && c.tryEncodeFixedReply(id, reply) {
		if isAnonymous {
			c.releaseAnonymousStream()
		}
		return nil
	}
	request, isValid := fields.newRequest()
	ctx, cancel := context.WithCancel(c.baseContext)
	s := &http2Stream{
		connection: c, id: id, cancel: cancel, isAnonymous: isAnonymous, sendWindow: c.initialSendWindow, receiveWindow: receiveWindow{sizeBytes: minStreamWindowBytes},
		missingBytes: request.ContentLength, hasLength: request.ContentLength >= 0, readDeadline: time.Now().Add(c.server.TransferTimeout),
	}
	if s.expiryPolicy = expiryPolicy; expiryPolicy == ExpiryDefer {
		c.deferringStreamCount++
	}
	s.changed.L, c.streams[id], request.Body = &c.mutex, s, s
	boundRequest := request.WithContext(ctx)
	c.handlers.Add(1)
	c.server.Workers.StartTask(func() { s.runHandler(handler, boundRequest) })
	if !isValid || c.header.fieldBytes > maxHeaderBytes { // The handler can then neither read nor reply.
		return http2.StreamError{StreamID: id, Code: http2.ErrCodeProtocol}
	}
	if strings.EqualFold(fields.findValue("expect"), "100-continue") {
		c.encodeFields(id, appendHeader(nil, http.StatusContinue, nil), false)
	}
	return s.receiveData(nil, 0, c.header.endsStream)
}

func (s *http2Stream) receiveData(data []byte, paddingBytes int, endsRequest bool) error {
	s.input.Write(data)
	s.missingBytes -= int64(len(data))
	if s.releaseInput(paddingBytes); s.isInputClosed {
		s.discardInput()
	}
	switch {
	case s.err != nil:
		return nil
	case s.isRequestEnded:
		return http2.StreamError{StreamID: s.id, Code: http2.ErrCodeStreamClosed}
	case s.input.Len()+s.receiveWindow.consumedBytes > s.receiveWindow.sizeBytes:
		return http2.StreamError{StreamID: s.id, Code: http2.ErrCodeFlowControl}
	case s.hasLength && (s.missingBytes < 0 || endsRequest && s.missingBytes > 0):
		return http2.StreamError{StreamID: s.id, Code: http2.ErrCodeProtocol}
	}
	s.isRequestEnded = endsRequest
	s.changed.Broadcast()
	return nil
}

func (s *http2Stream) releaseInput(byteCount int) {
	if !s.isRequestEnded && s.err == nil {
		s.connection.releaseInput(s.id, &s.receiveWindow, byteCount)
	}
}

func (s *http2Stream) discardInput() {
	s.releaseInput(s.input.Len())
	s.input, s.isInputClosed = bytes.Buffer{}, true
	s.changed.Broadcast()
}

// abortStream ends all transfers and the context of the request. Only the first cause is kept.
func (s *http2Stream) abortStream(cause error) {
	if s.err != nil {
		return
	}
	if s.err, s.pendingData = cause, nil; s.isSender {
		s.connection.senders = slices.DeleteFunc(s.connection.senders, func(other *http2Stream) bool { return other == s })
	}
	s.discardInput()
	s.cancel()
}

// closeStream follows the handler.
func (s *http2Stream) closeStream(isReplyComplete bool) {
	c := s.connection
	c.mutex.Lock()
	defer c.unlockAndSend()
	if s.err == nil && !isReplyComplete {
		c.resetStream(s.id, http2.ErrCodeInternal)
	} else if s.err == nil && !s.isRequestEnded {
		c.resetStream(s.id, http2.ErrCodeNo)
	}
	s.abortStream(http.ErrBodyReadAfterClose)
	if s.expiryPolicy == ExpiryDefer {
		c.deferringStreamCount--
	}
	if delete(c.streams, s.id); s.isAnonymous {
		c.releaseAnonymousStream()
	}
}

// waitForChange releases the mutex of the connection while it waits. A zero deadline means none.
func (s *http2Stream) waitForChange(deadline time.Time) error {
	if !deadline.IsZero() {
		timeout := time.Until(deadline)
		if timeout <= 0 {
			return os.ErrDeadlineExceeded
		}
		defer time.AfterFunc(timeout, func() { s.updateState(func() {}) }).Stop()
	}
	s.connection.wakeWriter()
	s.changed.Wait()
	return nil
}

func (s *http2Stream) updateState(update func()) {
	s.connection.mutex.Lock()
	defer s.connection.unlockAndSend()
	update()
	s.changed.Broadcast()
}

func (s *http2Stream) Read(buffer []byte) (int, error) {
	s.connection.mutex.Lock()
	defer s.connection.unlockAndSend()
	for s.input.Len() == 0 {
		switch {
		case s.err != nil:
			return 0, s.err
		case s.isInputClosed:
			return 0, http.ErrBodyReadAfterClose
		case s.isRequestEnded:
			return 0, io.EOF
		}
		if err := s.waitForChange(s.readDeadline); err != nil {
			return 0, err
		}
	}
	count, _ := s.input.Read(buffer)
	s.releaseInput(count)
	return count, nil
}

func (s *http2Stream) Close() error {
	s.updateState(s.discardInput)
	return nil
}

// setReadDeadline closes the body if deadline has passed, so that a fast sender cannot keep Read from failing.
func (s *http2Stream) setReadDeadline(deadline time.Time) {
	s.updateState(func() {
		if s.readDeadline = deadline; !deadline.IsZero() && time.Until(deadline) <= 0 {
			s.discardInput()
		}
	})
}

func (s *http2Stream) sendFields(fields []hpack.HeaderField, endsReply bool) {
	c := s.connection
	c.mutex.Lock()
	defer c.unlockAndSend()
	switch {
	case s.err != nil || s.isReplyEnded:
		return
	case len(fields) == 0:
		_ = c.encoder.WriteData(s.id, true, nil)
	default:
		c.encodeFields(s.id, fields, endsReply)
	}
	s.isReplyEnded = endsReply
}

// sendBody resets the stream if data is not in the output after TransferTimeout, or by the StallPolicy.
func (s *http2Stream) sendBody(data []byte) error {
	c, deadline := s.connection, time.Now().Add(s.connection.server.TransferTimeout)
	c.mutex.Lock()
	defer c.unlockAndSend()
	if s.err == nil {
		s.pendingData = data
		c.queueSender(s)
		c.encodePendingData()
	}
	for policy, checkCount := c.server.StallPolicy, 0; len(s.pendingData) > 0; {
		if s.ownPolicy != nil { // A slow peer may also leave its socket unread.
			policy, deadline = *s.ownPolicy, time.Now().Add(c.server.TransferTimeout/2)
			_ = c.socket.SetWriteDeadline(deadline.Add(c.server.TransferTimeout / 2))
		}
		progress, checkAt := s.getSendProgress(), time.Now().Add(min(policy.getCheckInterval(), time.Until(deadline)))
		var err error
		for len(s.pendingData) > 0 && err == nil {
			err = s.waitForChange(checkAt)
		}
		if checkCount++; !s.isStalledSince(progress) {
			checkCount = 0
		}
		if err != nil && (s.ownPolicy == nil && time.Until(deadline) <= 0 || policy.shouldAbort(checkCount)) {
			c.resetStream(s.id, http2.ErrCodeCancel)
		}
	}
	return s.err
}
