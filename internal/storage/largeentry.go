package storage

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"jubilee.example/jubilee/internal/storage/storagepb"
)

// The Raft loop neither copies nor reads from disk more than Config.LargeValueBytes for one entry. Where Raft
// would do so, it gets a placeholder: an entry with the right position, whose data is zeros of just above that
// size. No command starts with a zero. Each worker that consumes entries replaces the placeholders.

// placeholderData is never written, so it occupies no physical memory.
var placeholderData [maxLargeValueBytes + 1]byte

func (c *Config) getPlaceholderData() []byte { return placeholderData[:c.LargeValueBytes+1] }

func isPlaceholder(entry *raftpb.Entry) bool {
	return len(entry.Data) > minLargeValueBytes && entry.Data[0] == 0
}

// errEntryRemoved means that the log has been truncated or overwritten since a placeholder was made.
var errEntryRemoved = errors.New("entry is no longer in the log")

// loadEntry returns entry, or the stored entry that it is a placeholder of. It is safe for concurrent use.
func (l *replicaLog) loadEntry(entry *raftpb.Entry) (*raftpb.Entry, error) {
	if !isPlaceholder(entry) {
		return entry, nil
	}
	stored, err := l.disk.ReadEntries(l.group, entry.GetIndex(), entry.GetIndex()+1, 0)
	if errors.Is(err, raft.ErrCompacted) || errors.Is(err, raft.ErrUnavailable) || (err == nil && stored[0].GetTerm() != entry.GetTerm()) {
		return nil, fmt.Errorf("load entry %d of shard %d: %w", entry.GetIndex(), l.group, errEntryRemoved)
	} else if err != nil {
		return nil, err
	}
	return stored[0], nil
}

// loadEntries is loadEntry for each of entries, which it does not modify.
func (l *replicaLog) loadEntries(entries []*raftpb.Entry) (loaded []*raftpb.Entry, err error) {
	if !slices.ContainsFunc(entries, isPlaceholder) {
		return entries, nil
	}
	loaded = make([]*raftpb.Entry, len(entries))
	for index := 0; index < len(entries) && err == nil; index++ {
		loaded[index], err = l.loadEntry(entries[index])
	}
	return loaded, err
}

func (c *Config) isLargeEntry(entry *raftpb.Entry) bool { return len(entry.Data) > c.LargeValueBytes }

// allowLargeWrite postpones the verdict that the disk has stalled, to at most RequestTimeout from now.
func (inc *incarnation) allowLargeWrite(sizeBytes int) {
	const slowDiskBytesPerSecond = 8 << 20
	tickInterval := inc.config.TickInterval
	endTick := max(inc.largeWriteEndTick, inc.tickCount) + uint64(time.Duration(sizeBytes)*time.Second/slowDiskBytesPerSecond/tickInterval)
	inc.largeWriteEndTick = min(endTick, inc.tickCount+uint64(inc.config.RequestTimeout/tickInterval))
}

// sendLargeAppend sends an append that has a large entry. Until it has arrived the follower gets no other
// one, which would overtake it, be rejected, and make Raft send the entry again.
func (p *replicaPeer) sendLargeAppend(r *replica, message *raftpb.Message) {
	last, encoded := getEntryPosition(message.Entries[len(message.Entries)-1]), encodeRaftMessage(r.shard, message)
	encoded.Generation = r.configuration.Generation
	if last == p.deliveredPosition {
		// A probing leader repeats its append at each heartbeat, also while the follower syncs it.
		encoded.Index, encoded.LogTerm, encoded.Entries = last.Index, last.Term, nil
		r.conflicts.attachSample(encoded)
		p.session.addMessage(encoded)
		return
	}
	r.conflicts.attachSample(encoded)
	p.hasLargeAppend = true
	build := func() (*storagepb.Frame, error) {
		entries, err := r.log.loadEntries(message.Entries)
		if errors.Is(err, errEntryRemoved) {
			return nil, nil
		} else if err != nil {
			return nil, err
		}
		for index, entry := range entries {
			encoded.Entries[index].Data = entry.Data
		}
		return &storagepb.Frame{RaftMessages: []*storagepb.RaftMessage{encoded}}, nil
	}
	recipient := p.session.peerIncarnation
	r.incarnation.runExclusively(func() {
		if p.session.peerIncarnation != recipient {
			return
		}
		p.session.sendLargeFrame(build, func(isDelivered bool) {
			if p.hasLargeAppend = false; isDelivered {
				p.deliveredPosition = last
			}
		})
	})
}

// largeProposer evaluates and proposes the large batches of a leader.
type largeProposer struct {
	// command is nil except during proposeCommand.
	command []byte
}

// startProposal evaluates batch on a worker. The leader has no other proposal, and makes none until
// this one is in the log, so the keys of batch keep the state that was found.
func (lp *largeProposer) startProposal(r *replica, batch *request) {
	inc, l := r.incarnation, r.leadership
	p := l.newProposal(r.log.last.Index)
	l.isEvaluating = true
	inc.startWorker(func() error {
		encoder := &commandEncoder{permitsCopies: inc.config.VersionGate.PermitsFeature(writeCopyFeature)}
		encoder.startCommand()
		new(pipeline).evaluateBatch(p, batch, encoder)
		inc.events.pushItem(func() {
			if r.processReady(); r.leadership == l {
				l.isEvaluating = false
				lp.proposeCommand(r, p, encoder.finishCommand())
			}
		})
		return nil
	})
}

// proposeCommand avoids the copy that Raft makes of a proposal. Raft copies a placeholder, and
// processReady puts the command into the resulting entry before anything else sees that.
func (lp *largeProposer) proposeCommand(r *replica, p *proposal, command []byte) {
	if config := r.incarnation.config; len(command) > config.LargeValueBytes {
		lp.command, command = command, config.getPlaceholderData()
	}
	r.proposeCommand(p, command)
	r.processReady()
	lp.command = nil
}

// insertCommand replaces the placeholder of proposeCommand, which is the only one after the end of the log.
func (lp *largeProposer) insertCommand(lastIndex uint64, messages []*raftpb.Message) {
	for _, message := range messages {
		for _, entry := range message.Entries {
			if entry.GetIndex() > lastIndex && isPlaceholder(entry) {
				entry.Data = lp.command
			}
		}
	}
}
