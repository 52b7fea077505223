package watch

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"jubilee.example/jubilee/internal/protocol/message"
)

// maxAddedBytes, by estimateBytes, ends the registrations of one request.
const maxAddedBytes = 256 << 10

// ErrTableFull ends a Watcher whose registration a shard has refused.
var ErrTableFull = errors.New("its watches have reached their memory limit")

// ErrDelayed reports that an invalidation waits for the rate limit of its key. The Watcher continues.
var ErrDelayed = errors.New("it changes faster than its watches can be woken")

// Subscription holds the registrations of one client at one shard. Its caller sends the result of BuildRequest
// until it can call HandleReply, or else calls ResetIncarnation. Calls must be serialized.
type Subscription struct {
	subscriberID, sequence, lastRegistrationID uint64
	registrations                              map[uint64]*Registration
	// incarnation is 0 until an agent has opened the subscription.
	incarnation uint64
	// unsentIDs and removedIDs are the changes for later requests. The first may have IDs that were removed since.
	unsentIDs, removedIDs                        []uint64
	receivedBatchNumber, acknowledgedBatchNumber uint64
	isRenewalRequested                           bool
	// sentAt is the time of the latest request, and confirmedAt that of the latest one for which the agent had the incarnation.
	sentAt, confirmedAt time.Duration
}

// NewSubscription returns an empty Subscription. subscriberID must be random.
func NewSubscription(subscriberID uint64) *Subscription {
	return &Subscription{subscriberID: subscriberID, registrations: map[uint64]*Registration{}}
}

// AddRegistration adds r, which has not been in any Subscription.
func (s *Subscription) AddRegistration(r *Registration) {
	s.lastRegistrationID++
	r.id = s.lastRegistrationID
	s.registrations[r.id] = r
	s.unsentIDs = append(s.unsentIDs, r.id)
}

// RemoveRegistration removes r, if s has it.
func (s *Subscription) RemoveRegistration(r *Registration) {
	if s.registrations[r.id] != r {
		return
	}
	delete(s.registrations, r.id)
	if r.isSent {
		s.removedIDs = append(s.removedIDs, r.id)
	}
}

// IsEmpty reports whether s has no registration, and no removal to send.
func (s *Subscription) IsEmpty() bool { return len(s.registrations)+len(s.removedIDs) == 0 }

// RequestRenewal makes NeedsRequest true, because the agent may be gone.
func (s *Subscription) RequestRenewal() { s.isRenewalRequested = true }

// NeedsRequest reports whether the next request should not wait for the renewal interval.
func (s *Subscription) NeedsRequest() bool {
	hasChanges := len(s.unsentIDs)+len(s.removedIDs) > 0
	return hasChanges || s.isRenewalRequested || s.receivedBatchNumber > s.acknowledgedBatchNumber
}

// RecordSendTime takes the time at which the next request is first sent.
func (s *Subscription) RecordSendTime(now time.Duration) { s.sentAt = now }

// BuildRequest returns the next request.
func (s *Subscription) BuildRequest() *message.WatchRequest {
	s.sequence++
	s.acknowledgedBatchNumber, s.isRenewalRequested = s.receivedBatchNumber, false
	removedCount := min(len(s.removedIDs), maxBatchLength)
	request := &message.WatchRequest{
		SubscriberId: s.subscriberID, Incarnation: s.incarnation, Sequence: s.sequence,
		RemovedIds: s.removedIDs[:removedCount], ReceivedBatchNumber: s.receivedBatchNumber,
	}
	s.removedIDs = s.removedIDs[removedCount:]
	for addedBytes := 0; len(s.unsentIDs) > 0 && addedBytes < maxAddedBytes; s.unsentIDs = s.unsentIDs[1:] {
		if r := s.registrations[s.unsentIDs[0]]; r != nil {
			r.isSent = true
			request.Added = append(request.Added, &message.WatchRegistration{Id: r.id, Selection: r.selection})
			addedBytes += estimateBytes(r.selection)
		}
	}
	return request
}

// HandleReply handles the reply to request, which is the latest one.
func (s *Subscription) HandleReply(request *message.WatchRequest, reply *message.WatchReply) {
	if reply.Invalidation == nil {
		//mutation:W4.reopen skip
		s.ResetIncarnation()
		return
	}
	s.incarnation, s.confirmedAt = reply.Invalidation.Incarnation, s.sentAt
	for _, added := range request.Added {
		switch r := s.registrations[added.Id]; {
		case r == nil:
		case reply.IsFull:
			delete(s.registrations, r.id)
			r.watcher.setError(fmt.Errorf("shard %d refused key %q: %w", r.Shard, r.selection.Key, ErrTableFull))
		default:
			r.setConfirmed(true, 0)
		}
	}
	//mutation:W3.batchInReply skip
	s.HandleInvalidation(reply.Invalidation)
	for _, id := range reply.DelayedIds {
		// A later batch may have overtaken the reply. No snapshot would then end the interruption.
		//mutation:W6.overtakenReport true 2 of 2
		if r := s.registrations[id]; r != nil && r.batchNumber <= reply.Invalidation.BatchNumber {
			r.watcher.updateState(func() { r.watcher.delayed = r })
		}
	}
	if len(reply.DelayedIds) > maxBatchLength/2 {
		s.RequestRenewal() // The agent may have more.
	}
}

// HandleInvalidation ignores a batch that is repeated or belongs to another incarnation (W3).
func (s *Subscription) HandleInvalidation(batch *message.Invalidation) {
	//mutation:W3.incarnation false
	if batch.Incarnation != s.incarnation {
		return
	}
	if batch.IsAgentStopped {
		s.RequestRenewal()
	}
	if batch.BatchNumber <= s.receivedBatchNumber {
		return
	}
	s.receivedBatchNumber = batch.BatchNumber
	for _, id := range batch.RegistrationIds {
		if r := s.registrations[id]; r != nil {
			r.batchNumber = batch.BatchNumber
			r.watcher.InvalidateResult()
		}
	}
}

// ResetIncarnation makes the next requests open the subscription again, with all its registrations (W4).
func (s *Subscription) ResetIncarnation() {
	s.incarnation, s.removedIDs = 0, nil
	s.receivedBatchNumber, s.acknowledgedBatchNumber = 0, 0
	s.unsentIDs = slices.Sorted(maps.Keys(s.registrations))
	for _, id := range s.unsentIDs {
		r := s.registrations[id]
		r.isSent, r.batchNumber = false, 0
		r.setConfirmed(false, s.confirmedAt)
	}
}

// FailWatchers ends the Watcher of each registration with err.
func (s *Subscription) FailWatchers(err error) {
	for _, id := range slices.Sorted(maps.Keys(s.registrations)) {
		s.registrations[id].watcher.setError(err)
	}
}
