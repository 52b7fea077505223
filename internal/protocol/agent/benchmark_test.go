package agent

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/kv"
)

const (
	benchmarkShardCount = 5
	benchmarkStep       = 500 * time.Microsecond
	benchmarkStartMs    = 1_800_000_000_000
)

// benchmarkCluster runs the agents of one node on one goroutine, in steps of virtual time. A message
// or a store batch takes one step. The store is a plain map, so that the agents' cost dominates.
type benchmarkCluster struct {
	b            *testing.B
	random       *rand.Rand
	now          time.Duration
	agents       []*Agent
	events       []func()
	continuation map[uint64]func(*message.Message)
	lastID       uint64
	writtenBytes int
}

type benchmarkShard struct {
	*benchmarkCluster
	shard       int
	records     map[string]kv.Result
	lastVersion kv.Version
}

func (s *benchmarkShard) GetElapsed() time.Duration { return s.now }
func (s *benchmarkShard) GetClusterTimeMs() int64   { return benchmarkStartMs + s.now.Milliseconds() }
func (s *benchmarkShard) GetResolvedState(shard int) *record.ResolvedState {
	return s.agents[shard].GetResolvedState()
}

func (s *benchmarkShard) SendRequest(request *message.Message, _ bool) {
	s.events = append(s.events, func() { s.agents[request.Shard].Receive(Address(s.shard+1), request) })
}

func (s *benchmarkShard) SendReply(to Address, reply *message.Message) {
	s.events = append(s.events, func() {
		if to != 0 {
			s.agents[to-1].Receive(0, reply)
			return
		}
		if failure := reply.GetFailure(); failure != nil {
			s.b.Fatal(failure)
		}
		done := s.continuation[reply.RequestId]
		delete(s.continuation, reply.RequestId)
		done(reply)
	})
}

func (s *benchmarkShard) Submit(batch kv.Batch, done func([]kv.Result, error)) {
	results := make([]kv.Result, len(batch.Operations))
	for index, operation := range batch.Operations {
		switch operation.Kind {
		case kv.Get, kv.GetRelaxed:
			results[index] = s.records[operation.Key]
		case kv.CompareAndSwap:
			s.lastVersion++
			s.writtenBytes += len(operation.Value)
			results[index].Version = s.lastVersion
			s.records[operation.Key] = kv.Result{Value: operation.Value, Version: s.lastVersion}
		}
	}
	s.events = append(s.events, func() { done(results, nil) })
}

func (s *benchmarkShard) Scan(_ kv.ScanRequest, done func(kv.ScanResult, error)) {
	s.events = append(s.events, func() { done(kv.ScanResult{}, nil) })
}

func newBenchmarkCluster(b *testing.B) *benchmarkCluster {
	c := &benchmarkCluster{b: b, random: rand.New(rand.NewPCG(1, 1)), continuation: map[uint64]func(*message.Message){}}
	for shard := range benchmarkShardCount {
		environment := &benchmarkShard{benchmarkCluster: c, shard: shard, records: map[string]kv.Result{}}
		c.agents = append(c.agents, New(NewConfig(shard, benchmarkShardCount, uint64(shard+1)<<32, time.Hour), environment))
	}
	for range 4 {
		c.runStep()
	}
	return c
}

func (c *benchmarkCluster) runStep() {
	c.now += benchmarkStep
	events := c.events
	c.events = make([]func(), 0, len(events))
	for _, event := range events {
		event()
	}
	for _, agent := range c.agents {
		agent.Flush()
	}
}

func (c *benchmarkCluster) sendRequest(shard int, request *message.Message, done func(*message.Message)) {
	c.lastID++
	request.Shard, request.RequestId = uint32(shard), c.lastID
	if done != nil {
		c.continuation[c.lastID] = done
	}
	c.agents[shard].Receive(0, request)
}

