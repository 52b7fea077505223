package main

import (
	"iter"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"

	"github.com/alecthomas/kong"

	"jubilee.example/jubilee/internal/protocol/writer"
	"jubilee.example/jubilee/internal/verify/workload"
)

const (
	// minHotKeyRate is the number of transactions per second from which a key keeps all of them under --sample.
	minHotKeyRate = 3000
	// calibrationCount is the number of transactions from which the hot keys are determined.
	calibrationCount = 50_000
)

var defaultVariables = kong.Vars{"min_value_bytes": strconv.Itoa(workload.MinValueBytes)}

// load is an open loop with exponentially distributed intervals.
type load struct {
	options
	generator *workload.Generator
	random    *rand.Rand
	isHotKey  map[string]bool
}

func newLoad(settings options) (*load, error) {
	generator, err := workload.NewGenerator(workload.Config{
		Name: settings.Workload, Seed: settings.Seed, KeyCount: settings.Keys, ValueBytes: settings.ValueBytes, HotKeyFactor: settings.HotKeyFactor,
	})
	if err != nil {
		return nil, err
	}
	l := &load{settings, generator, rand.New(rand.NewPCG(settings.Seed, math.MaxUint64)), map[string]bool{}}
	keyRates := map[string]float64{}
	for range calibrationCount {
		for key := range iterateKeys(generator.GenerateTransaction()) {
			if keyRates[key] += l.Rate / calibrationCount; keyRates[key] >= minHotKeyRate {
				l.isHotKey[key] = true
			}
		}
	}
	return l, nil
}

func isListKey(key string) bool { return strings.HasPrefix(key, "members/") }

func iterateKeys(transaction *workload.Transaction) iter.Seq[string] {
	return func(yield func(string) bool) {
		for _, selector := range transaction.Reads {
			if !yield(selector.Key) {
				return
			}
		}
		for _, write := range transaction.Writes {
			if !yield(write.Key) {
				return
			}
		}
	}
}

// drawTransaction returns the next transaction, or nil if --sample omits it.
func (l *load) drawTransaction() *workload.Transaction {
	transaction := l.generator.GenerateTransaction()
	if l.random.Float64() < l.Sample {
		return transaction
	}
	for key := range iterateKeys(transaction) {
		if l.isHotKey[key] {
			return transaction
		}
	}
	return nil
}

// estimateRetainedFraction returns the fraction of all transactions that drawTransaction returns.
func (l *load) estimateRetainedFraction() float64 {
	retainedCount := 0
	for range calibrationCount {
		if l.drawTransaction() != nil {
			retainedCount++
		}
	}
	return float64(retainedCount) / calibrationCount
}

func (l *load) drawClient(c *cluster, transaction *workload.Transaction) *clientHost {
	clients := c.clients
	if l.OldClientsOnlyWrite && transaction.Kind == workload.Read {
		clients = clients[min(c.countOldClients(), len(clients)-1):]
	}
	return clients[l.random.IntN(len(clients))]
}

// offerUntil runs c under the load until endTime.
func (l *load) offerUntil(c *cluster, endTime time.Duration) {
	drawInterval := func() time.Duration { return time.Duration(l.random.ExpFloat64() * float64(time.Second) / l.Rate) }
	for c.now < endTime {
		stepEndTime := min(c.now+4*c.Hop, endTime)
		for startTime := c.now + drawInterval(); startTime < stepEndTime; startTime += drawInterval() {
			if transaction := l.drawTransaction(); transaction != nil {
				client := l.drawClient(c, transaction)
				client.scheduleAfter(startTime-c.now, func() { client.startTransaction(&writer.Session{}, transaction) })
			}
		}
		c.runUntil(stepEndTime)
	}
}
