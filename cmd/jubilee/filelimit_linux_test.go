package main

import (
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"jubilee.example/jubilee/internal/config/credentials"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/network/transport"
	"jubilee.example/jubilee/internal/verify/testtier"
)

func TestClientsCannotUseUpFileDescriptors(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	const descriptorLimit = 200
	up := startUp(t, t.TempDir(), "--shards=1", "--coordinators=1")
	for _, node := range []upNode{up.StorageNodes[0], up.Coordinators[0]} {
		require.NoError(t, unix.Prlimit(node.PID, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: descriptorLimit, Max: descriptorLimit}, nil))
	}
	config, err := topology.Load(up.Config)
	require.NoError(t, err)
	certificate, err := credentials.Load(config, credentials.Identity{Role: credentials.RoleClient})
	require.NoError(t, err)
	client := transport.New(transport.Config{Cluster: config, Credentials: certificate, HandshakeTimeout: processTimeout})
	defer client.Close()
	var nodeErr error
	var apiConnection net.Conn
	for range descriptorLimit {
		_, nodeErr = client.Dial(t.Context(), 1, func(*transport.Connection, []transport.Frame) {})
		apiConnection, err = net.Dial("tcp", strings.TrimPrefix(up.Coordinators[0].URL, "http://"))
		require.NoError(t, err)
		defer apiConnection.Close()
	}
	require.ErrorContains(t, nodeErr, "limit on open files")
	require.NoError(t, apiConnection.SetDeadline(time.Now().Add(processTimeout)))
	_, err = apiConnection.Read([]byte{0})
	require.ErrorIs(t, err, io.EOF)
	require.Eventually(t, func() bool { return countInFile(t, up.Coordinators[0].Log, "limit on open files") > 0 }, processTimeout, 10*time.Millisecond)
	require.Contains(t, up.runClient(t, exitSuccess, "", "status").stdout, "3 of 3 reachable")
}
