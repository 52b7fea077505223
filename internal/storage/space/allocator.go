// Package space divides the free space of a node's disk among its writers, in this order of priority:
//
//  1. The log and the flushes are never refused. The other writers leave them a margin.
//  2. A merge may use all space above that margin, even if a snapshot has reserved it, because it frees more.
//  3. An incoming snapshot reserves its size before it is copied, and also leaves the space for one step of a merge.
package space

import (
	"math"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// UnknownBytes is the free space of a file system that does not report its usage.
	UnknownBytes = math.MaxInt64
	// MarginSegmentCount is the margin for the log and the flushes, in log segments.
	MarginSegmentCount = 4
)

// Options configures an Allocator.
type Options struct {
	FS        vfs.FS
	Directory string
	// SegmentBytes is the size of a log segment.
	SegmentBytes int64
	// GetMergeStepBytes returns the space that the next merge needs before it frees any. Only snapshots require it.
	GetMergeStepBytes func() int64
}

// Allocator manages the free space of one disk. It is safe for concurrent use.
type Allocator struct {
	options   Options
	freeBytes atomic.Int64
	// mutex guards reservedBytes, which is the sum of Reservation.unwrittenBytes, and every Reservation.
	mutex         sync.Mutex
	reservedBytes int64
}

// NewAllocator returns an Allocator that has not measured the disk yet.
func NewAllocator(options Options) *Allocator {
	a := &Allocator{options: options}
	a.freeBytes.Store(UnknownBytes)
	return a
}

// MeasureFreeBytes asks the file system for its free space.
func (a *Allocator) MeasureFreeBytes() int64 {
	freeBytes := int64(UnknownBytes)
	if usage, err := a.options.FS.GetDiskUsage(a.options.Directory); err == nil && usage.TotalBytes > 0 {
		freeBytes = int64(min(usage.AvailBytes, UnknownBytes))
	}
	a.freeBytes.Store(freeBytes)
	return freeBytes
}

// GetFreeBytes returns the last result of MeasureFreeBytes. It does no I/O.
func (a *Allocator) GetFreeBytes() int64 { return a.freeBytes.Load() }

func (a *Allocator) getMarginBytes() int64 { return MarginSegmentCount * a.options.SegmentBytes }

// MeasureMergeBytes returns the free space above the margin, which may be negative.
func (a *Allocator) MeasureMergeBytes() int64 { return a.MeasureFreeBytes() - a.getMarginBytes() }

// ChooseMergeMargin returns the free space that a starting merge must leave. It may use half in any case, because only
// a merge can free more. That does not hold while a reader pins the files that it replaces.
func (a *Allocator) ChooseMergeMargin(hasPinnedFiles bool) int64 {
	if hasPinnedFiles {
		return a.getMarginBytes()
	}
	return min(a.getMarginBytes(), a.MeasureFreeBytes()/2)
}

// GetReservableBytes returns a size up to which Reserve succeeds, as of the last measurement. It does no I/O.
func (a *Allocator) GetReservableBytes() int64 {
	marginBytes := a.getMarginBytes() + a.options.GetMergeStepBytes()
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return max(a.GetFreeBytes()-a.reservedBytes-marginBytes, 0)
}
