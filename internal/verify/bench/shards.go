package bench

import (
	"iter"
	"math/rand/v2"

	"github.com/google/uuid"

	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/verify/workload"
)

const (
	// Bounds of one transaction of groupByShard, and of all that it holds back.
	groupKeyCount    = 100
	groupBytes       = 1 << 20
	maxHeldBackBytes = 256 << 20
)

// shardSet is indexed by shard.
type shardSet []bool

func newShardSet(shardCount int, shards []int) shardSet {
	set := make(shardSet, shardCount)
	for _, shard := range shards {
		set[shard] = true
	}
	return set
}

// listTouchedShards returns the members of s that hold a key or the status key of transaction.
func (s shardSet) listTouchedShards(transaction *workload.Transaction, id uuid.UUID) (shards []int) {
	addShard := func(shard int) {
		if s[shard] {
			shards = append(shards, shard)
		}
	}
	for index := range transaction.Reads {
		addShard(record.GetKeyShard(transaction.Reads[index].Key, len(s)))
	}
	for index := range transaction.Conditions {
		addShard(record.GetKeyShard(transaction.Conditions[index].Key, len(s)))
	}
	for index := range transaction.Writes {
		addShard(record.GetKeyShard(transaction.Writes[index].Key, len(s)))
	}
	if id != uuid.Nil {
		addShard(record.ConvertUUID(id).GetShard(len(s)))
	}
	return shards
}

// groupByShard yields the reads or writes of a read-back or preload as transactions of one shard each.
// Among thousands of shards, a batch of arbitrary keys would cost one request per key.
func groupByShard(transactions iter.Seq[*workload.Transaction], shardCount, readBytes int) iter.Seq[*workload.Transaction] {
	return func(yield func(*workload.Transaction) bool) {
		groups, byteCounts, shouldContinue := make([]workload.Transaction, shardCount), make([]int, shardCount), true
		byteLimit := min(groupBytes, maxHeldBackBytes/shardCount)
		flushGroup := func(shard int) {
			if group := groups[shard]; group.Kind != 0 {
				shouldContinue = shouldContinue && yield(&group)
			}
			groups[shard], byteCounts[shard] = workload.Transaction{}, 0
		}
		countElement := func(shard int, kind workload.Kind, byteCount int) {
			group := &groups[shard]
			if group.Kind, byteCounts[shard] = kind, byteCounts[shard]+byteCount; len(group.Reads)+len(group.Writes) == groupKeyCount || byteCounts[shard] >= byteLimit {
				flushGroup(shard)
			}
		}
		for transaction := range transactions {
			for _, read := range transaction.Reads {
				shard := record.GetKeyShard(read.Key, shardCount)
				groups[shard].Reads = append(groups[shard].Reads, read)
				countElement(shard, workload.Read, readBytes)
			}
			for _, write := range transaction.Writes {
				shard := record.GetKeyShard(write.Key, shardCount)
				groups[shard].Writes = append(groups[shard].Writes, write)
				countElement(shard, workload.Commit, write.EstimateBytes())
			}
			if !shouldContinue {
				return
			}
		}
		// A random order keeps the processes from meeting on one shard.
		for _, shard := range rand.Perm(shardCount) {
			flushGroup(shard)
		}
	}
}
