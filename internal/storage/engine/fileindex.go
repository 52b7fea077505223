package engine

import (
	"encoding/binary"
	"errors"
	"sort"
)

const (
	indexHeaderBytes = 12
	indexEntryBytes  = 8
)

var errMalformedIndex = errors.New("malformed index")

// fileIndex finds the one block of a table file that may hold a key. It is used in its stored form, which has no
// pointers. All integers are little-endian and have 4 bytes:
//
//	header:     number of blocks, size of the filter, length of the prefix that all keys share
//	entries:    for each block, the offset of its end, and of the end of its separator
//	filter:     a keyFilter of all keys
//	separators: for each block, the shortest lower bound that exceeds all earlier keys, without the prefix
type fileIndex struct {
	entries, separators []byte
	filter              keyFilter
	prefixLength        int
}

// decodeIndex aliases data. blockBytes is the total size of the file's blocks.
func decodeIndex(data []byte, blockBytes int64) (fileIndex, error) {
	if len(data) < indexHeaderBytes {
		return fileIndex{}, errMalformedIndex
	}
	entryBytes, filterBytes := int64(binary.LittleEndian.Uint32(data))*indexEntryBytes, int64(binary.LittleEndian.Uint32(data[4:]))
	body := data[indexHeaderBytes:]
	if entryBytes == 0 || filterBytes < filterLineBytes || entryBytes+filterBytes > int64(len(body)) {
		return fileIndex{}, errMalformedIndex
	}
	x := fileIndex{
		entries: body[:entryBytes], filter: body[entryBytes:][:filterBytes], separators: body[entryBytes+filterBytes:],
		prefixLength: int(binary.LittleEndian.Uint32(data[8:])),
	}
	last := x.getBlockCount() - 1
	isValid := x.getBlockEnd(last) == blockBytes && x.getSeparatorEnd(last) == int64(len(x.separators))
	for block := range last + 1 {
		isValid = isValid && x.getBlockEnd(block-1) < x.getBlockEnd(block) && x.getSeparatorEnd(block-1) <= x.getSeparatorEnd(block)
	}
	if !isValid {
		return fileIndex{}, errMalformedIndex
	}
	return x, nil
}

func (x *fileIndex) getBlockCount() int { return len(x.entries) / indexEntryBytes }

// getBlockEnd and getSeparatorEnd return 0 for block -1.
func (x *fileIndex) getBlockEnd(block int) int64     { return x.getField(block, 0) }
func (x *fileIndex) getSeparatorEnd(block int) int64 { return x.getField(block, 4) }

func (x *fileIndex) getField(block, offset int) int64 {
	if block < 0 {
		return 0
	}
	return int64(binary.LittleEndian.Uint32(x.entries[block*indexEntryBytes+offset:]))
}

// findBlock returns the last block whose separator is at most key. The key must be within the range of the file.
func (x *fileIndex) findBlock(key string) int {
	suffix := key[min(x.prefixLength, len(key)):]
	return sort.Search(x.getBlockCount()-1, func(block int) bool {
		return string(x.separators[x.getSeparatorEnd(block):x.getSeparatorEnd(block+1)]) > suffix
	})
}

// indexBuilder collects the index of the file that is being written.
type indexBuilder struct {
	hashes []uint64
	// separators holds whole separators, because the shared prefix is known only at the end.
	separators               []byte
	blockEnds, separatorEnds []int
}

func getCommonPrefixLength[K string | []byte](a []byte, b K) (length int) {
	for length < min(len(a), len(b)) && a[length] == b[length] {
		length++
	}
	return length
}

func (b *indexBuilder) startBlock(previousKey []byte, firstKey string) {
	b.separators = append(b.separators, firstKey[:getCommonPrefixLength(previousKey, firstKey)+1]...)
	b.separatorEnds = append(b.separatorEnds, len(b.separators))
}

// appendIndex appends the encoded index, and empties b.
func (b *indexBuilder) appendIndex(buffer []byte, prefixLength, bitsPerKey int) []byte {
	filter := newKeyFilter(b.hashes, bitsPerKey)
	for _, field := range [...]int{len(b.blockEnds), len(filter), prefixLength} {
		buffer = binary.LittleEndian.AppendUint32(buffer, uint32(field))
	}
	suffixes, start := b.separators[:0], 0
	for block, end := range b.separatorEnds {
		suffixes, start = append(suffixes, b.separators[min(start+prefixLength, end):end]...), end
		buffer = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(buffer, uint32(b.blockEnds[block])), uint32(len(suffixes)))
	}
	*b = indexBuilder{b.hashes[:0], b.separators[:0], b.blockEnds[:0], b.separatorEnds[:0]}
	return append(append(buffer, filter...), suffixes...)
}
