package placementtest

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/client/router"
	"jubilee.example/jubilee/internal/client/writerhost"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/writer"
)

func TestSessionWithALimitButNoPositionContinuesInALaterHistory(t *testing.T) {
	c := startCluster(t, 1, "", "", "")
	handle, err := writerhost.OpenHandle(c.ConfigPath, writerhost.Options{}, &router.Factory{})
	require.NoError(t, err)
	defer handle.Close()
	var session writer.Session
	session.Evidence.PermitHistories(0) // The verification of a token without a position has this effect.
	c.eraseAndBootstrap()

	ctx, cancel := context.WithTimeout(c.ctx, 20*time.Second)
	defer cancel()
	read, err := writer.NewRead(1, &session, []*message.KeyRead{{Key: "key"}}, nil)
	require.NoError(t, err)
	call, err := handle.GetHost().BeginCall(ctx)
	require.NoError(t, err)
	defer call.End()
	call.Run(ctx, read)
	require.NoError(t, read.Err)
}
