package httpserver

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// http2Stream is the body of one request, and the replySender of its reply.
type http2Stream struct {
	connection *http2Connection
	id         uint32
	cancel     context.CancelFunc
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
	pendingData  []byte
	sendWindow   int
	isReplyEnded bool
}

// openStream refuses the request of frame, or starts its handler.
func (c *http2Connection) openStream(frame *http2.MetaHeadersFrame) error {
	id, method, target := frame.StreamID, frame.PseudoValue("method"), frame.PseudoValue("path")
	c.lastStreamID = id
	switch {
	case c.isClosing || len(c.streams) >= maxStreamCount:
		return http2.StreamError{StreamID: id, Code: http2.ErrCodeRefusedStream}
	case frame.Truncated || method == "" || !strings.HasPrefix(target, "/"):
		return http2.StreamError{StreamID: id, Code: http2.ErrCodeProtocol}
	}
	location, urlErr := url.ParseRequestURI(target)
	contentLength, lengthErr := parseContentLength(frame)
	if urlErr != nil || lengthErr != nil {
		return http2.StreamError{StreamID: id, Code: http2.ErrCodeProtocol}
	}
	handler := c.server.SelectHandler(location.Path, findField(frame, "content-type"))
	if reply, isFixed := handler.(*FixedReply); isFixed && method != http.MethodHead && c.tryEncodeFixedReply(id, reply) {
		return nil
	}
	if strings.EqualFold(findField(frame, "expect"), "100-continue") {
		c.encodeFields(id, appendHTTP2Header(nil, http.StatusContinue, nil), false)
	}
	ctx, cancel := context.WithCancel(context.Background())
	s := &http2Stream{
		connection: c, id: id, cancel: cancel, sendWindow: c.initialSendWindow, receiveWindow: receiveWindow{sizeBytes: minStreamWindowBytes},
		missingBytes: contentLength, hasLength: contentLength >= 0, readDeadline: time.Now().Add(c.server.TransferTimeout),
	}
	s.changed.L, c.streams[id] = &c.mutex, s
	c.handlers.Add(1)
	fields, host := frame.RegularFields(), frame.PseudoValue("authority")
	c.server.Workers.StartTask(func() {
		defer c.handlers.Done()
		request := http.Request{
			Method: method, URL: location, RequestURI: target, Host: host, Proto: "HTTP/2.0", ProtoMajor: 2,
			Header: convertFields(fields), ContentLength: contentLength, Body: s,
		}
		s.closeStream(c.runHandler(handler, request.WithContext(ctx), s))
	})
	return s.receiveData(nil, 0, frame.StreamEnded())
}

func findField(frame *http2.MetaHeadersFrame, name string) string {
	for _, field := range frame.Fields {
		if field.Name == name {
			return field.Value
		}
	}
	return ""
}

// parseContentLength returns -1 if frame has none.
func parseContentLength(frame *http2.MetaHeadersFrame) (int64, error) {
	text := findField(frame, "content-length")
	if text == "" {
		return -1, nil
	}
	length, err := strconv.ParseUint(text, 10, 63)
	return int64(length), err
}

func convertFields(fields []hpack.HeaderField) http.Header {
	header := make(http.Header, len(fields)+1) // Connect adds Host.
	for _, field := range fields {
		header.Add(field.Name, field.Value)
	}
	return header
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
	if s.err = cause; len(s.pendingData) > 0 {
		s.pendingData = nil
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
	delete(c.streams, s.id)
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

// SetReadDeadline closes the body if deadline has passed, so that a fast sender cannot keep Read from failing.
func (s *http2Stream) SetReadDeadline(deadline time.Time) error {
	s.updateState(func() {
		if s.readDeadline = deadline; !deadline.IsZero() && time.Until(deadline) <= 0 {
			s.discardInput()
		}
	})
	return nil
}

func (s *http2Stream) sendHeader(status int, header http.Header, bodyBytes int) {
	var fields [8]hpack.HeaderField
	s.sendFields(appendHTTP2Header(fields[:0], status, header), bodyBytes == 0)
}

func (s *http2Stream) endReply(header http.Header) error {
	var fields [8]hpack.HeaderField
	s.sendFields(appendHTTP2Fields(fields[:0], header, true), true)
	return nil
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

// sendBody resets the stream if data is not in the output after TransferTimeout.
func (s *http2Stream) sendBody(data []byte) error {
	c, deadline := s.connection, time.Now().Add(s.connection.server.TransferTimeout)
	c.mutex.Lock()
	defer c.unlockAndSend()
	if s.err == nil {
		s.pendingData, c.senders = data, append(c.senders, s)
		c.encodePendingData()
	}
	for len(s.pendingData) > 0 {
		if s.waitForChange(deadline) != nil {
			c.resetStream(s.id, http2.ErrCodeCancel)
		}
	}
	return s.err
}
