package simulation

import (
	"errors"
	"flag"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/protocol/writer"
	"jubilee.example/jubilee/internal/verify/workload"
)

const modelCallTimeout = 5 * time.Second

var (
	modelRateFlag     = flag.Float64("model-rate", 70_000, "transactions per second of BenchmarkBoardsModel")
	modelWritersFlag  = flag.Int("model-writers", 70, "clients of BenchmarkBoardsModel")
	modelWarmUpFlag   = flag.Duration("model-warm-up", time.Second, "simulated duration of the load before BenchmarkBoardsModel measures")
	modelShardsFlag   = flag.Int("model-shards", 2000, "shards of BenchmarkBoardsModel")
	modelDurationFlag = flag.Duration("model-duration", time.Second, "simulated duration of the load of BenchmarkBoardsModel")
)

// modelLoad holds the results of the transactions that one call of offerLoad started.
type modelLoad struct {
	*latencyModel
	commitLatencies, readLatencies                []time.Duration
	runningCount, oneRoundReadCount, failureCount int
	// roundCounts counts the reads with 1, 2, ... rounds. The last element includes those with more.
	roundCounts [10]int
}

// offerLoad runs the transactions of generate at rate for duration, and waits for their results. It skips nil.
func (m *latencyModel) offerLoad(rate float64, duration time.Duration, generate func() *workload.Transaction) *modelLoad {
	load, end := &modelLoad{latencyModel: m}, m.now+duration
	for m.now < end {
		m.runUntil(m.now + m.drawExponential(time.Duration(float64(time.Second)/rate)))
		load.startTransaction(&writer.Session{}, generate())
	}
	for load.runningCount > 0 {
		m.runUntil(m.now + 100*time.Millisecond)
	}
	return load
}

// startTransaction runs an Update as plain writes. No access list is preloaded, so a condition on a
// member other than the contractor requires its absence, which holds.
func (l *modelLoad) startTransaction(session *writer.Session, transaction *workload.Transaction) {
	if transaction == nil {
		return
	}
	if transaction.Kind == workload.Read {
		l.startRead(session, transaction.Reads)
		return
	}
	var request writer.CommitRequest
	for _, condition := range transaction.Conditions {
		kind := record.Condition_FIELD_ABSENT
		if condition.Field == "contractor" {
			kind = record.Condition_FIELD_EXISTS
		}
		request.Conditions = append(request.Conditions, writer.Condition{Key: condition.Key, Name: condition.Field, Kind: kind})
	}
	kinds := map[workload.Operation]record.Operation_Kind{
		workload.Put: record.Operation_PUT, workload.SetField: record.Operation_SET_FIELD, workload.DeleteField: record.Operation_DELETE_FIELD,
	}
	for _, write := range transaction.Writes {
		request.Writes = append(request.Writes, writer.Write{Key: write.Key, Kind: kinds[write.Operation], Name: write.Field, Value: write.Value})
	}
	commit, err := writer.NewCommit(len(l.agents), session, request)
	l.runOperation(commit, err, &l.commitLatencies, func() {
		if commit.Err == nil {
			l.startTransaction(session, transaction.Next)
		} else if !errors.Is(commit.Err, writer.ErrConditionFailed) {
			l.failureCount += transaction.CountSteps()
		}
	})
}

func (l *modelLoad) startRead(session *writer.Session, selectors []workload.Selector) {
	keys := make([]*message.KeyRead, len(selectors))
	for index, selector := range selectors {
		if keys[index] = (&message.KeyRead{Key: selector.Key}); selector.Field != "" {
			keys[index].Selection, keys[index].Names = message.KeyRead_NAMES, []string{selector.Field}
		}
	}
	read, err := writer.NewRead(len(l.agents), session, keys, nil)
	l.runOperation(read, err, &l.readLatencies, func() {
		if read.Err != nil {
			l.failureCount++
		} else if l.roundCounts[min(read.Result.RoundCount, len(l.roundCounts))-1]++; read.Result.RoundCount == 1 {
			l.oneRoundReadCount++
		}
	})
}

