package raftlog

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
)

// All fixed-width integers are little-endian. Both headers end with a CRC32C of their other bytes.
//
//	segment header: magic(4) version(4) number(8) salt(8) previousLength(8) checksum(4)
//	frame header:   salt(8) offset(8) syncedLength(8) payloadLength(8) payloadChecksum(4) checksum(4)
const (
	segmentMagic       = "JWAL"
	formatVersion      = 1
	segmentHeaderBytes = 36
	frameHeaderBytes   = 40
	checksumBytes      = 4
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

type segmentHeader struct {
	number uint64
	salt   uint64
	// previousLength is the length of the valid prefix of segment number-1.
	previousLength int64
}

func (h segmentHeader) encodeHeader() []byte {
	buffer := binary.LittleEndian.AppendUint32([]byte(segmentMagic), formatVersion)
	buffer = binary.LittleEndian.AppendUint64(buffer, h.number)
	buffer = binary.LittleEndian.AppendUint64(buffer, h.salt)
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(h.previousLength))
	return appendChecksum(buffer)
}

func decodeSegmentHeader(data []byte) (segmentHeader, error) {
	if len(data) < segmentHeaderBytes || string(data[:4]) != segmentMagic || !hasValidChecksum(data[:segmentHeaderBytes]) {
		return segmentHeader{}, fmt.Errorf("%w: invalid segment header", ErrCorrupt)
	}
	if version := binary.LittleEndian.Uint32(data[4:]); version != formatVersion {
		return segmentHeader{}, fmt.Errorf("%w: version %d, supported version %d", ErrUnsupportedFormat, version, formatVersion)
	}
	return segmentHeader{
		number:         binary.LittleEndian.Uint64(data[8:]),
		salt:           binary.LittleEndian.Uint64(data[16:]),
		previousLength: int64(binary.LittleEndian.Uint64(data[24:])),
	}, nil
}

type frameHeader struct {
	// syncedLength is the length of the prefix of the segment that was durable before this frame was written.
	syncedLength    int64
	payloadLength   uint64
	payloadChecksum uint32
}

// sealFrame fills in the first frameHeaderBytes of frame, which precede its payload.
func sealFrame(frame []byte, salt uint64, offset, syncedLength int64) {
	payload := frame[frameHeaderBytes:]
	header := binary.LittleEndian.AppendUint64(frame[:0], salt)
	header = binary.LittleEndian.AppendUint64(header, uint64(offset))
	header = binary.LittleEndian.AppendUint64(header, uint64(syncedLength))
	header = binary.LittleEndian.AppendUint64(header, uint64(len(payload)))
	header = binary.LittleEndian.AppendUint32(header, crc32.Checksum(payload, castagnoli))
	appendChecksum(header)
}

// decodeFrameHeader reports whether data starts with a frame that belongs at offset in the segment with this salt.
func decodeFrameHeader(data []byte, salt uint64, offset int64) (frameHeader, bool) {
	if len(data) < frameHeaderBytes ||
		binary.LittleEndian.Uint64(data) != salt ||
		binary.LittleEndian.Uint64(data[8:]) != uint64(offset) ||
		!hasValidChecksum(data[:frameHeaderBytes]) {
		return frameHeader{}, false
	}
	return frameHeader{
		syncedLength:    int64(binary.LittleEndian.Uint64(data[16:])),
		payloadLength:   binary.LittleEndian.Uint64(data[24:]),
		payloadChecksum: binary.LittleEndian.Uint32(data[32:]),
	}, true
}

func appendChecksum(data []byte) []byte {
	return binary.LittleEndian.AppendUint32(data, crc32.Checksum(data, castagnoli))
}

func hasValidChecksum(data []byte) bool {
	bodyLength := len(data) - checksumBytes
	return binary.LittleEndian.Uint32(data[bodyLength:]) == crc32.Checksum(data[:bodyLength], castagnoli)
}
