package simulation

import (
	"jubilee.example/jubilee/internal/protocol/agent"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
)

// A deposed agent's wrong reply is usually late, and its client has had the successor's. These checks
// apply to every message when it is sent, whether or not anyone uses it.

type requestKey struct {
	from agent.Address
	id   uint64
}

// receivedRead is the first copy of a Read or ReadAt that an agent has received.
type receivedRead struct {
	body          *message.ReadRequest
	startSequence uint64
}

func (h *agentHost) recordRead(from agent.Address, request *message.Message) {
	if key, body := (requestKey{from, request.RequestId}), request.GetRead(); body != nil && h.reads[key].body == nil {
		h.reads[key] = receivedRead{body, h.sequence + 1}
	}
}

// checkReadReply requires the states to hold at validUntilTs. A Read that needs no second round must
// also have every write that was acknowledged before it arrived (R3).
func (h *agentHost) checkReadReply(to agent.Address, reply *message.Message) {
	result := reply.GetReadReply()
	if result == nil {
		return
	}
	read := h.reads[requestKey{to, reply.RequestId}]
	var call callContext
	if read.body.SnapshotTs == 0 && result.MinSnapshotTs <= result.ValidUntilTs {
		call.startSequence = read.startSequence
	}
	for index, key := range read.body.Keys {
		observed := h.oracle.newReplyObservation(key, result.States[index], result.ValidUntilTs)
		observed.callContext = call
		h.oracle.recordObservation(observed)
	}
}

func (o *oracle) newReplyObservation(key *message.KeyRead, state *message.KeyState, snapshotTs uint64) observation {
	return observation{
		key: key.Key, snapshotTs: snapshotTs, read: key, state: o.convertReplyState(key, state), hasMore: state.HasMore,
		requiresVersion: !key.IgnoresVersion && !state.IsVersionUnknown,
	}
}

// convertReplyState completes a difference with the true state at the knownTs of key.
func (o *oracle) convertReplyState(key *message.KeyRead, state *message.KeyState) item {
	received := convertKeyState(state)
	if !state.IsDifference {
		return received
	}
	known, _ := o.replayKey(key.Key, wholeItem, key.KnownTs)
	complete, _ := known.selectPart(key)
	complete.exists, complete.version = received.exists, received.version
	for _, entry := range state.Entries {
		index := getNameIndex(entry.Name)
		complete.entries[index] = received.entries[index]
	}
	for index, name := range entryNames {
		if state.HasMore && name >= state.NextName {
			complete.entries[index] = entry{}
		}
	}
	return complete
}

// checkResolve requires a Resolve to be true (C7, C8). A read whose ownership check has passed relies
// on it, even after the status record has been collected (O6).
func (o *oracle) checkResolve(resolve *message.Resolve) {
	attempt := resolve.Attempt.Decode()
	var commitTs uint64
	if t := o.getTransaction(attempt.ID); t.committedAttempt == attempt {
		commitTs = t.commitTs
	}
	if resolve.CommitTs != commitTs {
		o.reportViolation("false-resolve", "a Resolve gives %s the commitTs %s instead of %s",
			formatAttempt(attempt), formatTimestamp(resolve.CommitTs), formatTimestamp(commitTs))
	}
	if commitTs == 0 {
		o.retractedAttempts[attempt] = true
	}
}

// checkNotRetracted runs when attempt commits.
func (o *oracle) checkNotRetracted(attempt record.Attempt) {
	if o.retractedAttempts[attempt] {
		o.reportViolation("false-resolve", "%s commits after a Resolve said that it had aborted", formatAttempt(attempt))
	}
}
