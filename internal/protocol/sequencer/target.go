package sequencer

import "time"

const (
	// While round trips exceed minProbedRoundTrip, one request in probeInterval is an extra one to the other aggregator.
	minProbedRoundTrip = 40 * time.Millisecond
	probeInterval      = 16
	// switchProbeCount consecutive probes must favor the other aggregator, so that a stall changes nothing.
	switchProbeCount = 3
	// During a gap in the answers, the two aggregators take turns of turnDuration. After turnsPerPair, both are replaced.
	turnDuration = 80 * time.Millisecond
	turnsPerPair = 12
)

// targetSelector chooses the aggregator of a Link. It uses its primary one, and an alternate while that is
// much faster or the only one that answers.
// So the aggregators keep equal loads, and a node needs connections to only two. It affects only progress.
type targetSelector struct {
	shards []int
	// Both are used modulo the length of shards.
	primaryIndex, alternateOffset uint64
	usesAlternate                 bool
	// roundTrip is that of the latest answer of the aggregator in use.
	roundTrip time.Duration
	// favorableProbeCount counts the latest probes that have favored the other aggregator.
	favorableProbeCount int
	// turnCount counts the turns of the current gap. The latest began at turnStartedAt.
	turnCount     int
	turnStartedAt time.Duration
}

func newTargetSelector(shards []int, random uint64) targetSelector {
	return targetSelector{shards: shards, primaryIndex: random >> 32, alternateOffset: 1 + random%uint64(max(len(shards)-1, 1))}
}

// isProbeDue reports whether the request with number should go to the aggregator that is not in use.
func (s *targetSelector) isProbeDue(number uint64) bool {
	//mutation:N1.probe false
	return len(s.shards) > 1 && number%probeInterval == 0 && (s.usesAlternate || s.roundTrip > minProbedRoundTrip)
}

func (s *targetSelector) getShard(isProbe bool) uint32 {
	if len(s.shards) == 0 {
		return RootShard
	}
	index := s.primaryIndex
	if s.usesAlternate != isProbe {
		index += s.alternateOffset
	}
	return uint32(s.shards[index%uint64(len(s.shards))])
}

// handleGap takes the time of the first request that has no answer. A stalled sequencer causes a gap on all nodes,
// so they must not dial further aggregators soon.
func (s *targetSelector) handleGap(unansweredSince, now time.Duration) {
	if now < max(unansweredSince, s.turnStartedAt)+turnDuration {
		return
	}
	s.usesAlternate, s.favorableProbeCount, s.turnStartedAt = !s.usesAlternate, 0, now
	//mutation:N1.silentPair false
	if s.turnCount++; s.turnCount%turnsPerPair == 0 {
		s.primaryIndex++
	}
}

// endGap takes a new answer of shard, and keeps that aggregator if the answer ends a gap.
func (s *targetSelector) endGap(shard uint32) {
	//mutation:N1.firstAnswer false
	if s.turnCount > 0 && shard == s.getShard(true) {
		s.usesAlternate = !s.usesAlternate
	}
	s.turnCount = 0
}

// recordRoundTrip takes an answer of shard, also one that a later answer has overtaken.
func (s *targetSelector) recordRoundTrip(shard uint32, roundTrip time.Duration) {
	if shard == s.getShard(false) {
		s.roundTrip = roundTrip
		return
	}
	if shard != s.getShard(true) {
		return
	}
	isFavorable := 3*roundTrip < 2*s.roundTrip
	if s.usesAlternate {
		//mutation:N1.primary replace 4*roundTrip < 5*s.roundTrip => false
		isFavorable = 4*roundTrip < 5*s.roundTrip
	}
	if !isFavorable {
		s.favorableProbeCount = 0
	} else if s.favorableProbeCount++; s.favorableProbeCount == switchProbeCount {
		s.usesAlternate, s.roundTrip, s.favorableProbeCount = !s.usesAlternate, roundTrip, 0
	}
}
