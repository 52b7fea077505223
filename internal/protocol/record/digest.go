package record

import (
	"encoding/binary"
	"slices"
)

// DigestHashBytes is the size of the hash of a request. In a restored digest, 2 bytes follow it: the big-endian shard
// count of the cluster that committed the request, on which the hashes of releases up to wire version 3 depend (S9).
const DigestHashBytes = 16

// AddDigestShardCount returns the restored form of a digest from a cluster of shardCount shards.
func AddDigestShardCount(digest []byte, shardCount int) []byte {
	if len(digest) != DigestHashBytes { // It has been restored before, or is the empty one of a closure.
		return digest
	}
	return binary.BigEndian.AppendUint16(slices.Clip(digest), uint16(shardCount))
}

// SplitDigest returns the hash in digest and the shard count of its cluster, which is localShardCount unless it was restored.
func SplitDigest(digest []byte, localShardCount int) (hash []byte, shardCount int) {
	if len(digest) != DigestHashBytes+2 {
		return digest, localShardCount
	}
	return digest[:DigestHashBytes], int(binary.BigEndian.Uint16(digest[DigestHashBytes:]))
}
