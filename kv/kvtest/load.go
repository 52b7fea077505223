package kvtest

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"jubilee.example/jubilee/kv"
)

const (
	retryInterval = 2 * time.Millisecond
	// valueIDBytes is the length of the prefix that makes each written value unique.
	valueIDBytes = 12
	// finalReadKeyCount keeps each batch of the final read within a short request timeout on a slow machine.
	finalReadKeyCount = 8
)

// LoadConfig configures StartLoad. A zero optional field selects its default.
type LoadConfig struct {
	// Stores are entry points to the same data, such as the nodes of a cluster. A client uses the last
	// one that served a shard, and sometimes another one at random.
	Stores     []kv.Store
	ShardCount int
	// KeyPrefix starts every key. No key with this prefix may exist yet.
	KeyPrefix string
	// KeyCount is the number of keys in each shard. The default is 6.
	KeyCount int
	// ClientCount is the number of concurrent requests. The default is 8.
	ClientCount int
	// ValueBytes is the size of each value. The default and minimum is 12.
	ValueBytes int
	// Interval is the pause between the requests of one client. The default is none.
	Interval time.Duration
	// Timeout bounds each wait: for a completion, for progress, for the final reads, and for the
	// check of one key. The default is one minute.
	Timeout time.Duration
	// Seed selects the operations. Their interleaving is not reproducible.
	Seed uint64
	// MayDuplicateRequests accepts a swap that applied although it reported a mismatch. The load
	// then has no deletions, after which a duplicated creation could apply twice.
	MayDuplicateRequests bool
}

// Summary counts what a load did.
type Summary struct {
	// OperationCount counts the operations with a result, of which WriteCount changed a key.
	OperationCount, WriteCount int
	// FailedRequestCount counts the requests that failed with kv.ErrUnavailable.
	FailedRequestCount int
}

// Load is a running random workload of reads, swaps, deletions and scans that records its history.
// The history grows until StopAndCheck.
type Load struct {
	config     LoadConfig
	caller     caller
	clock      atomic.Int64
	valueCount atomic.Int64
	isStopped  atomic.Bool
	clients    sync.WaitGroup

	mutex       sync.Mutex
	histories   map[shardKey][]event
	summary     Summary
	writeCounts []int
	// lastVersions holds the version of each key that was last reported, to make most swaps apply.
	lastVersions map[shardKey]kv.Version
	// deliveredCallTimes holds the latest call time of a request that a store completed on a shard.
	deliveredCallTimes map[storeShard]int64
}

type shardKey struct {
	shard int
	key   string
}

type storeShard struct {
	store, shard int
}

// StartLoad starts the clients. The caller must call StopAndCheck.
func StartLoad(config LoadConfig) *Load {
	config.KeyCount = cmp.Or(config.KeyCount, 6)
	config.ClientCount = cmp.Or(config.ClientCount, 8)
	config.Timeout = cmp.Or(config.Timeout, defaultTimeout)
	l := &Load{
		config:             config,
		caller:             caller{timeout: config.Timeout},
		histories:          make(map[shardKey][]event),
		writeCounts:        make([]int, config.ShardCount),
		lastVersions:       make(map[shardKey]kv.Version),
		deliveredCallTimes: make(map[storeShard]int64),
	}
	for index := range config.ClientCount {
		l.clients.Go(func() { l.runClient(rand.New(rand.NewPCG(config.Seed, uint64(index)))) })
	}
	return l
}

// WaitForWrites waits until each shard has acknowledged count more writes, or until Timeout.
func (l *Load) WaitForWrites(count int) error {
	deadline := time.Now().Add(l.config.Timeout)
	for shard, initialCount := range l.getWriteCounts() {
		for l.getWriteCounts()[shard] < initialCount+count {
			if err := l.caller.getViolation(); err != nil {
				return err
			}
			if time.Now().After(deadline) {
				return fmt.Errorf("shard %d acknowledged %d of %d writes within Timeout %v",
					shard, l.getWriteCounts()[shard]-initialCount, count, l.config.Timeout)
			}
			time.Sleep(retryInterval)
		}
	}
	return nil
}

