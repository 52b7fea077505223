package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"unsafe"

	"jubilee.example/jubilee/internal/base/version"
	"jubilee.example/jubilee/internal/storage/delta"
	"jubilee.example/jubilee/internal/storage/engine"
	"jubilee.example/jubilee/kv"
)

// A command is the data of a Raft entry: commandVersion, then the writes of the CAS operations that
// succeeded on the leader. A write is its kind, its key and the fields below. An integer is an
// unsigned varint, and a byte string has its length in front.
const (
	writeDeletion = iota + 1
	writeValue    // value
	writeDelta    // version of the key before this entry, length of the value, delta against the value of that version
	writeCopy     // length of the value, delta against the bytes of the command before this write
	// number of sources, the key and the version before this entry of each, length of the value, delta against their concatenated values
	writeExcerpt
)

// writeCopyFeature gates writeCopy and writeExcerpt, which a replica of an earlier version cannot apply.
var writeCopyFeature = version.Feature{Name: "a copy within a Raft entry", Version: 5}

const (
	// mutationIndexBits is the width of a write's index within its entry. The version that a write
	// assigns is the entry's index followed by these bits, so it never repeats.
	mutationIndexBits = 16
	maxEntryMutations = 1 << mutationIndexBits
	// deltaOverheadBytes is what a delta must save to be worth its fields and a follower's lookup.
	deltaOverheadBytes = 16
)

var errMalformedCommand = errors.New("malformed command")

func getWriteVersion(entryIndex uint64, writeIndex int) kv.Version {
	return kv.Version(entryIndex<<mutationIndexBits | uint64(writeIndex))
}

func appendString[S string | []byte](buffer []byte, data S) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(data))), data...)
}

// commandEncoder builds one command at a time in reusable buffers.
type commandEncoder struct {
	command, deltaBuffer []byte
	// sources holds the records for appendExcerpt, and sourceBuffer their values.
	sources       []engine.Record
	sourceBuffer  []byte
	deltas        delta.Encoder
	bases         engine.RecordBuffer
	permitsCopies bool
}

func (e *commandEncoder) startCommand() { e.command = append(e.command[:0], commandVersion) }

// appendWrite encodes record, as a delta against the value of base from minOffset on if base is not nil and that is
// shorter. It returns the delta, if any.
func (e *commandEncoder) appendWrite(record, base engine.Record, minOffset int) (encoded []byte) {
	key, written := record.GetKey(), record.GetResult()
	if written.Version == 0 {
		e.command = appendString(append(e.command, writeDeletion), key)
		return nil
	}
	if base != nil && base.GetVersion() != 0 {
		e.deltaBuffer = e.deltas.AppendDelta(e.deltaBuffer[:0], base.GetResult().Value, written.Value, minOffset)
		if len(e.deltaBuffer)+deltaOverheadBytes < len(written.Value) {
			e.command = appendString(append(e.command, writeDelta), key)
			e.command = binary.AppendUvarint(binary.AppendUvarint(e.command, uint64(base.GetVersion())), uint64(len(written.Value)))
			e.command = appendString(e.command, e.deltaBuffer)
			return e.deltaBuffer
		}
	}
	e.command = appendString(appendString(append(e.command, writeValue), key), written.Value)
	return nil
}

// appendCopy encodes record as a delta against the command from minOffset on, if that is permitted and shorter.
func (e *commandEncoder) appendCopy(record engine.Record, minOffset int) {
	value := record.GetResult().Value
	//mutation:F3.copyGate true
	if e.permitsCopies {
		e.deltaBuffer = e.deltas.AppendDelta(e.deltaBuffer[:0], e.command, value, minOffset)
		if len(e.deltaBuffer)+deltaOverheadBytes < len(value) {
			e.command = appendString(append(e.command, writeCopy), record.GetKey())
			e.command = appendString(binary.AppendUvarint(e.command, uint64(len(value))), e.deltaBuffer)
			return
		}
	}
	e.appendWrite(record, nil, 0)
}

// appendExcerpt encodes record as a delta against the values of sources, if that is permitted and shorter.
func (e *commandEncoder) appendExcerpt(record engine.Record) {
	value, start := record.GetResult().Value, len(e.command)
	defer func() { clear(e.sources); e.sources = e.sources[:0] }()
	//mutation:F4.excerptGate true
	if e.permitsCopies {
		e.command = binary.AppendUvarint(appendString(append(e.command, writeExcerpt), record.GetKey()), uint64(len(e.sources)))
		e.sourceBuffer = e.sourceBuffer[:0]
		for _, source := range e.sources {
			e.command = binary.AppendUvarint(appendString(e.command, source.GetKey()), uint64(source.GetVersion()))
			e.sourceBuffer = append(e.sourceBuffer, source.GetResult().Value...)
		}
		e.deltaBuffer = e.deltas.AppendDenseDelta(e.deltaBuffer[:0], e.sourceBuffer, value)
		if e.command = appendString(binary.AppendUvarint(e.command, uint64(len(value))), e.deltaBuffer); len(e.command)-start < len(value)/2 {
			return
		}
	}
	e.command = e.command[:start]
	e.appendWrite(record, nil, 0)
}

