package token

import (
	"encoding/binary"

	"jubilee.example/jubilee/internal/protocol/continuity"
	"jubilee.example/jubilee/internal/protocol/hlc"
)

// pairMarker is the first evidence byte of a token with two positions. Otherwise that is the high byte of TableVersion.
const pairMarker = 0xff

// FormatWithEvidencePair is FormatWithEvidence with the position of second in addition, in the same size.
// It omits second if the varints of both positions exceed evidenceBytes.
func (c *Codec) FormatWithEvidencePair(timestamp hlc.Timestamp, first SignedEvidence, second continuity.Evidence) string {
	first.TableVersion = max(first.TableVersion, second.TableVersion)
	payload := binary.AppendUvarint(append(newPayload(2, timestamp), pairMarker), first.TableVersion)
	payload = appendPosition(appendPosition(payload, first.Evidence), second)
	paddingBytes := headerBytes + evidenceBytes - len(payload)
	if paddingBytes < 0 {
		return c.FormatWithEvidence(timestamp, first)
	}
	return c.signPayload(append(payload, make([]byte, paddingBytes)...), first.Key)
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
func appendDecodedEvidence(evidence []SignedEvidence, encoded []byte, key Key) []SignedEvidence {
	if encoded[0] != pairMarker {
		return append(evidence, SignedEvidence{decodeEvidence(encoded), key})
	}
	encoded = encoded[1:]
	readVarint := func() uint64 {
		value, byteCount := binary.Uvarint(encoded)
		encoded = encoded[byteCount:]
		return value
	}
	e := continuity.Evidence{TableVersion: readVarint()}
	for range 2 {
		shardAndFlag := readVarint()
		e.Shard, e.IsDeferred, e.HistoryID = uint32(shardAndFlag>>1), shardAndFlag&1 != 0, readVarint()
		e.Generation, e.Term, e.CommitIndex = e.HistoryID+readVarint(), e.HistoryID+readVarint(), readVarint()
		e.LeaderID, encoded = binary.BigEndian.Uint32(encoded), encoded[4:]
		evidence = append(evidence, SignedEvidence{e, key})
	}
	return evidence
}
