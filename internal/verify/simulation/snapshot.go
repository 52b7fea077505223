package simulation

import (
	"slices"
	"time"

	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
)

// favorSnapshots reads pinned snapshots during the faults of another profile.
func favorSnapshots(s *scheduler, p *parameters) {
	choose(s, collectQuickly, favorTakeovers, favorDeposedAgents, favorUnresolvedVersions, favorSessions, favorChunks, favorPartition)(s, p)
	p.snapshotReaderCount, p.keyCount = choose(s, 1, 2, 3), choose(s, 2, 3, 6)
	p.maxSkew, p.staleRequests = min(p.maxSkew, chooseMilliseconds(s, 1, 20)), allRequests
	if s.drawChance(0.3) { // A key that waits for its pre-image then fills up (S6).
		p.agentConfig.MaxKeyVersions = 2
	}
	if s.drawChance(0.3) { // A status shard then counts as unreachable within the fault phase.
		p.agentConfig.RequestTimeout = 10 * time.Millisecond
	}
}

// snapshotReader is the process of a backup. It pins a snapshot on all shards, scans them, checks
// each page against the oracle, and starts again while faults are enabled.
type snapshotReader struct {
	*snapshotCaller
	start          callContext
	snapshotTs     hlc.Timestamp
	lookahead      time.Duration
	hasPredecessor [maxShardCount]bool // An agent that never learns of the pin may still write.
	// mustComplete makes the reader retry after the faults have stopped.
	mustComplete, hasCompleted bool
}

func (s *simulation) startSnapshotReaders() {
	for range s.snapshotReaderCount {
		s.startSnapshotReader()
	}
}

func (s *simulation) startSnapshotReader() *snapshotReader {
	r := &snapshotReader{snapshotCaller: s.newSnapshotCaller("snapshot reader"), lookahead: chooseMilliseconds(s.scheduler, 1, 5)}
	r.runLater(r.probeShards)
	return r
}

// checkSnapshotProgress requires a whole snapshot to be read once the faults have stopped.
func (s *simulation) checkSnapshotProgress() {
	if s.snapshotReaderCount == 0 {
		return
	}
	reader := s.startSnapshotReader()
	reader.mustComplete = true
	s.waitUntilClear("snapshot-progress", func() string {
		if reader.hasCompleted {
			return ""
		}
		return "no snapshot has been read"
	})
}

// checkPreImage requires a stored pre-image to be right, also if nobody reads it.
func (s *simulation) checkPreImage(storeKey string, value []byte) {
	snapshotTs, key, _ := record.ParsePreImageKey(storeKey)
	s.checkSnapshotItem(callContext{}, snapshotTs, key, decodeValue[record.Item](s, value))
}

// checkSnapshotItem adds a read of the whole item to the history. A nil actual is an absent key.
func (s *simulation) checkSnapshotItem(call callContext, snapshotTs hlc.Timestamp, key string, actual *record.Item) {
	state := &message.KeyState{Exists: actual.GetVersion() != 0, Version: actual.GetVersion(), Value: actual.GetValue(), Entries: actual.GetEntries()}
	read := observation{callContext: call, key: key, snapshotTs: snapshotTs, read: &message.KeyRead{Key: key}, state: convertKeyState(state)}
	s.oracle.checkObservation(&read)
	s.oracle.observations = append(s.oracle.observations, read)
}

// sendToAllShards calls next once every shard has given a result, and gives up the snapshot after a failure.
func (r *snapshotReader) sendToAllShards(body *message.SnapshotRequest, visit func(shard int, reply *message.SnapshotReply), next func()) {
	for shard := range r.shardCount {
		r.sendRequest(shard, body, func(m *message.Message) {
			if m.GetFailure() != nil {
				r.lookahead *= 2
				r.endSnapshot()
			} else if visit(shard, m.GetSnapshotReply()); len(r.handlers) == 0 {
				next()
			}
		})
	}
}

func (r *snapshotReader) probeShards() {
	r.handlers, r.snapshotTs, r.start = map[uint64]func(*message.Message){}, 0, callContext{startSequence: r.sequence}
	r.sendToAllShards(&message.SnapshotRequest{}, func(_ int, reply *message.SnapshotReply) {
		r.snapshotTs = max(r.snapshotTs, reply.ClockTs+hlc.ConvertDuration(r.lookahead))
	}, r.pinShards)
}

