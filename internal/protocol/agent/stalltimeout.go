package agent

import (
	"time"

	"jubilee.example/jubilee/internal/protocol/item"
)

// This file shortens the stall timeout (Q7) where a wait stops a whole key with a high write rate. An abort repeats one attempt,
// whereas the wait delays every write. journal/bug-read-modify-write-stalls-hot-key.md has the measurements.
// A retry keeps the usual timeout. A distant writer would otherwise spend its deadline on the attempts that double the short one.
const (
	// maxDelayedWrites is the number of writes that may arrive during one stall timeout.
	maxDelayedWrites = 200
	// The least stall timeouts, in commit latencies. Aborting an update wastes the wait that preceded it, so it gets more time.
	minBlindWriteLatencies = 2
	minLeaseLatencies      = 3
	minUpdateLatencies     = 4
)

// getKeyStallTimeout returns the stall timeout of a holder that keeps all writes of k waiting.
func (t *lockTable) getKeyStallTimeout(k *keyState, minLatencyCount time.Duration) time.Duration {
	minTimeout := max(blockerTimeoutsPerStall*t.config.MinBlockerTimeout, minLatencyCount*t.commitLatency)
	rateTimeout := maxDelayedWrites * time.Second / time.Duration(max(k.writeRate.getRate(t.now), 1))
	return min(t.getStallTimeout(), max(minTimeout, rateTimeout))
}

// getHolderTimeout returns the stall timeout of holder, whose version or guard of heldPart blocks l.
func (t *lockTable) getHolderTimeout(l *lock, holder *attemptState, heldPart *item.Footprint) time.Duration {
	switch {
	//mutation:Q7.hotKey true
	case heldPart.HasOnlyNames() && l.readPart.HasOnlyNames():
		return t.getStallTimeout()
	//mutation:Q7.hotKeyRetry false
	case holder.Number > 1:
		return t.getStallTimeout()
	case len(holder.guards) > 0:
		return t.getKeyStallTimeout(l.key, minUpdateLatencies)
	}
	return t.getKeyStallTimeout(l.key, minBlindWriteLatencies)
}

// getReservationTimeout returns the least stall timeout of the locks of granted. Only those of a first run (Q5) have a short one,
// since the reservation of a one-shot read does not show whether it is a retry.
func (t *lockTable) getReservationTimeout(granted *reservation) time.Duration {
	timeout := t.getStallTimeout()
	for _, l := range granted.locks {
		//mutation:Q4.hotKeyLease false
		//mutation:Q4.hotKeyLaterRun true 1 of 2
		if l.isOptional && !l.readPart.HasOnlyNames() {
			timeout = min(timeout, t.getKeyStallTimeout(l.key, minLeaseLatencies))
		}
	}
	return timeout
}
