package agent

import (
	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/item"
	"jubilee.example/jubilee/internal/protocol/sequencer"
)

// commitSummary holds the bounds of a key's committed writes, for the reads that share snapshotTs. It stays true
// until the key gets another committed version, since folding and trimming change no write's origin or tickets.
type commitSummary struct {
	snapshotTs hlc.Timestamp
	// origin is the result of findOrigin if hasOrigin is set.
	origin    item.Origin
	hasOrigin bool
	// knownTicket is the result of findKnownTicket for the whole key and issuer, unless that is 0.
	knownTicket sequencer.Ticket
	issuer      uint64
}

// getSummary returns nil if k has too few committed versions to need one.
func (k *keyState) getSummary(snapshotTs hlc.Timestamp) *commitSummary {
	if len(k.committed) < maxQuietBacklog {
		return nil
	}
	//mutation:V1.summaryTs false 2 of 2
	if k.summary == nil || k.summary.snapshotTs != snapshotTs {
		k.summary = &commitSummary{snapshotTs: snapshotTs}
	}
	return k.summary
}
