package httpserver

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http/httpguts"
)

var http1Writers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, 2*maxBufferedReplyBytes) }}

// disconnectCheckDelay is the age from which a request is canceled if its client closes the connection. Most end
// earlier, and need no second goroutine.
const disconnectCheckDelay = 100 * time.Millisecond

// http1Connection runs each handler on the goroutine that reads it.
type http1Connection struct {
	*connection
	// requestContext ends when the client has closed its side.
	requestContext context.Context
	// checkTimer starts a read beside the handler, which signals checkEnded.
	checkTimer     *time.Timer
	checkEnded     chan struct{}
	isCheckStarted bool
}

func (c *http1Connection) startDisconnectCheck() {
	if !c.isCheckStarted {
		c.isCheckStarted = true
		c.checkTimer.Reset(disconnectCheckDelay)
	}
}

// waitForRequest first waits for a read that the disconnect check has started.
func (c *http1Connection) waitForRequest() error {
	if c.isCheckStarted && !c.checkTimer.Stop() {
		<-c.checkEnded
	}
	c.isCheckStarted = false
	_, err := c.input.Peek(1)
	return err
}

func serveHTTP1(base *connection) {
	ctx, cancel := context.WithCancel(base.lifetime)
	defer cancel()
	c := &http1Connection{connection: base, requestContext: ctx, checkEnded: make(chan struct{}, 1)}
	c.checkTimer = time.AfterFunc(math.MaxInt64, func() {
		if _, err := c.input.Peek(1); err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
			cancel()
		}
		c.checkEnded <- struct{}{}
	})
	defer c.checkTimer.Stop()
	var isIdle atomic.Bool // Whoever clears it decides whether the connection gets another request.
	defer context.AfterFunc(c.shutdown, func() {
		if isIdle.Swap(false) {
			c.tcpSocket.Close()
		}
	})()
	for serveHTTP1Request(c) {
		_ = c.socket.SetReadDeadline(time.Now().Add(c.server.IdleTimeout))
		if isIdle.Store(true); c.shutdown.Err() != nil {
			break
		}
		if err := c.waitForRequest(); !isIdle.Swap(false) || err != nil {
			return
		}
	}
	c.closeOutput()
	_, _ = io.Copy(io.Discard, c.tcpSocket)
}

// serveHTTP1Request reports whether another request may follow.
func serveHTTP1Request(c *http1Connection) bool {
	now := time.Now()
	_ = c.socket.SetReadDeadline(now.Add(headerTimeout))
	request, err := readHTTP1Request(c.connection)
	if err != nil {
		if _, isNetworkError := errors.AsType[*net.OpError](err); !isNetworkError {
			_ = c.socket.SetWriteDeadline(now.Add(headerTimeout))
			_, _ = fmt.Fprintf(c.socket, "HTTP/1.1 400 Bad Request\r\nConnection: close\r\n\r\n"+
				"the request header is not valid HTTP/1.1, or exceeds %d bytes\n", maxHeaderBytes)
		}
		return false
	}
	_ = c.socket.SetReadDeadline(now.Add(c.server.TransferTimeout))
	exchange := &http1Exchange{http1Connection: c, request: request, body: request.Body}
	exchange.awaitsContinue = request.ContentLength != 0 && request.ProtoMinor > 0 && strings.EqualFold(request.Header.Get("Expect"), "100-continue")
	if request.Body = exchange; request.ContentLength == 0 {
		c.startDisconnectCheck()
	}
	handler := c.server.SelectHandler(request.URL.EscapedPath(), request.Header.Get("Content-Type"))
	return c.runHandler(handler, request.WithContext(c.requestContext), exchange) && !exchange.isLast
}

