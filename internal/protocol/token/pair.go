package token

import (
	"encoding/binary"

	"jubilee.example/jubilee/internal/base/continuity"
	"jubilee.example/jubilee/internal/protocol/hlc"
)

// The first evidence byte of a token whose evidence consists of varints. Otherwise that is the high byte of TableVersion.
const (
	pairMarker     = 0xff // Two positions follow.
	expiringMarker = 0xfe // The ID of a key and one position follow.
)

// FormatWithEvidencePair is FormatWithEvidence with the position of second in addition, in the same size.
// It omits second if the varints of both positions exceed evidenceBytes.
func (c *Codec) FormatWithEvidencePair(timestamp hlc.Timestamp, first SignedEvidence, second continuity.Evidence) string {
	first.TableVersion = max(first.TableVersion, second.TableVersion)
	if payload, fits := encodePair(timestamp, first.Evidence, second); fits {
		return c.signPayload(payload, first.Key)
	}
	return c.FormatWithEvidence(timestamp, first)
}

// CanFormatPair reports whether FormatWithEvidencePair includes second.
func CanFormatPair(first, second continuity.Evidence) bool {
	_, fits := encodePair(0, first, second)
	return fits
}

func encodePair(timestamp hlc.Timestamp, first, second continuity.Evidence) (_ []byte, fits bool) {
	payload := binary.AppendUvarint(append(newPayload(2, timestamp), pairMarker), max(first.TableVersion, second.TableVersion))
	return padPayload(appendPosition(appendPosition(payload, first), second))
}

// FormatWithExpiringEvidence returns a token under the current key, whose evidence Parse ignores once e.Key is retired. e.Key must not be zero.
// If the varints exceed evidenceBytes, it signs with e.Key instead.
func (c *Codec) FormatWithExpiringEvidence(timestamp hlc.Timestamp, e SignedEvidence) string {
	payload := binary.BigEndian.AppendUint32(append(newPayload(2, timestamp), expiringMarker), e.Key.signer.id)
	if payload, fits := padPayload(appendPosition(binary.AppendUvarint(payload, e.TableVersion), e.Evidence)); fits {
		return c.signPayload(payload, Key{})
	}
	return c.FormatWithEvidence(timestamp, e)
}

func padPayload(payload []byte) (_ []byte, fits bool) {
	paddingBytes := headerBytes + evidenceBytes - len(payload)
	return append(payload, make([]byte, max(paddingBytes, 0))...), paddingBytes >= 0
}

func appendPosition(payload []byte, e continuity.Evidence) []byte {
	shardAndFlag := uint64(e.Shard) << 1
	if e.IsDeferred {
		shardAndFlag |= 1
	}
	for _, value := range [...]uint64{shardAndFlag, e.HistoryID, e.Generation - e.HistoryID, e.Term - e.HistoryID, e.CommitIndex} {
		payload = binary.AppendUvarint(payload, value)
	}
	return binary.BigEndian.AppendUint32(payload, e.LeaderID)
}

// appendDecodedEvidence appends one element for each position in encoded, which key has authenticated.
func (c *Codec) appendDecodedEvidence(evidence []SignedEvidence, encoded []byte, key Key) []SignedEvidence {
	positionCount := 2
	switch encoded[0] {
	case pairMarker:
		encoded = encoded[1:]
	case expiringMarker:
		keyID := binary.BigEndian.Uint32(encoded[1:])
		originalKey, isFound := c.findKey(func(s *signer) bool { return s.id == keyID })
		if !isFound {
			return evidence
		}
		positionCount, key, encoded = 1, originalKey, encoded[5:]
	default:
		return append(evidence, SignedEvidence{decodeEvidence(encoded), key})
	}
	readVarint := func() uint64 {
		value, byteCount := binary.Uvarint(encoded)
		encoded = encoded[byteCount:]
		return value
	}
	e := continuity.Evidence{TableVersion: readVarint()}
	for range positionCount {
		shardAndFlag := readVarint()
		e.Shard, e.IsDeferred, e.HistoryID = uint32(shardAndFlag>>1), shardAndFlag&1 != 0, readVarint()
		e.Generation, e.Term, e.CommitIndex = e.HistoryID+readVarint(), e.HistoryID+readVarint(), readVarint()
		e.LeaderID, encoded = binary.BigEndian.Uint32(encoded), encoded[4:]
		evidence = append(evidence, SignedEvidence{e, key})
	}
	return evidence
}
