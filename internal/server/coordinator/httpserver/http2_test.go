package httpserver

import (
	"bytes"
	"fmt"
	"io"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"jubilee.example/jubilee/internal/verify/testtier"
)

// frameClient writes single frames. A failed write shows in what it reads.
type frameClient struct {
	*testServer
	*http2.Framer
}

func (s *testServer) dialHTTP2(settings ...http2.Setting) frameClient {
	socket := s.dialServer()
	_, _ = io.WriteString(socket, http2.ClientPreface)
	c := frameClient{s, http2.NewFramer(socket, socket)}
	c.ReadMetaHeaders, c.AllowIllegalWrites = hpack.NewDecoder(headerTableBytes, nil), true
	_ = c.WriteSettings(settings...)
	return c
}

// openStream takes further fields as names and values in turn.
func (c frameClient) openStream(id uint32, path string, endsStream bool, fields ...string) {
	var block bytes.Buffer
	fields = append([]string{":method", "POST", ":scheme", "http", ":path", path}, fields...)
	for index := 0; index < len(fields); index += 2 {
		_ = hpack.NewEncoder(&block).WriteField(hpack.HeaderField{Name: fields[index], Value: fields[index+1], Sensitive: true})
	}
	_ = c.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: block.Bytes(), EndHeaders: true, EndStream: endsStream})
}

// requireFrames ignores SETTINGS and WINDOW_UPDATE.
func (c frameClient) requireFrames(expected ...string) {
	c.Helper()
	var actual []string
	for len(actual) < len(expected) {
		switch frame, err := c.ReadFrame(); frame := frame.(type) {
		case nil:
			actual = append(actual, err.Error())
		case *http2.MetaHeadersFrame:
			actual = append(actual, fmt.Sprintf("%d status %s", frame.StreamID, frame.PseudoValue("status")))
		case *http2.DataFrame:
			actual = append(actual, fmt.Sprintf("%d data %q", frame.StreamID, frame.Data()))
		case *http2.RSTStreamFrame:
			actual = append(actual, fmt.Sprintf("%d reset %s", frame.StreamID, frame.ErrCode))
		case *http2.GoAwayFrame:
			actual = append(actual, fmt.Sprintf("goaway %d %s", frame.LastStreamID, frame.ErrCode))
		case *http2.PingFrame:
			actual = append(actual, "ping")
		}
	}
	require.Equal(c, expected, actual)
}

func TestInvalidFramesEndTheirStreamOrConnection(t *testing.T) {
	s := startServer(t)
	for _, test := range []struct {
		expected    string
		writeFrames func(c frameClient)
	}{
		{"1 reset PROTOCOL_ERROR", func(c frameClient) { c.openStream(1, "echo", true) }},
		{"1 reset PROTOCOL_ERROR", func(c frameClient) { c.openStream(1, "/%", true) }},
		{"1 reset PROTOCOL_ERROR", func(c frameClient) { c.openStream(1, "/echo", true, "Uppercase", "a") }},
		{"1 reset PROTOCOL_ERROR", func(c frameClient) { c.openStream(1, "/echo", true, "content-length", "-1") }},
		{"1 reset PROTOCOL_ERROR", func(c frameClient) { c.openStream(1, "/echo", true, "content-length", "1") }},
		{"1 reset PROTOCOL_ERROR", func(c frameClient) {
			c.openStream(1, "/echo", false, "content-length", "1")
			_ = c.WriteData(1, true, []byte("ab"))
		}},
		{"1 reset PROTOCOL_ERROR", func(c frameClient) { c.openStream(1, "/echo", true, ":path", "/echo") }},
		{"1 reset PROTOCOL_ERROR", func(c frameClient) { c.openStream(1, "/echo", true, "echo", "a\nb") }},
		{"1 reset PROTOCOL_ERROR", func(c frameClient) { // Each byte is a field of the static table.
			_ = c.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: append([]byte{0x83, 0x84}, bytes.Repeat([]byte{0x90}, 2000)...), EndHeaders: true})
		}},
		{"goaway 0 COMPRESSION_ERROR", func(c frameClient) {
			_ = c.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: []byte{0x40}, EndHeaders: true})
		}},
		{"goaway 0 ENHANCE_YOUR_CALM", func(c frameClient) {
			_ = c.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: []byte{0x83}})
			for range maxHeaderFrameCount {
				_ = c.WriteContinuation(1, false, nil)
			}
		}},
		{"1 reset PROTOCOL_ERROR", func(c frameClient) { // A trailer without END_STREAM must not complete the body.
			c.openStream(1, "/echo", false)
			_ = c.WriteData(1, false, []byte("a"))
			_ = c.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: []byte("\x00\x01a\x01b"), EndHeaders: true})
		}},
		{"1 reset STREAM_CLOSED", func(c frameClient) {
			c.openStream(1, "/wait", true)
			_ = c.WriteData(1, true, nil)
		}},
		{"1 reset FLOW_CONTROL_ERROR", func(c frameClient) {
			c.openStream(1, "/wait", false)
			for range minStreamWindowBytes/maxFrameBytes + 1 {
				_ = c.WriteData(1, false, make([]byte, maxFrameBytes))
			}
		}},
		{"goaway 0 FLOW_CONTROL_ERROR", func(c frameClient) { _ = c.WriteWindowUpdate(0, math.MaxInt32) }},
		{"goaway 0 PROTOCOL_ERROR", func(c frameClient) { c.openStream(2, "/echo", true) }},
		{"goaway 0 PROTOCOL_ERROR", func(c frameClient) { _ = c.WriteSettings(http2.Setting{ID: http2.SettingEnablePush, Val: 2}) }},
		{"goaway 0 FRAME_SIZE_ERROR", func(c frameClient) { _ = c.WriteData(1, true, make([]byte, maxFrameBytes+1)) }},
	} {
		c := s.dialHTTP2()
		test.writeFrames(c)
		c.requireFrames(test.expected)
	}
}

