package simulation

import (
	"slices"
	"strings"
	"time"

	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
)

// favorRestores lets several processes restore the same items (S8, S12) during the faults of another profile. The
// workload then deletes those items, while requests and CASes of the restore are still in transit.
func favorRestores(s *scheduler, p *parameters) {
	choose(s, favorTakeovers, favorDeposedAgents, favorUnresolvedVersions, favorChunks, favorSnapshots, favorPartialItems)(s, p)
	p.restoreProcessCount, p.staleRequests, p.nameCount = choose(s, 1, 2, 3), allRequests, len(entryNames)
	p.deleteRate, p.lateCreateRate, p.clockLossRate = choose(s, 0.1, 0.6, 0.9), choose(s, 0.3, 0.9), 0
}

// restore is the state that the processes of a restore share through its progress item.
type restore struct {
	*simulation
	// items is sorted by key.
	items []*record.Item
	// loadedKeys has the keys whose item an agent has reported as stored.
	loadedKeys map[string]bool
	isComplete bool
}

// restoreItems returns when a process begins to open the shards. The other processes continue to send items.
func (s *simulation) restoreItems() {
	s.restoreTimeMs = s.getWallTimeMs()
	r := &restore{simulation: s, loadedKeys: map[string]bool{}}
	for index, key := range slices.Sorted(slices.Values(s.keys)) {
		if index == 0 || s.drawChance(0.8) {
			r.items = append(r.items, s.drawItem(key))
		}
	}
	for range s.restoreProcessCount {
		r.startProcess()
	}
	for deadline := s.now + livenessTimeout; !r.isComplete && s.violation == nil; s.runFor(time.Millisecond) {
		if s.now >= deadline {
			s.reportViolation("restore", "%d of %d items are stored after %v", len(r.loadedKeys), len(r.items), livenessTimeout)
		}
	}
}

// startProcess starts a process that another resumes if it crashes.
func (r *restore) startProcess() {
	caller := r.newSnapshotCaller("restore")
	caller.trafficClass = message.TrafficClass_RESTORE
	caller.handleFault = func() {
		if caller.isCrashed {
			r.startProcess()
		}
	}
	caller.runLater(func() {
		r.callAllShards(caller, message.SnapshotRequest_BEGIN_RESTORE, func() { r.sendItems(caller) })
	})
}

func (s *simulation) drawItem(key string) *record.Item {
	drawn := &record.Item{Key: key, Value: s.drawValue()}
	for _, name := range entryNames {
		if s.drawChance(0.4) {
			drawn.Entries = append(drawn.Entries, &record.Entry{Name: name, HasField: true, Field: s.drawValue()})
		}
	}
	return drawn
}

func (r *restore) callAllShards(caller *snapshotCaller, action message.SnapshotRequest_Action, next func()) {
	for shard := range r.shardCount {
		caller.sendRequest(shard, &message.SnapshotRequest{Action: action, IdHorizonMs: r.restoreTimeMs}, func(reply *message.Message) {
			if reply.GetFailure() != nil {
				r.reportViolation("restore", "shard %d refuses %v: %s", shard, action, formatMessage(reply))
			} else if len(caller.handlers) == 0 {
				next()
			}
		})
	}
}

// sendItems sends random batches of items, whether or not another process has stored them, until all are stored.
func (r *restore) sendItems(caller *snapshotCaller) {
	shard := record.GetKeyShard(choose(r.scheduler, r.items...).Key, r.shardCount)
	batch := slices.DeleteFunc(slices.Clone(r.items), func(candidate *record.Item) bool {
		return record.GetKeyShard(candidate.Key, r.shardCount) != shard || r.drawChance(0.2)
	})
	request := &message.SnapshotRequest{Action: message.SnapshotRequest_RESTORE_ITEMS, IdHorizonMs: r.restoreTimeMs, Items: batch}
	caller.sendRequest(shard, request, func(reply *message.Message) {
		if failure := reply.GetFailure(); failure != nil {
			r.countPath("restore: items refused")
			if !strings.Contains(failure.Detail, "does not have it closed") {
				r.reportViolation("restore", "shard %d refuses items: %s", shard, formatMessage(failure))
			}
		} else {
			for _, stored := range batch {
				r.loadedKeys[stored.Key] = true
			}
		}
		if len(r.loadedKeys) < len(r.items) {
			caller.runLater(func() { r.sendItems(caller) })
			return
		}
		if !r.isComplete {
			r.isComplete = true
			r.recordItems()
		}
		r.callAllShards(caller, message.SnapshotRequest_END_RESTORE, func() { r.countPath("restore: shards opened") })
	})
}

// recordItems requires each item in the store, and gives it to the oracle as an acknowledged write at its stored version.
func (r *restore) recordItems() {
	for _, restored := range r.items {
		operations := []*record.Operation{{Kind: record.Operation_PUT, Value: restored.Value}}
		for _, entry := range restored.Entries {
			operations = append(operations, &record.Operation{Kind: record.Operation_SET_FIELD, Name: entry.Name, Value: entry.Field})
		}
		var expected item
		actual := r.loadItem(restored.Key)
		if expected.applyOperations(operations, actual.version); actual != expected {
			r.reportViolation("restore", "%s is stored as %v, but the backup has %v", restored.Key, actual, expected)
		}
		t := &transaction{committed: &submission{}, commitTs: actual.version, commitSequence: r.nextSequence()}
		t.acknowledgeSequence = r.nextSequence()
		r.oracle.writes[restored.Key] = []keyWrite{{t, operations, wholeItem}}
	}
}
