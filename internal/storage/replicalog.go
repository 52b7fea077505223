package storage

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"jubilee.example/jubilee/internal/storage/raftlog"
	"jubilee.example/jubilee/internal/storage/storagepb"
)

const (
	// A replica keeps recentEntryCount entries in memory within its share, and a leader also those that a follower lacks, within recentTailBytes.
	// It keeps up to maxTailBytes while they are unapplied, and all that are unsynced. Each entry costs the garbage collector time.
	recentEntryCount = 128
	recentTailBytes  = 1 << 20
	maxTailBytes     = 16 << 20
	// entryOverheadBytes is what an entry in memory counts in addition to its data.
	entryOverheadBytes = 128
	// retainedEntryBytes is the memory of a decoded entry beyond that.
	retainedEntryBytes = 384
)

// These bound what one replica sends to a lagging follower from the disk in one iteration of the Raft loop.
const (
	maxCatchUpEntries = 64
	maxCatchUpBytes   = 256 << 10
)

// replicaLog is the raft.Storage of one replica: a tail in memory over the node's shared log.
//
// Raft treats an entry as stable as soon as it is in the tail, so a committed entry applies without
// waiting for the local disk. Only the acknowledgments of the entry wait for its sync.
type replicaLog struct {
	disk  *raftlog.Log
	group uint64
	// placeholderData stands for the data of an entry on disk that is at least as long. See largeentry.go.
	placeholderData []byte
	// configuration may be later than the log.
	configuration *configuration

	term, vote uint64
	// The log holds the entries in (truncated, last]. applied is in the engine's memory or files.
	truncated, applied, last position
	// truncatedSample identifies the last entry that has been truncated, or replaced by a snapshot.
	truncatedSample *storagepb.LogSample
	// tail ends at last. Every entry before it has been written to disk.
	tail []*raftpb.Entry
	// hasReadForFollower reports a read of applied entries in the current iteration of the Raft loop.
	hasReadForFollower bool
	catchUp            catchUpLimiter
	tailBytes          int
	backlog            entryBacklog
}

var _ raft.Storage = (*replicaLog)(nil)

// openReplicaLog reconciles the log on disk with the engine, which has applied the entry at applied.
func openReplicaLog(disk *raftlog.Log, group uint64, applied position) (*replicaLog, error) {
	state, _ := disk.GetState(group)
	if applied.Index < state.Truncated.Index {
		return nil, fmt.Errorf("%w: the log of shard %d starts after index %d, but the engine has applied only index %d",
			raftlog.ErrCorrupt, group, state.Truncated.Index, applied.Index)
	}
	l := &replicaLog{disk: disk, group: group, truncated: state.Truncated, applied: applied}
	var err error
	if term, termErr := disk.GetTerm(group, applied.Index); termErr != nil || term != applied.Term {
		// The engine is ahead of the log: the log lost its end, or a snapshot was installed.
		l.truncated, l.last = applied, applied
		err = disk.Write([]raftlog.Update{{Group: group, Reset: &applied}}, true)
	} else {
		l.last.Index = state.LastIndex
		l.last.Term, err = disk.GetTerm(group, state.LastIndex)
	}
	l.term, l.vote = max(state.HardState.GetTerm(), l.last.Term), state.HardState.GetVote()
	return l, err
}

func getEntriesBytes(entries []*raftpb.Entry) int {
	total := 0
	for _, entry := range entries {
		total += entryOverheadBytes + len(entry.Data)
	}
	return total
}

func (l *replicaLog) getFirstTailIndex() uint64 { return l.last.Index + 1 - uint64(len(l.tail)) }

// applyUpdate makes an update visible before it is written to disk.
func (l *replicaLog) applyUpdate(update *raftlog.Update) {
	if update.Reset != nil {
		l.truncated, l.applied, l.last = *update.Reset, *update.Reset, *update.Reset
		l.tail, l.tailBytes = nil, 0
	}
	if entries := update.Entries; len(entries) > 0 {
		keptCount := len(l.tail) - int(min(l.last.Index+1-entries[0].GetIndex(), uint64(len(l.tail))))
		sizeBytes := getEntriesBytes(entries)
		l.catchUp.countAppend(sizeBytes)
		l.tailBytes += sizeBytes - getEntriesBytes(l.tail[keptCount:])
		l.tail = slices.Replace(l.tail, keptCount, len(l.tail), entries...)
		l.last = getEntryPosition(entries[len(entries)-1])
	}
	if update.Truncate != nil {
		l.truncated = *update.Truncate
	}
	if update.HardState != nil {
		l.term, l.vote = update.HardState.GetTerm(), update.HardState.GetVote()
	}
}

func (l *replicaLog) getTailMemoryBytes() int { return l.tailBytes + len(l.tail)*retainedEntryBytes }

// tailLimits says which applied entries stay in memory.
type tailLimits struct {
	// The followers have the entries through replicatedIndex. Those stay within shareBytes, and the later ones within maxBytes.
	replicatedIndex      uint64
	shareBytes, maxBytes int
}