func (l *modelLoad) runOperation(operation writer.Operation, constructionErr error, latencies *[]time.Duration, done func()) {
	if constructionErr != nil {
		panic(constructionErr)
	}
	host, startTime := choose(l.scheduler, l.writers[l.idleWriterCount:]...), l.now
	l.runningCount++
	host.writer.Start(operation, writer.Call{Deadline: l.now + modelCallTimeout, Done: func() {
		*latencies = append(*latencies, l.now-startTime)
		l.schedule(0, func() {
			l.runningCount--
			done()
		})
	}})
	host.flushMachine()
}

func getPercentile(latencies []time.Duration, percent int) time.Duration {
	slices.Sort(latencies)
	return latencies[(len(latencies)-1)*percent/100]
}

func (m *latencyModel) countAgentPath(name string) (count uint64) {
	for _, host := range m.agents {
		count += host.agent.GetStatistics().PathCounts[name]
	}
	return count
}

func newBoardsGenerator(t testing.TB, shardCount int) *workload.Generator {
	generator, err := workload.NewGenerator(workload.Config{Name: "boards", Seed: 1, KeyCount: 10_000 * shardCount, ValueBytes: workload.MinValueBytes})
	require.NoError(t, err)
	return generator
}

// BenchmarkBoardsModel reports the latencies and the requests of the workload boards in the latency model.
func BenchmarkBoardsModel(b *testing.B) {
	for b.Loop() {
		m := newLatencyModel(*modelShardsFlag, *modelWritersFlag)
		generate := newBoardsGenerator(b, len(m.agents)).GenerateTransaction
		m.offerLoad(*modelRateFlag, *modelWarmUpFlag, generate)
		kindCounts, shardCounts := map[string]float64{}, make([]float64, len(m.agents)) // A shard's count includes its own queries.
		m.countRequest = func(sender *modelProcess, request *message.Message) {
			body := request.ProtoReflect()
			kind := strings.ToLower(string(body.WhichOneof(body.Descriptor().Oneofs().Get(0)).Name()))
			if request.GetRead().GetSnapshotTs() != 0 {
				kind = "read-at"
			}
			kindCounts[kind]++
			if shardCounts[request.Shard]++; sender.agent != nil {
				shardCounts[sender.address]++
			}
		}
		load := m.offerLoad(*modelRateFlag, *modelDurationFlag, generate)
		for kind, count := range kindCounts {
			b.ReportMetric(count/float64(len(load.readLatencies)+len(load.commitLatencies)), kind+"/transaction")
		}
		slices.Sort(shardCounts)
		b.ReportMetric(slices.Max(shardCounts)/modelDurationFlag.Seconds(), "busiest-shard-requests/s")
		b.ReportMetric(shardCounts[len(shardCounts)/2]/modelDurationFlag.Seconds(), "median-shard-requests/s")
		b.ReportMetric(float64(load.oneRoundReadCount)/float64(len(load.readLatencies)), "one-round-reads")
		b.ReportMetric(float64(m.countAgentPath("V5 write paused for a read"))/float64(len(load.commitLatencies)), "write-pauses/commit")
		b.Logf("reads by round count: %v", load.roundCounts)
		b.ReportMetric(float64(load.failureCount), "failures")
		b.ReportMetric(float64(m.countAgentPath("R3 write waited for the validUntilTs of a read"))/float64(len(load.commitLatencies)), "validity-waits/commit")
		for name, latencies := range map[string][]time.Duration{"commit": load.commitLatencies, "read": load.readLatencies} {
			b.ReportMetric(getPercentile(latencies, 50).Seconds()*1000, name+"-p50-ms")
			b.ReportMetric(getPercentile(latencies, 99).Seconds()*1000, name+"-p99-ms")
		}
	}
}
