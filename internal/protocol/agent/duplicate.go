package agent

import (
	"google.golang.org/protobuf/proto"

	"jubilee.example/jubilee/internal/protocol/message"
)

// This file recognizes the copies of a request in progress. A reconnection or a new relay changes their address.

// findOriginal returns the request of which m is a copy, or nil.
func (a *Agent) findOriginal(key requestKey, m *message.Message) *request {
	return a.requests.findValue(key.getHash(), func(r *request) bool {
		return r.requestKey == key || r.id == key.id && isSameRequest(r.message, m)
	})
}

// isSameRequest compares two requests with one ID. That is random, but another client must not get a reply by repeating it.
// Only Reads and Prepares hold locks and guards, and cost enough for the comparison.
func isSameRequest(original, copied *message.Message) bool {
	//mutation:A2.copy false 1 of 2
	if original.CredentialId != copied.CredentialId || original.Clock != copied.Clock {
		return false
	}
	if read := original.GetRead(); read != nil {
		return proto.Equal(read, copied.GetRead())
	}
	return original.GetPrepare() != nil && proto.Equal(original.GetPrepare(), copied.GetPrepare())
}

// addAddress directs the reports about r to from. Either path may be the one that has failed, so the result takes both.
func (r *request) addAddress(from Address) {
	if from == r.from {
		return
	}
	previous := r.requestKey
	r.from, r.previousFrom, r.hasPreviousFrom = from, r.from, true
	if prepare, isPrepare := r.handler.(*prepareRequest); isPrepare && prepare.attempt.writer == previous {
		prepare.attempt.writer = r.requestKey
	}
}
