package httpserver

import (
	"bytes"
	"errors"
	"io"
	"net"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// A panic outside a handler would end the process, and a lost wake-up would keep the connection and Serve from ending.
func FuzzConnectionEndsAfterItsInput(f *testing.F) {
	f.Add([]byte("POST /echo HTTP/1.1\r\nHost: a\r\nExpect: 100-continue\r\nContent-Length: 2\r\n\r\nabHEAD /refuse HTTP/1.0\r\n\r\n"))
	f.Add([]byte("POST /trailer HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nab\r\n0\r\n\r\n"))
	for _, path := range []string{"/echo", "/trailer", "/refuse", "/panic"} {
		input := bytes.NewBufferString(http2.ClientPreface)
		c := frameClient{Framer: http2.NewFramer(input, nil)}
		_ = c.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1}, http2.Setting{ID: http2.SettingHeaderTableSize})
		c.openStream(1, path, false, "content-length", "2")
		c.openStream(3, path, true)
		_ = c.WriteData(1, true, []byte("ab"))
		_ = c.WriteWindowUpdate(1, 100)
		_ = c.WritePing(false, [8]byte{})
		_ = c.WriteRSTStream(3, http2.ErrCodeCancel)
		f.Add(input.Bytes())
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		s := startServer(t)
		close(s.released)
		socket := s.dialServer().(*net.TCPConn)
		_, _ = socket.Write(input) // The server may have closed the connection.
		_ = socket.CloseWrite()
		output, err := io.ReadAll(socket)
		require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
		if err == nil && bytes.HasPrefix(input, []byte(http2.ClientPreface)) {
			requireValidOutput(t, output)
		}
	})
}

// requireValidOutput checks that output consists of whole frames, and that no stream continues after its end.
func requireValidOutput(t *testing.T, output []byte) {
	framer, isEnded := http2.NewFramer(nil, bytes.NewReader(output)), map[uint32]bool{}
	framer.ReadMetaHeaders = hpack.NewDecoder(headerTableBytes, nil)
	framer.SetMaxReadFrameSize(maxFrameBytes)
	for {
		frame, err := framer.ReadFrame()
		if errors.Is(err, io.EOF) {
			return
		}
		require.NoError(t, err)
		id := frame.Header().StreamID
		if content, hasContent := frame.(interface{ StreamEnded() bool }); hasContent {
			require.False(t, isEnded[id], "%v follows the end of its stream", frame)
			isEnded[id] = content.StreamEnded()
		}
	}
}
