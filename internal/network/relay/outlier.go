package relay

import (
	"slices"

	"jubilee.example/jubilee/internal/config/topology"
)

const (
	// referenceRequestRate, in requests per second, is the unit of ownWork.requestRate. Far lower rates all count as equal.
	referenceRequestRate = 500
	// A node becomes an outlier when it exceeds the median of its cell by one of these: 1.7 times the requests, or
	// 3 times the period. It stays one until both are below half of that on the scale of a load.
	outlierRateExcess, outlierPeriodExcess = 6, 13
	// minReportCount is the number of relays that a median needs.
	minReportCount = 2
)

// ownWork describes a node apart from the number of clients that relay through it. Both fields have the scale of a load.
// A node of release 0.4.0 reports the zero value.
type ownWork struct {
	// requestRate counts the relayed requests for the node's own shards, and period is that of its event loop.
	requestRate, period load
}

// outlierDetector decides whether this node is much busier than the relays that forward to it: it has a hot key, or its machine
// is slow. All origins then leave it at their next request. The comparison is relative, so an overload of the whole
// cell moves no client. journal/relays-under-stress.md has the measurements.
type outlierDetector struct {
	// reports covers the time since the last call of updateState.
	reports   map[topology.NodeID]ownWork
	isOutlier bool
}

func (d *outlierDetector) addReport(relay topology.NodeID, work ownWork) {
	if work.requestRate == 0 {
		return
	}
	if d.reports == nil {
		d.reports = map[topology.NodeID]ownWork{}
	}
	d.reports[relay] = work
}

// updateState compares own with the reports, and returns isOutlier. A node whose loop has slack is none.
func (d *outlierDetector) updateState(own ownWork) bool {
	var rates, periods []int
	for _, work := range d.reports {
		rates, periods = append(rates, int(work.requestRate)), append(periods, int(work.period))
	}
	clear(d.reports)
	if len(rates) < minReportCount || own.period == 0 {
		d.isOutlier = false
		return false
	}
	rateExcess, periodExcess := int(own.requestRate)-getMedian(rates), int(own.period)-max(getMedian(periods), int(busyPeriodLoad))
	if d.isOutlier {
		rateExcess, periodExcess = 2*rateExcess, 2*periodExcess
	}
	d.isOutlier = rateExcess >= outlierRateExcess || periodExcess >= outlierPeriodExcess
	return d.isOutlier
}

// busyPeriodLoad is the least median of the periods, since a loop with slack reports none.
var busyPeriodLoad = encodeRatio(float64(busyPeriod) / float64(referencePeriod))

// getMedian sorts values.
func getMedian(values []int) int {
	slices.Sort(values)
	return values[len(values)/2]
}