// startCommit sends one Prepare per key, as a cluster with many more shards would receive them.
func (c *benchmarkCluster) startCommit(keys []*message.KeyPrepare, statusShard int) {
	id := record.NewID(benchmarkStartMs+c.now.Milliseconds(), c.random.Uint64(), c.random.Uint64()).MoveToShard(statusShard, benchmarkShardCount)
	attempt := record.Attempt{ID: id, Number: 1, Nonce: c.random.Uint64()}.Encode()
	remainingCount, minCommitTs := len(keys)+1, uint64(0)
	resolve := func(reply *message.Message) {
		if reply.GetOutcome().State != message.Outcome_COMMITTED {
			c.b.Fatal(reply)
		}
		body := &message.Message_Resolve{Resolve: &message.Resolve{Attempt: attempt, CommitTs: reply.GetOutcome().CommitTs}}
		for _, key := range keys {
			c.sendRequest(record.GetKeyShard(key.Key, benchmarkShardCount), &message.Message{Body: body}, nil)
		}
	}
	commit := func(reply *message.Message) {
		minCommitTs = max(minCommitTs, reply.GetPrepareReply().GetMinCommitTs())
		if remainingCount--; remainingCount == 0 {
			c.sendRequest(statusShard, &message.Message{Body: &message.Message_Commit{Commit: &message.CommitRequest{Attempt: attempt, MinCommitTs: minCommitTs}}}, resolve)
		}
	}
	c.sendRequest(statusShard, &message.Message{Body: &message.Message_Begin{Begin: &message.BeginRequest{Attempt: attempt}}}, commit)
	for index, key := range keys {
		body := &message.Message_Prepare{Prepare: &message.PrepareRequest{Attempt: attempt, Keys: keys[index : index+1]}}
		c.sendRequest(record.GetKeyShard(key.Key, benchmarkShardCount), &message.Message{Body: body}, commit)
	}
}

func (c *benchmarkCluster) startRead(key *message.KeyRead) {
	body := &message.Message_Read{Read: &message.ReadRequest{Keys: []*message.KeyRead{key}}}
	c.sendRequest(record.GetKeyShard(key.Key, benchmarkShardCount), &message.Message{Body: body}, func(*message.Message) {})
}

// measureLoad calls startPair, which starts one commit and one read, at pairsPerSecond.
func (c *benchmarkCluster) measureLoad(pairsPerSecond int, startPair func()) {
	pairsPerStep, pairCount := int(time.Duration(pairsPerSecond)*benchmarkStep/time.Second), 0
	runPair := func() {
		startPair()
		if pairCount++; pairCount%pairsPerStep == 0 {
			c.runStep()
		}
	}
	for range 8 * pairsPerSecond { // Reaches the steady state of rewrites and history.
		runPair()
	}
	c.writtenBytes = 0
	c.b.ReportAllocs()
	for c.b.Loop() {
		runPair()
	}
	c.b.ReportMetric(float64(c.writtenBytes)/float64(c.b.N), "stored-B/op")
}

func newPut(key string, sizeBytes int) *message.KeyPrepare {
	return &message.KeyPrepare{Key: key, Operations: []*record.Operation{{Kind: record.Operation_PUT, Value: make([]byte, sizeBytes)}}}
}

// BenchmarkCards measures one commit and one read of 6 of 200,000 keys, with Zipf 0.8 popularity.
func BenchmarkCards(b *testing.B) {
	c := newBenchmarkCluster(b)
	drawKey := func() string { return "card/" + strconv.Itoa(int(200_000*math.Pow(0.1+0.9*c.random.Float64(), 5))) }
	c.measureLoad(6000, func() {
		var keys []*message.KeyPrepare
		for len(keys) < 6 {
			if key := drawKey(); !slices.ContainsFunc(keys, func(other *message.KeyPrepare) bool { return other.Key == key }) {
				keys = append(keys, newPut(key, 600))
				c.startRead(&message.KeyRead{Key: drawKey()})
			}
		}
		c.startCommit(keys, record.GetKeyShard(keys[0].Key, benchmarkShardCount))
	})
}

// BenchmarkHotList measures one member change and one member read, at 20,000 of each per second.
func BenchmarkHotList(b *testing.B) {
	for _, memberCount := range []int{100, 10_000, 90_000} {
		b.Run(fmt.Sprint(memberCount), func(b *testing.B) {
			c := newBenchmarkCluster(b)
			c.measureLoad(20_000, func() {
				operation := &record.Operation{Kind: record.Operation_SET_FIELD, Name: strconv.Itoa(c.random.IntN(memberCount)), Value: make([]byte, 24)}
				c.startCommit([]*message.KeyPrepare{{Key: "list", Operations: []*record.Operation{operation}}}, c.random.IntN(benchmarkShardCount))
				c.startRead(&message.KeyRead{Key: "list", Selection: message.KeyRead_NAMES, Names: []string{strconv.Itoa(c.random.IntN(memberCount))}})
			})
		})
	}
}

// BenchmarkHotPut measures one overwrite and one read of one key, at 20,000 of each per second.
func BenchmarkHotPut(b *testing.B) {
	c := newBenchmarkCluster(b)
	c.measureLoad(20_000, func() {
		c.startCommit([]*message.KeyPrepare{newPut("hot", 256)}, c.random.IntN(benchmarkShardCount))
		c.startRead(&message.KeyRead{Key: "hot"})
	})
}
