package storage

import "slices"

// quorumTimeoutTicks is how long a leader may lack a quorum of live voters with all committed entries before its status reports that.
const quorumTimeoutTicks = 2 * electionTicks

// quorumMonitor detects a leader that cannot commit. Raft keeps such a leader, because a voter
// answers heartbeats while it is being rebuilt or its disk hangs. The result affects only the status.
type quorumMonitor struct {
	// quorumTick is the last tick at which a quorum was live and had all committed entries.
	quorumTick uint64
	// commitTick is the last tick at which commitIndex advanced or was the end of the log.
	commitTick, commitIndex uint64
	isStalled               bool
}

// updateQuorumMonitor requires a current leadership.progress.
func (r *replica) updateQuorumMonitor() {
	l, tick, config := r.leadership, r.incarnation.tickCount, r.incarnation.config
	hasCommittedEntries := func(id NodeID) bool {
		return !slices.ContainsFunc(l.progress, func(progress ReplicaProgress) bool {
			return progress.Node == id && (!progress.IsLive || progress.MatchIndex < r.commitIndex)
		})
	}
	m := &l.quorumMonitor
	if r.configuration.HasQuorum(hasCommittedEntries) {
		m.quorumTick = tick
	}
	if r.commitIndex > m.commitIndex || r.commitIndex == r.log.last.Index {
		m.commitTick, m.commitIndex = tick, r.commitIndex
	}
	m.isStalled = tick > max(m.quorumTick, l.startTick)+quorumTimeoutTicks ||
		tick > max(m.commitTick, l.startTick)+uint64(config.RequestTimeout/config.TickInterval)
}
