package httpserver

import (
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyItsOwnPolicyEndsAReplyWithoutTransferTimeout(t *testing.T) {
	// The reply exceeds the buffers of a socket.
	const transferTimeout, replyBytes = 500 * time.Millisecond, 32 << 20
	for name, isHTTP2 := range map[string]bool{"HTTP/1.1": false, "HTTP/2": true} {
		t.Run(name, func(t *testing.T) {
			var isCapacityLow atomic.Bool
			results := make(chan error, 1)
			handler := http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
				ReplaceTransferTimeout(writer, StallPolicy{Timeout: transferTimeout / 5, IsCapacityLow: isCapacityLow.Load})
				_, err := writer.Write(make([]byte, replyBytes))
				results <- err
			})
			s := startServer(t, func(server *Server) {
				server.SelectHandler = func(string, string) http.Handler { return handler }
				server.TransferTimeout, server.StallPolicy = transferTimeout, StallPolicy{Timeout: transferTimeout, IsCapacityLow: func() bool { return true }}
			})
			transport := &http.Transport{Protocols: &http.Protocols{}}
			transport.Protocols.SetHTTP1(!isHTTP2)
			transport.Protocols.SetUnencryptedHTTP2(isHTTP2)
			defer transport.CloseIdleConnections()
			client := &http.Client{Transport: transport, Timeout: testTimeout}

			slow, err := client.Get("http://" + s.address)
			require.NoError(t, err)
			defer slow.Body.Close()
			time.Sleep(3 * transferTimeout)
			readBytes, err := io.Copy(io.Discard, slow.Body)
			require.NoError(t, err)
			require.EqualValues(t, replyBytes, readBytes)
			require.NoError(t, <-results)

			stuck, err := client.Get("http://" + s.address)
			require.NoError(t, err)
			defer stuck.Body.Close()
			isCapacityLow.Store(true)
			select {
			case err := <-results:
				require.Error(t, err)
			case <-time.After(testTimeout / 2):
				require.Fail(t, "the policy has not ended the write")
			}
		})
	}
}