func readHTTP1Request(c *connection) (*http.Request, error) {
	c.inputLimit.N = maxHeaderBytes
	request, err := http.ReadRequest(c.input)
	if c.inputLimit.N = math.MaxInt64; err != nil {
		return nil, err
	}
	if request.ProtoMajor != 1 {
		return nil, fmt.Errorf("protocol %q is not HTTP/1", request.Proto)
	}
	for name := range request.Header { // A proxy could interpret "Content-Length : 1", which the parser keeps as an unknown field.
		if !httpguts.ValidHeaderFieldName(name) {
			return nil, fmt.Errorf("header name %q is invalid", name)
		}
	}
	return request, nil
}

// http1Exchange is the body of one request, and the replySender of its reply.
type http1Exchange struct {
	*http1Connection
	request *http.Request
	body    io.Reader
	output  *bufio.Writer
	// awaitsContinue means that the client sends the body only after the status 100.
	awaitsContinue bool
	// isLast means that the connection ends after the reply.
	isLast, isChunked bool
}

func (e *http1Exchange) Read(buffer []byte) (int, error) {
	if e.awaitsContinue {
		e.awaitsContinue = false
		_ = e.socket.SetWriteDeadline(time.Now().Add(e.server.TransferTimeout))
		if _, err := io.WriteString(e.socket, "HTTP/1.1 100 Continue\r\n\r\n"); err != nil {
			return 0, err
		}
	}
	count, err := e.body.Read(buffer)
	if err == io.EOF {
		e.startDisconnectCheck()
	} else if err != nil {
		e.isLast = true
	}
	return count, err
}

func (*http1Exchange) Close() error { return nil }

func (e *http1Exchange) SetReadDeadline(deadline time.Time) error {
	return e.socket.SetReadDeadline(deadline)
}

// discardBody reports whether it has reached the end of the body.
func (e *http1Exchange) discardBody() bool {
	if e.isLast || e.awaitsContinue || e.request.ContentLength > e.server.MaxDiscardedBytes {
		return false
	}
	_, err := io.CopyN(io.Discard, e.body, e.server.MaxDiscardedBytes+1)
	return errors.Is(err, io.EOF)
}

// sendHeader leaves the errors of e.output to endReply.
func (e *http1Exchange) sendHeader(status int, header http.Header, bodyBytes int) {
	isHTTP10 := e.request.ProtoMinor == 0
	e.isLast = header.Get("Connection") == "close" || !e.discardBody() || e.request.Close || isHTTP10 && bodyBytes < 0 || e.shutdown.Err() != nil
	_ = e.socket.SetWriteDeadline(time.Now().Add(e.server.TransferTimeout))
	e.output = http1Writers.Get().(*bufio.Writer)
	e.output.Reset(e.socket)
	e.writeStrings("HTTP/1.1 ", strconv.Itoa(status), " ", http.StatusText(status), "\r\n")
	visitFields(header, false, e.writeField)
	if e.isLast {
		e.writeField("Connection", "close")
	} else if isHTTP10 {
		e.writeField("Connection", "keep-alive")
	}
	if bodyBytes >= 0 {
		e.writeField("Content-Length", strconv.Itoa(bodyBytes))
	} else if e.isChunked = !isHTTP10 && e.request.Method != http.MethodHead; e.isChunked {
		e.writeField("Transfer-Encoding", "chunked")
	}
	e.writeStrings("\r\n")
}

func (e *http1Exchange) writeField(name, value string) { e.writeStrings(name, ": ", value, "\r\n") }

func (e *http1Exchange) writeStrings(texts ...string) {
	for _, text := range texts {
		_, _ = e.output.WriteString(text)
	}
}

func (e *http1Exchange) sendBody(data []byte) error {
	if e.isChunked {
		e.writeStrings(strconv.FormatInt(int64(len(data)), 16), "\r\n")
		defer e.writeStrings("\r\n")
	}
	_, err := e.output.Write(data)
	return err
}

func (e *http1Exchange) endReply(header http.Header) error {
	if e.isChunked {
		e.writeStrings("0\r\n")
		visitFields(header, true, e.writeField)
		e.writeStrings("\r\n")
	}
	defer http1Writers.Put(e.output)
	return e.output.Flush()
}
