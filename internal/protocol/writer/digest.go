package writer

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"slices"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"

	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
)

const (
	// digestFormatVersion begins the hashed encoding. Status records store the digest, so a change
	// of the encoding makes retries across an upgrade fail with ErrIDReused.
	digestFormatVersion = 1
	digestBytes         = record.DigestHashBytes
	conditionTag        = 0x80
)

// matchesDigest reports whether stored is the digest of this request. The encoding is unambiguous, so an equal hash
// in any order of the keys implies equal requests.
func (c *Commit) matchesDigest(stored []byte) bool {
	storedHash, shardCount := record.SplitDigest(stored, c.writer.config.ShardCount)
	return bytes.Equal(storedHash, c.plan.digest) || bytes.Equal(storedHash, c.plan.computeDigest(c.afterIDs, shardCount))
}

// computeDigest hashes the request with its keys ordered by their shard among shardCount, and then by name. A new digest has
// shardCount 1. Releases up to wire version 3 stored digests with the shard count of their cluster.
func (p *plan) computeDigest(afterIDs []record.ID, shardCount int) []byte {
	keys := make([]*message.KeyPrepare, 0, 32)
	for index := range p.parts {
		keys = append(keys, p.parts[index].keys...)
	}
	slices.SortFunc(keys, func(a, b *message.KeyPrepare) int { return strings.Compare(a.Key, b.Key) })
	if shardCount > 1 {
		slices.SortStableFunc(keys, func(a, b *message.KeyPrepare) int {
			return cmp.Compare(record.GetKeyShard(a.Key, shardCount), record.GetKeyShard(b.Key, shardCount))
		})
	}
	h := requestHasher{sha256.New(), make([]byte, 0, 128)}
	h.digest.Write(binary.AppendUvarint(append(h.buffer, digestFormatVersion), uint64(len(afterIDs))))
	for _, id := range afterIDs {
		h.digest.Write(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(h.buffer, id.High), id.Low))
	}
	for _, key := range keys {
		h.hashKey(key)
	}
	return h.digest.Sum(nil)[:digestBytes]
}

type requestHasher struct {
	digest hash.Hash
	// buffer is empty. Its capacity serves the encoding of everything but values.
	buffer []byte
}

func (h *requestHasher) hashKey(key *message.KeyPrepare) {
	for _, condition := range key.Conditions {
		// No kind of condition has both a counter and a version.
		h.hashElement(conditionTag|byte(condition.Kind), key.Key, condition.Name, condition.Value, uint64(condition.Counter)|condition.Version)
		if condition.Kind == record.Condition_COUNTER_IN_RANGE {
			h.digest.Write(binary.BigEndian.AppendUint64(h.buffer, uint64(condition.MaxCounter)))
		}
	}
	for _, operation := range key.Operations {
		h.hashElement(byte(operation.Kind), key.Key, operation.Name, operation.Value, uint64(operation.Delta))
	}
}

// hashElement adds an unambiguous encoding of its arguments to the digest.
func (h *requestHasher) hashElement(tag byte, key, name string, value []byte, number uint64) {
	header := binary.BigEndian.AppendUint64(append(h.buffer, tag), number)
	header = append(binary.AppendUvarint(header, uint64(len(key))), key...)
	header = append(binary.AppendUvarint(header, uint64(len(name))), name...)
	header = binary.AppendUvarint(header, uint64(len(value)))
	h.digest.Write(header)
	h.digest.Write(value)
	h.buffer = header[:0]
}

// getElementBytes returns the size of the encoding of hashElement.
func getElementBytes(key, name string, value []byte) int {
	return 1 + 8 + protowire.SizeBytes(len(key)) + protowire.SizeBytes(len(name)) + protowire.SizeBytes(len(value))
}
