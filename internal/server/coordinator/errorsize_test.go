package coordinator

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/api/jubileev1"
	"jubilee.example/jubilee/internal/server/coordinator/apiwire"
)

func TestErrorWithTheLongestNamesFitsTheDefaultMetadataLimitOfGRPC(t *testing.T) {
	for _, name := range []string{strings.Repeat("я", 512), "a" + strings.Repeat("я", 511), strings.Repeat("\x01", 1024)} {
		apiError, recorder := convertError(&jubilee.ConditionError{Key: name, Name: name}), httptest.NewRecorder()
		require.NoError(t, errorWriter.Write(recorder, &http.Request{Method: http.MethodPost, Header: http.Header{"Content-Type": {"application/grpc"}}}, apiError))
		var metadata strings.Builder
		require.NoError(t, recorder.Header().Write(&metadata))
		require.Contains(t, metadata.String(), "Grpc-Status: 9")
		require.Less(t, metadata.Len(), 8000)
		require.Equal(t, name, apiwire.FindDetail[*jubileev1.FailedCondition](apiError).GetField())
	}
}
