// Package feed implements the administrator's and the consumer's side of the change feeds
// (docs/internals/protocol/feeds.md) as deterministic state machines. An Environment supplies their I/O and timers.
package feed

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"time"
	"unicode/utf8"

	"jubilee.example/jubilee/internal/base/version"
	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/protocol/shardround"
)

// Feature gates FeedState, which the agents of earlier versions would drop from the shard record, and FeedRequest.
var Feature = version.Feature{Name: "a change feed", Version: 5}

// Limits and defaults of a feed.
const (
	// CatalogShard has the authoritative catalog (F1).
	CatalogShard = 0
	MaxFeedCount = 16
	MaxRetention = 366 * 24 * time.Hour

	DefaultRetention     = 24 * time.Hour
	DefaultMaxShardBytes = 1 << 30
	// SnapshotLease is how long the shards keep the snapshot of a consumer that has stopped (F9).
	SnapshotLease = 30 * time.Second
)

// The errors of this package. Package jubilee documents those that reach applications.
var (
	ErrNotFound        = errors.New("feed not found")
	ErrExists          = fmt.Errorf("%w: the feed exists", ErrInvalidArgument)
	ErrCursorExpired   = errors.New("cursor expired")
	ErrInvalidArgument = record.ErrInvalidArgument
	// ErrRefused means that a shard does not execute the request at present.
	ErrRefused = errors.New("feed request refused")
)

// Environment is everything outside a state machine. Its callbacks are serialized, and never run within its methods.
type Environment interface {
	// CallShard retransmits request, which has only Shard and Body, until it can pass a reply that IsFinalReply accepts to done.
	CallShard(request *message.Message, done func(*message.Message))
	ScheduleAfter(delay time.Duration, callback func())
	GetRandom() uint64
	// GetElapsed reads a monotonic clock.
	GetElapsed() time.Duration
}

// CopySender is an Environment that sends the early copies of package shardround.
type CopySender interface {
	// StartCopies applies to the calls of CallShard with these requests that are in progress.
	StartCopies(requests []*message.Message)
}

// IsFinalReply reports whether a retransmission would not change reply.
func IsFinalReply(reply *message.Message) bool {
	switch reply.GetFailure().GetReason() {
	case message.Failure_INVALID, message.Failure_RESTORING, message.Failure_SNAPSHOT_TOO_OLD,
		message.Failure_FEED_NOT_FOUND, message.Failure_FEED_TRIMMED:
		return true
	}
	return reply.GetFailure() == nil
}

// convertFailure returns the error of a final reply, or nil.
func convertFailure(reply *message.Message) error {
	failure := reply.GetFailure()
	switch failure.GetReason() {
	case message.Failure_REASON_UNSPECIFIED:
		return nil
	case message.Failure_FEED_NOT_FOUND:
		return newMissingFeedError(int(reply.Shard))
	case message.Failure_FEED_TRIMMED:
		return fmt.Errorf("%w: on shard %d, %s, by the feed's retention or size limit or by `jubilee node purge`; %s",
			ErrCursorExpired, reply.Shard, failure.Detail, restartAdvice)
	case message.Failure_SNAPSHOT_TOO_OLD:
		return fmt.Errorf("%w: shard %d no longer has its snapshot: %s; %s", ErrCursorExpired, reply.Shard, failure.Detail, restartAdvice)
	case message.Failure_RESTORING:
		return fmt.Errorf("%w: shard %d is closed until `jubilee restore` completes", ErrRefused, reply.Shard)
	}
	return fmt.Errorf("%w: shard %d: %s", ErrRefused, reply.Shard, failure.Detail)
}

const restartAdvice = "start again from a snapshot"

func newMissingFeedError(shard int) error {
	return fmt.Errorf("%w: it was deleted, or shard %d has lost it; delete and create it again", ErrNotFound, shard)
}

