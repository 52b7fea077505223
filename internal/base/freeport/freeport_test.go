package freeport

import (
	"context"
	"net"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReservationExcludesOtherCallersButNotAListener(t *testing.T) {
	basePort, err := Reserve(context.WithoutCancel(t.Context()), 3)
	require.NoError(t, err)
	runtime.GC()
	for port := basePort; port < basePort+3; port++ {
		require.ErrorContains(t, reserveRange(t.Context(), port, 1), "address already in use")
		require.NoError(t, CheckAddress(FormatAddress(port)))
	}
}

func TestPortOfAListenerIsNotReserved(t *testing.T) {
	listener, err := net.Listen("tcp", FormatAddress(0))
	require.NoError(t, err)
	defer listener.Close()
	require.ErrorContains(t, reserveRange(t.Context(), listener.Addr().(*net.TCPAddr).Port, 1), "address already in use")
}
