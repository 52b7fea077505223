// Package simulation runs the production agent and writer over a simulated store, network and
// clocks, injects faults, and checks every result against an oracle. One seed is single-threaded
// and reproducible. docs/internals/simulation.md describes the faults and the checks.
package simulation

import (
	"fmt"
	"io"
	"runtime/debug"
	"time"

	"jubilee.example/jubilee/internal/cluster/clustertime"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/protocol/sequencer"
	"jubilee.example/jubilee/kv"
)

// startTimeMs is the wall time, in Unix milliseconds, at which every simulation starts.
const startTimeMs = 1_800_000_000_000

// simulation is the state of one seed.
type simulation struct {
	*scheduler
	parameters
	store  *store
	oracle *oracle
	keys   []string

	// processes is indexed by address. hosts holds the agents of each shard, oldest first.
	processes []*process
	hosts     [][]*agentHost
	writers   []*writerHost
	clients   []*client
	watches   []*watchClient
	feedState

	partition partition
	isCut     [maxShardCount]bool
	// resolvedStateCopies holds, for each shard, the results of Agent.GetResolvedState that other shards can know.
	resolvedStateCopies [maxShardCount][]*record.ResolvedState
	// wallTimeOffset is added to the wall time.
	wallTimeOffset time.Duration
	// restoreTimeMs is the time below which a restore has expired all IDs (S7), or 0.
	restoreTimeMs int64

	// sharedTicketLink is used by all agents, unless it is nil.
	sharedTicketLink *sequencer.Link
	// ticketOutageEnds holds the time until which the ticket messages of each shard are lost.
	ticketOutageEnds [maxShardCount]time.Duration

	knownIDs   []record.ID
	valueCount int64

	// A scripted scenario sets these to take messages and store requests out of transit, by returning true.
	interceptMessage func(envelope) bool
	interceptBatch   func(*agentHost, kv.Batch, func([]kv.Result, error)) bool
	interceptScan    func(*agentHost, kv.ScanRequest, func(kv.ScanResult, error)) bool

	unresolvedWrites []unresolvedWrite
}

func newSimulation(s *scheduler, p parameters) *simulation {
	created := &simulation{scheduler: s, parameters: p, oracle: newOracle(s), hosts: make([][]*agentHost, p.shardCount)}
	created.agentConfig.ShardCount = p.shardCount
	minIDTime := &clustertime.MinIDTime{GetElapsedMs: func() int64 { return s.now.Milliseconds() }}
	created.agentConfig.RaiseMinIDTimeMs = minIDTime.RaiseTimeMs
	created.store = newStore(s, p.shardCount, &created.storeFaults)
	created.store.observeWrite = created.observeWrite
	for index := range p.keyCount {
		// The first keys are on different shards.
		shard := index
		if index >= 2 {
			shard = s.random.IntN(p.shardCount)
		}
		created.keys = append(created.keys, findKeyOnShard(index, shard, p.shardCount))
	}
	if p.referenceRate > 0 {
		created.renameKeysAfterEntries()
	}
	for shard := range p.shardCount {
		created.startAgent(shard)
	}
	return created
}

// findKeyOnShard returns a key of shard that begins with "k" and index.
func findKeyOnShard(index, shard, shardCount int) string {
	key := fmt.Sprintf("k%d", index)
	for suffix := 'a'; record.GetKeyShard(key, shardCount) != shard; suffix++ {
		key = fmt.Sprintf("k%d%c", index, suffix)
	}
	return key
}

func (s *simulation) getWallTimeMs() int64 {
	return startTimeMs + (s.now + s.wallTimeOffset).Milliseconds()
}

func (s *simulation) observeWrite(key *storedKey, value []byte) {
	if s.isTracing() {
		s.logEvent("store%d: %s v%d = %s", key.shard, formatStoreKey(key.key), key.getCurrent().version, formatStoredValue(key.key, value))
	}
	switch prefix := key.key[:1]; {
	case prefix == record.StatusKeyPrefix && value != nil:
		s.oracle.recordStatusWrite(parseStatusKey(key.key), decodeValue[record.Status](s, value))
		s.trackCommittedVersions(s.oracle.getTransaction(parseStatusKey(key.key)))
	case prefix == record.ShardKey && len(s.feedSettings) > 0:
		shard := decodeValue[record.Shard](s, value)
		s.checkLoggedTs(shard)
		s.checkRetention(shard)
	case prefix == record.DataKeyPrefix:
		s.checkChunks(key.key[1:], key.shard)
	case prefix == record.PreImageKeyPrefix && value != nil:
		s.checkPreImage(key.key, value)
	case prefix == record.ChunkKeyPrefix && value == nil:
		id, _ := record.ParseChunkKey(key.key)
		s.checkChunks(id.Key, key.shard)
	}
	s.checkIntents()
	if value == nil {
		// An agent that resumes now holds a view of records that have since been collected.
		s.resumeAgents(key.shard, 0.1)
	}
}

