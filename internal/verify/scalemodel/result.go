package main

import (
	"maps"
	"math"
	"slices"
	"time"

	"jubilee.example/jubilee/internal/protocol/record"
)

type counter int

const (
	countTransactions counter = iota
	countCompletedCommits
	countFailures
	countMessages
	countBatches
	countCASes
	countOneRoundReads
	countTwoRoundReads
	countLongerReads
)

// measurements holds what happened on one machine during the measurement, or to the calls that started during it.
type measurements struct {
	counts        map[counter]float64
	requestCounts map[string]float64
	latencies     map[string][]time.Duration
}

func newMeasurements() measurements {
	return measurements{map[counter]float64{}, map[string]float64{}, map[string][]time.Duration{}}
}

func addCounts[K comparable, V uint64 | float64](sums map[K]float64, counts map[K]V, factor float64) {
	for key, count := range counts {
		sums[key] += factor * float64(count)
	}
}

type percentiles struct {
	P50 float64 `json:"p50"`
	P99 float64 `json:"p99"`
	Max float64 `json:"max"`
}

type result struct {
	Shards                int     `json:"shards"`
	Clients               int     `json:"clients"`
	TransactionsPerSecond float64 `json:"offered_transactions_per_second"`
	CommitsPerSecond      float64 `json:"completed_commits_per_second"`
	FailedCalls           float64 `json:"failed_calls"`
	// ReadRoundPercents has the reads with one, two and more rounds.
	ReadRoundPercents [3]float64             `json:"read_round_percents"`
	LatenciesMs       map[string]percentiles `json:"latencies_ms"`
	// PausesPerCommit counts the waits for a pause (V5). One commit may have several.
	PausesPerCommit               float64            `json:"pauses_per_commit"`
	MessagesPerTransaction        float64            `json:"messages_per_transaction"`
	BatchesPerTransaction         float64            `json:"store_batches_per_transaction"`
	CASesPerTransaction           float64            `json:"cases_per_transaction"`
	BusiestShardMessagesPerSecond float64            `json:"busiest_shard_messages_per_second"`
	BusiestShardMessagesByKind    map[string]float64 `json:"busiest_shard_messages_by_kind"`
	ListShardMessagesByKind       map[string]float64 `json:"list_shard_messages_by_kind"`
	// ClockLeadMs is how far the clock of shard 0 has jumped ahead of the simulated time.
	ClockLeadMs            float64            `json:"clock_lead_ms"`
	RequestsPerTransaction map[string]float64 `json:"requests_per_transaction"`
	PathCounts             map[string]float64 `json:"path_counts"`
}

func runModel(settings options) (*result, error) {
	traffic, err := newLoad(settings)
	if err != nil {
		return nil, err
	}
	fraction := traffic.estimateRetainedFraction()
	settings.Shards = max(1, int(fraction*float64(settings.Shards)))
	settings.Clients = max(1, int(fraction*float64(settings.Clients)))
	c, pathCounts := newCluster(settings, traffic.isHotKey), map[string]float64{}
	traffic.offerUntil(c, c.startTime)
	c.addPathCounts(pathCounts, -1)
	traffic.offerUntil(c, c.endTime)
	c.addPathCounts(pathCounts, 1)
	traffic.offerUntil(c, c.endTime+c.CoolDown)
	for slices.ContainsFunc(c.clients, func(h *clientHost) bool { return h.runningCount > 0 }) {
		c.runUntil(c.now + c.Hop)
	}
	maps.DeleteFunc(pathCounts, func(_ string, count float64) bool { return count == 0 })
	return c.summarizeMeasurements(pathCounts), nil
}

func (c *cluster) addPathCounts(sums map[string]float64, factor float64) {
	for _, host := range c.shards {
		addCounts(sums, host.agent.GetStatistics().PathCounts, factor)
	}
	for _, host := range c.clients {
		for _, w := range host.writers {
			addCounts(sums, w.GetPathCounts(), factor)
		}
	}
}

// divideRounded returns the quotient with four decimals, or 0 if divisor is 0.
func divideRounded(dividend, divisor float64) float64 {
	if divisor == 0 {
		return 0
	}
	return math.Round(dividend/divisor*1e4) / 1e4
}

func (c *cluster) summarizeMeasurements(pathCounts map[string]float64) *result {
	total := newMeasurements()
	for _, m := range c.machines {
		addCounts(total.counts, m.counts, 1)
		addCounts(total.requestCounts, m.requestCounts, 1)
		for name, latencies := range m.latencies {
			total.latencies[name] = append(total.latencies[name], latencies...)
		}
	}
	seconds, transactionCount := c.Duration.Seconds(), total.counts[countTransactions]
	r := &result{
		Shards: c.Shards, Clients: c.Clients, FailedCalls: total.counts[countFailures], PathCounts: pathCounts,
		TransactionsPerSecond:  divideRounded(transactionCount, seconds),
		CommitsPerSecond:       divideRounded(total.counts[countCompletedCommits], seconds),
		PausesPerCommit:        divideRounded(pathCounts["V5 write paused for a read"], float64(len(total.latencies["commit"]))),
		MessagesPerTransaction: divideRounded(total.counts[countMessages], transactionCount),
		BatchesPerTransaction:  divideRounded(total.counts[countBatches], transactionCount),
		CASesPerTransaction:    divideRounded(total.counts[countCASes], transactionCount),
		LatenciesMs:            map[string]percentiles{},
		RequestsPerTransaction: map[string]float64{},
	}
	r.ClockLeadMs = float64(c.shards[0].clockLead.Milliseconds())
	for index, name := range [...]counter{countOneRoundReads, countTwoRoundReads, countLongerReads} {
		r.ReadRoundPercents[index] = divideRounded(100*total.counts[name], float64(len(total.latencies["read"])))
	}
	for kind, count := range total.requestCounts {
		r.RequestsPerTransaction[kind] = divideRounded(count, transactionCount)
	}
	for name, latencies := range total.latencies {
		slices.Sort(latencies)
		getPercentile := func(percent int) float64 {
			return math.Round(latencies[(len(latencies)-1)*percent/100].Seconds()*1e4) / 10
		}
		r.LatenciesMs[name] = percentiles{getPercentile(50), getPercentile(99), getPercentile(100)}
	}
	for _, host := range c.shards {
		rates, totalRate := map[string]float64{}, 0.0
		for kind, count := range host.messageCounts {
			rates[kind] = math.Round(count / seconds)
			totalRate += rates[kind]
		}
		if int(host.address) == record.GetKeyShard(c.listKey, c.Shards) {
			r.ListShardMessagesByKind = rates
		}
		if totalRate > r.BusiestShardMessagesPerSecond {
			r.BusiestShardMessagesPerSecond, r.BusiestShardMessagesByKind = totalRate, rates
		}
	}
	return r
}
