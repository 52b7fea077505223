package raftlog

import (
	"bytes"
	"fmt"
	"hash/crc32"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// entryLocation describes an entry whose payload is in a segment. It has no pointer, because a log holds
// hundreds of thousands, which the garbage collector would scan.
type entryLocation struct {
	segmentNumber uint64
	offset        int64
	term          uint64
	length        uint32
	checksum      uint32
	entryType     raftpb.EntryType
}

// group is the in-memory state of one Raft group.
type group struct {
	hardState *raftpb.HardState
	metadata  []byte
	truncated Position
	lastIndex uint64
	// locations ends at lastIndex. It starts at truncated.Index+1, except during replay, when it lacks
	// the entries of deleted segments until a later update discards them.
	locations []entryLocation
}

// getFirstLocatedIndex returns the index of locations[0].
func (g *group) getFirstLocatedIndex() uint64 {
	return g.lastIndex + 1 - uint64(len(g.locations))
}

// groupTable holds the groups by their ID.
type groupTable map[uint64]*group

// validateUpdates returns an error unless all updates apply in order.
func (t groupTable) validateUpdates(updates []Update) error {
	ranges := make(map[uint64]indexRange)
	for index := range updates {
		update := &updates[index]
		current, isPending := ranges[update.Group]
		if state := t[update.Group]; !isPending && state != nil {
			current = indexRange{truncated: state.truncated.Index, last: state.lastIndex}
		}
		if err := current.applyUpdate(update); err != nil {
			return fmt.Errorf("group %d: %w", update.Group, err)
		}
		ranges[update.Group] = current
	}
	return nil
}

// applyUpdates applies validated updates. dataOffsets holds the offset of each entry's data from
// payloadOffset, in order.
func (t groupTable) applyUpdates(updates []Update, target *segment, payloadOffset int64, dataOffsets []int) {
	for index := range updates {
		update := &updates[index]
		if update.Remove {
			delete(t, update.Group)
		}
		if !update.hasContent() {
			continue
		}
		state := t[update.Group]
		if state == nil {
			state = &group{}
			t[update.Group] = state
		}
		state.applyUpdate(update, target, payloadOffset, dataOffsets)
		dataOffsets = dataOffsets[len(update.Entries):]
	}
}

func (g *group) applyUpdate(update *Update, target *segment, payloadOffset int64, dataOffsets []int) {
	if update.Reset != nil {
		g.truncated, g.lastIndex, g.locations = *update.Reset, update.Reset.Index, nil
	}
	if len(update.Entries) > 0 {
		replacedCount := min(g.lastIndex+1-update.Entries[0].GetIndex(), uint64(len(g.locations)))
		g.locations = g.locations[:len(g.locations)-int(replacedCount)]
	}
	for index, entry := range update.Entries {
		g.lastIndex = entry.GetIndex()
		g.locations = append(g.locations, entryLocation{
			segmentNumber: target.number,
			offset:        payloadOffset + int64(dataOffsets[index]),
			term:          entry.GetTerm(),
			length:        uint32(len(entry.GetData())),
			checksum:      crc32.Checksum(entry.GetData(), castagnoli),
			entryType:     entry.GetType(),
		})
	}
	if truncate := update.Truncate; truncate != nil && truncate.Index > g.truncated.Index {
		g.truncated = *truncate
		if first := g.getFirstLocatedIndex(); truncate.Index >= first {
			g.locations = g.locations[truncate.Index+1-first:]
		}
	}
	if update.HardState != nil {
		g.hardState = proto.CloneOf(update.HardState)
	}
	if update.Metadata != nil {
		g.metadata = bytes.Clone(update.Metadata)
	}
}
