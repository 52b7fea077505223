package history

import "encoding/binary"

// Bits of the flag bytes of an event, a read and an entry.
const (
	flagClosure, flagAfterRequired = 1, 2
	flagExists, flagHasMore        = 1, 2
	flagField, flagCounter         = 1, 2
)

func packFlags(first, second bool) (flags byte) {
	if first {
		flags |= 1
	}
	if second {
		flags |= 2
	}
	return flags
}

func appendString(buffer []byte, text string) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(text))), text...)
}

func appendUint64(buffer []byte, value uint64) []byte {
	return binary.LittleEndian.AppendUint64(buffer, value)
}

func appendEvent(buffer []byte, e *Event) []byte {
	buffer = append(buffer, byte(e.Kind), byte(e.Outcome), packFlags(e.IsClosure, e.IsAfterRequired))
	buffer = binary.AppendUvarint(buffer, e.Session)
	buffer = binary.AppendUvarint(buffer, uint64(e.Invoke))
	buffer = binary.AppendUvarint(buffer, uint64(e.Return-e.Invoke))
	if e.Kind == KindHandOff {
		buffer = binary.AppendUvarint(buffer, uint64(e.Source.Process))
		buffer = binary.AppendUvarint(buffer, e.Source.Session)
		return binary.AppendUvarint(buffer, uint64(e.Source.Time))
	}
	if e.Kind != KindRead {
		buffer = appendUint64(append(buffer, e.ID[:]...), e.Version)
		buffer = binary.AppendUvarint(buffer, uint64(len(e.After)))
		for _, id := range e.After {
			buffer = append(buffer, id[:]...)
		}
	}
	if e.Outcome == OutcomeFailedCondition {
		buffer = binary.AppendVarint(buffer, int64(e.FailedConditionIndex))
	}
	buffer = appendList(buffer, e.Conditions, appendCondition)
	buffer = appendList(buffer, e.Writes, appendWrite)
	return appendList(buffer, e.Reads, appendRead)
}

func appendList[T any](buffer []byte, list []T, appendElement func([]byte, *T) []byte) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(len(list)))
	for index := range list {
		buffer = appendElement(buffer, &list[index])
	}
	return buffer
}

func appendCondition(buffer []byte, c *Condition) []byte {
	buffer = append(appendString(buffer, c.Key), byte(c.Kind))
	if c.Kind >= FieldEquals {
		buffer = appendString(buffer, c.Name)
	}
	switch c.Kind {
	case VersionEquals:
		buffer = appendUint64(buffer, c.Version)
	case FieldEquals:
		buffer = appendUint64(buffer, uint64(c.Value))
	}
	return buffer
}

func appendWrite(buffer []byte, w *Write) []byte {
	buffer = append(appendString(buffer, w.Key), byte(w.Kind))
	if !w.isReset() {
		buffer = appendString(buffer, w.Name)
	}
	switch w.Kind {
	case Put, SetField:
		buffer = appendUint64(buffer, uint64(w.Value))
	case AddCounter:
		buffer = binary.AppendVarint(buffer, w.Delta)
	}
	return buffer
}

func appendRead(buffer []byte, r *Read) []byte {
	buffer = append(appendString(buffer, r.Key), byte(r.Selection), packFlags(r.Exists, r.HasMore))
	buffer = binary.AppendUvarint(buffer, r.Version)
	switch r.Selection {
	case SelectAll:
		return binary.AppendUvarint(appendUint64(buffer, uint64(r.Value)), uint64(r.Digest))
	case SelectRange:
		buffer = appendString(buffer, r.StartAfter)
	}
	return appendList(buffer, r.Entries, appendEntry)
}

func appendEntry(buffer []byte, e *Entry) []byte {
	buffer = append(appendString(buffer, e.Name), packFlags(e.Field != 0, e.HasCounter))
	if e.Field != 0 {
		buffer = appendUint64(buffer, uint64(e.Field))
	}
	if e.HasCounter {
		buffer = binary.AppendVarint(buffer, e.Counter)
	}
	return buffer
}