func (l *Load) getWriteCounts() []int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Clone(l.writeCounts)
}

// Stop stops the clients and waits for their requests. It may be called more than once.
func (l *Load) Stop() {
	l.isStopped.Store(true)
	l.clients.Wait()
}

// StopAndCheck stops the clients, reads every key once more, and returns an error unless the history
// obeys the contract. A check that exceeds Timeout is an error. The store must be available.
func (l *Load) StopAndCheck() (Summary, error) {
	l.Stop()
	for shard := range l.config.ShardCount {
		if err := cmp.Or(l.caller.getViolation(), l.readFinalState(shard)); err != nil {
			return l.summary, err
		}
	}
	for key, history := range l.histories {
		if err := checkHistory(history, l.config.MayDuplicateRequests, l.config.Timeout); err != nil {
			return l.summary, fmt.Errorf("shard %d, key %q: %w", key.shard, key.key, err)
		}
	}
	return l.summary, l.caller.getViolation()
}

func (l *Load) readFinalState(shard int) error {
	reads := make([]kv.Operation, l.config.KeyCount)
	for index := range reads {
		reads[index] = newGet(l.formatKey(index))
	}
	deadline := time.Now().Add(l.config.Timeout)
	for batch := range slices.Chunk(reads, finalReadKeyCount) {
		if err := l.readUntilServed(shard, batch, deadline); err != nil {
			return err
		}
	}
	return nil
}

func (l *Load) readUntilServed(shard int, reads []kv.Operation, deadline time.Time) error {
	for attempt := 0; ; attempt++ {
		err := l.submitAndRecord(storeShard{attempt % len(l.config.Stores), shard}, kv.Batch{Operations: reads})
		if err == nil {
			return nil
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("final read of shard %d failed for Timeout %v: %w", shard, l.config.Timeout, err)
		}
		time.Sleep(retryInterval)
	}
}

func (l *Load) formatKey(index int) string {
	return fmt.Sprintf("%s%06d", l.config.KeyPrefix, index)
}

func (l *Load) runClient(random *rand.Rand) {
	lastStores := make([]int, l.config.ShardCount)
	for !l.isStopped.Load() && l.caller.getViolation() == nil {
		shard := random.IntN(l.config.ShardCount)
		target := storeShard{lastStores[shard], shard}
		if random.IntN(8) == 0 {
			target.store = random.IntN(len(l.config.Stores))
		}
		var err error
		if random.IntN(16) == 0 {
			err = l.scanAndRecord(target, random.IntN(l.config.KeyCount))
		} else {
			err = l.submitAndRecord(target, l.generateBatch(random, shard))
		}
		switch {
		case err == nil:
			lastStores[shard] = target.store
			time.Sleep(l.config.Interval)
		case errors.Is(err, kv.ErrInvalidRequest):
			_ = l.caller.recordViolation("a valid request was refused: %w", err)
		case target.store == lastStores[shard]:
			lastStores[shard] = (target.store + 1) % len(l.config.Stores)
			time.Sleep(retryInterval)
		}
	}
}

func (l *Load) generateBatch(random *rand.Rand, shard int) kv.Batch {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	operations := make([]kv.Operation, 1+random.IntN(3))
	for index := range operations {
		key := l.formatKey(random.IntN(l.config.KeyCount))
		version := l.lastVersions[shardKey{shard, key}]
		switch draw := random.IntN(16); {
		case draw < 5:
			operations[index] = newGet(key)
		case draw < 7:
			operations[index] = kv.Operation{Kind: kv.GetRelaxed, Key: key}
		case draw < 8 && !l.config.MayDuplicateRequests:
			operations[index] = newDelete(key, version)
		default:
			id := fmt.Sprintf("%0*d", valueIDBytes, l.valueCount.Add(1))
			operations[index] = kv.Operation{Kind: kv.CompareAndSwap, Key: key, ExpectedVersion: version, Value: l.expandValue(id)}
		}
	}
	return kv.Batch{Operations: operations, HasFinalGet: operations[len(operations)-1].Kind == kv.Get && random.IntN(2) == 0}
}

