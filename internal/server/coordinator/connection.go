package coordinator

import (
	"context"
	"crypto/tls"
	"net"
	"sync/atomic"
)

// callerConnection is a TCP connection of a caller.
type callerConnection struct {
	net.Conn
	// isMultiplexed is set by the first HTTP/2 call. An HTTP/1.1 connection has one call at a time, and uses neither input nor shedder.
	isMultiplexed atomic.Bool
	input         inputQueue
	// shedder is not shared, so the backlog of one connection causes no refusal on another.
	shedder shedder
}

func (c *callerConnection) Read(buffer []byte) (int, error) {
	if !c.isMultiplexed.Load() {
		return c.Conn.Read(buffer)
	}
	return c.input.readFrom(c.Conn, buffer)
}

// CloseWrite lets net/http deliver the last HTTP/1.1 reply of a connection that has unread input.
func (c *callerConnection) CloseWrite() error { return c.Conn.(*net.TCPConn).CloseWrite() }

// callerListener wraps a TCP listener.
type callerListener struct{ net.Listener }

func (l callerListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &callerConnection{Conn: connection}, nil
}

type connectionKey struct{}

// attachConnection is the http.Server.ConnContext of a callerListener.
func attachConnection(ctx context.Context, connection net.Conn) context.Context {
	if encrypted, isEncrypted := connection.(*tls.Conn); isEncrypted {
		connection = encrypted.NetConn()
	}
	return context.WithValue(ctx, connectionKey{}, connection)
}

func getConnection(ctx context.Context) *callerConnection {
	return ctx.Value(connectionKey{}).(*callerConnection)
}
