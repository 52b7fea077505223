package backup

import (
	"math"

	"jubilee.example/jubilee/internal/protocol/record"
)

const (
	// sampledKeyCount is the number of a file's first keys whose order is examined.
	sampledKeyCount = 512
	// maxTestedShardCount also covers its multiples and those of the lower counts, since a shard is a hash modulo the count.
	maxTestedShardCount = 4096
	// minEvidenceBits bounds the probability that keys in an unrelated order match one shard count.
	minEvidenceBits = 32
)

// hasShardOrder reports whether keys are in the order of an export, which consists of pages of ascending keys of one shard.
func hasShardOrder(keys []string) bool {
	for shardCount := 2; shardCount <= maxTestedShardCount; shardCount++ {
		// After matchCount matches, evidenceBits is -log2 of binomial(len(keys)-1, matchCount) / shardCount^matchCount.
		evidenceBits, matchCount, previousShard := 0.0, 0, -1
		for index, key := range keys {
			shard := record.GetKeyShard(key, shardCount)
			if shard == previousShard && keys[index-1] < key {
				matchCount++
				evidenceBits += math.Log2(float64(shardCount*matchCount) / float64(len(keys)-matchCount))
			}
			previousShard = shard
		}
		if evidenceBits >= minEvidenceBits {
			return true
		}
	}
	return false
}
