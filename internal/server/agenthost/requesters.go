package agenthost

import (
	"sync"
	"time"
)

// A partition of a requesterTable starts a new generation after this time or number of requests.
// The reply to a request that is two generations old is dropped, and the agent retransmits.
const (
	requesterGenerationDuration = 5 * time.Second
	maxRequestersPerGeneration  = 1 << 14
)

// requesterTable maps the ID of each recent request that left the Host to the shard that sent it,
// since a reply names only the shard that answered.
type requesterTable struct {
	partitions [16]struct {
		mutex             sync.Mutex
		current, previous map[uint64]int32
		rotateAt          time.Duration
	}
}

func (t *requesterTable) addRequester(requestID uint64, shard int, elapsed time.Duration) {
	partition := &t.partitions[requestID%uint64(len(t.partitions))]
	partition.mutex.Lock()
	defer partition.mutex.Unlock()
	if elapsed >= partition.rotateAt || len(partition.current) >= maxRequestersPerGeneration {
		partition.current, partition.previous = map[uint64]int32{}, partition.current
		partition.rotateAt = elapsed + requesterGenerationDuration
	}
	partition.current[requestID] = int32(shard)
}

// findRequester keeps the entry, because IN_PROGRESS and NOT_OWNER may precede the final reply.
func (t *requesterTable) findRequester(requestID uint64) (int, bool) {
	partition := &t.partitions[requestID%uint64(len(t.partitions))]
	partition.mutex.Lock()
	defer partition.mutex.Unlock()
	shard, ok := partition.current[requestID]
	if !ok {
		shard, ok = partition.previous[requestID]
	}
	return int(shard), ok
}
