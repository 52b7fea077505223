package writerhost

import (
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/client/router"
)

func TestOnlyNetworkClientWithoutInterceptorReleasesMessages(t *testing.T) {
	host := &Host{router: &router.Client{}}
	require.False(t, host.MayRetainMessages(t.Context()))
	require.True(t, host.MayRetainMessages(AttachInterceptor(t.Context(), nil)))
	host.router = struct{ router.Router }{host.router}
	require.True(t, host.MayRetainMessages(t.Context()))
}
