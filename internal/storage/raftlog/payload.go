package raftlog

import (
	"encoding/binary"
	"errors"
	"maps"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// A payload is a sequence of updates. An update is its group, a set of flags, and the fields that
// the flags select, in the order below. In a checkpoint, the group's last index follows each update.
// All integers are unsigned varints.
const (
	flagRemove    = 1 << iota
	flagReset     // index, term
	flagEntries   // first index, count, then for each entry: term, type, length, data
	flagTruncate  // index, term
	flagHardState // term, vote, commit
	flagMetadata  // length, data
	flagLimit
)

var errMalformedPayload = errors.New("malformed frame payload")

// frameEncoder builds one frame in a reusable buffer.
type frameEncoder struct {
	frame []byte
	// dataOffsets holds the offset of each entry's data in the payload.
	dataOffsets []int
}

func (e *frameEncoder) startFrame() {
	e.frame = append(e.frame[:0], make([]byte, frameHeaderBytes)...)
	e.dataOffsets = e.dataOffsets[:0]
}

func (e *frameEncoder) appendIntegers(values ...uint64) {
	for _, value := range values {
		e.frame = binary.AppendUvarint(e.frame, value)
	}
}

func (e *frameEncoder) appendUpdate(update *Update) {
	e.appendIntegers(update.Group, 0)
	flagsOffset := len(e.frame) - 1 // The flags are below 128, so their varint is one byte.
	if update.Remove {
		e.frame[flagsOffset] |= flagRemove
	}
	if update.Reset != nil {
		e.frame[flagsOffset] |= flagReset
		e.appendIntegers(update.Reset.Index, update.Reset.Term)
	}
	if len(update.Entries) > 0 {
		e.frame[flagsOffset] |= flagEntries
		e.appendIntegers(update.Entries[0].GetIndex(), uint64(len(update.Entries)))
	}
	for _, entry := range update.Entries {
		e.appendIntegers(entry.GetTerm(), uint64(entry.GetType()), uint64(len(entry.GetData())))
		e.dataOffsets = append(e.dataOffsets, len(e.frame)-frameHeaderBytes)
		e.frame = append(e.frame, entry.GetData()...)
	}
	if update.Truncate != nil {
		e.frame[flagsOffset] |= flagTruncate
		e.appendIntegers(update.Truncate.Index, update.Truncate.Term)
	}
	if state := update.HardState; state != nil {
		e.frame[flagsOffset] |= flagHardState
		e.appendIntegers(state.GetTerm(), state.GetVote(), state.GetCommit())
	}
	if update.Metadata != nil {
		e.frame[flagsOffset] |= flagMetadata
		e.appendIntegers(uint64(len(update.Metadata)))
		e.frame = append(e.frame, update.Metadata...)
	}
}

// encodeCheckpoint returns an unsealed frame with all state of groups except their entries.
func encodeCheckpoint(groups groupTable) []byte {
	var encoder frameEncoder
	encoder.startFrame()
	for _, id := range slices.Sorted(maps.Keys(groups)) {
		state := groups[id]
		encoder.appendUpdate(&Update{Group: id, Reset: &state.truncated, HardState: state.hardState, Metadata: state.metadata})
		encoder.appendIntegers(state.lastIndex)
	}
	return encoder.frame
}

// payloadDecoder reads a payload. After the first error every read returns a zero value.
type payloadDecoder struct {
	payload     []byte
	offset      int
	dataOffsets []int
	err         error
}

func (d *payloadDecoder) hasMore() bool {
	return d.err == nil && d.offset < len(d.payload)
}

func (d *payloadDecoder) readInteger() uint64 {
	value, length := binary.Uvarint(d.payload[d.offset:])
	if d.err != nil || length <= 0 {
		d.err = errMalformedPayload
		return 0
	}
	d.offset += length
	return value
}

func (d *payloadDecoder) readBytes() []byte {
	length := d.readInteger()
	if d.err != nil || length > uint64(len(d.payload)-d.offset) {
		d.err = errMalformedPayload
		return nil
	}
	d.offset += int(length)
	return d.payload[d.offset-int(length) : d.offset]
}

func (d *payloadDecoder) readPosition() *Position {
	return &Position{Index: d.readInteger(), Term: d.readInteger()}
}

func (d *payloadDecoder) readEntries() []*raftpb.Entry {
	var entries []*raftpb.Entry
	firstIndex, count := d.readInteger(), d.readInteger()
	for offset := uint64(0); offset < count && d.err == nil; offset++ {
		entry := &raftpb.Entry{Index: new(firstIndex + offset), Term: new(d.readInteger())}
		entry.Type = new(raftpb.EntryType(d.readInteger()))
		entry.Data = d.readBytes()
		d.dataOffsets = append(d.dataOffsets, d.offset-len(entry.Data))
		entries = append(entries, entry)
	}
	return entries
}

// readUpdate returns the next update, whose byte slices alias the payload.
func (d *payloadDecoder) readUpdate() Update {
	update := Update{Group: d.readInteger()}
	flags := d.readInteger()
	if flags >= flagLimit {
		d.err = errMalformedPayload
	}
	update.Remove = flags&flagRemove != 0
	if flags&flagReset != 0 {
		update.Reset = d.readPosition()
	}
	if flags&flagEntries != 0 {
		update.Entries = d.readEntries()
	}
	if flags&flagTruncate != 0 {
		update.Truncate = d.readPosition()
	}
	if flags&flagHardState != 0 {
		update.HardState = &raftpb.HardState{Term: new(d.readInteger()), Vote: new(d.readInteger()), Commit: new(d.readInteger())}
	}
	if flags&flagMetadata != 0 {
		update.Metadata = d.readBytes()
	}
	return update
}

// decodeCheckpoint returns the groups of a checkpoint payload, without entry locations.
func decodeCheckpoint(payload []byte) (groupTable, error) {
	groups := groupTable{}
	decoder := payloadDecoder{payload: payload}
	for decoder.hasMore() {
		update, lastIndex := decoder.readUpdate(), decoder.readInteger()
		if update.Reset == nil || lastIndex < update.Reset.Index || lastIndex > maxIndex {
			return nil, errMalformedPayload
		}
		groups[update.Group] = &group{
			hardState: update.HardState,
			metadata:  slices.Clone(update.Metadata),
			truncated: *update.Reset,
			lastIndex: lastIndex,
		}
	}
	return groups, decoder.err
}
