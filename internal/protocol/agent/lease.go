package agent

import (
	"slices"
	"time"

	"jubilee.example/jubilee/internal/protocol/message"
)

// getLease returns how long granted lasts (Q4). Orphans and outages raise the stall timeout without bound.
func (t *lockTable) getLease(granted *reservation) time.Duration {
	reserver := granted.reserver
	stallTimeout := min(scaleTimeout(t.getReservationTimeout(granted), reserver.Attempt.Number), t.config.OrphanTimeout+t.shard.getTimeoutExtension())
	return max(stallTimeout, min(stallTimeout+time.Duration(reserver.HoldMs)*time.Millisecond, t.config.MaxHoldTime))
}

// expireLease releases expired. If its writer has sent nothing since another of its leases expired, that also fails the writer's
// waiting reads (Q7). A live writer repeats them and keeps their priority. Each read of a dead one would block the key for a lease.
func (t *lockTable) expireLease(expired *reservation) {
	const maxSuspectedWriters = 16
	t.countPath(pathLeaseExpired)
	k := expired.locks[0].key
	isSuspected := slices.Contains(t.suspectedWriters, expired.writer)
	previousExpiry := k.load.leaseExpiredAt
	expired.isInterrupted = true
	t.releaseReservation(expired)
	if expired.isOneShot() {
		k.load.leaseExpiredAt = t.now
		t.releaseOneShotReads(k, previousExpiry)
	}
	if !isSuspected {
		t.suspectedWriters = append(t.suspectedWriters[len(t.suspectedWriters)/maxSuspectedWriters:], expired.writer)
		return
	}
	for _, l := range slices.Clone(k.locks) {
		if l.isQueued && l.reservation != nil && !l.isGranted() && l.reservation.reader.from == expired.writer {
			l.reservation.reader.finishWithFailure(l.reservation.reader.describeWait(message.Failure_BLOCKED))
		}
	}
}

func (r *reservation) isOneShot() bool { return !r.reserver.LocksContendedKeys }

// releaseOneShotReads answers the one-shot reads that have waited for k since before deadline, without their locks (Q7). Their writer
// may be a live coordinator of a paused caller. A live caller at worst repeats its read after a failed condition.
func (t *lockTable) releaseOneShotReads(k *keyState, deadline time.Duration) {
	for _, l := range slices.Clone(k.locks) {
		if waiting := l.reservation; l.isQueued && waiting != nil && !l.isGranted() && waiting.isOneShot() && waiting.requestedAt < deadline {
			t.releaseReservation(waiting)
			k.load.shedCount-- // It is no sign of overload.
		}
	}
}
