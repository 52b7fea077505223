package simulation

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/agent"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/protocol/writer"
)

// scenario is a simulation with three shards and no random faults, which a test drives step by
// step. The oracle checks every result as in a random seed. keys[i] is on shard i%3.
type scenario struct {
	*simulation
	*require.Assertions
	t *testing.T
}

const scenarioRetention = 2 * time.Second

// runScenario runs script with several seeds, which vary the latencies, and then the liveness checks.
func runScenario(t *testing.T, script func(s *scenario), adjustments ...func(*agent.Config)) {
	t.Parallel()
	for seed := range uint64(8) {
		isPassed := t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			s := newScenario(t, seed, adjustments)
			script(s)
			s.interceptMessage, s.interceptBatch, s.interceptScan = nil, nil, nil
			s.stopFaults()
			s.checkLiveness()
			s.requireNoViolation()
		})
		if !isPassed {
			return
		}
	}
}

func newScenario(t *testing.T, seed uint64, adjustments []func(*agent.Config)) *scenario {
	events := newScheduler(seed, map[string]uint64{})
	if *traceFlag {
		events.trace = os.Stdout
	}
	config := agent.NewConfig(0, 0, 0, scenarioRetention)
	config.RetryInterval, config.RewriteDelay, config.HistoryRetention = 20*time.Millisecond, 20*time.Millisecond, 50*time.Millisecond
	config.CollectInterval, config.ScanInterval = 50*time.Millisecond, 500*time.Millisecond
	config.CommitWindow = time.Hour // A script that delays a commit must reach its race, and not the maxCommitTs of its versions.
	config.OutcomeRetention = 0     // Likewise for a script that withholds an outcome.
	for _, adjust := range adjustments {
		adjust(&config)
	}
	p := parameters{shardCount: 3, agentConfig: config, minWriterTimeout: 30 * time.Millisecond, downTimeout: time.Second}
	p.encodeRate, p.maxClockRate = 1, 1
	s := &scenario{newSimulation(events, p), require.New(t), t}
	for index := range 6 {
		s.keys = append(s.keys, findKeyOnShard(index, index%3, 3))
	}
	s.runFor(100 * time.Millisecond)
	return s
}

func (s *scenario) requireNoViolation() {
	s.t.Helper()
	if s.oracle.checkHistory(); s.violation != nil {
		s.t.Fatalf("%s: %s", s.violation.Kind, s.violation.Detail)
	}
}

func (s *scenario) waitUntil(description string, isTrue func() bool) {
	s.t.Helper()
	for deadline := s.now + livenessTimeout; s.violation == nil && !isTrue(); s.runFor(100 * time.Microsecond) {
		if s.now > deadline {
			s.t.Fatalf("timed out waiting until %s", description)
		}
	}
	s.requireNoViolation()
}

func (s *scenario) waitUntilCollected() {
	s.t.Helper()
	s.checkCollection()
	s.requireNoViolation()
}

// addClient returns a session on a writer of its own.
func (s *scenario) addClient() *client {
	return s.newClient(fmt.Sprint("client", len(s.writers)), s.startWriter())
}

// newID returns an ID whose status key is on shard.
func (s *scenario) newID(shard int) record.ID {
	return record.NewID(s.getWallTimeMs(), s.random.Uint64(), s.random.Uint64()).MoveToShard(shard, s.shardCount)
}

// isExpired reports whether id is below the stored idHorizon of its shard.
func (s *scenario) isExpired(id record.ID) bool {
	return id.GetTimeMs() < s.loadShardRecord(id.GetShard(s.shardCount)).IdHorizonMs
}

// takeOver starts a new agent of shard and waits until it is ready. The previous one keeps running.
func (s *scenario) takeOver(shard int) {
	s.t.Helper()
	s.waitUntil("the new agent is ready", s.startAgent(shard).agent.IsReady)
}

// advanceClock moves the clock of the agent of shard ahead of the others.
func (s *scenario) advanceClock(shard int, jump time.Duration) {
	s.getNewestHost(shard).adjustClock(jump, 1)
}

