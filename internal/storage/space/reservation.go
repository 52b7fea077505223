package space

import "fmt"

// Reservation is the space of one incoming snapshot.
type Reservation struct {
	allocator *Allocator
	// The files may grow to grantedBytes, of which unwrittenBytes are still free on the disk.
	grantedBytes, unwrittenBytes int64
}

// ShortageError is a refusal. Its sizes include what the snapshot has written so far.
type ShortageError struct {
	RequiredBytes, MarginBytes, FreeBytes int64
	// ReservedBytes belongs to other snapshots.
	ReservedBytes int64
}

func (e *ShortageError) Error() string {
	return fmt.Sprintf("its snapshot needs %d MiB and a margin of %d MiB; %d MiB are free, and %d MiB reserved for other snapshots",
		e.RequiredBytes>>20, e.MarginBytes>>20, e.FreeBytes>>20, e.ReservedBytes>>20)
}

// NewReservation returns a Reservation of no bytes.
func (a *Allocator) NewReservation() *Reservation { return &Reservation{allocator: a} }

// getSnapshotMargin has one segment for a snapshot of that size, since catching up from the log would need as much.
func (a *Allocator) getSnapshotMargin(snapshotBytes, mergeStepBytes int64) int64 {
	if snapshotBytes <= a.options.SegmentBytes {
		return a.options.SegmentBytes
	}
	return a.getMarginBytes() + mergeStepBytes
}

// Reserve resizes r for a snapshot that has writtenBytes on the disk, and needs minBytes to maxBytes more. It grants
// less than maxBytes only while no other snapshot has reserved space. Otherwise it returns a *ShortageError.
func (r *Reservation) Reserve(writtenBytes, minBytes, maxBytes int64) error {
	a := r.allocator
	freeBytes, marginBytes := a.MeasureFreeBytes(), a.getSnapshotMargin(writtenBytes+maxBytes, a.options.GetMergeStepBytes())
	a.mutex.Lock()
	defer a.mutex.Unlock()
	otherBytes := a.reservedBytes - r.unwrittenBytes
	availableBytes := freeBytes - otherBytes - marginBytes
	if maxBytes > availableBytes && (otherBytes > 0 || minBytes > availableBytes) {
		return &ShortageError{writtenBytes + maxBytes, marginBytes, writtenBytes + freeBytes, otherBytes}
	}
	r.grantedBytes = writtenBytes + min(maxBytes, availableBytes)
	r.setUnwrittenBytes(r.grantedBytes - writtenBytes)
	return nil
}

// RecordProgress reports whether r still covers a snapshot that has writtenBytes on the disk, and is about to write
// pendingBytes. Those are not compressed yet, so they count only toward the margin. Other writers may have used the space.
func (r *Reservation) RecordProgress(writtenBytes, pendingBytes int64) (isCovered bool) {
	a := r.allocator
	hasMargin := pendingBytes+a.getSnapshotMargin(writtenBytes+pendingBytes, 0) <= a.MeasureFreeBytes()
	a.mutex.Lock()
	defer a.mutex.Unlock()
	r.setUnwrittenBytes(max(r.grantedBytes-writtenBytes, 0))
	return hasMargin && r.unwrittenBytes > 0
}

// Release returns the space of r to the Allocator. r can be used again.
func (r *Reservation) Release() {
	r.allocator.mutex.Lock()
	defer r.allocator.mutex.Unlock()
	r.grantedBytes = 0
	r.setUnwrittenBytes(0)
}

func (r *Reservation) setUnwrittenBytes(unwrittenBytes int64) {
	r.allocator.reservedBytes += unwrittenBytes - r.unwrittenBytes
	r.unwrittenBytes = unwrittenBytes
}
