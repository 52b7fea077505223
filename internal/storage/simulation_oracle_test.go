package storage

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"jubilee.example/jubilee/internal/storage/recovery"
	"jubilee.example/jubilee/internal/storage/rollback"
	"jubilee.example/jubilee/kv"
)

// registerOracle checks that one key is linearizable. Each write increments a count by CAS and has a unique ID.
type registerOracle struct {
	// observedCount is the highest count in any result. writeIDs holds the ID that was observed with each count.
	observedCount                         uint64
	writeIDs                              map[uint64]uint64
	startedWriteCount, lastAcknowledgedID uint64
	isClientPaused                        bool
}

// scheduleClient reads and then increments the register on every node that claims to lead.
func (s *simulation) scheduleClient() {
	s.scheduleEvent(s.drawDuration(300*time.Millisecond), func() {
		for _, node := range s.nodes {
			if node.getStatus().IsReadyLeader && !s.register.isClientPaused {
				node.runStep(func() { s.startRead(node) })
			}
		}
		s.scheduleClient()
	})
}

func (s *simulation) startRead(node *simulatedNode) {
	minCount := s.register.observedCount
	node.submitOperation(kv.Operation{Kind: kv.Get, Key: "register"}, func(result kv.Result) {
		var value [2]uint64
		_, _ = binary.Decode(result.Value, binary.BigEndian, &value) // An absent key has the count 0.
		s.checkResult(node, minCount, value[0], value[1])
		s.startWrite(node, value[0]+1, result.Version)
	})
}

func (s *simulation) startWrite(node *simulatedNode, count uint64, expectedVersion kv.Version) {
	s.register.startedWriteCount++
	id, minCount := s.register.startedWriteCount, s.register.observedCount+1
	value, _ := binary.Append(nil, binary.BigEndian, [2]uint64{count, id})
	node.submitOperation(kv.Operation{Kind: kv.CompareAndSwap, Key: "register", ExpectedVersion: expectedVersion, Value: value}, func(result kv.Result) {
		if !result.Mismatch {
			s.checkResult(node, minCount, count, id)
			s.register.lastAcknowledgedID = id
		}
	})
}

// submitOperation calls onSuccess in a later step.
func (n *simulatedNode) submitOperation(operation kv.Operation, onSuccess func(kv.Result)) {
	n.incarnation.node.Submit(0, kv.Batch{Operations: []kv.Operation{operation}}, func(results []kv.Result, err error) {
		if err == nil {
			n.scheduleStep(1, func() { onSuccess(results[0]) })
		}
	})
}

func (s *simulation) checkResult(node *simulatedNode, minCount, count, id uint64) {
	oracle := &s.register
	if count < minCount {
		s.failRun("node %d returned count %d, expected at least %d", node.id, count, minCount)
	}
	if expected, isObserved := oracle.writeIDs[count]; isObserved && id != expected {
		s.failRun("node %d returned write %d for count %d, expected write %d", node.id, id, count, expected)
	}
	if predecessorID := oracle.writeIDs[oracle.observedCount]; count > oracle.observedCount && id < predecessorID {
		s.failRun("node %d returned write %d for count %d, expected a successor of write %d", node.id, id, count, predecessorID)
	}
	if oracle.writeIDs == nil {
		oracle.writeIDs = map[uint64]uint64{}
	}
	oracle.observedCount, oracle.writeIDs[count] = max(oracle.observedCount, count), id
}

// replicaHistory holds the values on which all replicas must agree.
type replicaHistory struct {
	leaders        map[uint64]NodeID         // By term.
	appliedTerms   map[uint64]uint64         // By index.
	configurations map[uint64]*configuration // By generation.
	latest         *configuration
	// applied is the last entry that any replica has applied.
	applied      position
	descriptions map[NodeID]string
	// syncedPositions holds the furthest position that each node has ever synced.
	syncedPositions map[NodeID]position
	// minTerms holds, for each process, the highest term that had a leader when it started.
	minTerms map[*incarnation]uint64
	// resumedProcess is the only one that may detect a rollback of its memory.
	resumedProcess *incarnation
	// hasResumedLeader means that logs may have conflicting entries.
	hasResumedLeader bool
}

func newReplicaHistory(voters []NodeID) replicaHistory {
	return replicaHistory{
		leaders: map[uint64]NodeID{}, appliedTerms: map[uint64]uint64{}, configurations: map[uint64]*configuration{}, descriptions: map[NodeID]string{},
		latest: newInitialConfiguration(voters), syncedPositions: map[NodeID]position{}, minTerms: map[*incarnation]uint64{},
	}
}

// loadOrStore stores actual under key, and returns the value that was first stored there.
func loadOrStore[V any](observed map[uint64]V, key uint64, actual V) V {
	if _, isKnown := observed[key]; !isKnown {
		observed[key] = actual
	}
	return observed[key]
}

