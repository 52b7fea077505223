package history

import "sort"

// A position is a point in the serial order: the state at position p holds exactly the committed
// transactions whose version is at most p. Position 0 is the empty state.
const infinity = 1<<64 - 1

// interval is the positions from low up to, and not including, high.
type interval struct{ low, high uint64 }

var allPositions = interval{0, infinity}

// positions is an interval without its gaps, which may overlap and are in no order. Gaps are rare:
// they need a state to recur within the duration of one call.
type positions struct {
	interval
	gaps []interval
}

func (s *interval) restrictTo(other interval) {
	s.low, s.high = max(s.low, other.low), min(s.high, other.high)
}

func (s *interval) isEmpty() bool { return s.low >= s.high }

func (s *interval) clearAll() { s.high = 0 }

func (s *positions) excludeInterval(excluded interval) {
	switch {
	case excluded.low <= s.low:
		s.low = max(s.low, excluded.high)
	case excluded.high >= s.high:
		s.high = min(s.high, excluded.low)
	case len(s.gaps) > 0 && s.gaps[len(s.gaps)-1].high == excluded.low:
		s.gaps[len(s.gaps)-1].high = excluded.high
	default:
		s.gaps = append(s.gaps, excluded)
	}
}

// findFirst returns the lowest member that is at least from, or infinity.
func (s positions) findFirst(from uint64) uint64 {
	position := max(from, s.low)
	for hasMoved := true; hasMoved; {
		hasMoved = false
		for _, gap := range s.gaps {
			if gap.low <= position && position < gap.high {
				position, hasMoved = gap.high, true
			}
		}
	}
	if position >= s.high {
		return infinity
	}
	return position
}

func (s positions) containsPosition(position uint64) bool { return s.findFirst(position) == position }

// findEnd returns the position after the highest member of a set that is not empty.
func (s positions) findEnd() uint64 {
	end := s.high
	for _, gap := range s.gaps {
		if gap.low < end && s.findFirst(gap.low) == infinity {
			end = gap.low
		}
	}
	return end
}

// step is a value that holds from version until the next step.
type step[T any] struct {
	version uint64
	value   T
}

// series is a value at every position: the zero value, then the steps, in version order.
type series[T any] []step[T]

// countSteps returns the number of steps at or below position.
func (s series[T]) countSteps(position uint64) int {
	return sort.Search(len(s), func(index int) bool { return s[index].version > position })
}

// getSegment returns the value after stepCount steps, and the positions at which it holds.
func (s series[T]) getSegment(stepCount int) (value T, span interval) {
	span = allPositions
	if stepCount > 0 {
		value, span.low = s[stepCount-1].value, s[stepCount-1].version
	}
	if stepCount < len(s) {
		span.high = s[stepCount].version
	}
	return value, span
}

func (s series[T]) getValue(position uint64) (T, interval) {
	return s.getSegment(s.countSteps(position))
}

// setValue appends a step, or replaces the last one if it has the same version.
func (s *series[T]) setValue(version uint64, value T) {
	if count := len(*s); count > 0 && (*s)[count-1].version == version {
		(*s)[count-1].value = value
	} else {
		*s = append(*s, step[T]{version, value})
	}
}

// keepMatches removes from set the positions at which isMatch is false.
func (s series[T]) keepMatches(set *positions, isMatch func(T) bool) {
	// Leading and trailing mismatches move the bounds, so only those between matches become gaps.
	mismatch := interval{set.low, set.low}
	for stepCount := s.countSteps(set.low); stepCount <= len(s) && mismatch.high < set.high; stepCount++ {
		value, span := s.getSegment(stepCount)
		if isMatch(value) {
			if !mismatch.isEmpty() {
				set.excludeInterval(mismatch)
			}
			mismatch.low = span.high
		}
		mismatch.high = span.high
	}
	if !mismatch.isEmpty() {
		set.excludeInterval(mismatch)
	}
}
