package feed

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/message"
)

// probeResult is the FeedState of one shard. reply is nil until the shard has answered.
type probeResult struct {
	reply *message.Message
	// delay is the time from the consumer's call to the reply.
	delay time.Duration
}

var errAcceptedLoss = fmt.Errorf("%w: an operator has since accepted a loss of writes, so the cluster may lack transactions from before it; %s",
	ErrCursorExpired, restartAdvice)

var errRolledBack = fmt.Errorf("%w: the cluster has returned to a state from before it; %s", ErrCursorExpired, restartAdvice)

// probeCluster starts or restarts the Reader. A cursor with a witness waits for the shards outside its partition only until
// StatusTimeout, and their histories are compared once they have answered.
func (r *Reader) probeCluster() {
	r.readerState = readerState{probes: make([]probeResult, r.config.ShardCount), points: pointSchedule{isStatusPending: map[int]bool{}}}
	given, remainingCount, isStarted, isLate := r.request.Cursor, r.config.ShardCount, false, false
	tryStart := func() {
		isMissing := func(shard int) bool { return r.probes[shard].reply == nil }
		switch {
		case isStarted && remainingCount == 0 && r.hashHistories(Partition{}) != r.position.HistoryDigest:
			r.failWithError(errAcceptedLoss)
		case isStarted:
		case remainingCount == 0 || isLate && !slices.ContainsFunc(given.Partition.listShards(r.config.ShardCount), isMissing):
			isStarted = true
			r.startReading(remainingCount == 0)
		}
	}
	runRound(readerEnvironment{r.environment, r}, Partition{}.listShards(r.config.ShardCount), newProbe, func(shard int, reply *message.Message, _ bool) {
		r.probes[shard], remainingCount = probeResult{reply, r.environment.GetElapsed() - r.calledAt}, remainingCount-1
		tryStart()
	})
	//mutation:F10.otherShards false
	if given != nil && given.Witness != (Witness{}) && given.Partition.includes(r.request.Partition) {
		r.environment.ScheduleAfter(r.config.StatusTimeout, r.bindCallback(func() {
			isLate = true
			tryStart()
		}))
	}
}

func (r *Reader) startReading(hasAllProbes bool) {
	r.endTs = cmp.Or(r.request.EndTs, hlc.Infinity)
	switch err := r.choosePosition(hasAllProbes); {
	case err != nil:
		r.failWithError(err)
	case r.request.Cursor == nil && r.request.Start == StartAtSnapshot:
		r.snapshot.schedulePin()
	case r.position.IsInSnapshot:
		r.snapshot.startScans()
	default:
		r.startStreams()
	}
}

func (r *Reader) hashHistories(partition Partition) uint64 {
	var histories []byte
	for _, shard := range partition.listShards(r.config.ShardCount) {
		histories = binary.BigEndian.AppendUint64(histories, r.probes[shard].reply.HistoryId)
	}
	return xxhash.Sum64(histories)
}

// choosePosition sets position, except for the timestamp of a new snapshot.
func (r *Reader) choosePosition(hasAllProbes bool) error {
	partition, given := r.request.Partition, r.request.Cursor
	firstReply := r.probes[partition.Index].reply
	definition := getCatalog(cmp.Or(r.probes[CatalogShard].reply, firstReply)).FindFeed(r.request.Name)
	switch {
	case definition == nil && given != nil:
		return fmt.Errorf("%w: it was deleted, or the cursor is from another cluster or from before a restore", ErrNotFound)
	case definition == nil:
		return fmt.Errorf("%w: `jubilee feed create %s` creates it", ErrNotFound, r.request.Name)
	case definition.StartTs == 0 && (given == nil || given.FeedID != definition.Id || hasAllProbes):
		return fmt.Errorf("%w: its creation is incomplete; repeat `jubilee feed create`", ErrNotFound)
	}
	r.position.CursorHeader = CursorHeader{FeedID: definition.Id, Timestamp: definition.StartTs, Partition: partition}
	if hasAllProbes {
		r.position.HistoryDigest = r.hashHistories(Partition{})
	}
	r.clockTs, r.keyPrefix = max(r.clockTs, definition.StartTs), definition.KeyPrefix
	if given != nil {
		if err := r.checkCursor(given, hasAllProbes); err != nil {
			return err
		}
	}
	for _, shard := range partition.listShards(r.config.ShardCount) {
		log := findLog(r.probes[shard].reply, definition.Id)
		if log == nil {
			return newMissingFeedError(shard)
		}
		r.position.Timestamp = max(r.position.Timestamp, log.TrimmedTs)
	}
	if given != nil {
		r.position, r.position.Partition = *given, partition
	} else if r.request.Start == StartAtPresent {
		r.callClocks = estimateCallClocks(r.probes, r.request.CallAge, r.config.PromptProbeTime)
		//mutation:F12.lowestClock replace slices.Min => slices.Max
		r.position.Timestamp = max(r.position.Timestamp, slices.Min(r.callClocks))
	}
	r.position.Witness = Witness{Owner: uint32(firstReply.Owner), PartitionDigest: uint32(r.hashHistories(partition))}
	return nil
}

func (r *Reader) checkCursor(given *Cursor, hasAllProbes bool) error {
	partition, hasWitness := r.request.Partition, given.Witness != (Witness{})
	switch {
	case given.FeedID != r.position.FeedID:
		return fmt.Errorf("%w: it belongs to another feed, to a deleted one of this name, or to the cluster before a restore; %s",
			ErrCursorExpired, restartAdvice)
	//mutation:F10.cursorHistory false 2 of 2
	case hasAllProbes && given.HistoryDigest != r.position.HistoryDigest:
		return errAcceptedLoss
	case !given.Partition.includes(partition) || given.IsInSnapshot && !partition.includes(given.Partition):
		return fmt.Errorf("%w: the cursor belongs to partition %s, so it cannot continue partition %s", ErrInvalidArgument, given.Partition, partition)
	//mutation:F10.partitionHistory false
	case hasWitness && given.Witness.PartitionDigest != uint32(r.hashHistories(given.Partition)):
		return errAcceptedLoss
	//mutation:F13.witness false 3 of 3
	case given.Timestamp > r.clockTs || hasWitness && isRolledBack(given, r.probes[given.Partition.Index].reply):
		return errRolledBack
	}
	return nil
}

// isRolledBack reports whether the shard of probeReply has a history in which the witness of cursor did not reach its timestamp (F13).
func isRolledBack(cursor *Cursor, probeReply *message.Message) bool {
	return message.GetWitnessState(probeReply, cursor.Witness.Owner, cursor.Timestamp) == message.WitnessContradicted
}

// checkWitness passes page on unless it comes from a new owner, in whose history the witness did not reach throughTs (F13).
func (r *Reader) checkWitness(page *message.Message, throughTs hlc.Timestamp, done func(*message.Message)) {
	//mutation:F13.runningConsumer true
	if page.Shard != uint32(r.request.Partition.Index) || uint32(page.Owner) == r.position.Witness.Owner {
		done(page)
		return
	}
	r.callShard(newFeedMessage(int(page.Shard), &message.FeedRequest{}), func(reply *message.Message) {
		reached := r.position
		if reached.Timestamp = throughTs; isRolledBack(&reached, reply) {
			r.failWithError(errRolledBack)
		} else {
			done(page)
		}
	})
}

// updateWitness takes the owner of a reply that has stored a ceiling at or above every position that can follow it.
func (r *Reader) updateWitness(reply *message.Message) {
	//mutation:F13.update false
	if reply.Shard == uint32(r.request.Partition.Index) {
		r.position.Witness.Owner = uint32(reply.Owner)
	}
}
