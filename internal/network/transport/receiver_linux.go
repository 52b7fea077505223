package transport

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sys/unix"

	"jubilee.example/jubilee/internal/base/eventloop"
)

// maxReadsPerCycle keeps a connection with a large backlog from delaying the others.
const maxReadsPerCycle = 64

// receiver is the task that reads one connection.
type receiver struct {
	connection *Connection
	socket     *detachedSocket
	reader     *frameReader
	task       *eventloop.Task
}

// receiveFrames has the event loop read the connection, and returns when that is closed.
func (c *Connection) receiveFrames(socket *socket, reader *frameReader) error {
	socket.mutex.Lock()
	detached, err := detachSocket(socket.Conn, socket.raw)
	if err == nil {
		socket.replaceConnection(detached, detached.raw)
	}
	socket.mutex.Unlock()
	if err != nil {
		return fmt.Errorf("detach socket: %w", err)
	}
	defer detached.Close()
	r := &receiver{connection: c, socket: detached, reader: reader}
	r.task = c.transport.loop.NewTask(eventloop.Receive, r.readFrames)
	defer r.task.Close()
	controlErr := detached.raw.Control(func(descriptor uintptr) {
		var unwatch func()
		if unwatch, err = c.transport.loop.Watch(int(descriptor), r.task); err == nil {
			r.task.Schedule() // TLS may hold records that it has read ahead.
			<-c.ctx.Done()
			unwatch()
		}
	})
	return errors.Join(controlErr, err, context.Cause(c.ctx))
}

func (r *receiver) readFrames() {
	r.socket.startReads(maxReadsPerCycle)
	for r.connection.ctx.Err() == nil {
		switch err := r.connection.receiveBatch(r.reader); {
		case err == nil:
			continue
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
