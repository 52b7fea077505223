package httpserver

import (
	"bytes"
	"cmp"
	"net"
	"runtime"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// Reply bodies wait while the output holds maxDataOutputBytes, and the reader of the connection waits above maxOutputBytes.
const maxDataOutputBytes, maxOutputBytes = 128 << 10, 1 << 20

// minLinkBytesPerSecond bounds how long written bytes can remain in the socket.
const minLinkBytesPerSecond = 16 << 10

// http2Output holds the frames that wait for the socket. Its encoders write to memory, so they cannot fail.
type http2Output struct {
	output, fieldBlock bytes.Buffer
	encoder            *http2.Framer
	fieldEncoder       *hpack.Encoder
	// outputAdded wakes the writer, and outputTaken the reader.
	outputAdded, outputTaken sync.Cond
	// outputErr is set when the writer has ended.
	outputErr  error
	sendWindow int
	// dataFrameCount counts the frames of pending data.
	dataFrameCount int
	// senders holds the streams with pending data and room in their windows, in the order of their next frames.
	senders []*http2Stream
}

func (c *http2Connection) initializeOutput() {
	c.encoder, c.fieldEncoder = http2.NewFramer(&c.output, nil), hpack.NewEncoder(&c.fieldBlock)
	c.outputAdded.L, c.outputTaken.L, c.sendWindow = &c.mutex, &c.mutex, defaultWindowBytes
	_ = c.encoder.WriteSettings(
		http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: maxStreamCount},
		http2.Setting{ID: http2.SettingInitialWindowSize, Val: minStreamWindowBytes},
		http2.Setting{ID: http2.SettingMaxHeaderListSize, Val: maxHeaderBytes})
	_ = c.encoder.WriteWindowUpdate(0, connectionWindowBytes-defaultWindowBytes)
}

func (c *http2Connection) unlockAndSend() {
	c.wakeWriter()
	c.mutex.Unlock()
}

func (c *http2Connection) wakeWriter() {
	if c.output.Len() > 0 || c.isFinished() {
		c.outputAdded.Signal()
	}
}

func (c *http2Connection) isFinished() bool { return c.isClosing && len(c.streams) == 0 }

// writeOutput returns once the connection is finished or has failed.
func (c *http2Connection) writeOutput() {
	var batch bytes.Buffer
	var err error
	var drainedAt time.Time
	for err == nil && c.takeOutput(&batch) {
		drainTime := max(time.Until(drainedAt), 0) + time.Duration(batch.Len())*time.Second/minLinkBytesPerSecond
		drainedAt = time.Now().Add(min(drainTime, c.server.TransferTimeout))
		_ = c.socket.SetWriteDeadline(time.Now().Add(c.server.TransferTimeout))
		_, err = batch.WriteTo(c.socket)
	}
	c.mutex.Lock()
	c.outputErr = cmp.Or(err, net.ErrClosed)
	c.outputTaken.Signal()
	timeout := lingerTimeout
	if err == nil { // The last reply may still be in the socket. The peer closes the connection once it has read it.
		timeout = max(timeout, time.Until(drainedAt))
	}
	c.mutex.Unlock()
	c.closeOutput(timeout)
}

// takeOutput exchanges the output with the empty batch. It returns false if there will be no more.
func (c *http2Connection) takeOutput(batch *bytes.Buffer) bool {
	c.mutex.Lock()
	for c.output.Len() == 0 && !c.isFinished() {
		c.outputAdded.Wait()
	}
	if len(c.streams) > 0 && c.output.Len() < maxDataOutputBytes {
		c.mutex.Unlock()
		runtime.Gosched() // The handlers that are runnable now share the system call.
		c.mutex.Lock()
	}
	defer c.mutex.Unlock()
	*batch, c.output = c.output, *batch
	c.outputTaken.Signal()
	c.encodePendingData()
	return batch.Len() > 0
}

func (c *http2Connection) encodeFields(streamID uint32, fields []hpack.HeaderField, endsStream bool) {
	for _, field := range fields {
		_ = c.fieldEncoder.WriteField(field)
	}
	fragment := c.fieldBlock.Next(maxFrameBytes)
	_ = c.encoder.WriteHeaders(http2.HeadersFrameParam{StreamID: streamID, BlockFragment: fragment, EndStream: endsStream, EndHeaders: c.fieldBlock.Len() == 0})
	for c.fieldBlock.Len() > 0 {
		fragment = c.fieldBlock.Next(maxFrameBytes)
		_ = c.encoder.WriteContinuation(streamID, c.fieldBlock.Len() == 0, fragment)
	}
}

// encodePendingData gives the senders one frame each in turn, so a large reply does not delay small ones.
func (c *http2Connection) encodePendingData() {
	for len(c.senders) > 0 && c.sendWindow > 0 && c.output.Len() < maxDataOutputBytes {
		stream := c.senders[0]
		c.senders[0], c.senders, stream.isSender = nil, c.senders[1:], false
		if byteCount := min(len(stream.pendingData), stream.sendWindow, c.sendWindow, maxFrameBytes); byteCount > 0 {
			_ = c.encoder.WriteData(stream.id, false, stream.pendingData[:byteCount])
			stream.pendingData = stream.pendingData[byteCount:]
			stream.sendWindow -= byteCount
			c.sendWindow -= byteCount
			c.dataFrameCount++
		}
		if c.queueSender(stream); len(stream.pendingData) == 0 {
			stream.changed.Broadcast()
		}
	}
}

// queueSender must follow each increase of the pending data or the window of stream.
func (c *http2Connection) queueSender(stream *http2Stream) {
	if !stream.isSender && len(stream.pendingData) > 0 && stream.sendWindow > 0 {
		stream.isSender, c.senders = true, append(c.senders, stream)
	}
}

// tryEncodeFixedReply returns false if the body of reply would have to wait for flow control.
func (c *http2Connection) tryEncodeFixedReply(streamID uint32, reply *FixedReply) bool {
	if len(reply.body) > min(c.sendWindow, c.initialSendWindow) {
		return false
	}
	if c.encodeFields(streamID, reply.http2Fields, len(reply.body) == 0); len(reply.body) > 0 {
		_ = c.encoder.WriteData(streamID, true, reply.body)
		c.sendWindow -= len(reply.body)
	}
	return true
}
