package engine

import "jubilee.example/jubilee/kv"

const (
	// Class c has cells of c times cellStepBytes. Class 0 holds the records above maxCellBytes, each in its own allocation.
	cellStepBytes = 64
	maxCellBytes  = 4096
	classCount    = maxCellBytes/cellStepBytes + 1
	// A chunk has maxChunkBytes, or less in a small table.
	maxChunkBytes = 32 << 10
)

// cell locates a record in an arena. The zero value locates none.
type cell struct {
	index uint32
	// length is the size of the record, or 1 in class 0.
	length uint16
	class  uint8
}

func (c cell) isUsed() bool { return c.length != 0 }

// arena stores records in large chunks without pointers, so that the garbage collector marks one object for
// dozens of records. A cell is reused once it is free, so a record must be copied before the shard's mutex is released.
type arena struct {
	classes [classCount]sizeClass
}

// sizeClass is an array of cells of one size.
type sizeClass struct {
	chunks        [][]byte
	cellsPerChunk uint32
	// isFree has one element per cell. freeIndexes is a stack of the free cells, and may also have indexes beyond the last cell.
	isFree      []bool
	freeIndexes []uint32
	freeCount   int
}

// getRecord reads only the fields that storeRecord and freeCell leave unchanged for the cells in use. It thus also works on a copy of the arena.
func (a *arena) getRecord(c cell) Record {
	class := &a.classes[c.class]
	if c.class == 0 {
		return class.chunks[c.index]
	}
	return class.chunks[c.index/class.cellsPerChunk][c.index%class.cellsPerChunk*uint32(c.class)*cellStepBytes:][:c.length:c.length]
}

func (a *arena) getLength(c cell) int {
	if c.class == 0 {
		return len(a.getRecord(c))
	}
	return int(c.length)
}

// storeRecord copies record unless it exceeds maxCellBytes. tableBytes is the expected size of the arena.
func (a *arena) storeRecord(record Record, tableBytes int) cell {
	if len(record) > maxCellBytes {
		class := &a.classes[0]
		c := cell{index: class.takeIndex(), length: 1}
		if class.cellsPerChunk = 1; int(c.index) == len(class.chunks) {
			class.chunks = append(class.chunks, nil)
		}
		class.chunks[c.index] = record
		return c
	}
	c := cell{length: uint16(len(record)), class: uint8((len(record) + cellStepBytes - 1) / cellStepBytes)}
	class, cellBytes := &a.classes[c.class], int(c.class)*cellStepBytes
	if len(class.chunks) == 0 {
		class.cellsPerChunk = uint32(max(min(tableBytes/classCount/16, maxChunkBytes)/cellBytes, 1))
	}
	if c.index = class.takeIndex(); int(c.index/class.cellsPerChunk) == len(class.chunks) {
		class.chunks = append(class.chunks, make([]byte, int(class.cellsPerChunk)*cellBytes))
	}
	copy(a.getRecord(c), record)
	return c
}

// takeIndex prefers the cell that was freed last, which is probably in the processor's cache.
func (c *sizeClass) takeIndex() (index uint32) {
	for count := len(c.freeIndexes); count > 0; count-- {
		if index, c.freeIndexes = c.freeIndexes[count-1], c.freeIndexes[:count-1]; int(index) < len(c.isFree) {
			c.isFree[index] = false
			c.freeCount--
			return index
		}
	}
	c.isFree = append(c.isFree, false)
	return uint32(len(c.isFree) - 1)
}

func (a *arena) freeCell(c cell) {
	class := &a.classes[c.class]
	if c.class == 0 {
		class.chunks[c.index] = nil
	}
	class.isFree[c.index], class.freeIndexes = true, append(class.freeIndexes, c.index)
	class.freeCount++
}

// releaseChunks shortens the classes in which more than a chunk and a sixteenth of the cells are free. It calls
// moveRecord for at most maxMoveCount records at their ends, which must store the record again and free its cell.
func (a *arena) releaseChunks(maxMoveCount int, moveRecord func(key string)) {
	for number := range a.classes {
		class := &a.classes[number]
		for maxMoveCount > 0 && class.freeCount > int(class.cellsPerChunk)+len(class.isFree)/16 {
			last := uint32(len(class.isFree) - 1)
			if !class.isFree[last] {
				moveRecord(a.getRecord(cell{index: last, length: uint16(number * cellStepBytes), class: uint8(number)}).GetKey())
				maxMoveCount--
			}
			class.isFree = class.isFree[:last]
			if class.freeCount--; last%class.cellsPerChunk == 0 {
				class.chunks[len(class.chunks)-1], class.chunks = nil, class.chunks[:len(class.chunks)-1]
			}
		}
	}
}

// recordBufferBytes is the size of a RecordBuffer. Further records get a new allocation of that size.
const recordBufferBytes = 64 << 10

// RecordBuffer is reusable memory for records that are needed only briefly.
type RecordBuffer struct{ data []byte }

// takeBytes returns an empty slice with room for sizeBytes. One above maxCellBytes is never reused, so an arena may keep it.
func (b *RecordBuffer) takeBytes(sizeBytes int) []byte {
	if sizeBytes > maxCellBytes {
		return make([]byte, 0, sizeBytes)
	}
	if len(b.data)+sizeBytes > cap(b.data) {
		b.data = make([]byte, 0, min(2*cap(b.data)+maxCellBytes, recordBufferBytes))
	}
	start := len(b.data)
	b.data = b.data[:start+sizeBytes]
	return b.data[start:start:len(b.data)]
}

// AllocateRecord is NewRecord for a record that is valid until ReleaseRecords. Shard.Apply copies it if necessary.
func (b *RecordBuffer) AllocateRecord(key string, version kv.Version, valueBytes int) Record {
	return startRecord(b.takeBytes(keyLengthBytes+len(key)+versionBytes+valueBytes), key, version)
}

// ReleaseRecords lets b reuse the memory of its records.
func (b *RecordBuffer) ReleaseRecords() { b.data = b.data[:0] }
