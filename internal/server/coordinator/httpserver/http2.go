package httpserver

import (
	"bufio"
	"context"
	"errors"
	"io"
	"math"
	"net"
	"sync"
	"time"

	"golang.org/x/net/http2"
)

const (
	// maxStreamCount bounds the handlers of one connection. An excess must reach SelectHandler to be refused, so it is
	// above the default limit of a coordinator.
	maxStreamCount = 16384
	// The window of a stream bounds the input that its handler has not read, and grows by what the handler reads. That of the
	// connection is released on arrival, so a handler that waits delays no other.
	minStreamWindowBytes, maxStreamWindowBytes, connectionWindowBytes = 64 << 10, 4 << 20, 8 << 20
	inputBufferBytes                                                  = 64 << 10

	// These are the defaults of RFC 9113.
	defaultWindowBytes, maxFrameBytes, headerTableBytes = 65535, 16384, 4096
)

// receiveWindow is the flow control of one stream's or one connection's input.
type receiveWindow struct {
	// consumedBytes were read since the last WINDOW_UPDATE.
	sizeBytes, consumedBytes int
}

// http2Connection reads frames on one goroutine, and writes them on another.
type http2Connection struct {
	server *Server
	// input reads socket.
	socket   net.Conn
	input    io.Reader
	header   *headerDecoder
	handlers sync.WaitGroup
	// baseContext is the parent of the context of each request.
	baseContext context.Context
	age         connectionAge

	// mutex guards the remaining fields, and those of the streams.
	mutex sync.Mutex
	http2Output
	// streams holds each stream until its handler returns, so resets cannot raise the number of handlers.
	streams                                map[uint32]*http2Stream
	lastStreamID, lastResetID              uint32
	receiveWindow                          receiveWindow
	initialSendWindow                      int
	outputLimitBytes, anonymousStreamCount int
	// isClosing is set by GOAWAY. The output is closed after the last stream.
	isClosing bool
	// isExpiryAnnounced is set by announceExpiry.
	isExpiryAnnounced bool
	// deferringStreamCount counts the streams with ExpiryDefer.
	deferringStreamCount int
}

// serveHTTP2 closes socket. input starts with the preface.
func (s *Server) serveHTTP2(socket net.Conn, input io.Reader) {
	defer socket.Close()
	defer context.AfterFunc(s.lifetime, func() { socket.Close() })()
	s.markConnectionUsed(socket)
	_ = socket.SetDeadline(time.Now().Add(headerTimeout)) // If a deadline cannot be set, reads and writes fail too.
	c := &http2Connection{
		server: s, socket: socket, input: input, header: newHeaderDecoder(), streams: map[uint32]*http2Stream{}, age: newConnectionAge(),
		receiveWindow: receiveWindow{sizeBytes: connectionWindowBytes}, initialSendWindow: defaultWindowBytes, outputLimitBytes: maxAnonymousOutputBytes,
	}
	preface := make([]byte, len(http2.ClientPreface))
	if _, err := io.ReadFull(c.input, preface); err != nil || string(preface) != http2.ClientPreface {
		return
	}
	if c.baseContext = context.Background(); s.NewHTTP2Context != nil {
		c.baseContext = s.NewHTTP2Context(c.baseContext)
	}
	c.initializeOutput()
	var writer sync.WaitGroup
	writer.Go(c.writeOutput)
	defer context.AfterFunc(s.shutdown, func() { c.sendGoAway(http2.ErrCodeNo) })()

	code, _ := errors.AsType[http2.ConnectionError](c.readFrames())
	c.sendGoAway(http2.ErrCode(code))
	c.mutex.Lock()
	for _, stream := range c.streams {
		stream.abortStream(net.ErrClosed)
	}
	c.mutex.Unlock()
	c.handlers.Wait()
	writer.Wait()
	_, _ = io.Copy(io.Discard, unwrapTLS(c.socket))
}

// closeOutput makes reads fail after timeout.
func (c *http2Connection) closeOutput(timeout time.Duration) {
	_ = c.socket.(interface{ CloseWrite() error }).CloseWrite() // The peer may have closed the connection.
	socket := unwrapTLS(c.socket)
	time.AfterFunc(timeout, func() { socket.Close() })
}

// Read implements IdleTimeout.
func (c *http2Connection) Read(buffer []byte) (int, error) {
	_ = c.socket.SetReadDeadline(time.Now().Add(c.server.IdleTimeout))
	return c.input.Read(buffer)
}

func (c *http2Connection) readFrames() error {
	decoder := http2.NewFramer(nil, bufio.NewReaderSize(c, inputBufferBytes))
	decoder.SetMaxReadFrameSize(maxFrameBytes)
	decoder.SetReuseFrames()
	for {
		frame, err := decoder.ReadFrame()
		if err == nil {
			err = c.header.decodeFrame(frame)
		}
		c.mutex.Lock()
		for c.output.Len() > c.outputLimitBytes && c.outputErr == nil { // A peer that does not read gets no further replies queued.
			c.outputTaken.Wait()
		}
		if err == nil {
			err = c.handleFrame(frame)
		}
		if streamError, isStreamError := errors.AsType[http2.StreamError](err); isStreamError {
			c.resetStream(streamError.StreamID, streamError.Code)
			err = nil
		}
		c.unlockAndSend()
		if errors.Is(err, http2.ErrFrameTooLarge) {
			return http2.ConnectionError(http2.ErrCodeFrameSize)
		} else if err != nil {
			return err
		}
	}
}

