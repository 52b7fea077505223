package storage

import (
	"slices"
	"time"
)

// A node with many requests admits them once per Tuning.AdmissionInterval. The rule follows the rate of requests, because the
// utilization also rises with one caller, whom an interval would only delay. journal/paced-admission.md has the measurements.
const (
	// admissionExitPercent of Tuning.AdmissionStartRate is the rate at which the interval ends.
	admissionExitPercent = 85
	// A leader's write waits for the interval divided by writeDelayDivisor. Its commit waits for a follower's
	// sync anyway, and the appends of other leaders are about to arrive.
	writeDelayDivisor = 6
)

// updateAdmissionInterval runs on each tick.
func (inc *incarnation) updateAdmissionInterval() {
	minRate := float64(inc.config.Tuning.AdmissionStartRate)
	if inc.admissionInterval > 0 {
		minRate *= admissionExitPercent / 100.0
	}
	if inc.admissionInterval = 0; inc.meter.operationRate >= minRate {
		inc.admissionInterval = inc.config.Tuning.AdmissionInterval
	}
	inc.config.Loop.SetAdmissionInterval(inc.admissionInterval)
}

// getWriteDelay returns how long writes may wait to share a sync.
func getWriteDelay(writes []logWrite, admissionInterval time.Duration) time.Duration {
	if slices.ContainsFunc(writes, func(write logWrite) bool { return write.replica.leadership == nil }) {
		return 0
	}
	return admissionInterval / writeDelayDivisor
}
