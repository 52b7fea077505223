package engine

// RecordList is a sequence of written records that finds the last one of a key. It reuses the hash of a Lookup, so
// a search of several lists hashes no key. The zero value is empty.
type RecordList struct {
	records []Record
	// slots uses linear probing. Its length is 0 or a power of two, and at most half are used.
	slots []listSlot
}

type listSlot struct {
	hash uint32
	// number is the index in records plus 1, or 0 in an empty slot.
	number uint32
}

// GetRecords returns all records in the order of their addition.
func (l *RecordList) GetRecords() []Record { return l.records }

// FindRecord returns the last record of the key of lookup, or nil.
func (l *RecordList) FindRecord(lookup *Lookup) Record {
	if len(l.records) > 0 {
		if found := l.findSlot(lookup.Key, lookup.hash); found.number != 0 {
			return l.records[found.number-1]
		}
	}
	return nil
}

// AddRecord appends record, which must have the key of lookup.
func (l *RecordList) AddRecord(lookup *Lookup, record Record) {
	if l.records = append(l.records, record); 2*len(l.records) > len(l.slots) {
		l.growSlots()
	}
	*l.findSlot(lookup.Key, lookup.hash) = listSlot{hash: lookup.hash, number: uint32(len(l.records))}
}

// RemoveRecords empties l, and keeps its memory.
func (l *RecordList) RemoveRecords() {
	clear(l.records)
	clear(l.slots)
	l.records = l.records[:0]
}

func (l *RecordList) findSlot(key string, hash uint32) *listSlot {
	for index, mask := hash, uint32(len(l.slots)-1); ; index++ {
		if s := &l.slots[index&mask]; s.number == 0 || s.hash == hash && l.records[s.number-1].GetKey() == key {
			return s
		}
	}
}

func (l *RecordList) growSlots() {
	previous := l.slots
	l.slots = make([]listSlot, max(2*len(previous), minSlotCount))
	for _, moved := range previous {
		if moved.number != 0 {
			*l.findSlot(l.records[moved.number-1].GetKey(), moved.hash) = moved
		}
	}
}
