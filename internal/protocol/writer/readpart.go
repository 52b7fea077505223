package writer

import (
	"jubilee.example/jubilee/internal/protocol/message"
)

// This file replaces a request whose items exceed its node's budget for loading keys by a sequence of smaller ones (R4).
// Each part is an ordinary request of the same round. It takes no lock and joins no synchronized round, since both keep keys in memory.

// maxGrowingReplyBytes of the smallest entries take about 3 MB of an agent's memory.
const maxGrowingReplyBytes = 128 << 10

// isLoadRefusal reports whether the items of a request exceed its node's budget for loading keys.
func isLoadRefusal(failure *message.Failure) bool {
	return failure.Reason == message.Failure_OVERLOADED && failure.Key != ""
}

// splitRequest replaces refused, which has several keys, by parts of half its length.
func (r *Read) splitRequest(refused *request) {
	r.writer.countPath("R4 request split")
	refused.retireRequest()
	keys := refused.message.GetRead().Keys
	r.sendPart(refused, refused.index, append(keys[:len(keys):len(keys)], r.deferredKeys[refused]...), len(keys)/2)
}

// sendNextPart follows the reply to answered. The parts of a request run one at a time, because the size of an item is unknown until it is in memory.
// After a small reply, the next part has twice as many keys.
func (r *Read) sendNextPart(answered *request, reply *message.ReadReply) {
	if keys, partLength := r.deferredKeys[answered], len(answered.message.GetRead().Keys); len(keys) > 0 {
		offset := answered.index
		//mutation:R4.nextPart skip
		offset += partLength
		if reply.SizeVT() <= maxGrowingReplyBytes {
			partLength *= 2
		}
		r.sendPart(answered, offset, keys, partLength)
	}
}

// sendPart requests up to partLength of keys in place of previous, and defers the others. offset is that of keys in roundLookups.
func (r *Read) sendPart(previous *request, offset int, keys []*message.KeyRead, partLength int) {
	call, body := &readCall{shard: previous.getShard(), request: request{index: offset}}, previous.message.GetRead()
	call.read.SnapshotTs, call.read.UnsynchronizedShards = body.SnapshotTs, body.UnsynchronizedShards
	partLength = min(partLength, len(keys))
	for _, key := range keys[:partLength] {
		unlocked := copySelection(key)
		unlocked.KnownTs = key.KnownTs
		call.read.Keys = append(call.read.Keys, unlocked)
	}
	if delete(r.deferredKeys, previous); r.deferredKeys == nil {
		r.deferredKeys = map[*request][]*message.KeyRead{}
	}
	r.deferredKeys[&call.request] = keys[partLength:]
	r.sendCall(call)
}
