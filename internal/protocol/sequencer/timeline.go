package sequencer

import (
	"sort"

	"jubilee.example/jubilee/internal/protocol/hlc"
)

// timeline relates the clock of one agent to the tickets of its Link (N3).
type timeline struct {
	// state is that of the Link at the start of the current Flush.
	state *linkState
	// requests holds watermarks that were issued before the request with a number was sent.
	requests []timelineEntry
	// receipts holds ticks of the clock at which a ticket of state.sequencer had been received.
	receipts []timelineEntry
}

// timelineEntry has a request number or a ticket as its value. Both fields increase within a history.
type timelineEntry struct {
	timestamp hlc.Timestamp
	value     uint64
}

// countEntriesBelow returns the number of entries whose timestamp is below timestamp.
func countEntriesBelow(entries []timelineEntry, timestamp hlc.Timestamp) int {
	return sort.Search(len(entries), func(index int) bool { return entries[index].timestamp >= timestamp })
}

// recordState requires a tickTs above every earlier reading of the clock.
func (t *timeline) recordState(state *linkState, tickTs hlc.Timestamp) {
	if state == t.state {
		return
	}
	//mutation:N1.keepReceipts false
	if state.sequencer != t.state.sequencer {
		t.receipts = nil
	}
	t.state, t.receipts = state, appendBounded(t.receipts, timelineEntry{tickTs, state.getLatestAnswer().ticket})
}

func (t *timeline) recordWatermark(watermarkTs hlc.Timestamp, nextNumber uint64) {
	if last := len(t.requests) - 1; last >= 0 && t.requests[last].value == nextNumber {
		t.requests[last].timestamp = watermarkTs
	} else {
		t.requests = appendBounded(t.requests, timelineEntry{watermarkTs, nextNumber})
	}
}

// GetSequencer returns the issuer of the tickets that the other methods return in this Flush, or 0.
func (t *timeline) GetSequencer() uint64 { return t.state.sequencer }

// FindTicketAfter returns a ticket that was issued after a watermark at or above timestamp, or 0 if there is none yet.
func (t *timeline) FindTicketAfter(timestamp hlc.Timestamp) Ticket {
	//mutation:N3.earlierWatermark after index = max(index-1, 0)
	index := countEntriesBelow(t.requests, timestamp)
	if index == len(t.requests) {
		return 0
	}
	return t.state.findTicket(t.requests[index].value)
}

// FindTicketBefore returns a ticket that had been issued before the clock reached timestamp, or 0.
func (t *timeline) FindTicketBefore(timestamp hlc.Timestamp) Ticket {
	//mutation:N3.laterReceipt after count = min(count+1, len(t.receipts))
	count := countEntriesBelow(t.receipts, min(timestamp, hlc.MaxValid)+1)
	if count == 0 {
		return 0
	}
	return t.receipts[count-1].value
}