// expandValue returns the value with this ID: the ID followed by incompressible bytes derived from it.
// Its last quarter is the same in all values, which exercises a store that replicates differences.
func (l *Load) expandValue(id string) []byte {
	var seed [32]byte
	copy(seed[:], id)
	value := make([]byte, max(l.config.ValueBytes, valueIDBytes))
	suffixOffset := max(len(value)*3/4, valueIDBytes)
	_, _ = rand.NewChaCha8(seed).Read(value[copy(value, id):]) // Read always succeeds.
	_, _ = rand.NewChaCha8([32]byte{}).Read(value[suffixOffset:])
	return value
}

// getValueID returns the ID of an intact value, or "" for the value of an absent key.
func (l *Load) getValueID(value []byte) string {
	id := string(value[:min(len(value), valueIDBytes)])
	if id != "" && !bytes.Equal(value, l.expandValue(id)) {
		_ = l.caller.recordViolation("the store returned a damaged value of %d bytes", len(value))
	}
	return id
}

func (l *Load) submitAndRecord(target storeShard, batch kv.Batch) error {
	request := l.startRequest(target)
	results, err := l.caller.submitBatch(l.config.Stores[target.store], target.shard, batch)
	l.recordResults(target, request, batch.Operations, results, err)
	return err
}

// scanAndRecord records a scan as one Get of each key that its page covers.
func (l *Load) scanAndRecord(target storeShard, startIndex int) error {
	const limit = 3
	request := l.startRequest(target)
	page, err := l.caller.scanPage(l.config.Stores[target.store], target.shard,
		kv.ScanRequest{Start: l.formatKey(startIndex), End: l.formatKey(l.config.KeyCount), Limit: limit})
	var reads []kv.Operation
	var results []kv.Result
	for index := startIndex; err == nil && index < l.config.KeyCount && (len(page.Entries) > 0 || !page.HasMore); index++ {
		reads, results = append(reads, newGet(l.formatKey(index))), append(results, kv.Result{})
		if len(page.Entries) > 0 && page.Entries[0].Key == l.formatKey(index) {
			results[len(results)-1] = kv.Result{Value: page.Entries[0].Value, Version: page.Entries[0].Version}
			page.Entries = page.Entries[1:]
		}
	}
	if err == nil && len(page.Entries) > 0 {
		return l.caller.recordViolation("scan returned key %q, which was never written", page.Entries[0].Key)
	}
	l.recordResults(target, request, reads, results, err)
	return err
}

// startRequest returns the fields that the events of one request share.
func (l *Load) startRequest(target storeShard) event {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return event{store: target.store, deliveredCallTime: l.deliveredCallTimes[target], callTime: l.clock.Add(1)}
}

func (l *Load) recordResults(target storeShard, request event, operations []kv.Operation, results []kv.Result, err error) {
	request.returnTime = l.clock.Add(1)
	request.isUnknown = err != nil
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err != nil {
		l.summary.FailedRequestCount++
	}
	for index, operation := range operations {
		current, key := request, shardKey{target.shard, operation.Key}
		current.kind, current.expectedVersion, current.valueID = operation.Kind, operation.ExpectedVersion, l.getValueID(operation.Value)
		if err == nil {
			l.completeEvent(&current, key, results[index])
		} else if current.isRead() {
			continue
		}
		l.histories[key] = append(l.histories[key], current)
	}
}

func (l *Load) completeEvent(current *event, key shardKey, result kv.Result) {
	l.summary.OperationCount++
	current.version, current.isMismatch = result.Version, result.Mismatch
	if current.isRead() {
		current.valueID = l.getValueID(result.Value)
	} else if !result.Mismatch {
		l.summary.WriteCount++
		l.writeCounts[key.shard]++
	}
	if !result.Mismatch {
		l.lastVersions[key] = result.Version
	}
	if current.kind != kv.GetRelaxed {
		target := storeShard{current.store, key.shard}
		l.deliveredCallTimes[target] = max(l.deliveredCallTimes[target], current.callTime)
	}
}
