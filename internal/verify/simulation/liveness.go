package simulation

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/protocol/writer"
)

const (
	// livenessTimeout bounds each liveness check, in simulated time.
	livenessTimeout = 20 * time.Second
	pollInterval    = 10 * time.Millisecond
	// probeIDTimeOffset exceeds the duration of four consecutive probes without faults.
	probeIDTimeOffset = 50 * time.Millisecond
)

// stopFaults ends the fault phase. A partition stays, and so do the differences between clocks.
func (s *simulation) stopFaults() {
	s.logEvent("FAULTS stop")
	s.areFaultsEnabled = false
	// New IDs must be above an idHorizon that a wrong cluster time has advanced.
	s.wallTimeOffset = s.maxClusterTimeError
	for _, hosts := range s.hosts {
		for _, host := range hosts {
			host.clusterTimeKnownAt, host.clusterTimeError = 0, 0
		}
	}
	for _, p := range s.processes {
		if !p.isCrashed {
			p.resume()
			p.adjustClock(0, 1)
		}
	}
}

// waitUntilClear runs events until findLivenessViolation returns "", or reports its last result as a violation.
func (s *simulation) waitUntilClear(kind string, findLivenessViolation func() string) {
	s.logEvent("CHECK %s", kind)
	deadline := s.now + livenessTimeout
	for s.violation == nil {
		description := findLivenessViolation()
		if description == "" {
			return
		}
		if s.now >= deadline {
			s.oracle.checkHistory() // A wrong result explains more than its consequence.
			s.reportViolation(kind, "%v after the check began: %s", livenessTimeout, description)
		}
		s.runFor(pollInterval)
	}
}

// checkLiveness requires progress and collection: first on the healthy shards if a partition
// lasts, and then everywhere.
func (s *simulation) checkLiveness() {
	s.checkWatches()
	if slices.Contains(s.isCut[:], true) {
		s.checkProgress("partition-progress")
		s.waitUntilClear("partition-collection", s.findCollectableStatus)
		s.countPath("partition: healthy shards collected")
		s.checkProgress("partition-progress")
		s.healPartition()
		s.checkWatches()
	}
	s.checkFeeds()
	s.checkSnapshotProgress()
	s.checkCollection()
	if s.drawChance(0.3) && s.store.releaseAllLateCreates() > 0 {
		s.checkCollection()
	}
	s.checkWatches()
	s.checkProgress("progress")
	s.checkWatches()
	s.closeWatches()
	if s.drawChance(0.3) {
		s.checkContendedProgress()
	}
}

// isKeyAvailable reports whether key is on a healthy shard and has no unresolved version whose
// status key is cut off. The agent may have loaded such a version before an earlier owner's
// delayed CAS resolved it, so the states since its last write count too.
func (s *simulation) isKeyAvailable(key string) bool {
	shard := record.GetKeyShard(key, s.shardCount)
	epoch, isInDoubt := s.loadShardRecord(shard).Epoch, func(version *record.Version) bool {
		return version.CommitTs == 0 && s.isCut[version.Attempt.Decode().ID.GetShard(s.shardCount)]
	}
	for _, state := range slices.Backward(s.store.getKey(shard, record.GetDataKey(key)).states) {
		data := decodeValue[record.Data](s, state.value)
		if slices.ContainsFunc(data.Versions, isInDoubt) {
			return false
		}
		if data.Epoch == epoch || state.sequence < s.getNewestHost(shard).startSequence {
			break
		}
	}
	return !s.isCut[shard]
}

func (s *simulation) loadDataRecord(key string) *record.Data {
	return decodeValue[record.Data](s, s.store.getValue(record.GetKeyShard(key, s.shardCount), record.GetDataKey(key)))
}

// checkProgress requires a transaction that reads and writes all available keys to commit.
// Once one has taken longer than the simulated IDRetention and has expired, the next ones get IDs that expire later.
func (s *simulation) checkProgress(kind string) {
	isRunning, isDone, description := false, false, "the transaction is still running"
	var idTimeOffset time.Duration
	s.waitUntilClear(kind, func() string {
		if isDone {
			return ""
		}
		if isRunning {
			return description
		}
		keys := slices.DeleteFunc(slices.Clone(s.keys), func(key string) bool { return !s.isKeyAvailable(key) })
		if len(keys) == 0 {
			return ""
		}
		isRunning = true
		startedAt := s.now
		s.startProbeWithOffset(keys, idTimeOffset, func(commit *writer.Commit) {
			isRunning, isDone = false, commit.Err == nil
			if errors.Is(commit.Err, writer.ErrIDOutOfRange) && s.now-startedAt > s.agentConfig.IDRetention {
				idTimeOffset = probeIDTimeOffset
			}
			if isDone {
				s.countPath("liveness: " + kind)
			} else {
				description = fmt.Sprintf("the last transaction on %v failed: %v", keys, commit.Err)
			}
		})
		return description
	})
}

// checkContendedProgress requires each of several concurrent transactions on overlapping keys to commit.
// A simulated IDRetention can be shorter than the lock queue of these transactions, unlike topology.MinIDRetention.
// So a transaction whose ID has expired continues with IDs that expire later.
func (s *simulation) checkContendedProgress() {
	remainingCount := 4
	for range remainingCount {
		keys := s.drawKeys(len(s.keys))
		var handleResult func(*writer.Commit)
		var idTimeOffset time.Duration
		handleResult = func(commit *writer.Commit) {
			if errors.Is(commit.Err, writer.ErrIDOutOfRange) {
				idTimeOffset = probeIDTimeOffset
			}
			if commit.Err == nil {
				remainingCount--
			} else {
				s.schedule(s.drawDuration(0, pollInterval), func() { s.startProbeWithOffset(keys, idTimeOffset, handleResult) })
			}
		}
		s.startProbe(keys, handleResult)
	}
	s.waitUntilClear("contended-progress", func() string {
		if remainingCount > 0 {
			return fmt.Sprintf("%d transactions have not committed", remainingCount)
		}
		s.countPath("liveness: contended-progress")
		return ""
	})
}