// isExpectedStop reports whether err ends inc because a process has resumed from a snapshot.
func (h *replicaHistory) isExpectedStop(inc *incarnation, err error) bool {
	if errors.Is(err, errLogConflict) {
		return h.hasResumedLeader
	}
	return inc == h.resumedProcess && (errors.Is(err, rollback.ErrMemoryRollback) || errors.Is(err, rollback.ErrClockLoss) || errors.Is(err, rollback.ErrLongPause))
}

// checkInvariants runs after each step of node.
func (s *simulation) checkInvariants(node *simulatedNode) {
	h, r := &s.history, node.getReplica()
	if err := context.Cause(node.incarnation.lifetime); h.isExpectedStop(node.incarnation, err) {
		s.logEvent("node %d reopens its disk: %v", node.id, err)
		node.startIncarnation(node.closeIncarnation())
		return
	} else if err != nil {
		s.failRun("node %d stopped: %v", node.id, err)
	}
	if *isSimulationTraced && h.descriptions[node.id] != node.describeStatus() {
		h.descriptions[node.id] = node.describeStatus()
		s.logEvent("%s", node.describeStatus())
	}
	if _, isKnown := h.minTerms[node.incarnation]; !isKnown {
		h.minTerms[node.incarnation] = slices.Max(slices.AppendSeq([]uint64{0}, maps.Keys(h.leaders)))
	}
	if r == nil {
		return
	}
	s.checkDurability(node.id, r)
	if minTerm := h.minTerms[node.incarnation]; r.raft != nil && r.log.term < minTerm {
		s.failRun("node %d has joined in term %d, expected at least %d", node.id, r.log.term, minTerm)
	}
	h.latest = selectLatest(h.latest, r.configuration)
	// The survivors of a forced configuration may reuse the indexes of the disks that it gave up.
	if r.configuration.HistoryId < h.latest.HistoryId || r.configuration.Generation+recovery.MinHistoryStep/2 < h.latest.Generation {
		return
	}
	if expected := loadOrStore(h.configurations, r.configuration.Generation, r.configuration); !proto.Equal(expected, r.configuration) {
		s.failRun("node %d has configuration %v, expected %v", node.id, r.configuration, expected)
	}
	if r.leadership == nil && slices.ContainsFunc(r.peers, r.history.isLogUnverified) {
		return // A given-up disk may have adopted the configuration.
	}
	if applied := r.log.applied; loadOrStore(h.appliedTerms, applied.Index, applied.Term) != applied.Term {
		s.failRun("node %d applied entry %+v, expected term %d", node.id, applied, h.appliedTerms[applied.Index])
	}
	if h.applied.IsBefore(r.log.applied) {
		h.applied = r.log.applied
	}
	if l := r.leadership; l != nil && loadOrStore(h.leaders, l.term, node.id) != node.id {
		s.failRun("nodes %d and %d both lead in term %d", node.id, h.leaders[l.term], l.term)
	}
}

// checkDurability requires that a majority of the replica count has synced what the replica has applied.
func (s *simulation) checkDurability(id NodeID, r *replica) {
	if s.history.syncedPositions[id].IsBefore(r.synced) {
		s.history.syncedPositions[id] = r.synced
	}
	copyCount := 0
	for _, synced := range s.history.syncedPositions {
		if !synced.IsBefore(r.log.applied) {
			copyCount++
		}
	}
	expectedCount := s.minReplicaCount/2 + 1
	if copyCount < expectedCount && r.log.applied.Index > 0 {
		s.failRun("node %d applied entry %+v, which %d nodes have synced, expected %d", id, r.log.applied, copyCount, expectedCount)
	}
}

// hasRecovered reports whether node runs, and has a complete replica exactly if it is a member of the latest configuration.
func (s *simulation) hasRecovered(node *simulatedNode) bool {
	r := node.getReplica()
	if findMember(s.history.latest, node.id) == nil {
		return node.incarnation != nil && r == nil
	}
	return r != nil && r.recovery.IsCaughtUp && r.configuration.Generation == s.history.latest.Generation
}

func (n *simulatedNode) describeStatus() string {
	r := n.getReplica()
	if r == nil {
		return fmt.Sprintf("node %d: no replica, running %t", n.id, n.incarnation != nil)
	}
	status, c := n.getStatus(), r.configuration
	return fmt.Sprintf("node %d: %s, term %d, last %v, applied %d, floor %v, generation %d, voters %v, outgoing %v, learners %v, waiting for %v, incomplete %t",
		n.id, status.Role, status.Term, r.log.last, status.AppliedIndex, r.recovery.Floor, c.Generation, c.Voters, c.OutgoingVoters,
		r.description.Learners, status.WaitingFor, status.IsIncomplete)
}
