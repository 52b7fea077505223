package relay

import (
	"maps"
	"slices"

	"jubilee.example/jubilee/internal/config/topology"
)

// journal/relays-under-stress.md has the measurements behind these values.
const (
	// referenceRequestRate, in requests per second, is the unit of a requestRate. Far lower rates all count as equal.
	referenceRequestRate = 500
	// A node becomes hot when it has had twice the requests of the upper quartile of its cell in hotSampleCount successive
	// samples, which exceeds the age of the reports. It stays hot down to 1.4 times.
	hotRateExcess, coolRateExcess = loadPerDoubling, loadPerDoubling / 2
	hotSampleCount                = 3
	// minReportCount is the number of relays that must remain.
	minReportCount = 2
)

// requestRate counts the relayed requests for a node's own shards, on the scale of a load. A node of release 0.4.0 reports zero.
type requestRate uint8

func encodeRate(requestsPerSecond float64) requestRate {
	return requestRate(encodeRatio(requestsPerSecond / referenceRequestRate))
}

// hotNodeDetector decides whether this node has far more requests than the relays that forward to it. All origins then leave it.
// That does not change the rates, so it cannot oscillate, and an overload of the whole cell moves no client.
type hotNodeDetector struct {
	// reports covers the time since the last call of updateState.
	reports map[topology.NodeID]requestRate
	// excessCount is the number of successive samples with an excess, up to hotSampleCount.
	excessCount int
}

func (d *hotNodeDetector) addReport(relay topology.NodeID, rate requestRate) {
	if rate == 0 {
		return
	}
	if d.reports == nil {
		d.reports = map[topology.NodeID]requestRate{}
	}
	d.reports[relay] = rate
}

// updateState compares own with the reports, and reports whether the node is hot. isBusy is false if its loop has slack.
func (d *hotNodeDetector) updateState(own requestRate, isBusy bool) bool {
	rates, minExcess := slices.Sorted(maps.Values(d.reports)), hotRateExcess
	if clear(d.reports); d.excessCount == hotSampleCount {
		minExcess = coolRateExcess
	}
	if isBusy && len(rates) >= minReportCount && int(own)-int(rates[len(rates)*3/4]) >= minExcess {
		d.excessCount = min(d.excessCount+1, hotSampleCount)
	} else {
		d.excessCount = 0
	}
	return d.excessCount == hotSampleCount
}