// runRound calls all shards at once. Both callbacks receive an index of that list, and isLast marks the reply that ends the round.
func runRound(environment Environment, shards []int, newRequest func(index int) *message.Message, handleReply func(index int, reply *message.Message, isLast bool)) {
	requests, finishedCount := make([]*message.Message, len(shards)), 0
	copySender, canSendCopies := environment.(CopySender)
	for index, shard := range shards {
		requests[index] = newRequest(index)
		requests[index].Shard = uint32(shard)
		environment.CallShard(requests[index], func(reply *message.Message) {
			finishedCount++
			isLast := finishedCount == len(shards)
			if canSendCopies && !isLast && shardround.ShouldStartCopies(finishedCount, len(shards)) {
				copySender.StartCopies(requests)
			}
			handleReply(index, reply, isLast)
		})
	}
}

// callShards sends one request to each of shards. done gets the replies in that order, and the first of their errors.
func callShards(environment Environment, shards []int, newRequest func(index int) *message.Message, done func([]*message.Message, error)) {
	replies := make([]*message.Message, len(shards))
	runRound(environment, shards, newRequest, func(index int, reply *message.Message, isLast bool) {
		if replies[index] = reply; !isLast {
			return
		}
		var err error
		for _, received := range replies {
			err = cmp.Or(err, convertFailure(received))
		}
		done(replies, err)
	})
}

func newProbe(shard int) *message.Message { return newFeedMessage(shard, &message.FeedRequest{}) }

// probeShards asks every shard for its FeedState. clockTs covers each commit that was acknowledged before the call.
func probeShards(environment Environment, shardCount int, done func(replies []*message.Message, clockTs hlc.Timestamp, err error)) {
	callShards(environment, Partition{}.listShards(shardCount), newProbe, func(replies []*message.Message, err error) {
		var clockTs hlc.Timestamp
		for _, reply := range replies {
			clockTs = max(clockTs, reply.GetFeedReply().GetClockTs())
		}
		done(replies, clockTs, err)
	})
}

func getCatalog(probeReply *message.Message) *record.FeedCatalog {
	return probeReply.GetFeedReply().GetState().GetCatalog()
}

// findLog returns nil unless the shard of probeReply has the whole feed.
func findLog(probeReply *message.Message, feedID uint64) *record.FeedLog {
	for _, log := range probeReply.GetFeedReply().GetState().GetLogs() {
		if log.FeedId == feedID && !log.IsIncomplete {
			return log
		}
	}
	return nil
}

func wrapSnapshotRequest(body *message.SnapshotRequest) func(int) *message.Message {
	return func(int) *message.Message { return &message.Message{Body: &message.Message_Snapshot{Snapshot: body}} }
}

var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_.-]{0,63}$`)

// ValidateName checks the name of a feed.
func ValidateName(name string) error {
	if !namePattern.MatchString(name) {
		return fmt.Errorf("%w: feed name %.100q must have 1 to 64 letters, digits, '_', '.' or '-', and begin with a letter or digit",
			ErrInvalidArgument, name)
	}
	return nil
}

// ValidateFeed checks the settings of definition.
func ValidateFeed(definition *record.Feed) error {
	switch {
	case len(definition.GetKeyPrefix()) > record.MaxNameBytes || !utf8.ValidString(definition.GetKeyPrefix()):
		return fmt.Errorf("%w: the key prefix must be UTF-8 of at most %d bytes", ErrInvalidArgument, record.MaxNameBytes)
	case definition.GetRetentionMs() == 0 || definition.RetentionMs > uint64(MaxRetention.Milliseconds()):
		return fmt.Errorf("%w: the retention must be between 1ms and %s", ErrInvalidArgument, MaxRetention)
	case definition.MaxShardBytes == 0:
		return fmt.Errorf("%w: the size limit per shard must be positive", ErrInvalidArgument)
	}
	return ValidateName(definition.Name)
}

// ValidateCatalog checks what an agent must not store.
func ValidateCatalog(catalog *record.FeedCatalog) error {
	if catalog.GetVersion() == 0 || len(catalog.Feeds) > MaxFeedCount {
		return fmt.Errorf("%w: a cluster can have at most %d feeds, in a catalog with a positive version", ErrInvalidArgument, MaxFeedCount)
	}
	for _, definition := range catalog.Feeds {
		if err := ValidateFeed(definition); err != nil {
			return err
		}
		if definition.Id == 0 || definition.StartTs > hlc.MaxValid {
			return fmt.Errorf("%w: feed %q has the ID 0, or an invalid start", ErrInvalidArgument, definition.Name)
		}
	}
	return nil
}
