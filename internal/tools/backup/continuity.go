package backup

import (
	"context"
	"errors"
	"fmt"
	"time"

	"jubilee.example/jubilee/internal/base/continuity"
	"jubilee.example/jubilee/internal/base/wait"
	"jubilee.example/jubilee/internal/client/router"
	"jubilee.example/jubilee/internal/protocol/message"
)

// staleReplyTimeout is how long a shard must contradict a mark, since a leader that is being replaced may have answered.
const staleReplyTimeout = 5 * time.Second

// positionTracker is the part of a router.Client that detects a return to old disks. A router without stored shards lacks it.
type positionTracker interface {
	GetEvidence(shard int) continuity.Evidence
	VerifyPosition(continuity.Evidence) error
}

// shardPosition is the stored form of a continuity.Position.
type shardPosition struct {
	Generation  uint64 `json:"generation"`
	Term        uint64 `json:"term"`
	LeaderID    uint32 `json:"leader_id"`
	CommitIndex uint64 `json:"commit_index"`
}

// getPositions returns the latest position in the replies of each shard, or nil.
func (c *Cluster) getPositions() (positions []shardPosition) {
	tracker, isTracker := c.getUnmarkedRouter().(positionTracker)
	for shard := 0; isTracker && shard < c.shardCount; shard++ {
		latest := tracker.GetEvidence(shard)
		positions = append(positions, shardPosition{latest.Generation, latest.Term, latest.LeaderID, latest.CommitIndex})
	}
	return positions
}

// checkContinuity returns an error that matches errGap unless every shard now continues its state at each of marks (B10).
func (c *Cluster) checkContinuity(ctx context.Context, timeout time.Duration, marks ...*mark) error {
	return c.visitAllShards(ctx, func(ctx context.Context, round *Cluster, shard int) error {
		var deadline time.Time
		for {
			reply, err := round.sendRequest(ctx, timeout, shard, newProbe())
			if err != nil {
				return err
			}
			if deadline.IsZero() {
				deadline = time.Now().Add(staleReplyTimeout)
			}
			for _, m := range marks {
				//mutation:B10.history false
				if reply.HistoryId != m.HistoryIDs[shard] {
					return fmt.Errorf("%w: an operator has accepted a loss of writes on shard %d", errGap, shard)
				}
				if shard >= len(m.Witnesses) {
					//mutation:B10.earlierMark before continue
					return fmt.Errorf("%w: mark %d is of release 0.5.0, which could hide a return to an older state", errGap, m.number)
				}
				//mutation:B10.witness false
				if m.Witnesses[shard] != uint32(reply.Owner) {
					if witnessErr := c.checkWitness(ctx, timeout, m, shard); witnessErr != nil {
						return witnessErr
					}
				}
				err = errors.Join(err, c.verifyPosition(m, shard))
			}
			if err == nil {
				return nil
			} else if time.Now().After(deadline) && !errors.Is(err, router.ErrLookupPending) {
				return fmt.Errorf("%w: %w", errRolledBack, err)
			}
			if err := wait.ForDuration(ctx, 4*retryDelay); err != nil {
				return err
			}
		}
	})
}

// checkWitness returns an error that matches errGap if shard may have issued timestamps up to that of m again.
// Positions cannot exclude that on an outside store, which keeps no earlier leaders.
func (c *Cluster) checkWitness(ctx context.Context, timeout time.Duration, m *mark, shard int) error {
	reply, err := c.sendRequest(ctx, timeout, shard, &message.Message{Body: &message.Message_Feed{Feed: &message.FeedRequest{}}})
	if err != nil {
		return err
	}
	state := message.GetWitnessState(reply, m.Witnesses[shard], m.Timestamp)
	if state == message.WitnessContradicted {
		return fmt.Errorf("%w: shard %d lacks the ceiling of mark %d", errRolledBack, shard, m.number)
	}
	//mutation:B10.truncatedOwners false
	if state == message.WitnessTruncated {
		return fmt.Errorf("%w: shard %d has had over %d owners since mark %d, which could hide a return to an older state",
			errGap, shard, message.MaxPastOwners, m.number)
	}
	//mutation:B10.droppedOwners false 1 of 2
	if state == message.WitnessUnrecorded && !c.HasLeaderRecords {
		return fmt.Errorf("%w: an agent of release 0.5.0 has taken over shard %d since mark %d, which could hide a return to an older state", errGap, shard, m.number)
	}
	return nil
}

func listOwners(replies []*message.Message) (owners []uint32) {
	for _, reply := range replies {
		owners = append(owners, uint32(reply.Owner))
	}
	return owners
}

// verifyPosition accepts a mark without positions, which a router that is no positionTracker creates.
func (c *Cluster) verifyPosition(m *mark, shard int) error {
	tracker, isTracker := c.getUnmarkedRouter().(positionTracker)
	//mutation:B10.position true 1 of 2
	if !isTracker || shard >= len(m.Positions) {
		return nil
	}
	stored := m.Positions[shard]
	return tracker.VerifyPosition(continuity.Evidence{Shard: uint32(shard), Position: continuity.Position{
		HistoryID: m.HistoryIDs[shard], Generation: stored.Generation, Term: stored.Term, LeaderID: stored.LeaderID, CommitIndex: stored.CommitIndex,
	}})
}

func newProbe() *message.Message {
	return &message.Message{Body: &message.Message_Snapshot{Snapshot: &message.SnapshotRequest{Action: message.SnapshotRequest_PROBE}}}
}

// verifyInterval discards p.base unless the logs of interval number, which all exist, are of one history with both of its marks.
func (p *publisher) verifyInterval(ctx context.Context, number int) error {
	if p.base == nil {
		return nil
	}
	previous, previousErr := p.readMark(ctx, number-1, nil)
	current, err := p.readMark(ctx, number, nil)
	if err = errors.Join(previousErr, err); errors.Is(err, ErrInvalidInput) {
		return p.discardBase(ctx, p.base.number, err)
	} else if err == nil {
		//mutation:B10.previousMark before previous = current
		//mutation:B10.currentMark before current = previous
		err = p.cluster.checkContinuity(ctx, p.options.Timeout, previous, current)
	}
	if errors.Is(err, errGap) {
		p.options.Logger.Warn("the next restore point needs a new base", "interval", number, "error", err)
		return p.closeBase(ctx, p.base.number)
	}
	return err
}