// startCall starts a call of c, and returns a function that waits for its result.
func startCall[T any](s *scenario, c *client, start func(done func(T))) func() T {
	var result T
	isDone := false
	c.host.runStep(func() { start(func(value T) { result, isDone = value, true }) })
	return func() T {
		s.t.Helper()
		s.waitUntil("the call of "+c.name+" ends", func() bool { return isDone })
		return result
	}
}

func (s *scenario) startCommit(c *client, request writer.CommitRequest) func() *writer.Commit {
	return startCall(s, c, func(done func(*writer.Commit)) { c.commitRequest(request, done) })
}

func (s *scenario) startClosure(c *client, body closure) func() *writer.Commit {
	return startCall(s, c, func(done func(*writer.Commit)) { c.runClosure(body, done) })
}

func (s *scenario) startRead(c *client, keys ...string) func() *writer.Read {
	return startCall(s, c, func(done func(*writer.Read)) { c.readKeys(selectAll(keys...), nil, done) })
}

func (s *scenario) startQuery(id record.ID, shouldAbort bool) func() *writer.OutcomeQuery {
	c := s.addClient()
	return startCall(s, c, func(done func(*writer.OutcomeQuery)) { c.queryOutcome(id, shouldAbort, done) })
}

// requireCommit commits writes under an ID on the shard of the first, and returns the commit timestamp.
func (s *scenario) requireCommit(c *client, writes ...writer.Write) uint64 {
	s.t.Helper()
	id := s.newID(record.GetKeyShard(writes[0].Key, s.shardCount))
	commit := s.startCommit(c, writer.CommitRequest{ID: id, Writes: writes})()
	s.NoError(commit.Err)
	return commit.Result.CommitTs
}

func (s *scenario) requireOutcome(expected message.Outcome_State, id record.ID, shouldAbort bool) {
	s.t.Helper()
	query := s.startQuery(id, shouldAbort)()
	s.NoError(query.Err)
	s.Equal(expected, query.Result.State)
}

// requireCounters reads the first keys in a new session, and compares their counters with expected.
func (s *scenario) requireCounters(expected ...int64) {
	s.t.Helper()
	read := s.startRead(s.addClient(), s.keys[:len(expected)]...)()
	s.NoError(read.Err)
	s.Equal(expected, getCounters(read.Result.States))
}

// newIncrement returns a request that adds 1 to the counters of the first two keys, with its
// status key on the third shard.
func (s *scenario) newIncrement() writer.CommitRequest {
	return writer.CommitRequest{ID: s.newID(2), Writes: []writer.Write{addCounter(s.keys[0], 1), addCounter(s.keys[1], 1)}}
}

// newTransfer returns a closure that moves 1 between two counters by reading and replacing them.
func newTransfer(id record.ID, source, target string) closure {
	getWrites := func(states []*message.KeyState) []writer.Write {
		counters := getCounters(states)
		return []writer.Write{putCounter(source, counters[0]-1), putCounter(target, counters[1]+1)}
	}
	return closure{options: writer.TransactionOptions{ID: id}, steps: []closureStep{{keys: selectAll(source, target), getWrites: getWrites}}}
}

func selectAll(keys ...string) (reads []*message.KeyRead) {
	for _, key := range keys {
		reads = append(reads, &message.KeyRead{Key: key})
	}
	return reads
}

func addCounter(key string, delta int64) writer.Write {
	return writer.Write{Key: key, Kind: record.Operation_ADD_COUNTER, Name: "a", Delta: delta}
}

func putCounter(key string, value int64) writer.Write {
	return writer.Write{Key: key, Kind: record.Operation_PUT, Counters: map[string]int64{"a": value}}
}

func deleteKey(key string) writer.Write { return writer.Write{Key: key, Kind: record.Operation_DELETE} }

func getCounters(states []*message.KeyState) (counters []int64) {
	for _, state := range states {
		counters = append(counters, convertKeyState(state).entries[0].counter)
	}
	return counters
}