// hasExcessTail reports whether the oldest entry in memory exceeds limits.
func (l *replicaLog) hasExcessTail(limits tailLimits) bool {
	if l.getFirstTailIndex() > limits.replicatedIndex {
		return l.tailBytes > limits.maxBytes
	}
	return len(l.tail) > recentEntryCount || l.getTailMemoryBytes() > limits.shareBytes
}

// trimTail drops old entries from memory, but none from firstUnsyncedIndex on.
func (l *replicaLog) trimTail(limits tailLimits, firstUnsyncedIndex uint64) {
	for l.hasExcessTail(limits) {
		index := l.tail[0].GetIndex()
		if index >= firstUnsyncedIndex || (index > l.applied.Index && l.tailBytes <= maxTailBytes) {
			return
		}
		l.tailBytes -= getEntriesBytes(l.tail[:1])
		l.tail[0], l.tail = nil, l.tail[1:]
	}
}

func (l *replicaLog) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	state := &raftpb.HardState{Term: new(l.term), Vote: new(l.vote), Commit: new(l.applied.Index)}
	return state, newConfState(l.configuration), nil
}

func (l *replicaLog) Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	if low <= l.truncated.Index {
		return nil, raft.ErrCompacted
	}
	isOnDisk := low < l.getFirstTailIndex()
	// At a low rate per shard, the tails hold the whole backlog of a node that has been away for many seconds.
	//mutation:catchUp.tail replace recentEntryCount => l.last.Index
	isBacklog := low <= l.applied.Index && (isOnDisk || low+recentEntryCount <= l.last.Index)
	if !isBacklog {
		return l.getEntries(low, high, maxBytes), nil
	}
	if isOnDisk && l.hasReadForFollower || !l.catchUp.admitRead() { // Raft asks again at the follower's next response.
		return nil, nil
	}
	l.hasReadForFollower = l.hasReadForFollower || isOnDisk
	entries := l.getEntries(low, min(high, low+maxCatchUpEntries), min(maxBytes, maxCatchUpBytes))
	l.catchUp.countRead(getEntriesBytes(entries))
	return entries, nil
}

// getEntries returns at least one of the entries in [low, high), either from the disk or from the tail.
func (l *replicaLog) getEntries(low, high, maxBytes uint64) []*raftpb.Entry {
	firstTailIndex := l.getFirstTailIndex()
	if low < firstTailIndex {
		entries, err := l.readEntries(low, min(high, firstTailIndex), maxBytes)
		if err != nil {
			panic(logReadError{err})
		}
		return entries
	}
	entries := l.tail[low-firstTailIndex : high-firstTailIndex]
	var totalBytes uint64
	for count := range entries {
		if totalBytes += uint64(getEntriesBytes(entries[count : count+1])); totalBytes > maxBytes && count > 0 {
			entries = entries[:count]
			break
		}
	}
	return slices.Clone(entries)
}

// readEntries returns only a placeholder if the first entry is large. A later one must fit maxBytes.
func (l *replicaLog) readEntries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	if sizeBytes, err := l.disk.GetEntryBytes(l.group, low); err != nil || sizeBytes < len(l.placeholderData) {
		if low <= l.applied.Index { // Only a follower needs it, and Raft asks again at that follower's next response.
			return l.disk.TakeReadyEntries(l.group, low, high, maxBytes)
		}
		return l.disk.ReadEntries(l.group, low, high, maxBytes)
	}
	term, err := l.disk.GetTerm(l.group, low)
	return []*raftpb.Entry{{Index: &low, Term: &term, Type: raftpb.EntryNormal.Enum(), Data: l.placeholderData}}, err
}

func (l *replicaLog) Term(index uint64) (uint64, error) {
	switch firstTailIndex := l.getFirstTailIndex(); {
	case index < l.truncated.Index:
		return 0, raft.ErrCompacted
	case index == 0 && l.applied.Index > 0 && l.configuration.GetGeneration() > 0:
		return 0, raft.ErrCompacted // A new replica gets a snapshot, whose rate is limited, instead of the whole log.
	case index == l.truncated.Index:
		return l.truncated.Term, nil
	case index > l.last.Index:
		return 0, raft.ErrUnavailable
	case index >= firstTailIndex:
		return l.tail[index-firstTailIndex].GetTerm(), nil
	default:
		return l.disk.GetTerm(l.group, index)
	}
}

func (l *replicaLog) LastIndex() (uint64, error)  { return l.last.Index, nil }
func (l *replicaLog) FirstIndex() (uint64, error) { return l.truncated.Index + 1, nil }

// Snapshot returns metadata only. The transfer reads the engine, which is at least this recent.
func (l *replicaLog) Snapshot() (*raftpb.Snapshot, error) { return l.newSnapshot(l.applied), nil }

func (l *replicaLog) newSnapshot(at position) *raftpb.Snapshot {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: &at.Index, Term: &at.Term, ConfState: newConfState(l.configuration)}}
}