func TestReplyFollowsTheWindowOfItsStreamAndDelaysNoOther(t *testing.T) {
	c := startServer(t).dialHTTP2(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 3})
	c.openStream(1, "/refuse", true)
	c.requireFrames("1 status 429", `1 data "ref"`)
	c.openStream(3, "/echo", false, "expect", "100-continue")
	c.requireFrames("3 status 100")
	_ = c.WriteDataPadded(3, true, []byte("a"), make([]byte, 10))
	c.requireFrames("3 status 200", `3 data "a"`, `3 data ""`)
	_ = c.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 5})
	c.requireFrames(`1 data "us"`)
	_ = c.WriteWindowUpdate(1, 100)
	c.requireFrames(`1 data "ed\n"`, `1 data ""`)
}

func TestRefusedStreamIsResetOnlyIfItsBodyContinues(t *testing.T) {
	c := startServer(t).dialHTTP2()
	c.openStream(1, "/refuse", false)
	_ = c.WriteData(1, true, []byte("a"))
	c.openStream(3, "/refuse", false)
	_ = c.WriteData(3, false, []byte("a"))
	_ = c.WriteData(3, false, []byte("a"))
	_ = c.WritePing(false, [8]byte{})
	c.requireFrames("1 status 429", `1 data "refused\n"`, "3 status 429", `3 data "refused\n"`, "3 reset NO_ERROR", "ping")
}

func TestStreamLimitRefusesAndResetCancels(t *testing.T) {
	c := startServer(t).dialHTTP2()
	c.openStream(1, "/wait", true)
	first := <-c.started
	for index := range uint32(maxStreamCount) {
		c.openStream(2*index+3, "/wait", true)
	}
	c.requireFrames(fmt.Sprint(2*maxStreamCount+1, " reset REFUSED_STREAM"))
	require.NoError(t, first.Err())
	_ = c.WriteRSTStream(1, http2.ErrCodeCancel)
	<-first.Done()
}

func TestShutdownRefusesStreamsAfterGoAway(t *testing.T) {
	c := startServer(t).dialHTTP2()
	c.openStream(1, "/wait", true)
	<-c.started
	go c.stop()
	c.requireFrames("goaway 1 NO_ERROR")
	c.openStream(3, "/echo", true)
	c.requireFrames("3 reset REFUSED_STREAM")
	close(c.released)
	c.requireFrames("1 status 200", "EOF")
}

func TestTransferTimeoutEndsAStalledRequestOrReply(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	c := startServer(t, func(s *Server) { s.TransferTimeout = 2 * time.Second }).dialHTTP2(http2.Setting{ID: http2.SettingInitialWindowSize})
	c.openStream(1, "/echo", false)
	c.requireFrames("1 status 400", "1 reset NO_ERROR")
	c.openStream(3, "/refuse", true)
	c.requireFrames("3 status 429", "3 reset CANCEL")
}

func TestHTTP2IdleTimeoutClosesTheConnection(t *testing.T) {
	startServer(t, func(s *Server) { s.IdleTimeout = time.Millisecond }).dialHTTP2().requireFrames("goaway 0 NO_ERROR", "EOF")
}

func TestShutdownWaitsForAPeerThatIsReadingItsReply(t *testing.T) {
	s := startServer(t)
	c, body := s.dialHTTP2(), bytes.Repeat([]byte{'a'}, maxFrameBytes)
	for id := uint32(1); id <= 199; id += 2 {
		c.openStream(id, "/echo", false)
		_, _ = c.WriteData(id, true, body), c.WriteWindowUpdate(0, maxFrameBytes)
		c.requireFrames(fmt.Sprint(id, " status 200"), fmt.Sprintf("%d data %q", id, body), fmt.Sprint(id, ` data ""`))
	}
	go s.stop()
	c.requireFrames("goaway 199 NO_ERROR", "EOF")
	// A closed socket answers input with a reset, which discards the data that a slow link has not carried yet.
	for range 4 {
		time.Sleep(lingerTimeout)
		require.NoError(t, c.WriteWindowUpdate(0, 1))
	}
}

func TestEmptyGRPCEncodingIsOmitted(t *testing.T) {
	require.Empty(t, appendFields(nil, map[string][]string{"Grpc-Encoding": {""}}, false))
}

func TestShutdownDoesNotWaitForAnIdlePeer(t *testing.T) {
	s := startServer(t)
	c := s.dialHTTP2()
	c.openStream(1, "/text", true)
	c.requireFrames("1 status 200", `1 data "a reply of several bytes"`, `1 data ""`)
	go s.stop()
	require.Eventually(t, func() bool { return c.WriteWindowUpdate(0, 1) != nil }, testTimeout/2, 100*time.Millisecond)
}
