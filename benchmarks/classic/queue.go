package classic

import (
	"context"
	"sync"
)

// retryQueues lets one commit per contended key retry, and queues the others in order of arrival.
// Without it, all of them read a free key at once, and all but one CAS fail after replication.
// A commit is in at most one queue, so there is no deadlock, and at most one queue per commit exists.
type retryQueues struct {
	mutex  sync.Mutex
	queues map[string]*retryQueue
}

type retryQueue struct {
	key string
	// permit is full while a commit retries. memberCount includes that commit.
	permit      chan struct{}
	memberCount int
}

// findContendedKey returns the element of keys with the longest queue, or nil if none has one.
func (r *retryQueues) findContendedKey(keys []*keyState) (contended *keyState) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	longest := 0
	for _, k := range keys {
		if queue := r.queues[k.key]; queue != nil && queue.memberCount > longest {
			contended, longest = k, queue.memberCount
		}
	}
	return contended
}

// acquirePermit waits until the caller is first in the queue of key.
func (r *retryQueues) acquirePermit(ctx context.Context, key string) (*retryQueue, error) {
	r.mutex.Lock()
	queue := r.queues[key]
	if queue == nil {
		queue = &retryQueue{key: key, permit: make(chan struct{}, 1)}
		r.queues[key] = queue
	}
	queue.memberCount++
	r.mutex.Unlock()
	select {
	case queue.permit <- struct{}{}:
		return queue, nil
	case <-ctx.Done():
		r.removeMember(queue)
		return nil, ctx.Err()
	}
}

// releasePermit does nothing if queue is nil.
func (r *retryQueues) releasePermit(queue *retryQueue) {
	if queue != nil {
		<-queue.permit
		r.removeMember(queue)
	}
}

func (r *retryQueues) removeMember(queue *retryQueue) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if queue.memberCount--; queue.memberCount == 0 {
		delete(r.queues, queue.key)
	}
}

// hasSuccessor reports whether another commit waits for the permit of queue.
func (r *retryQueues) hasSuccessor(queue *retryQueue) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return queue.memberCount > 1
}
