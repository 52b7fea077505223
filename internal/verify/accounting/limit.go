package accounting

import (
	"slices"

	"jubilee.example/jubilee/internal/base/timecounters"
)

// cpuModel is the least CPU time of a transaction of the workload boards, in microseconds, from journal/roofline.md.
type cpuModel struct {
	name                 string
	readCost, commitCost float64
}

var cpuModels = []cpuModel{
	{"few nodes, whose messages and syncs are shared", 36 + 26, 141 + 26},
	{"400 nodes, where almost nothing is shared", 770, 1810},
}

// getCost returns the mean CPU seconds of the transactions of load.
func (m cpuModel) getCost(load *Load) float64 {
	return divideOrZero(m.readCost*load.ReadRate+m.commitCost*load.CommitRate, 1e6*(load.ReadRate+load.CommitRate))
}

// Limit holds the measurements from which the limits of the hardware follow.
type Limit struct {
	// CoreCount counts each core of the measured nodes and clients once. StolenCores is the part that the hosts withheld.
	CoreCount   int     `json:"cores"`
	StolenCores float64 `json:"stolen_cores"`
	// UsedCores is the CPU time of those processes per second.
	UsedCores float64 `json:"used_cores"`
	// IncompleteCount is the number of machines whose cores or CPU time are missing in these figures.
	IncompleteCount int `json:"incomplete_machines"`
	// RoundTripMs and SyncMs are the medians of each node's least value. They are 0 if none was measured.
	RoundTripMs float64 `json:"round_trip_ms"`
	SyncMs      float64 `json:"sync_ms"`
}

func computeLimit(nodes, clients []*Machine) (limit Limit) {
	type coreKey struct {
		host  string
		index uint32
	}
	stolenShares := map[coreKey]float64{}
	var roundTrips, syncTimes []float64
	for _, machine := range slices.Concat(nodes, clients) {
		limit.UsedCores += divideOrZero(machine.getCPUSeconds(), machine.Deltas[timecounters.Elapsed])
		if !machine.IsMeasured() || len(machine.Cores) == 0 {
			limit.IncompleteCount++
		}
		for _, index := range machine.Cores {
			stolenShares[coreKey{machine.Host, index}] = machine.getCorePercent(timecounters.CoreSteal) / 100
		}
		if machine.RoundTrip > 0 {
			roundTrips = append(roundTrips, convertToMilliseconds(machine.RoundTrip))
		}
		if samples := machine.Gauges[timecounters.ShortestSync]; len(samples) > 0 {
			syncTimes = append(syncTimes, 1000*slices.Min(samples))
		}
	}
	for _, share := range stolenShares {
		limit.StolenCores += share
	}
	limit.CoreCount, limit.RoundTripMs, limit.SyncMs = len(stolenShares), newDistribution(roundTrips).P50, newDistribution(syncTimes).P50
	return limit
}

// getReadFloorMs counts the round trips from the client to a leader, and from that to a follower.
func (l *Limit) getReadFloorMs() float64 { return 2 * l.RoundTripMs }

// getCommitFloorMs counts two replicated writes.
func (l *Limit) getCommitFloorMs() float64 { return 2 * (l.getReadFloorMs() + l.SyncMs) }
