package sequencer

import (
	"time"

	"jubilee.example/jubilee/internal/protocol/hlc"
)

// This file decides how long a Commit waits to become ordered (N6). It affects only progress.

// IsOrdering reports whether tickets arrive in time, and whether commits would wait little for them.
func (m *Member) IsOrdering() bool {
	//mutation:N6.longDelay true 1 of 2
	return m.state.isDelayAcceptable && m.state.hasRecentTicket(m.config.Clock.Read())
}

// OrdersAllCommits reports whether a Commit without a requirement should also wait for its tickets.
func (m *Member) OrdersAllCommits() bool { return m.state.isDelayShort && m.IsOrdering() }

// CanRequireOrder reports whether most recent tickets have arrived above the clock. A Commit with a requirement (N7) waits
// for such a ticket, so single late ones abort nothing.
func (m *Member) CanRequireOrder() bool {
	const minTimelyPercent = 50
	return m.state.timelyPercent >= minTimelyPercent && m.IsOrdering()
}

// HasAcceptableDelay reports whether tickets arrive, however late, and whether commits would wait little for them.
func (m *Member) HasAcceptableDelay() bool {
	return m.state.sequencer != 0 && m.state.isDelayAcceptable
}

// GetTicketTimeout returns how long a request should wait at most until the clock passes its ticket.
func (m *Member) GetTicketTimeout() time.Duration { return 2 * m.state.ticketDelay }

// GetPollInterval returns how often a request should look for a ticket that it awaits.
func (m *Member) GetPollInterval() time.Duration { return m.config.Link.config.Period / 4 }

func (s *linkState) hasRecentTicket(clockTs hlc.Timestamp) bool {
	//mutation:N6.outage true
	return clockTs <= s.getLatestAnswer().ticket+hlc.ConvertDuration(s.lead/2)
}

// RecordFirstRound takes the time from the arrival of a Begin to that of its Commit.
func (m *Member) RecordFirstRound(duration time.Duration) {
	if m.config.Link != nil {
		m.config.Link.addFirstRoundSample(duration)
	}
}

// GetCommitBounds returns the bounds of a commit that is decided now, and whose origin precedes the reading beginTs (N4).
func (m *Member) GetCommitBounds(beginTs hlc.Timestamp) Bounds {
	return Bounds{m.GetSequencer(), m.FindTicketAfter(beginTs), m.FindTicketBefore(hlc.Infinity)}
}

// GetCommitDelay returns the time after which a Commit that has waited for waitedDuration should ask again, or 0 if it
// should be decided now. maxCommitTs is 0 for no bound.
func (m *Member) GetCommitDelay(beginTs, maxCommitTs hlc.Timestamp, waitedDuration time.Duration) time.Duration {
	if !m.state.hasRecentTicket(m.config.Clock.Read()) {
		return 0
	}
	clock, bounds, delay := m.config.Clock, m.GetCommitBounds(beginTs), m.GetPollInterval()
	if bounds.OriginTicket > clock.Read() {
		delay = clock.GetTimeUntil(bounds.OriginTicket)
	} else if bounds.IsOrdered(bounds.Sequencer, clock.Read()+hlc.MaxShardCount) {
		return 0
	}
	//mutation:N6.timeout false 1 of 3
	//mutation:N6.maxCommitTs false 3 of 3
	if waitedDuration+delay > m.GetTicketTimeout() || maxCommitTs != 0 && clock.Read()+hlc.ConvertDuration(2*delay) > maxCommitTs {
		return 0
	}
	return delay
}