func (c *http2Connection) handleFrame(frame http2.Frame) error {
	id := frame.Header().StreamID
	stream := c.streams[id]
	switch frame.(type) {
	case *http2.DataFrame, *http2.RSTStreamFrame, *http2.WindowUpdateFrame:
		if id > c.lastStreamID {
			return http2.ConnectionError(http2.ErrCodeProtocol)
		}
	}
	switch frame := frame.(type) {
	case *http2.HeadersFrame, *http2.ContinuationFrame:
		switch {
		case !c.header.isComplete:
		case id%2 == 0:
			return http2.ConnectionError(http2.ErrCodeProtocol)
		case id > c.lastStreamID:
			return c.openStream(id)
		case c.header.fields.findValue(":method") != "": // It is a request, and its ID is not new.
			return http2.ConnectionError(http2.ErrCodeProtocol)
		case stream != nil && !c.header.endsStream:
			return http2.StreamError{StreamID: id, Code: http2.ErrCodeProtocol}
		case stream != nil: // The fields of a request's trailer are ignored.
			return stream.receiveData(nil, 0, true)
		}
	case *http2.DataFrame:
		return c.receiveData(stream, frame)
	case *http2.RSTStreamFrame:
		if stream != nil {
			stream.abortStream(context.Canceled)
		}
	case *http2.WindowUpdateFrame:
		return c.raiseSendWindow(id, stream, int(frame.Increment))
	case *http2.SettingsFrame:
		if !frame.IsAck() {
			return c.applySettings(frame)
		}
	case *http2.PingFrame:
		if !frame.IsAck() {
			return c.encoder.WritePing(true, frame.Data)
		}
	case *http2.PushPromiseFrame:
		return http2.ConnectionError(http2.ErrCodeProtocol)
	}
	return nil
}

func (c *http2Connection) receiveData(stream *http2Stream, frame *http2.DataFrame) error {
	length := int(frame.Length)
	c.releaseInput(0, &c.receiveWindow, length)
	if stream != nil {
		c.announceExpiry(stream.expiryPolicy)
		return stream.receiveData(frame.Data(), length-len(frame.Data()), frame.StreamEnded())
	}
	// The reply is complete. Most requests end with this frame, and then need no reset.
	if !frame.StreamEnded() && frame.StreamID != c.lastResetID {
		c.resetStream(frame.StreamID, http2.ErrCodeNo)
	}
	return nil
}

// releaseInput lets the peer send byteCount more in window, which is that of streamID.
func (c *http2Connection) releaseInput(streamID uint32, window *receiveWindow, byteCount int) {
	if window.consumedBytes += byteCount; window.consumedBytes >= window.sizeBytes/4 {
		growthBytes := max(min(window.consumedBytes, maxStreamWindowBytes-window.sizeBytes), 0)
		_ = c.encoder.WriteWindowUpdate(streamID, uint32(window.consumedBytes+growthBytes))
		*window = receiveWindow{sizeBytes: window.sizeBytes + growthBytes}
	}
}

func (c *http2Connection) raiseSendWindow(id uint32, stream *http2Stream, byteCount int) error {
	if id == 0 {
		if c.sendWindow += byteCount; c.sendWindow > math.MaxInt32 {
			return http2.ConnectionError(http2.ErrCodeFlowControl)
		}
	} else if stream != nil {
		if stream.sendWindow += byteCount; stream.sendWindow > math.MaxInt32 {
			return http2.StreamError{StreamID: id, Code: http2.ErrCodeFlowControl}
		}
		c.queueSender(stream)
	}
	c.encodePendingData()
	return nil
}

func (c *http2Connection) applySettings(frame *http2.SettingsFrame) error {
	previousWindow := c.initialSendWindow
	err := frame.ForeachSetting(func(setting http2.Setting) error {
		switch setting.ID {
		case http2.SettingInitialWindowSize:
			c.initialSendWindow = int(setting.Val)
		case http2.SettingHeaderTableSize:
			c.fieldEncoder.SetMaxDynamicTableSize(setting.Val)
		}
		return setting.Valid()
	})
	if err != nil {
		return err
	}
	_ = c.encoder.WriteSettingsAck()
	for _, stream := range c.streams {
		stream.sendWindow += c.initialSendWindow - previousWindow
		c.queueSender(stream)
	}
	c.encodePendingData()
	return nil
}

func (c *http2Connection) resetStream(id uint32, code http2.ErrCode) {
	c.lastResetID = id
	_ = c.encoder.WriteRSTStream(id, code)
	if stream := c.streams[id]; stream != nil {
		stream.abortStream(http2.StreamError{StreamID: id, Code: code})
	}
}

// sendGoAway tells the peer which requests may have been executed. It repeats the others on another connection.
func (c *http2Connection) sendGoAway(code http2.ErrCode) {
	c.mutex.Lock()
	defer c.unlockAndSend()
	if !c.isClosing {
		c.isClosing = true
		_ = c.encoder.WriteGoAway(c.lastStreamID, code, nil)
	}
}
