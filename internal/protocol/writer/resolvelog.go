package writer

import (
	"sync/atomic"
	"time"

	"jubilee.example/jubilee/internal/protocol/message"
)

const (
	resolveLogLength = 8192
	// resolveRepetitionInterval is the least time between two searches of the log for one shard.
	resolveRepetitionInterval = time.Second
)

// ResolveLog holds the latest Resolves, to be repeated to a shard that cannot reach their status shard (G12).
type ResolveLog struct {
	entries    [resolveLogLength]atomic.Pointer[message.Message]
	entryCount atomic.Uint64
	// nextSearchAt has an elapsed time for each shard.
	nextSearchAt []atomic.Int64
}

func newResolveLog(shardCount int) *ResolveLog {
	return &ResolveLog{nextSearchAt: make([]atomic.Int64, shardCount)}
}

// recordMessage retains m if it is a Resolve. The frequent ones that only release capacity (C14) would displace the outcomes.
func (l *ResolveLog) recordMessage(m *message.Message) {
	if l != nil && m.GetResolve() != nil && !m.GetResolve().ReleasesCapacity {
		l.entries[l.entryCount.Add(1)%resolveLogLength].Store(m)
	}
}

// repeatResolves sends blockedShard the logged outcomes that it may be awaiting from statusShard.
func (w *Writer) repeatResolves(blockedShard, statusShard int) {
	l := w.config.ResolveLog
	if l == nil || int64(w.now) < l.nextSearchAt[blockedShard].Load() {
		return
	}
	l.nextSearchAt[blockedShard].Store(int64(w.now + resolveRepetitionInterval))
	for index := range l.entries {
		sent := l.entries[index].Load()
		if sent == nil || int(sent.Shard) != blockedShard || sent.GetResolve().Attempt.Decode().ID.GetShard(w.config.ShardCount) != statusShard {
			continue
		}
		w.countPath("G12 Resolve repeated")
		resolve := &message.Resolve{Attempt: sent.GetResolve().Attempt, CommitTs: sent.GetResolve().CommitTs, KeepsReservations: true}
		w.environment.SendRequest(&message.Message{Shard: sent.Shard, Clock: max(w.clock, sent.Clock), Body: &message.Message_Resolve{Resolve: resolve}}, false)
	}
}