// finishCommand returns the command, which is valid until startCommand.
func (e *commandEncoder) finishCommand() []byte {
	command := e.command
	if cap(e.command)+cap(e.deltaBuffer)+cap(e.sourceBuffer) > 4*maxAppendBytes {
		e.command, e.deltaBuffer, e.sourceBuffer = nil, nil, nil
	}
	return command
}

// commandWrite is one decoded write. Its key and payload alias the command.
type commandWrite struct {
	kind                    byte
	key                     string
	baseVersion, valueBytes uint64
	payload                 []byte
	// copiedBytes is the base of a writeCopy, and after joinSources that of a writeExcerpt.
	copiedBytes []byte
	sources     []writeSource
}

type writeSource struct {
	key     string
	version uint64
}

// commandDecoder reads the fields of a command. After the first error every read returns a zero value.
type commandDecoder struct {
	data      []byte
	isInvalid bool
}

func (d *commandDecoder) readInteger() uint64 {
	value, length := binary.Uvarint(d.data)
	if length <= 0 {
		d.data, d.isInvalid = nil, true
		return 0
	}
	d.data = d.data[length:]
	return value
}

func (d *commandDecoder) readBytes() (value []byte) {
	if length := d.readInteger(); length > uint64(len(d.data)) {
		d.data, d.isInvalid = nil, true
	} else {
		value, d.data = d.data[:length], d.data[length:]
	}
	return value
}

func (d *commandDecoder) readKey() string {
	key := d.readBytes()
	d.isInvalid = d.isInvalid || len(key) == 0 || len(key) > kv.MaxKeyBytes
	return unsafe.String(unsafe.SliceData(key), len(key))
}

// decodeCommand appends the writes of data, which must be immutable. The first entry of a term has no data.
func decodeCommand(writes []commandWrite, data []byte) ([]commandWrite, error) {
	if len(data) == 0 {
		return writes, nil
	}
	if data[0] != commandVersion {
		return nil, fmt.Errorf("command has format version %d, expected %d", data[0], commandVersion)
	}
	for decoder := (commandDecoder{data: data[1:]}); len(decoder.data) > 0; {
		write := commandWrite{kind: decoder.data[0], copiedBytes: data[:len(data)-len(decoder.data)]}
		decoder.data = decoder.data[1:]
		write.key = decoder.readKey()
		switch write.kind {
		case writeDeletion:
		case writeValue:
			write.payload = decoder.readBytes()
		case writeDelta:
			write.baseVersion, write.valueBytes = decoder.readInteger(), decoder.readInteger()
			write.payload = decoder.readBytes()
		case writeExcerpt:
			for count := decoder.readInteger(); count > 0 && !decoder.isInvalid; count-- {
				write.sources = append(write.sources, writeSource{decoder.readKey(), decoder.readInteger()})
			}
			fallthrough
		case writeCopy:
			write.valueBytes, write.payload = decoder.readInteger(), decoder.readBytes()
		default:
			return nil, fmt.Errorf("%w: write %d has kind %d", errMalformedCommand, len(writes), write.kind)
		}
		if decoder.isInvalid || write.valueBytes > kv.MaxValueBytes || len(writes) == maxEntryMutations {
			return nil, fmt.Errorf("%w: write %d is truncated or exceeds a limit", errMalformedCommand, len(writes))
		}
		writes = append(writes, write)
	}
	return writes, nil
}

// joinSources prepares a writeExcerpt for buildRecord, in buffer. It fails if one of the lookups of its sources needs Load.
func (w *commandWrite) joinSources(lookups []engine.Lookup, buffer *[]byte) error {
	*buffer = (*buffer)[:0]
	for index, source := range w.sources {
		switch record := lookups[index].Record; {
		case record == nil || record.IsPatch():
			return errWouldBlock
		case uint64(record.GetVersion()) != source.version:
			return newVersionError(source.version, record)
		default:
			*buffer = append(*buffer, record.GetResult().Value...)
		}
	}
	w.copiedBytes = *buffer
	return nil
}

func newVersionError(expected uint64, actual engine.Record) error {
	return fmt.Errorf("%w: delta needs version %d of its key, but the replica has version %d", engine.ErrCorrupt, expected, actual.GetVersion())
}

// buildRecord returns the record that w stores. base is the current record of the key if w is a delta.
func (w *commandWrite) buildRecord(version kv.Version, base engine.Record, newRecord func(string, kv.Version, int) engine.Record) (engine.Record, error) {
	switch w.kind {
	case writeDeletion:
		return newRecord(w.key, 0, 0), nil
	case writeValue:
		return append(newRecord(w.key, version, len(w.payload)), w.payload...), nil
	case writeCopy, writeExcerpt:
		return delta.AppendTarget(newRecord(w.key, version, int(w.valueBytes)), w.copiedBytes, 0, w.payload, int(w.valueBytes))
	}
	if uint64(base.GetVersion()) != w.baseVersion {
		return nil, newVersionError(w.baseVersion, base)
	}
	suffix, offset := base.GetKnownSuffix()
	return delta.AppendTarget(newRecord(w.key, version, int(w.valueBytes)), suffix, offset, w.payload, int(w.valueBytes))
}
