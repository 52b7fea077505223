package bench

import (
	"context"
	"sync"

	"github.com/google/uuid"

	"jubilee.example/jubilee/internal/base/wait"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/verify/history"
	"jubilee.example/jubilee/internal/verify/workload"
)

const (
	maxRepeatedWrites = 100
	// maxQueuedWrites bounds the queue of one shard in a long outage. Further writes are not repeated.
	maxQueuedWrites = 100_000
)

// repeater applies the writes of failed deletions, so that live data does not grow during a fault.
// Each shard has its own queue and one commit in progress, so an unreachable shard delays only its
// own keys. These commits are checked but not counted. It is safe for concurrent use.
type repeater struct {
	// ctx bounds all commits.
	ctx        context.Context
	runner     *runner
	shardCount int
	group      sync.WaitGroup

	mutex sync.Mutex
	// queues has an entry for each shard with a running drainQueue.
	queues map[int][]workload.Write
}

func newRepeater(ctx context.Context, r *runner, shardCount int) *repeater {
	return &repeater{ctx: ctx, runner: r, shardCount: shardCount, queues: map[int][]workload.Write{}}
}

func (p *repeater) enqueueWrites(writes []workload.Write) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, write := range writes {
		shard := record.GetKeyShard(write.Key, p.shardCount)
		queue, isRunning := p.queues[shard]
		if len(queue) < maxQueuedWrites {
			p.queues[shard] = append(queue, write)
		}
		if !isRunning {
			p.group.Go(func() { p.drainQueue(shard) })
		}
	}
}

// takeWrites removes the first writes of the queue of shard, or the queue itself if it is empty.
func (p *repeater) takeWrites(shard int) []workload.Write {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	queue := p.queues[shard]
	count := min(len(queue), maxRepeatedWrites)
	if p.queues[shard] = queue[count:]; count == 0 {
		delete(p.queues, shard)
	}
	return queue[:count:count]
}

func (p *repeater) drainQueue(shard int) {
	for writes := p.takeWrites(shard); len(writes) > 0; writes = p.takeWrites(shard) {
		for !p.commitWrites(writes) {
			if wait.ForDuration(p.ctx, settleRetryInterval) != nil {
				return
			}
		}
	}
}

func (p *repeater) commitWrites(writes []workload.Write) bool {
	ctx, cancel := context.WithTimeout(p.ctx, p.runner.options.Timeout)
	defer cancel()
	transaction := &workload.Transaction{Kind: workload.Commit, Writes: writes}
	current := p.runner.newLibraryCaller()
	current.isWriteAhead = p.runner.options.Distribution != nil
	return current.commit(ctx, uuid.Nil, transaction).outcome == history.OutcomeOK
}
