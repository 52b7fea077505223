package eventloop

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	balancePeriod = 100 * time.Millisecond
	// Lanes start when cycles would overlap, unless their tasks need less than minLaneLoad cores.
	minLaneLoad = 0.25
	// They end when one thread could run all tasks at maxMergedUtilization.
	maxMergedUtilization = 0.75
	// A lane is added above maxLaneUtilization, and removed if the others would stay below maxShrunkUtilization.
	maxLaneUtilization   = 0.8
	maxShrunkUtilization = 0.7
	// A group keeps its lane unless that takes the lane above maxImbalance times the mean.
	maxImbalance = 1.1
)

// laneBalancer divides the task groups among as few lanes as their load permits.
type laneBalancer struct {
	// Tasks enter the first activeCount lanes. The others only finish their queues.
	activeCount int
	lanes       []*lane
	// laneUtilization is the sum over the active lanes.
	laneUtilization float64
	// busyGroups have run a task that fits a lane since balancedAt.
	busyGroups []*taskGroup
	balancedAt time.Duration
}

func (b *laneBalancer) addRun(g *taskGroup, duration time.Duration) {
	if duration == 0 {
		return
	}
	if g.busyTime == 0 {
		b.busyGroups = append(b.busyGroups, g)
	}
	g.busyTime += duration
}

// balanceGroups precedes each cycle. cycleUtilization excludes the tasks that have run in lanes.
func (b *laneBalancer) balanceGroups(now time.Duration, cycleUtilization float64, maxCount int) {
	elapsed := now - b.balancedAt
	if elapsed < balancePeriod {
		return
	}
	var busyTime time.Duration
	for _, g := range b.busyGroups {
		busyTime += g.busyTime
	}
	load := float64(busyTime) / float64(elapsed)
	b.activeCount, b.laneUtilization = min(b.selectCount(load, cycleUtilization), maxCount), 0
	for len(b.lanes) < b.activeCount {
		b.lanes = append(b.lanes, &lane{})
	}
	if b.activeCount > 0 {
		b.laneUtilization = load
		b.assignGroups(time.Duration(maxImbalance * float64(busyTime) / float64(b.activeCount)))
	}
	for _, g := range b.busyGroups {
		g.busyTime = 0
	}
	b.busyGroups, b.balancedAt = slices.Delete(b.busyGroups, 0, len(b.busyGroups)), now
}

// selectCount returns the number of lanes for tasks that need load cores.
func (b *laneBalancer) selectCount(load, cycleUtilization float64) int {
	if load < minLaneLoad || b.activeCount == 0 && cycleUtilization <= overlapUtilization ||
		b.activeCount > 0 && load+cycleUtilization < maxMergedUtilization {
		return 0
	}
	minCount, maxCount := int(math.Ceil(load/maxLaneUtilization)), int(math.Ceil(load/maxShrunkUtilization))
	return min(max(b.activeCount, minCount), maxCount)
}

// assignGroups takes the busiest groups first. One that would exceed maxBusyTime in its lane moves to the least busy lane.
func (b *laneBalancer) assignGroups(maxBusyTime time.Duration) {
	slices.SortFunc(b.busyGroups, func(first, second *taskGroup) int { return cmp.Compare(second.busyTime, first.busyTime) })
	busyTimes := make([]time.Duration, b.activeCount)
	for _, g := range b.busyGroups {
		if g.laneIndex %= b.activeCount; busyTimes[g.laneIndex] > 0 && busyTimes[g.laneIndex]+g.busyTime > maxBusyTime {
			g.laneIndex = slices.Index(busyTimes, slices.Min(busyTimes))
		}
		busyTimes[g.laneIndex] += g.busyTime
	}
}
