package lease

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
)

// The first increment of a batchCounter by a process skips a random number of counts, and records them in the counter's value.
// So the process cannot repeat a count that the store has lost. journal/bug-reused-counter-hides-loss.md has the argument.
const (
	minCountGap    = 1 << 32
	maxCountGap    = 1 << 44
	maxCountGaps   = 8
	generationUnit = batchCounterCount << 32 // Exceeds every result of newCounterID.
)

// countGap holds two consecutive values of a batchCounter. It has had none between them.
type countGap struct{ previous, next uint64 }

func (g countGap) containsCount(count uint64) bool { return g.previous < count && count < g.next }

func chooseGapSize() uint64 { return minCountGap + rand.Uint64N(maxCountGap-minCountGap) }

// getNextValue returns the count and the gaps after the next increment.
func (c *batchCounter) getNextValue() (uint64, []countGap) {
	if c.gapSize == 0 || c.count > math.MaxInt64 {
		return c.count + 1, c.gaps
	}
	next := c.count + c.gapSize
	return next, slices.Concat(c.gaps[max(len(c.gaps)+1-maxCountGaps, 0):], []countGap{{c.count, next}})
}

func encodeCounter(count uint64, gaps []countGap) []byte {
	value := strconv.AppendUint(nil, count, 10)
	for _, gap := range gaps {
		value = fmt.Appendf(value, " %d %d", gap.previous, gap.next)
	}
	return value
}

// decodeCounter returns 0 for the empty value of an absent key.
func decodeCounter(value []byte) (count uint64, gaps []countGap) {
	var numbers []uint64
	for field := range strings.SplitSeq(string(value), " ") {
		number, _ := strconv.ParseUint(field, 10, 64)
		numbers = append(numbers, number)
	}
	for index := 2; index < len(numbers); index += 2 {
		gaps = append(gaps, countGap{numbers[index-1], numbers[index]})
	}
	return numbers[0], gaps
}

// addGeneration returns the key of count in a countsByID. Counts on two sides of a gap get different keys,
// so that a later process's count does not replace one that has not been verified.
func (id counterID) addGeneration(count uint64) counterID {
	return id%generationUnit + counterID(count/minCountGap)*generationUnit
}

// discardSupersededCounts removes each covered or verified count whose counter has a later generation.
// A store that loses its batch later also loses that generation.
func (g *GuardedStore) discardSupersededCounts(shard int, verified countsByID) {
	history, highest := &g.histories[shard], map[counterID]uint64{}
	history.mutex.Lock()
	defer history.mutex.Unlock()
	for id, count := range history.peerCounts {
		highest[id%generationUnit] = max(highest[id%generationUnit], count)
	}
	maps.DeleteFunc(history.peerCounts, func(id counterID, count uint64) bool {
		return count < highest[id%generationUnit] && count <= max(verified[id], history.coveredCounts[id])
	})
	maps.DeleteFunc(history.coveredCounts, func(id counterID, _ uint64) bool { return history.peerCounts[id] == 0 })
}
