package coordinator

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestInputQueueDeliversBytesInOrderAndReportsTheirAge(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	sender, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	socket, err := listener.Accept()
	require.NoError(t, err)
	defer socket.Close()
	source, expected := rand.NewChaCha8([32]byte{}), make([]byte, 3*maxInputBytes)
	_, _ = source.Read(expected) // It never fails.
	go func() {
		defer sender.Close()
		_, _ = sender.Write(expected) // The comparison detects a failure.
	}()

	var queue inputQueue
	var actual []byte
	for random, buffer := rand.New(source), make([]byte, 2*inputChunkBytes); err == nil; {
		var count int
		count, err = queue.readFrom(socket, buffer[:1+random.IntN(len(buffer))])
		actual = append(actual, buffer[:count]...)
		require.LessOrEqual(t, (len(queue.chunks)-1)*inputChunkBytes, maxInputBytes)
		require.Equal(t, len(queue.chunks) > 0, queue.getDelay(getElapsed()+time.Hour) >= time.Hour)
	}
	require.ErrorIs(t, err, io.EOF)
	require.True(t, bytes.Equal(expected, actual))
}
