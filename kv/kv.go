// Package kv defines the contract between Jubilee and a sharded key-value store whose only atomic
// operation is compare-and-swap (CAS) on one key. A store knows nothing about transactions.
//
// Package kvtest checks an implementation against this contract.
package kv

import "errors"

// Size limits that every store must support. A store refuses anything larger with ErrInvalidRequest.
const (
	MaxKeyBytes        = 2 << 10
	MaxValueBytes      = 32 << 20
	MaxBatchBytes      = 40 << 20 // Sum of the key and value sizes of a batch.
	MaxBatchOperations = 4096
)

var (
	// ErrUnavailable means that the store could not complete the request. Each CAS of the batch may
	// have applied, or may apply at any later time.
	ErrUnavailable = errors.New("shard unavailable")
	// ErrInvalidRequest means that the request is malformed or exceeds a limit. Nothing was executed.
	ErrInvalidRequest = errors.New("invalid store request")
	// ErrMisconfigured accompanies ErrUnavailable if an operator must act: for example, the server is
	// configured to lose acknowledged writes, or refuses the password. An agent does not start then.
	ErrMisconfigured = errors.New("store refused")
	// ErrNoSpace may accompany ErrUnavailable if the store has refused a batch for lack of space, and none of its
	// operations has applied or ever will. Agents then drop the writes of aborted transactions instead of repeating them.
	ErrNoSpace = errors.New("batch not executed")
)

// Version identifies one value of a key. The versions of a key never repeat, except that every
// absent key has version 0. Versions are not ordered.
type Version uint64

// OperationKind selects what an Operation does.
type OperationKind uint8

const (
	// Get is a linearizable read.
	Get OperationKind = iota + 1
	// GetRelaxed may return an old state of the key, but only a durable one, and none from before an
	// operation on this shard whose result this Store had delivered when the batch was submitted.
	// A store may implement it as Get.
	GetRelaxed
	// CompareAndSwap stores Value if the key has ExpectedVersion. It is linearizable, also when it
	// reports a mismatch, and durable before its result is delivered.
	CompareAndSwap
	// CompareAndDelete is a CompareAndSwap that makes the key absent.
	CompareAndDelete
)

// Operation is one operation on one key. Keys are arbitrary non-empty byte strings.
type Operation struct {
	Kind OperationKind
	// IsNewContent is an optional hint that Value has little in common with the value that it replaces. It may repeat
	// parts of the earlier values of its batch.
	IsNewContent    bool
	Key             string
	ExpectedVersion Version
	Value           []byte
	// Headroom is optional. It is the len(Key) + HeaderBytes bytes directly before Value, and has the capacity
	// for Value. The store may overwrite it, to keep Value without a copy. Only one Submit may receive it.
	Headroom []byte
	// SourceKeys is an optional hint that most of Value repeats parts of the current values of those keys, which were
	// written recently. It is a pointer so that other operations stay small.
	SourceKeys *[]string
}

// GetSourceKeys returns the keys of the hint SourceKeys, if there is one.
func (o *Operation) GetSourceKeys() []string {
	if o.SourceKeys == nil {
		return nil
	}
	return *o.SourceKeys
}

// HeaderBytes is the size of Operation.Headroom beyond that of the key.
const HeaderBytes = 10

// Result is the result of one Operation.
type Result struct {
	// Value is the value that a read found. The caller may retain it, and neither side may modify it.
	Value []byte
	// Version is the version that a read found, or that a successful CAS assigned.
	Version Version
	// Mismatch reports that a CAS found another version. If the network duplicated the request, one
	// copy may have applied although the other reports a mismatch.
	Mismatch bool
}

// Batch carries operations to one shard. It is not atomic, and its operations take effect in any order.
type Batch struct {
	Operations []Operation
	// HasFinalGet declares that the last operation is a Get that takes effect after all the others.
	HasFinalGet bool
}

// ScanRequest selects the keys in [Start, End) of one shard. An empty End means no upper bound.
type ScanRequest struct {
	Start, End string
	// Limit is the largest number of entries to return. It must be positive.
	Limit int
	// IsRelaxed accepts a page that is as old as the result of a GetRelaxed. A store may ignore it.
	IsRelaxed bool
}

// Entry is one key found by a scan.
type Entry struct {
	Key     string
	Value   []byte
	Version Version
}

// ScanResult is one page of a scan, in ascending byte order of keys.
type ScanResult struct {
	Entries []Entry
	// HasMore reports that keys may remain after the last entry. A store may end a page before
	// Limit to bound its size, but a page with HasMore has at least one entry.
	HasMore bool
}

// Store is a sharded key-value store. Its methods are safe for concurrent use and do not block.
//
// Each method calls done exactly once, within a bounded time, from any goroutine, possibly before
// the method returns. done must not block. The store may retain the request's slices, so neither
// side may modify them.
type Store interface {
	// Submit executes batch on shard. On success done receives one Result per operation, in order.
	Submit(shard int, batch Batch, done func([]Result, error))
	// Scan reads one page of shard. It is not a snapshot: it returns every key in range that exists
	// throughout the call, with a value no older than the start of the call.
	Scan(shard int, request ScanRequest, done func(ScanResult, error))
}

// LossDetector is an optional interface of a Store that can notice the loss of writes that it has acknowledged.
// Without it, agents notice only a loss that includes a renewal of their leases.
type LossDetector interface {
	// GetLoss returns nil until a loss is known, and then its evidence. It does not block. The Store keeps
	// executing requests, and reports the loss before it delivers a result from the state that lacks the writes.
	GetLoss() error
}

// AtomicityReporter is an optional interface of a Store. After each batch of writes, an agent increments a counter in the
// store, which reveals a loss of that batch. With this interface, the increment is part of the batch, which saves a round trip.
type AtomicityReporter interface {
	// IsAtomic reports whether every copy of the store has all or none of the writes that batch applies,
	// also if it gets one more write of at most 64 bytes. It does not block.
	IsAtomic(batch Batch) bool
}

// ControlKeyPrefix begins the keys of the small records that agents write to acquire a lease and to count their
// batches, also those of deletions. A store that is low on space should accept them as long as it renews leases.
const ControlKeyPrefix = "l/"

// SpaceReporter is an optional interface of a Store that refuses new data while it still renews the agents' leases.
type SpaceReporter interface {
	// GetWriteRefusal returns why shard takes no new data, or nil. It does not block. `jubilee status` shows it.
	GetWriteRefusal(shard int) error
}

// HeadroomReporter is an optional interface of a SpaceReporter that frees space periodically, as by compactions.
type HeadroomReporter interface {
	// GetHeadroomBytes returns the share of shard in the most free space that the store has had in the last 30 s.
	// A feed or snapshot that is smaller in that shard keeps its data while the store is full. It does not block.
	GetHeadroomBytes(shard int) int64
}