func (r *snapshotReader) pinShards() {
	r.snapshotTs += r.random.Uint64N(hlc.ConvertDuration(time.Millisecond)) // The timestamp identifies the pin (S1).
	lease := r.lookahead + chooseMilliseconds(r.scheduler, 20, 1000, 1000)
	pin := &message.SnapshotRequest{Action: message.SnapshotRequest_PIN, SnapshotTs: r.snapshotTs, LeaseMs: uint32(lease.Milliseconds())}
	pin.BarrierTimeoutMs = uint32((r.lookahead * choose[time.Duration](r.scheduler, 1, 4, 10)).Milliseconds())
	r.sendToAllShards(pin, func(shard int, _ *message.SnapshotReply) {
		r.hasPredecessor[shard] = len(r.hosts[shard]) > 1
	}, r.waitForBarrier)
}

// waitForBarrier implements V6.
func (r *snapshotReader) waitForBarrier() {
	ignoreReply := func(int, *message.SnapshotReply) {}
	r.sendToAllShards(&message.SnapshotRequest{Action: message.SnapshotRequest_ADVANCE, SnapshotTs: r.snapshotTs}, ignoreReply, func() {
		r.sendToAllShards(&message.SnapshotRequest{Action: message.SnapshotRequest_END_BARRIER, SnapshotTs: r.snapshotTs}, ignoreReply, r.startScan)
	})
}

func (r *snapshotReader) startScan() {
	seen := view{description: "a pinned snapshot", timestamp: r.snapshotTs}
	for _, key := range r.keys {
		seen.parts = append(seen.parts, viewPart{key: key, names: wholeItem})
	}
	r.oracle.views, r.lookahead = append(r.oracle.views, seen), max(r.lookahead/2, time.Millisecond)
	r.runLater(func() { r.scanShard(0, "") })
}

func (r *snapshotReader) scanShard(shard int, startAfter string) {
	scan := &message.SnapshotRequest{Action: message.SnapshotRequest_SCAN, SnapshotTs: r.snapshotTs, StartAfter: startAfter, Limit: choose[uint32](r.scheduler, 1, 2, 64)}
	r.sendRequest(shard, scan, func(m *message.Message) {
		page := m.GetSnapshotReply()
		if page == nil {
			r.checkLoss(shard, m.GetFailure())
			r.endSnapshot()
			return
		}
		r.checkPage(shard, startAfter, page)
		switch {
		case page.NextStartAfter != "":
			r.runLater(func() { r.scanShard(shard, page.NextStartAfter) })
		case shard+1 < r.shardCount:
			r.runLater(func() { r.scanShard(shard+1, "") })
		default:
			r.countPath("snapshot: all shards read")
			r.hasCompleted = true
			r.endSnapshot()
		}
	})
}

func (r *snapshotReader) checkPage(shard int, startAfter string, page *message.SnapshotReply) {
	items := page.Items
	for _, key := range slices.Sorted(slices.Values(r.keys)) {
		if record.GetKeyShard(key, r.shardCount) != shard || key <= startAfter || page.NextStartAfter != "" && key > page.NextStartAfter {
			continue
		}
		var actual *record.Item
		if len(items) > 0 && items[0].Key == key {
			actual, items = items[0], items[1:]
		}
		r.checkSnapshotItem(r.start, r.snapshotTs, key, actual)
	}
	if len(items) > 0 {
		r.reportViolation("snapshot", "the page above %q has the unexpected key %q", startAfter, items[0].Key)
	}
}

// checkLoss permits a missing pre-image only if some agent of shard may have folded without the pin.
func (r *snapshotReader) checkLoss(shard int, failure *message.Failure) {
	r.countPath("snapshot: lost")
	hasReleased := func(host *agentHost) bool {
		counts := host.agent.GetStatistics().PathCounts
		return counts["S6 pin expired"]+counts["S6 pin released for a blocked key"] > 0
	}
	if !r.hasPredecessor[shard] && !slices.ContainsFunc(r.hosts[shard], hasReleased) {
		r.reportViolation("snapshot-lost", "shard %d lost the snapshot %s: %s", shard, formatTimestamp(r.snapshotTs), formatMessage(failure))
	}
}

// endSnapshot sends one RELEASE to each shard, or leaves the pins to expire as a crash would.
func (r *snapshotReader) endSnapshot() {
	r.handlers = nil
	if !r.drawFault(0.2) {
		release := &message.Message_Snapshot{Snapshot: &message.SnapshotRequest{Action: message.SnapshotRequest_RELEASE, SnapshotTs: r.snapshotTs}}
		for shard := range r.shardCount {
			r.sendMessage(envelope{sender: r.process, message: &message.Message{Shard: uint32(shard), RequestId: r.random.Uint64(), Body: release}})
		}
	}
	if r.lookahead = min(r.lookahead, 250*time.Millisecond); r.areFaultsEnabled || r.mustComplete && !r.hasCompleted {
		r.runLater(r.probeShards)
	}
}
