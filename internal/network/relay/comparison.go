package relay

import (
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
	// The load of a node grows by one for each percent by which the utilization of its loop exceeds the median of its
	// cell plus utilizationMargin, up to maxUtilizationPenalty.
	utilizationMargin, maxUtilizationPenalty = 5, 3 * loadPerDoubling
	// minReportCount is the number of relays that must remain.
	minReportCount = 2
)

// requestRate counts the relayed requests for a node's own shards, on the scale of a load.
type requestRate uint8

func encodeRate(requestsPerSecond float64) requestRate {
	return requestRate(encodeRatio(requestsPerSecond / referenceRequestRate))
}

// workReport is what a relay tells the other members of its cell. A node of release 0.4.0 reports the zero value.
type workReport struct {
	rate requestRate
	// utilizationPercent is that of the event loop, at most 100.
	utilizationPercent uint8
}

// cellComparison compares this node with the relays that forward to it, so an overload of the whole cell moves no client.
// A node with far more requests is hot, and all origins leave it. That does not change the rates, so it cannot oscillate.
// A node with a busier loop only gets a penalty, which moves some clients to their standbys.
type cellComparison struct {
	// reports covers the time since the last call of updateState.
	reports map[topology.NodeID]workReport
	// excessCount is the number of successive samples with an excess of requests, up to hotSampleCount.
	excessCount int
}

func (c *cellComparison) addReport(relay topology.NodeID, report workReport) {
	if report.rate == 0 {
		return
	}
	if c.reports == nil {
		c.reports = map[topology.NodeID]workReport{}
	}
	c.reports[relay] = report
}

// updateState consumes the reports. isBusy is false if the loop of this node has slack.
func (c *cellComparison) updateState(own workReport, isBusy bool) (isHot bool, penalty load) {
	var rates, utilizations []int
	for _, report := range c.reports {
		rates, utilizations = append(rates, int(report.rate)), append(utilizations, int(report.utilizationPercent))
	}
	if clear(c.reports); !isBusy || len(rates) < minReportCount {
		c.excessCount = 0
		return false, 0
	}
	slices.Sort(rates)
	slices.Sort(utilizations)
	minExcess := hotRateExcess
	if c.excessCount == hotSampleCount {
		minExcess = coolRateExcess
	}
	if c.excessCount = min(c.excessCount+1, hotSampleCount); int(own.rate)-rates[len(rates)*3/4] < minExcess {
		c.excessCount = 0
	}
	excess := int(own.utilizationPercent) - utilizations[len(utilizations)/2] - utilizationMargin
	return c.excessCount == hotSampleCount, load(min(max(excess, 0), maxUtilizationPenalty))
}
