package history

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"
	"unsafe"

	"github.com/google/uuid"
)

// decoder is the inverse of appendEvent. After the first error it returns zero values. The strings
// that it returns share the memory of data.
type decoder struct {
	data   []byte
	offset int
	err    error
	// elementOffsets holds the offsets of the last event's conditions, writes and reads, in that order.
	elementOffsets []int
}

func (d *decoder) setError(format string, arguments ...any) {
	if d.err == nil {
		d.err = fmt.Errorf(format, arguments...)
	}
	d.offset = len(d.data)
}

var zeroBytes [len(uuid.UUID{})]byte

// readBytes returns the next count bytes, where count is at most len(zeroBytes).
func (d *decoder) readBytes(count int) []byte {
	if count > len(d.data)-d.offset {
		d.setError("record ends within a field of %d bytes", count)
		return zeroBytes[:count]
	}
	d.offset += count
	return d.data[d.offset-count : d.offset]
}

func (d *decoder) readByte() byte     { return d.readBytes(1)[0] }
func (d *decoder) readUint64() uint64 { return binary.LittleEndian.Uint64(d.readBytes(8)) }
func (d *decoder) readID() uuid.UUID  { return uuid.UUID(d.readBytes(len(uuid.UUID{}))) }

func (d *decoder) readUvarint() uint64 {
	value, length := binary.Uvarint(d.data[d.offset:])
	if length <= 0 {
		d.setError("malformed varint")
		return 0
	}
	d.offset += length
	return value
}

func (d *decoder) readVarint() int64 {
	value := d.readUvarint()
	return int64(value>>1) ^ -int64(value&1)
}

func (d *decoder) readTime() time.Duration {
	value := d.readUvarint()
	if value > maxTime {
		d.setError("time or duration of %d ns is outside [0, %d]", int64(value), maxTime)
		return 0
	}
	return time.Duration(value)
}

// readLength returns the length of a list or string, which cannot exceed the remaining bytes.
func (d *decoder) readLength() int {
	length := d.readUvarint()
	if remaining := len(d.data) - d.offset; length > uint64(remaining) {
		d.setError("length %d exceeds the remaining %d bytes", length, remaining)
		return 0
	}
	return int(length)
}

func (d *decoder) readString() string {
	length := d.readLength()
	d.offset += length
	return unsafe.String(unsafe.SliceData(d.data[d.offset-length:]), length)
}

func readEnum[T ~uint8](d *decoder, name string, first, last T) T {
	value := T(d.readByte())
	if value < first || value > last {
		d.setError("%s %d is outside [%d, %d]", name, value, first, last)
	}
	return value
}

func (d *decoder) readEvent(e *Event) {
	e.Reset()
	d.elementOffsets = d.elementOffsets[:0]
	e.Kind = readEnum(d, "event kind", KindRead, KindHandOff)
	e.Outcome = readEnum(d, "outcome", OutcomeUnknown, OutcomeRefused)
	flags := d.readByte()
	e.IsClosure, e.IsAfterRequired = flags&flagClosure != 0, flags&flagAfterRequired != 0
	e.Session = d.readUvarint()
	e.Invoke = d.readTime()
	e.Return = e.Invoke + d.readTime()
	if e.Kind == KindHandOff {
		e.Source = Mark{Process: uint32(d.readUvarint()), Session: d.readUvarint(), Time: d.readTime()}
		return
	}
	if e.Kind != KindRead {
		e.ID, e.Version = d.readID(), d.readUint64()
		for count := d.readLength(); count > 0 && d.err == nil; count-- {
			e.After = append(e.After, d.readID())
		}
	}
	if e.Outcome == OutcomeFailedCondition {
		e.FailedConditionIndex = int(d.readVarint())
	}
	e.Conditions = readElements(d, e.Conditions, (*decoder).readCondition)
	e.Writes = readElements(d, e.Writes, (*decoder).readWrite)
	e.Reads = readElements(d, e.Reads, (*decoder).readRead)
	switch {
	case e.Version == infinity:
		d.setError("version %d is reserved", e.Version)
	case e.FailedConditionIndex >= max(len(e.Conditions), 1):
		d.setError("FailedConditionIndex %d exceeds the %d conditions", e.FailedConditionIndex, len(e.Conditions))
	case len(e.Writes) > 0 && !e.isSubmission():
		d.setError("event of kind %d has writes", e.Kind)
	}
}

func readElements[T any](d *decoder, list []T, readElement func(*decoder, *T)) []T {
	for count := d.readLength(); count > 0 && d.err == nil; count-- {
		d.elementOffsets = append(d.elementOffsets, d.offset)
		list = slices.Grow(list, 1)[:len(list)+1]
		readElement(d, &list[len(list)-1])
	}
	return list
}

func (d *decoder) readCondition(c *Condition) {
	*c = Condition{Key: d.readString(), Kind: readEnum(d, "condition kind", VersionEquals, FieldAbsent)}
	if c.Kind >= FieldEquals {
		c.Name = d.readString()
	}
	switch c.Kind {
	case VersionEquals:
		c.Version = d.readUint64()
	case FieldEquals:
		c.Value = Hash(d.readUint64())
	}
}

func (d *decoder) readWrite(w *Write) {
	*w = Write{Key: d.readString(), Kind: readEnum(d, "write kind", Put, AddCounter)}
	if !w.isReset() {
		w.Name = d.readString()
	}
	switch w.Kind {
	case Put, SetField:
		if w.Value = Hash(d.readUint64()); w.Value == 0 {
			d.setError("write of key %q has no value hash", w.Key)
		}
	case AddCounter:
		w.Delta = d.readVarint()
	}
}

// readRead reuses the capacity of r.Entries.
func (d *decoder) readRead(r *Read) {
	*r = Read{Key: d.readString(), Selection: readEnum(d, "selection", SelectAll, SelectRange), Entries: r.Entries[:0]}
	flags := d.readByte()
	r.Exists, r.HasMore, r.Version = flags&flagExists != 0, flags&flagHasMore != 0, d.readUvarint()
	switch r.Selection {
	case SelectAll:
		r.Value, r.Digest = Hash(d.readUint64()), Digest(d.readUvarint())
		return
	case SelectRange:
		r.StartAfter = d.readString()
	}
	for count := d.readLength(); count > 0 && d.err == nil; count-- {
		r.Entries = append(r.Entries, d.readEntry())
	}
}

func (d *decoder) readEntry() Entry {
	entry := Entry{Name: d.readString()}
	flags := d.readByte()
	if flags&flagField != 0 {
		entry.Field = Hash(d.readUint64())
	}
	if entry.HasCounter = flags&flagCounter != 0; entry.HasCounter {
		entry.Counter = d.readVarint()
	}
	return entry
}
