package sequencer

import "time"

const (
	// While round trips exceed minProbedRoundTrip, one request in probeInterval is an extra one to the other aggregator.
	minProbedRoundTrip = 40 * time.Millisecond
	probeInterval      = 16
	// switchProbeCount consecutive probes must favor the other aggregator, so that a stall changes nothing.
	switchProbeCount = 3
)

// targetSelector chooses the aggregator of a Link. It uses its primary one, and an alternate while that is much faster.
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

// skipSilentTarget selects the next aggregator as the primary one.
func (s *targetSelector) skipSilentTarget() {
	s.primaryIndex, s.usesAlternate, s.favorableProbeCount = s.primaryIndex+1, false, 0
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
