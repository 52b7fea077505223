package coordinator

import (
	"bytes"
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/api/jubileev1"
	"jubilee.example/jubilee/api/jubileev1/jubileev1connect"
	"jubilee.example/jubilee/internal/verify/apiclient"
)

func TestUnaryRepliesHaveAContentLength(t *testing.T) {
	t.Parallel()
	s := startTestServer(t, apiclient.ClientOptions{}, Options{})
	_, err := s.cluster.Client.NewSession().Commit(t.Context(), jubilee.CommitRequest{Writes: []jubilee.Write{jubilee.PutValue("large", make([]byte, 1<<20))}})
	require.NoError(t, err)
	for _, version := range []int{1, 2} {
		transport := &http.Transport{Protocols: &http.Protocols{}}
		transport.Protocols.SetHTTP1(version == 1)
		transport.Protocols.SetUnencryptedHTTP2(version == 2)
		for _, key := range []string{"absent", "large"} {
			body, err := proto.Marshal(&jubileev1.ReadRequest{Keys: []*jubileev1.KeySelector{{Key: key}}})
			require.NoError(t, err)
			request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, s.clientOptions.URL+jubileev1connect.TransactionServiceReadProcedure, bytes.NewReader(body))
			require.NoError(t, err)
			request.Header = http.Header{"Authorization": {"Bearer " + testAPIToken}, "Content-Type": {"application/proto"}}
			response, err := transport.RoundTrip(request)
			require.NoError(t, err)
			byteCount, err := io.Copy(io.Discard, response.Body)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			require.Equal(t, []int{version, http.StatusOK}, []int{response.ProtoMajor, response.StatusCode})
			require.Equal(t, byteCount, response.ContentLength, "HTTP/%d, key %s", version, key)
		}
		transport.CloseIdleConnections()
	}
}