func (s *simulation) startProbe(keys []string, done func(*writer.Commit)) {
	s.startProbeWithOffset(keys, 0, done)
}

// startProbeWithOffset adds idTimeOffset to the time in the transaction's ID.
func (s *simulation) startProbeWithOffset(keys []string, idTimeOffset time.Duration, done func(*writer.Commit)) {
	step := closureStep{}
	var writes []writer.Write
	for _, key := range keys {
		step.keys = append(step.keys, &message.KeyRead{Key: key})
		writes = append(writes, writer.Write{Key: key, Kind: record.Operation_SET_FIELD, Name: "a", Value: s.drawValue()})
	}
	step.getWrites = func([]*message.KeyState) []writer.Write { return writes }
	probe := s.newClient("probe", s.startWriter())
	probe.host.runStep(func() {
		options := writer.TransactionOptions{ID: probe.host.writer.NewID(choose(s.scheduler, keys...))}
		if id := options.ID; idTimeOffset > 0 {
			options.ID = record.NewID(id.GetTimeMs()+idTimeOffset.Milliseconds(), s.random.Uint64(), s.random.Uint64()).MoveToShard(id.GetShard(s.shardCount), s.shardCount)
		}
		probe.runClosure(closure{options: options, steps: []closureStep{step}}, done)
	})
}

// findCollectableStatus describes a status record whose transaction involves no shard that is cut off.
func (s *simulation) findCollectableStatus() string {
	for shard := range s.shardCount {
		for _, key := range s.store.shards[shard].sortedKeys {
			value := key.getCurrent().value
			if s.isCut[shard] || value == nil || key.key[:1] != record.StatusKeyPrefix {
				continue
			}
			status := decodeValue[record.Status](s, value)
			if status.State != record.Status_COMMITTED || !s.writesToCutShard(parseStatusKey(key.key)) {
				return describeRemainder(key)
			}
		}
	}
	return ""
}

func (s *simulation) writesToCutShard(id record.ID) bool {
	return slices.ContainsFunc(s.oracle.getTransaction(id).committed.keys, func(key *message.KeyPrepare) bool {
		return len(key.Operations) > 0 && s.isCut[record.GetKeyShard(key.Key, s.shardCount)]
	})
}

func describeRemainder(key *storedKey) string {
	return formatStoreKey(key.key) + " remains"
}

// checkCollection waits until no metadata remains, and compares the stored items with the replay.
func (s *simulation) checkCollection() {
	s.waitUntilClear("collection", s.findMetadata)
	s.oracle.checkHistory()
	for _, key := range s.keys {
		expected, _ := s.oracle.replayKey(key, wholeItem, hlc.Infinity)
		if actual := s.loadItem(key); actual != expected {
			s.reportViolation("final-state", "%s is stored as %v, but the commits give %v", key, actual, expected)
		}
	}
}

// findMetadata describes a status record, version, tombstone, unresolved version or unreferenced chunk in
// the store, or unfinished work in an agent.
func (s *simulation) findMetadata() string {
	for shard := range s.shardCount {
		for _, key := range slices.Backward(s.store.shards[shard].sortedKeys) {
			if key.getCurrent().value != nil && s.isMetadata(key) {
				return describeRemainder(key)
			}
		}
	}
	for shard := range s.shardCount {
		host := s.getNewestHost(shard)
		counts := host.agent.GetStatistics()
		if !host.agent.IsReady() || counts.TentativeVersions+counts.Tombstones+counts.UndecidedAttempts+counts.PendingRequests > 0 {
			counts.PathCounts = nil
			return fmt.Sprintf("%s is not idle: %+v", host.name, counts)
		}
	}
	return ""
}

func (s *simulation) isMetadata(key *storedKey) bool {
	switch key.key[:1] {
	case record.DataKeyPrefix:
		data := s.loadDataRecord(key.key[1:])
		return len(data.Versions) > 0 || !data.Exists
	case record.ChunkKeyPrefix:
		id, err := record.ParseChunkKey(key.key)
		return err != nil || !slices.Contains(listChunks(id.Key, s.loadDataRecord(id.Key)), id)
	case record.ShardKey:
		shard := s.loadShardRecord(key.shard)
		return len(shard.GetResolvedState().GetUnresolvedVersions())+len(shard.SnapshotPins) > 0
	default:
		return true
	}
}

func listChunks(key string, data *record.Data) (chunks []record.ChunkID) {
	for _, run := range data.ChunkRuns {
		for index := range run.ChunkCount {
			chunks = append(chunks, record.ChunkID{Key: key, Epoch: run.Epoch, SerialNumber: run.SerialNumber, Index: index})
		}
	}
	return chunks
}

// loadItem assembles the base of key from its data record and chunks.
func (s *simulation) loadItem(key string) item {
	data := s.loadDataRecord(key)
	stored := item{exists: data.Exists, version: data.BaseTs, value: string(data.Value)}
	for _, id := range listChunks(key, data) {
		value := s.store.getValue(record.GetKeyShard(key, s.shardCount), record.GetChunkKey(id))
		s.countPath("liveness: stored chunk compared")
		stored.overrideEntries(decodeValue[record.Chunk](s, value).Entries)
	}
	stored.overrideEntries(data.Entries)
	return stored
}
