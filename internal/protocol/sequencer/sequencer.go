// Package sequencer implements the tickets of docs/internals/protocol/tickets.md, which spare readers the validations of V2.
//
// One agent, the sequencer, issues increasing numbers from its memory. A ticket proves only an order of events: what
// happened before it was requested precedes what happens after it, or a higher one of that sequencer, has been received.
// So tickets need no quorum, storage or clock, and a process without them falls back to the rules V1 to V6.
//
// Like the agent, the package has no goroutines, I/O, clock or random source. journal/tickets.md has the safety argument.
package sequencer

import (
	"math"
	"time"

	"jubilee.example/jubilee/internal/base/version"
	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/message"
)

// Feature gates every message and field of this package that is not part of a reply to a client.
var Feature = version.Feature{Name: "a ticket", Version: 5}

// RootShard is the shard whose agent is the sequencer.
const RootShard = 0

// Ticket is a number that a sequencer has issued. It is somewhat above the clocks, which affects only progress (N2).
type Ticket = hlc.Timestamp

// Bounds is the decoded form of message.TicketBounds. The zero value proves nothing.
type Bounds struct {
	Sequencer                 uint64
	OriginTicket, KnownTicket Ticket
}

// DecodeBounds accepts nil.
func DecodeBounds(encoded *message.TicketBounds) Bounds {
	return Bounds{encoded.GetSequencer(), encoded.GetOriginTicket(), encoded.GetKnownTicket()}
}

// EncodeBounds returns nil if b proves nothing.
func (b Bounds) EncodeBounds() *message.TicketBounds {
	if b.Sequencer == 0 {
		return nil
	}
	return &message.TicketBounds{Sequencer: b.Sequencer, OriginTicket: b.OriginTicket, KnownTicket: b.KnownTicket}
}

// GetOriginTicket returns hlc.Infinity unless b has an origin ticket of sequencer.
func (b Bounds) GetOriginTicket(sequencer uint64) Ticket {
	//mutation:N1.originOfOtherSequencer false 1 of 2
	//mutation:N1.absentOrigin false 2 of 2
	if b.Sequencer != sequencer || b.OriginTicket == 0 {
		return hlc.Infinity
	}
	return b.OriginTicket
}

// GetKnownTicket returns 0 unless b has a known ticket of sequencer.
func (b Bounds) GetKnownTicket(sequencer uint64) Ticket {
	//mutation:N1.knownOfOtherSequencer false
	if b.Sequencer != sequencer {
		return 0
	}
	return b.KnownTicket
}

// IsOrdered reports whether a commit with these bounds is ordered by sequencer (N6).
func (b Bounds) IsOrdered(sequencer uint64, commitTs hlc.Timestamp) bool {
	//mutation:N7.aboveOrigin true 1 of 2
	//mutation:N7.withinKnown true 2 of 2
	return b.GetOriginTicket(sequencer) < commitTs && commitTs <= b.GetKnownTicket(sequencer)
}

// Config holds the parameters of a Link. Safety depends on none of them.
type Config struct {
	// Period is the least time between two requests of a Link.
	Period time.Duration
	// DemandPerTicket is the least number of other requests that a process receives per ticket. It bounds the cost at low load.
	DemandPerTicket int
	// AggregatorShards merge the requests of the nodes. Without any, each node asks RootShard.
	AggregatorShards []int
	// MaxDelayPercent bounds the time from a Begin until the clock passes its ticket, in percent of the mean duration of round 1.
	// Beyond it, commits are not ordered (N6).
	MaxDelayPercent int
	// MaxContendedDelayPercent, if it is higher, is that bound for the attempts that find undecided versions (N7).
	MaxContendedDelayPercent int
}

// NewConfig returns the default configuration. journal/tickets.md has the measurements.
func NewConfig(shardCount int) Config {
	const shardsPerNode, minLargeClusterShards = 5, 200
	config := Config{Period: 10 * time.Millisecond, DemandPerTicket: 32, MaxDelayPercent: 100}
	if shardCount >= minLargeClusterShards {
		config.MaxDelayPercent, config.MaxContendedDelayPercent = 150, 400
		count := int(math.Sqrt(float64(shardCount / shardsPerNode)))
		for index := range count {
			config.AggregatorShards = append(config.AggregatorShards, (index+1)*shardCount/(count+1))
		}
	}
	return config
}

// maxHistoryLength bounds each history of a Link or timeline. Older events get the bounds of the oldest entry, or none.
const maxHistoryLength = 256

// appendBounded modifies no element of history, so other threads may keep reading it.
func appendBounded[T any](history []T, value T) []T {
	return append(history[max(len(history)+1-maxHistoryLength, 0):], value)
}
