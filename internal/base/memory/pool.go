// Package memory bounds the bytes of all work in progress in one process. journal/memory-pool.md has the measurements.
package memory

import "sync/atomic"

// Class is a kind of work. Its owner decides what happens at the limit: it waits, refuses or drops.
type Class int

// The classes.
const (
	// SmallRequests and LargeRequests are the messages that agents have queued or in progress.
	SmallRequests Class = iota
	LargeRequests
	// WaitingPrepares are the large ones that have not reached an agent yet.
	WaitingPrepares
	// Loads are the large items that agents have loaded, and cannot evict yet.
	Loads
	// StoreRequests are the large batches in progress in the store. At the limit, large Prepares wait.
	StoreRequests
	// UnsyncedEntries wait for the disk, and ReceivedFrames for the replicas.
	UnsyncedEntries
	ReceivedFrames
	// LargeMessages wait to be encoded, and QueuedFrames for their sockets.
	LargeMessages
	QueuedFrames
	// MediumUploads and LargeUploads are the buffers of frames that have not arrived completely. At the limit, a client waits in its socket.
	MediumUploads
	LargeUploads
	// FeedPages are the segments that agents have read, or are about to read, for consumers. At the limit, further pages wait.
	FeedPages
	// CommittedEntries wait for an applier, for a flush beyond their table's share, or for a follower. At the limit, their shards take no appends.
	CommittedEntries
	classCount
)

// share has the part of the process's memory budget that a class always gets, and the most that it can get, as divisors.
type share struct{ minDivisor, maxDivisor, ceilingBytes int64 }

var shares = [classCount]share{
	SmallRequests:    {32, 32, 256 << 20},
	LargeRequests:    {32, 32, 256 << 20},
	WaitingPrepares:  {16, 16, 256 << 20},
	Loads:            {64, 9, 1 << 40},
	StoreRequests:    {32, 32, 128 << 20},
	UnsyncedEntries:  {32, 12, 128 << 20},
	ReceivedFrames:   {32, 8, 256 << 20},
	LargeMessages:    {64, 8, 512 << 20},
	QueuedFrames:     {64, 4, 256 << 20},
	MediumUploads:    {64, 16, 256 << 20},
	LargeUploads:     {64, 12, 512 << 20},
	FeedPages:        {64, 16, 256 << 20},
	CommittedEntries: {64, 8, 1 << 40},
}

const (
	// sharedDivisor gives the part of the budget from which the classes borrow beyond their minimums.
	sharedDivisor = 8
	// connectionDivisor gives the part of the budget that the connections of clients may take.
	connectionDivisor = 2
	// minQuotaBytes keeps a process with little memory busy.
	minQuotaBytes = 8 << 20
)

// Pool has a Quota for each Class. Its methods are safe for concurrent use.
type Pool struct {
	budgetBytes   int64
	sharedBytes   int64
	borrowedBytes atomic.Int64
	quotas        [classCount]Quota
	connections   Quota
}

// NewPool returns the Pool of a process with a memory budget of budgetBytes.
func NewPool(budgetBytes int64) *Pool {
	p := &Pool{budgetBytes: budgetBytes, sharedBytes: budgetBytes / sharedDivisor}
	p.connections.pool, p.connections.maxBytes = p, budgetBytes/connectionDivisor
	for class, s := range shares {
		q := &p.quotas[class]
		q.pool, q.maxBytes = p, min(budgetBytes/s.maxDivisor, s.ceilingBytes)
		q.minBytes = min(budgetBytes/s.minDivisor, q.maxBytes)
		if Class(class) != Loads { // One item may always be loaded.
			q.minBytes, q.maxBytes = max(q.minBytes, minQuotaBytes), max(q.maxBytes, minQuotaBytes)
		}
	}
	return p
}

// FixLimit makes limitBytes the minimum and the maximum of class, and returns p. It must precede any use of p.
func (p *Pool) FixLimit(class Class, limitBytes int64) *Pool {
	p.quotas[class].minBytes, p.quotas[class].maxBytes = limitBytes, limitBytes
	return p
}

// GetQuota returns the Quota of class.
func (p *Pool) GetQuota(class Class) *Quota { return &p.quotas[class] }

// GetConnectionQuota returns the Quota of the state of connections. It borrows all its bytes, so the classes fall toward their
// minimums as it grows. Only its maximum limits it, because a connection lasts.
func (p *Pool) GetConnectionQuota() *Quota { return &p.connections }

// GetBudgetBytes returns the argument of NewPool.
func (p *Pool) GetBudgetBytes() int64 { return p.budgetBytes }

// GetCapacity returns the bytes at which every class is at its limit.
func (p *Pool) GetCapacity() int64 {
	capacityBytes := p.sharedBytes
	for class := range p.quotas {
		capacityBytes += p.quotas[class].minBytes
	}
	return capacityBytes
}

// Quota counts the bytes of one Class. Up to its minimum, it is independent of the others and touches no shared counter.
type Quota struct {
	pool               *Pool
	minBytes, maxBytes int64
	usedBytes          atomic.Int64
	_                  [32]byte // Each class has its own cache line.
}

// NewQuota returns a Quota with a fixed limit, which belongs to no shared Pool.
func NewQuota(limitBytes int64) *Quota {
	return &Quota{pool: &Pool{}, minBytes: limitBytes, maxBytes: limitBytes}
}

// AddBytes changes the used bytes regardless of the limit, and returns them.
func (q *Quota) AddBytes(changeBytes int64) (usedBytes int64) {
	usedBytes = q.usedBytes.Add(changeBytes)
	if change := q.getBorrowedBytes(usedBytes) - q.getBorrowedBytes(usedBytes-changeBytes); change != 0 {
		q.pool.borrowedBytes.Add(change)
	}
	return usedBytes
}

func (q *Quota) getBorrowedBytes(usedBytes int64) int64 { return max(usedBytes-q.minBytes, 0) }

// GetUsedBytes returns the sum of all changes.
func (q *Quota) GetUsedBytes() int64 { return q.usedBytes.Load() }

// GetMaxBytes returns the limit while no other class borrows.
func (q *Quota) GetMaxBytes() int64 { return q.maxBytes }

// GetLimit returns the minimum, plus what the other classes have not borrowed, up to the maximum.
func (q *Quota) GetLimit() int64 {
	othersBytes := q.pool.borrowedBytes.Load() - q.getBorrowedBytes(q.usedBytes.Load())
	return min(q.minBytes+max(q.pool.sharedBytes-othersBytes, 0), q.maxBytes)
}

// IsFull reports whether the class has reached its limit. Work of any size may start until then, so none waits for ever.
func (q *Quota) IsFull() bool {
	usedBytes := q.usedBytes.Load()
	return usedBytes >= q.minBytes && usedBytes >= q.GetLimit()
}

// IsFullFor is IsFull for one of ownerCount owners, which uses ownerBytes. One owner may use the whole limit, but
// cannot exclude those that use less than an equal share.
func (q *Quota) IsFullFor(ownerBytes, ownerCount int64) bool {
	return q.IsFull() && ownerBytes*ownerCount >= q.GetLimit()
}
