package token

import (
	"bytes"
	"crypto/hmac"
	"encoding/base64"
	"encoding/binary"
	"slices"
	"strings"

	"jubilee.example/jubilee/internal/protocol/record"
)

// The first evidence byte of an element that names one unknown commit. Its timestamp is 0.
const (
	unknownCommitMarker = 0xfd
	// callerSignedMarker means that the result of GetCallerKey has signed the element.
	callerSignedMarker = 0xfc
)

const (
	// absentShard is at the offset of Evidence.Shard, so 0.4.0 and 0.5.0 accept the element, and ignore its evidence.
	absentShard = deferredFlag - 1
	// minEvidenceElementCount is the number of elements that unknown commits cannot take from the evidence.
	minEvidenceElementCount = 4
)

// OmittedID replaces the unknown commits that a token cannot name. It has expired in every cluster, so a commit after it fails.
var OmittedID = record.NewID(0, 0, 0)

// unsignedOmission is the element of OmittedID from a caller without a key. It needs no MAC: it fails only the commit that presents it.
var unsignedOmission = append(newUnknownCommitPayload(callerSignedMarker, OmittedID), make([]byte, macBytes)...)

// GetEvidenceElementLimit returns the number of elements that a token with unknownCount unknown commits has for its evidence.
func GetEvidenceElementLimit(unknownCount int) int {
	return max(MaxElementCount-unknownCount, minEvidenceElementCount)
}

// AppendUnknownCommits adds one element for each of ids to text, which has at most GetEvidenceElementLimit elements.
// If they would exceed MaxElementCount, the last has OmittedID.
func (c *Codec) AppendUnknownCommits(text string, ids []record.ID) string {
	if freeCount := MaxElementCount - 1 - strings.Count(text, ElementSeparator); len(ids) > freeCount {
		ids = append(slices.Clone(ids[:freeCount-1]), OmittedID)
	}
	for _, id := range ids {
		text += ElementSeparator + c.signPayload(newUnknownCommitPayload(unknownCommitMarker, id), Key{})
	}
	return text
}

// GetCallerKey returns the HMAC key with which a caller of the API adds a commit whose reply it has not received to its token.
// It signs nothing else, and so permits only what Settle does.
func (c *Codec) GetCallerKey() []byte { return (*c.signers.Load())[0].callerKey }

// IsUnknownCommitElement reports whether element names an unknown commit. It does not verify element.
func IsUnknownCommitElement(element string) bool {
	decoded, err := base64.RawURLEncoding.DecodeString(element)
	return err == nil && isUnknownCommit(decoded)
}

func newUnknownCommitPayload(marker byte, id record.ID) []byte {
	payload := newPayload(2, 0)
	for _, word := range [...]uint64{uint64(marker) << 56, absentShard << 32, 0, 0, id.High, id.Low} {
		payload = binary.BigEndian.AppendUint64(payload, word)
	}
	return payload
}

func isUnknownCommit(decoded []byte) bool {
	return len(decoded) == maxTokenBytes && (decoded[headerBytes] == unknownCommitMarker || decoded[headerBytes] == callerSignedMarker)
}

// verifyUnknownCommit returns the ID in decoded, for which isUnknownCommit is true.
func (c *Codec) verifyUnknownCommit(decoded []byte) (record.ID, error) {
	const idOffset = headerBytes + evidenceBytes - 16
	id := record.ID{High: binary.BigEndian.Uint64(decoded[idOffset:]), Low: binary.BigEndian.Uint64(decoded[idOffset+8:])}
	marker := decoded[headerBytes]
	isSignedBy := func(s *signer) bool {
		if marker == callerSignedMarker {
			s = s.caller
		}
		return hmac.Equal(s.appendMAC(newUnknownCommitPayload(marker, id)), decoded)
	}
	if bytes.Equal(decoded, unsignedOmission) {
		return id, nil
	}
	if _, isFound := c.findKey(isSignedBy); !isFound || !id.IsValid() {
		return record.ID{}, errNotAuthentic
	}
	return id, nil
}
