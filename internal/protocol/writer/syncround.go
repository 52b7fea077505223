package writer

import (
	"slices"

	"jubilee.example/jubilee/internal/protocol/message"
)

// This file holds the reader's side of a synchronized round (V5).

// keylessIndex is the index of a request that asks a shard without lookups to join the round.
const keylessIndex = -1

// syncRound is the state of a Read during such a round.
type syncRound struct {
	// includesAllShards means that the shards without lookups take part, unless they are suspected (V3).
	includesAllShards bool
	// isCanceled means that a member has answered as an ordinary Read.
	isCanceled bool
}

// sendSyncRound reads all lookups in a synchronized round.
func (r *Read) sendSyncRound(includesAllShards bool) {
	s := r.snapshot
	r.writer.countPath("V5 round synchronized")
	s.assignViews(r.writer.config.ShardCount)
	for index := range s.views {
		s.views[index].isRetained = false
	}
	r.selectLookups(func(*lookup) bool { return true })
	r.syncRound = &syncRound{includesAllShards: includesAllShards}
	r.sendReads()
	s.clockSamples, r.lastSyncRound = slices.Clone(s.clockSamples), r.Result.RoundCount
	if includesAllShards {
		s.isShardSynchronized = make([]bool, r.writer.config.ShardCount)
	}
}

// addSyncMembers makes calls, which are ordered by shard, the members of a new group, and returns all its calls.
func (r *Read) addSyncMembers(calls []*readCall) []*readCall {
	w := r.writer
	groupID := w.environment.GetRandom()
	rootShard := r.selectRootShard(calls, int(groupID%uint64(len(calls))))
	if keyCalls := calls; r.syncRound.includesAllShards {
		for shard := range w.shards {
			if _, hasCall := slices.BinarySearchFunc(keyCalls, shard, func(call *readCall, shard int) int { return call.shard - shard }); hasCall {
				continue
			}
			if !w.probeIfSuspected(shard) {
				calls = append(calls, &readCall{shard: shard, request: request{index: keylessIndex}})
			}
		}
	}
	for index, call := range calls {
		call.request.isSyncMember = true
		call.read.SyncMember = &message.SyncMember{GroupId: groupID, RootShard: uint32(rootShard), MemberCount: uint32(len(calls)), Index: uint32(index)}
	}
	return calls
}

// selectRootShard returns the first shard of calls from firstIndex on whose node is not throttled, if there is one.
// The root handles three reports of every member.
func (r *Read) selectRootShard(calls []*readCall, firstIndex int) int {
	for offset := 0; offset < len(calls) && len(calls) > 1; offset++ {
		if shard := calls[(firstIndex+offset)%len(calls)].shard; !r.writer.isCongested(shard) {
			return shard
		}
	}
	return calls[firstIndex].shard
}

// recordSyncReply adopts the watermark of a synchronized reply, which was issued before every key was read. view may be nil.
func (r *Read) recordSyncReply(reply *message.Message, view *shardView) {
	s, result := r.snapshot, reply.GetReadReply()
	if !result.IsSynchronized {
		r.recordCanceledRound()
		return
	}
	sample := clockSample{owner: reply.Owner, watermarkTs: result.ReadTs}
	if s.timestamp = max(s.timestamp, result.MinSnapshotTs); view != nil {
		view.known = sample
	}
	if s.clockSamples != nil {
		s.clockSamples[reply.Shard] = sample
	}
	if r.syncRound.includesAllShards {
		s.isShardSynchronized[reply.Shard] = true
	}
}

// recordCanceledRound follows an ordinary reply, which is that of a member if the current round is synchronized.
func (r *Read) recordCanceledRound() {
	if round := r.syncRound; round != nil && !round.isCanceled {
		r.writer.countPath("V5 round not synchronized")
		if round.isCanceled = true; round.includesAllShards {
			r.writer.recordLateShard()
		}
	}
}

// areRoundShardsSynchronized reports whether the shards of all roundLookups have completed the round that started the run (V3).
func (r *Read) areRoundShardsSynchronized() bool {
	s := r.snapshot
	//mutation:V3.allShards false predicate
	//mutation:V3.someShards replace !s.isShardSynchronized[s.lookups[index].shard] => slices.Contains(s.isShardSynchronized, false)
	return s.isShardSynchronized != nil && !slices.ContainsFunc(r.roundLookups, func(index int) bool { return !s.isShardSynchronized[s.lookups[index].shard] })
}

// isRoundBehindSession reports whether the session has seen a key of roundLookups above the snapshot since the closure's first read (R5).
func (r *Read) isRoundBehindSession() bool {
	t, s := r.transaction, r.snapshot
	//mutation:V3.observedKeys false
	//mutation:V3.unrelatedCalls or r.session.GetToken() > s.timestamp
	return t != nil && slices.ContainsFunc(r.roundLookups, func(index int) bool { return t.getObservedTs(s.lookups[index].selection.Key) > s.timestamp })
}

func (s *snapshot) listUnsynchronizedShards() (shards []uint32) {
	for shard, isSynchronized := range s.isShardSynchronized {
		if !isSynchronized {
			shards = append(shards, uint32(shard))
		}
	}
	return shards
}

// continueSyncRound ends the round after one timeout if only shards without lookups have not answered.
func (r *Read) continueSyncRound() {
	if r.wakeAt == Never && !slices.ContainsFunc(r.requests, func(other *request) bool { return other.isLive && other.index != keylessIndex }) {
		r.sleepUntil(r.writer.now + r.writer.getOptionalReplyTimeout())
	}
}
