package transport

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sys/unix"

	"jubilee.example/jubilee/internal/base/eventloop"
	"jubilee.example/jubilee/internal/base/prefetch"
	"jubilee.example/jubilee/internal/config/credentials"
)

// maxReadsPerCycle keeps a connection with a large backlog from delaying the others.
const maxReadsPerCycle = 64

// receiver is the task that reads one connection. It holds its parts by value, so that one prefetch covers them.
type receiver struct {
	connection *Connection
	session    *tlsSession
	task       *eventloop.Task
	socket     detachedSocket
	reader     frameReader
}

// receiveFrames has the event loop read the connection, and returns when that is closed.
func (c *Connection) receiveFrames(session *tlsSession, reader frameReader) error {
	r, socket := &receiver{connection: c, session: session, reader: reader}, session.socket
	socket.mutex.Lock()
	err := r.socket.takeOver(socket.Conn, socket.raw)
	if err == nil {
		socket.replaceConnection(&r.socket, r.socket.raw)
	}
	socket.mutex.Unlock()
	if err != nil {
		return fmt.Errorf("detach socket: %w", err)
	}
	defer r.socket.Close()
	// Control keeps the descriptor open until the task has ended.
	controlErr := r.socket.raw.Control(func(descriptor uintptr) {
		r.task = c.transport.loop.NewTask(eventloop.Receive, r.readFrames)
		c.upload.wake = r.task.Schedule
		defer r.reader.releaseLargeBuffer()
		defer r.task.Close()
		var unwatch func()
		watch := c.transport.loop.WatchRequests
		if c.peer.Role == credentials.RoleStorage {
			watch = c.transport.loop.Watch
		}
		if unwatch, err = watch(int(descriptor), r.task); err == nil {
			r.task.Schedule() // TLS may hold records that it has read ahead.
			<-c.ctx.Done()
			unwatch()
		}
	})
	return errors.Join(controlErr, err, context.Cause(c.ctx))
}

func (r *receiver) readFrames() {
	prefetch.LoadObject(r)
	r.connection.prefetchState(r.session)
	prefetch.LoadBytes(r.reader.buffer[:cap(r.reader.buffer)])
	r.socket.startReads(maxReadsPerCycle)
	for r.connection.ctx.Err() == nil {
		switch err := r.connection.receiveBatch(&r.reader); {
		case err == nil:
			continue
		case errors.Is(err, errAwaitingMemory):
		case !errors.Is(err, unix.EAGAIN):
			r.connection.cancel(err)
		case r.task.HasHangUp() || !r.socket.isDrained: // More is readable, which causes no further event.
			r.task.Schedule()
		}
		if len(r.reader.buffer) > writeChunkBytes {
			r.task.MarkLong()
		}
		return
	}
}
