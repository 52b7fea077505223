package coordinator

import (
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/api/jubileev1"
	"jubilee.example/jubilee/api/jubileev1/jubileev1connect"
	"jubilee.example/jubilee/internal/verify/apiclient"
	"jubilee.example/jubilee/internal/verify/testtier"
)

// stallTestTimeout ends before transferTimeout, which would end a stalled transfer too.
const stallTestTimeout = transferTimeout * 3 / 4

// startStalledUpload sends the beginning of a gRPC message of messageBytes, and returns once it holds a large share.
func (s *testServer) startStalledUpload(procedure string, messageBytes uint32) {
	s.startPartialRequests(procedure, 1, newPartialMessage(messageBytes, minLargeBytes*3/2))
	s.waitForUsedBytes(minLargeBytes * 3 / 2)
}

// newPartialMessage returns the envelope of a message of messageBytes, and its first sentBytes.
func newPartialMessage(messageBytes uint32, sentBytes int) []byte {
	return append(binary.BigEndian.AppendUint32([]byte{0}, messageBytes), make([]byte, sentBytes)...)
}

// startPartialRequests opens requestCount gRPC requests on one new connection. Each sends start, and then stalls.
// The result counts those that the server has ended.
func (s *testServer) startPartialRequests(procedure string, requestCount int, start []byte) (endedCount *atomic.Int64) {
	transport := &http.Transport{Protocols: &http.Protocols{}}
	transport.Protocols.SetUnencryptedHTTP2(true)
	connection, err := transport.NewClientConn(s.Context(), "http", strings.TrimPrefix(s.clientOptions.URL, "http://"))
	require.NoError(s, err)
	s.Cleanup(func() { connection.Close() })
	endedCount = &atomic.Int64{}
	for range requestCount {
		body, bodyWriter := io.Pipe()
		s.Cleanup(func() { bodyWriter.Close() })
		request, err := http.NewRequestWithContext(s.Context(), http.MethodPost, s.clientOptions.URL+procedure, body)
		require.NoError(s, err)
		request.Header = http.Header{"Authorization": {"Bearer " + testAPIToken}, "Content-Type": {"application/grpc"}}
		go func() { _, _ = bodyWriter.Write(start) }() // It fails if the server ends the request.
		go func() {
			if response, err := connection.RoundTrip(request); err == nil {
				response.Body.Close()
			}
			endedCount.Add(1)
		}()
	}
	return endedCount
}

func (s *testServer) waitForUsedBytes(minBytes int64) {
	require.Eventually(s, func() bool { return s.server.admission.budget.used.Load() >= minBytes }, stallTestTimeout, time.Millisecond)
}

func TestStalledUploadYieldsToALargeCall(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	for _, procedure := range []string{jubileev1connect.TransactionServiceExecuteProcedure, jubileev1connect.TransactionServiceCommitProcedure} {
		s := startTestServer(t, apiclient.ClientOptions{}, Options{MaxBufferedBytes: 16 << 20, ShutdownTimeout: time.Second})
		s.startStalledUpload(procedure, 8<<20)
		require.NoError(t, commitWrites(s, s.client, newPuts("large", 1, 2*minLargeBytes)...))
	}
}

func TestUploadHoldsOnlyTheSizeOfItsMessage(t *testing.T) {
	t.Parallel()
	s := startTestServer(t, apiclient.ClientOptions{}, Options{MaxBufferedBytes: 16 << 20, ShutdownTimeout: time.Second})
	s.startStalledUpload(jubileev1connect.TransactionServiceExecuteProcedure, 1<<20)
	_, isAcquired := s.server.admission.budget.largeCalls.TryAcquire(6 << 20)
	require.True(t, isAcquired)
}

func TestUnreadRepliesYieldToOtherCalls(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	const itemCount = 12 // A reply exceeds the socket buffers and the receive window.
	selectors := make([]string, itemCount)
	for index := range selectors {
		selectors[index] = fmt.Sprintf(`{"key": "large%d"}`, index)
	}
	requestJSON := `{"keys": [` + strings.Join(selectors, ",") + `]}`
	for name, startUnreadCall := range map[string]func(*testServer){
		"stream": func(s *testServer) {
			openExecuteStream(s, &jubileev1.Call{Request: &jubileev1.Call_Read{Read: parseMessage[jubileev1.ReadRequest](s, requestJSON)}})
		},
		"HTTP/1.1": func(s *testServer) {
			socket, err := net.Dial("tcp", strings.TrimPrefix(s.clientOptions.URL, "http://"))
			require.NoError(s, err)
			s.Cleanup(func() { socket.Close() })
			_, err = fmt.Fprintf(socket, "POST %s HTTP/1.1\r\nHost: test\r\nAuthorization: Bearer %s\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s",
				jubileev1connect.TransactionServiceReadProcedure, testAPIToken, len(requestJSON), requestJSON)
			require.NoError(s, err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startTestServer(t, apiclient.ClientOptions{}, Options{MaxBufferedBytes: 32 << 20, ShutdownTimeout: time.Second})
			require.NoError(t, commitWrites(s, s.client, newPuts("large", itemCount, 1<<20)...))
			require.Eventually(t, func() bool { return s.server.admission.budget.used.Load() == 0 }, stallTestTimeout, time.Millisecond)
			startUnreadCall(s)
			s.waitForUsedBytes(itemCount << 20)
			_, err := s.client.Read(t.Context(), connect.NewRequest(parseMessage[jubileev1.ReadRequest](s, requestJSON)))
			require.NoError(t, err)
		})
	}
}
