// Package delta encodes a byte string as ranges of an earlier one plus the bytes that are new.
//
// A delta is a sequence of instructions. An instruction is the length of a literal, the literal, the
// length of a range of the base and, unless that is zero, its offset. Integers are unsigned varints.
package delta

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"math/bits"
)

// ErrMalformed means that a delta does not fit its base or the length of its target.
var ErrMalformed = errors.New("malformed delta")

const (
	wordBytes = 8
	// The table has 1<<tableBits offsets for AppendDelta, and 1<<denseTableBits for AppendDenseDelta.
	tableBits, denseTableBits = 12, 15
	// The base is indexed at multiples of a power of two, and the target is probed at an odd stride. The
	// two meet in any common range that is longer than their product.
	minProbeStride = 3
	maxProbeStride = 15
	// maxDenseBaseBytes is the largest base of which every word is indexed.
	maxDenseBaseBytes = 256
)

// Encoder computes deltas. Its zero value is ready for use. It is not safe for concurrent use.
type Encoder struct {
	// offsets maps the hash of a word to its offset in the base. It is never cleared, because each
	// candidate is compared with the base.
	offsets [1 << denseTableBits]uint32
}

func hashWord(word uint64, bitCount uint) uint64 {
	return word * 0x9E3779B97F4A7C15 >> ((64 - bitCount) & 63) & (1<<denseTableBits - 1)
}

func loadWord(data []byte, offset int) uint64 { return binary.LittleEndian.Uint64(data[offset:]) }

// AppendDelta appends the delta from base to target, which uses only base[minOffset:]. Both must be shorter than 4 GiB.
func (e *Encoder) AppendDelta(buffer, base, target []byte, minOffset int) []byte {
	return e.appendDelta(buffer, base, target, minOffset, tableBits)
}

// AppendDenseDelta is slower than AppendDelta for a large base, but also finds its ranges of some hundred bytes.
func (e *Encoder) AppendDenseDelta(buffer, base, target []byte) []byte {
	return e.appendDelta(buffer, base, target, 0, denseTableBits)
}

func (e *Encoder) appendDelta(buffer, base, target []byte, minOffset int, bitCount uint) []byte {
	if base = base[minOffset:]; len(base) < wordBytes {
		return append(appendLiteral(buffer, target), 0)
	}
	if bytes.HasPrefix(target, base) { // An appended suffix seldom repeats the base, so no index is needed.
		buffer = binary.AppendUvarint(binary.AppendUvarint(appendLiteral(buffer, nil), uint64(len(base))), uint64(minOffset))
		return append(appendLiteral(buffer, target[len(base):]), 0)
	}
	indexStride := wordBytes << bits.Len(uint(len(base)/(wordBytes<<bitCount/2)))
	if len(base) > maxDenseBaseBytes {
		indexStride = max(indexStride, 2*wordBytes)
	}
	for offset := 0; offset+wordBytes <= len(base); offset += indexStride {
		e.offsets[hashWord(loadWord(base, offset), bitCount)] = uint32(offset)
	}
	literalStart := 0
	for position := 0; position+wordBytes <= len(target); {
		word := loadWord(target, position)
		source := min(int(e.offsets[hashWord(word, bitCount)]), len(base)-wordBytes)
		if loadWord(base, source) != word {
			// The stride grows within a long literal.
			position += min(minProbeStride+(position-literalStart)/64*4, maxProbeStride)
			continue
		}
		for position > literalStart && source > 0 && target[position-1] == base[source-1] {
			position, source = position-1, source-1
		}
		length := countCommonPrefix(base[source:], target[position:])
		buffer = binary.AppendUvarint(appendLiteral(buffer, target[literalStart:position]), uint64(length))
		buffer = binary.AppendUvarint(buffer, uint64(minOffset+source))
		position += length
		literalStart = position
	}
	if literalStart < len(target) {
		buffer = append(appendLiteral(buffer, target[literalStart:]), 0)
	}
	return buffer
}

func appendLiteral(buffer, literal []byte) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(literal))), literal...)
}

func countCommonPrefix(a, b []byte) int {
	const blockBytes = 64
	length, limit := 0, min(len(a), len(b))
	for length+blockBytes <= limit && [blockBytes]byte(a[length:]) == [blockBytes]byte(b[length:]) {
		length += blockBytes
	}
	for ; length+wordBytes <= limit; length += wordBytes {
		if difference := loadWord(a, length) ^ loadWord(b, length); difference != 0 {
			return length + bits.TrailingZeros64(difference)/8
		}
	}
	for length < limit && a[length] == b[length] {
		length++
	}
	return length
}

// instruction is a literal followed by a range of the base.
type instruction struct {
	literal            []byte
	offset, rangeBytes int64
}

// cutInstruction returns the first instruction of delta, and the rest of delta.
func cutInstruction(delta []byte) (first instruction, rest []byte, err error) {
	readInteger := func() int64 {
		value, length := binary.Uvarint(delta)
		if length <= 0 || value > math.MaxUint32 {
			err = ErrMalformed
			return 0
		}
		delta = delta[length:]
		return int64(value)
	}
	literalBytes := readInteger()
	if literalBytes > int64(len(delta)) {
		return first, nil, ErrMalformed
	}
	first.literal, delta = delta[:literalBytes], delta[literalBytes:]
	if first.rangeBytes = readInteger(); first.rangeBytes > 0 {
		first.offset = readInteger()
	}
	return first, delta, err
}

// FindSuffix returns the literal with which the target of delta ends, or nil.
func FindSuffix(delta []byte) (suffix []byte) {
	for len(delta) > 0 {
		next, rest, err := cutInstruction(delta)
		if suffix, delta = next.literal, rest; err != nil {
			return nil
		} else if next.rangeBytes > 0 {
			suffix = nil
		}
	}
	return suffix
}

// AppendTarget appends the target that delta encodes, which must have exactly targetBytes. The caller has only the
// part of the base that starts at minOffset.
func AppendTarget(buffer, basePart []byte, minOffset int, delta []byte, targetBytes int) ([]byte, error) {
	end := len(buffer) + targetBytes
	for len(delta) > 0 {
		next, rest, err := cutInstruction(delta)
		var copied []byte
		if start := next.offset - int64(minOffset); start >= 0 && start+next.rangeBytes <= int64(len(basePart)) {
			copied = basePart[start:][:next.rangeBytes]
		}
		if err != nil || int64(len(copied)) != next.rangeBytes || len(buffer)+len(next.literal)+len(copied) > end {
			return nil, ErrMalformed
		}
		buffer, delta = append(append(buffer, next.literal...), copied...), rest
	}
	if len(buffer) != end {
		return nil, ErrMalformed
	}
	return buffer, nil
}
