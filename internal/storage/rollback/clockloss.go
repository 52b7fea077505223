package rollback

import (
	"fmt"
	"time"
)

// A clock loss against one peer can also mean that this peer's clock is fast. The other peers decide. docs/internals/rollback-detection.md has the argument.

// resolveClockLoss follows each frame that was dropped for the loss against the peer of suspect. It restarts that
// comparison if the other peers confirm this node's clock, and returns an error if they cannot.
func (m *MemoryMonitor) resolveClockLoss(suspect *FrameCounter, loss time.Duration) error {
	disputed, timeout := suspect.getClockComparison(), m.ClockVerificationTimeout
	if disputed.lossTime.IsZero() {
		return nil // A concurrent call has resolved it.
	}
	var hasConfirmation, isPending, hasSecondLoss bool
	for _, value := range m.counters.Range {
		counter, _ := value.(*FrameCounter)
		switch other := counter.getClockComparison(); {
		case counter == suspect:
		case !other.lossTime.IsZero():
			hasSecondLoss = true
		case other.firstTime.IsZero() || other.firstTime.After(disputed.lastTime): // It does not cover the disputed interval.
		case other.lastTime.After(disputed.lossTime):
			hasConfirmation = true
		case disputed.lastTime.Sub(other.lastTime) < timeout: // Otherwise that peer was silent before the disputed interval.
			isPending = true
		}
	}
	switch {
	case !hasSecondLoss && isPending && ReadClock().Sub(disputed.lossTime) < timeout:
	case !hasSecondLoss && !isPending && hasConfirmation:
		suspect.restartComparison()
		m.Logger.Warn("the clock of a peer runs faster than those of the other nodes", "peer_id", suspect.peer, "difference", loss)
	default:
		return fmt.Errorf("%w: its clock has lost %v against that of node %d", ErrClockLoss, loss, suspect.peer)
	}
	return nil
}

// clockComparison is the state of the comparison with one peer's clock, in values of ReadClock.
type clockComparison struct {
	// firstTime and lastTime are the departures of the first and the last confirmed frame. The clocks have agreed between them.
	firstTime, lastTime time.Time
	// lossTime is the arrival of the first frame with an unresolved clock loss, or zero.
	lossTime time.Time
}

func (c *FrameCounter) getClockComparison() clockComparison {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.comparison
}

// restartComparison makes the first frame with the loss the reference for later ones.
func (c *FrameCounter) restartComparison() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if lossTime := c.comparison.lossTime; !lossTime.IsZero() {
		c.confirmed = frameTimes{departureUs: c.firstLoss.arrivalUs, arrivalUs: c.firstLoss.departureUs}
		c.comparison = clockComparison{firstTime: lossTime, lastTime: lossTime}
	}
}
