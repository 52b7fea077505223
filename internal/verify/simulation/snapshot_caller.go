package simulation

import (
	"time"

	"jubilee.example/jubilee/internal/protocol/agent"
	"jubilee.example/jubilee/internal/protocol/message"
)

// snapshotCaller is a process that repeats each SnapshotRequest until it has a final reply.
type snapshotCaller struct {
	*process
	trafficClass message.TrafficClass
	// handlers holds the continuation of each request that awaits a reply.
	handlers map[uint64]func(*message.Message)
}

func (s *simulation) newSnapshotCaller(name string) *snapshotCaller {
	r := &snapshotCaller{process: s.newProcess(name, s.shardCount), handlers: map[uint64]func(*message.Message){}}
	r.machine = r
	return r
}

// Receive implements stateMachine. A failure that is not final is followed by a retransmission.
func (r *snapshotCaller) Receive(_ agent.Address, m *message.Message) {
	reason := m.GetFailure().GetReason()
	isFinal := m.GetSnapshotReply() != nil || reason == message.Failure_SNAPSHOT_TOO_OLD || reason == message.Failure_INVALID
	if handle := r.handlers[m.RequestId]; handle != nil && isFinal {
		delete(r.handlers, m.RequestId)
		handle(m)
	}
}

// Flush implements stateMachine.
func (r *snapshotCaller) Flush() time.Duration { return never }

func (r *snapshotCaller) runLater(step func()) {
	r.schedule(r.drawDuration(0, chooseMilliseconds(r.scheduler, 1, 5, 30)), func() { r.runStep(step) })
}

func (r *snapshotCaller) sendRequest(shard int, body *message.SnapshotRequest, handle func(*message.Message)) {
	request := &message.Message{Shard: uint32(shard), RequestId: r.random.Uint64(), TrafficClass: r.trafficClass}
	request.Body = &message.Message_Snapshot{Snapshot: body}
	r.handlers[request.RequestId] = handle
	var transmit func()
	transmit = func() {
		if r.handlers[request.RequestId] != nil {
			r.sendMessage(envelope{sender: r.process, message: request})
			r.schedule(r.minWriterTimeout, func() { r.runStep(transmit) })
		}
	}
	transmit()
}
