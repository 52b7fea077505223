package item

import (
	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/sequencer"
)

// Origin bounds the origins of a set of committed writes (V1, N4).
type Origin struct {
	// OriginTs is the largest of all writes.
	OriginTs hlc.Timestamp
	// Each write has an origin ticket of issuer that is at most ticket, or an originTs that is at most unboundedTs.
	issuer      uint64
	ticket      sequencer.Ticket
	unboundedTs hlc.Timestamp
}

// AddWrite adds a write to the set.
func (o *Origin) AddWrite(originTs hlc.Timestamp, bounds sequencer.Bounds) {
	if bounds.OriginTicket == 0 {
		//mutation:N5.originTs skip
		o.unboundedTs = max(o.unboundedTs, originTs)
	} else {
		o.ticket, o.unboundedTs = o.GetBounds(bounds.Sequencer)
		//mutation:N5.originTicket replace max(o.ticket, bounds.OriginTicket) => o.ticket
		o.issuer, o.ticket = bounds.Sequencer, max(o.ticket, bounds.OriginTicket)
	}
	o.OriginTs = max(o.OriginTs, originTs)
}

// GetBounds returns the largest origin ticket of issuer, or 0, and the largest originTs of the writes that this does not cover.
func (o *Origin) GetBounds(issuer uint64) (ticket sequencer.Ticket, unboundedTs hlc.Timestamp) {
	//mutation:N5.originOfOtherSequencer false
	if o.issuer != issuer {
		return 0, o.OriginTs
	}
	return o.ticket, o.unboundedTs
}
