package engine

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"github.com/golang/snappy"

	"jubilee.example/jubilee/kv"
)

// A table file is a sequence of blocks, followed by an index. A block is its payload, a codec and a checksum.
// The payload is a sequence of records in ascending order of key, each after its length as an unsigned varint.
const (
	codecNone = iota
	codecSnappy

	checksumBytes = 4
	// targetBlockBytes bounds the payload of a block with more than one record.
	targetBlockBytes = 4 << 10
	maxPayloadBytes  = kv.MaxValueBytes + kv.MaxKeyBytes + targetBlockBytes
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)

	errChecksumMismatch = errors.New("checksum mismatch")
	errMalformedBlock   = errors.New("malformed block")
)

// getChecksumSeed makes intact data fail its check in another file or at another offset.
func getChecksumSeed(fileNumber uint64, offset int64) uint32 {
	return uint32(fileNumber)*clockStride + uint32(offset)
}

// appendChecksum appends the checksum of buffer[start:].
func appendChecksum(buffer []byte, start int, seed uint32) []byte {
	return binary.LittleEndian.AppendUint32(buffer, crc32.Update(seed, castagnoli, buffer[start:]))
}

// verifyChecksum returns data without the checksum at its end. The result is not empty.
func verifyChecksum(data []byte, seed uint32) ([]byte, error) {
	length := len(data) - checksumBytes
	if length <= 0 || binary.LittleEndian.Uint32(data[length:]) != crc32.Update(seed, castagnoli, data[:length]) {
		return nil, errChecksumMismatch
	}
	return data[:length], nil
}

// decodeBlock returns the payload of block, which aliases block or *scratch.
func decodeBlock(block []byte, seed uint32, scratch *[]byte) ([]byte, error) {
	block, err := verifyChecksum(block, seed)
	if err != nil {
		return nil, err
	}
	switch payload, codec := block[:len(block)-1], block[len(block)-1]; codec {
	case codecNone:
		return payload, nil
	case codecSnappy:
		if length, err := snappy.DecodedLen(payload); err != nil || length > maxPayloadBytes {
			return nil, errMalformedBlock
		}
		*scratch, err = snappy.Decode((*scratch)[:cap(*scratch)], payload)
		return *scratch, err
	default:
		return nil, fmt.Errorf("%w: codec %d is unknown", errMalformedBlock, codec)
	}
}

// cutRecord returns the first record of payload, and the rest of payload.
func cutRecord(payload []byte) (record Record, rest []byte, err error) {
	const fixedBytes = keyLengthBytes + versionBytes
	length, offset := binary.Uvarint(payload)
	if offset <= 0 || length <= fixedBytes || length > uint64(len(payload)-offset) {
		return nil, nil, errMalformedBlock
	}
	record, rest = payload[offset:][:length], payload[offset:][length:]
	if keyLength := record.getKeyLength(); keyLength == 0 || record.IsPatch() || keyLength > len(record)-fixedBytes {
		return nil, nil, errMalformedBlock
	}
	return record, rest, nil
}

// findRecord returns the record of key in payload, or nil.
func findRecord(payload []byte, key string) (record Record, err error) {
	for len(payload) > 0 {
		if record, payload, err = cutRecord(payload); err != nil || record.GetKey() == key {
			return record, err
		}
	}
	return nil, nil
}