// checkChunks requires every chunk that the data record of key refers to.
func (s *simulation) checkChunks(key string, shard int) {
	for _, id := range listChunks(key, s.loadDataRecord(key)) {
		if s.store.getValue(shard, record.GetChunkKey(id)) == nil {
			s.reportViolation("missing-chunk", "%s refers to the absent %s", key, formatStoreKey(record.GetChunkKey(id)))
		}
	}
}

// decodeValue decodes a stored value. An absent key gives the zero record.
func decodeValue[T any, R interface {
	*T
	record.Record
}](s *simulation, value []byte) R {
	decoded := R(new(T))
	if value != nil {
		if err := record.Decode(value, decoded); err != nil {
			s.reportViolation("encoding", "%v", err)
		}
	}
	return decoded
}

func (s *simulation) loadShardRecord(shard int) *record.Shard {
	return decodeValue[record.Shard](s, s.store.getValue(shard, record.ShardKey))
}

// mayBeExpired reports whether id is older than the retention period at the fastest cluster time, or than the restore or an accepted loss.
func (s *simulation) mayBeExpired(id record.ID) bool {
	shard := id.GetShard(s.shardCount)
	stored, status := s.loadShardRecord(shard), decodeValue[record.Status](s, s.store.getValue(shard, record.GetStatusKey(id)))
	if id.GetTimeMs() < stored.LossHorizonMs || status.CommitTs != 0 && status.CommitTs <= stored.LossTs {
		return true
	}
	return id.GetTimeMs() < max(s.restoreTimeMs, s.getWallTimeMs()+(s.maxClusterTimeError-s.agentConfig.IDRetention).Milliseconds())
}

// runSeed runs one seed and returns its first violation, or nil.
func (w *worker) runSeed(seed uint64, selected *profile, trace io.Writer) *Violation {
	s := newScheduler(seed, w.pathCounts)
	s.trace, s.areFaultsEnabled, s.progress = trace, true, &w.eventCount
	func() {
		defer func() {
			if failure := recover(); failure != nil {
				s.reportViolation("panic", "%v\n%s", failure, debug.Stack())
			}
		}()
		p := drawParameters(s)
		selected.adjustParameters(s, &p)
		s.logEvent("seed %d, profile %s: %+v", seed, selected.name, p)
		newSimulation(s, p).runPhases()
	}()
	if s.violation != nil {
		s.violation.Seed, s.violation.Profile = seed, selected.name
	}
	return s.violation
}

func (s *simulation) scheduleAgentEvents() {
	s.scheduleTakeovers()
	s.scheduleClockSkew()
}

func (s *simulation) runPhases() {
	if s.restoreProcessCount > 0 {
		s.scheduleAgentEvents()
		s.restoreItems()
	}
	s.startFeeds()
	s.startWorkload()
	s.startSnapshotReaders()
	s.maintainWatches()
	if s.restoreProcessCount == 0 {
		s.scheduleAgentEvents()
	}
	s.schedulePartitions()
	s.runFor(s.faultDuration)
	s.oracle.checkHistory()
	s.stopFaults()
	s.checkLiveness()
	if s.agentConfig.HistoryRetention >= minBoundedRetention && s.drawChance(0.6) {
		s.checkReadProgress()
	}
	s.oracle.checkHistory()
	for _, hosts := range s.hosts {
		for _, host := range hosts {
			for name, count := range host.agent.GetStatistics().PathCounts {
				s.pathCounts["agent: "+name] += count
			}
		}
	}
	for _, host := range s.writers {
		for name, count := range host.writer.GetPathCounts() {
			s.pathCounts["writer: "+name] += count
		}
	}
	s.pathCounts["simulation: events"] += s.eventCount
}
