package kvtest

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"jubilee.example/jubilee/internal/base/wait"
	"jubilee.example/jubilee/kv"
)

const smallReadInterval = 200 * time.Millisecond

func (s *shardClient) formatLongKey(length int) string {
	return s.prefix + strings.Repeat("k", length-len(s.prefix))
}

// newLargestBatch returns two swaps of exactly MaxBatchBytes, of which the first has the largest
// key and the largest value.
func (s *shardClient) newLargestBatch() []kv.Operation {
	operations := []kv.Operation{newSwap(s.formatLongKey(kv.MaxKeyBytes), 0, ""), newSwap(s.prefix+"remainder", 0, "")}
	data := make([]byte, kv.MaxBatchBytes-len(operations[0].Key)-len(operations[1].Key))
	_, _ = rand.NewChaCha8([32]byte{}).Read(data) // Read always succeeds.
	operations[0].Value, operations[1].Value = data[:kv.MaxValueBytes], data[kv.MaxValueBytes:]
	return operations
}

// startSmallReads reads an absent key every smallReadInterval, in place of an agent's lease traffic. A store may
// extend the timeout of a large read only while its server answers other calls, as kv/adapter does.
func (s *shardClient) startSmallReads() (stopReads func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var reader sync.WaitGroup
	reader.Go(func() {
		for wait.ForDuration(ctx, smallReadInterval) == nil {
			// It may time out behind a large reply. The caller records any violation.
			_, _ = s.caller.submitBatch(s.config.Store, s.shard, kv.Batch{Operations: []kv.Operation{newGet(s.prefix + "absent")}})
		}
	})
	return func() {
		cancel()
		reader.Wait()
	}
}

func checkLargestRequests(s *shardClient) {
	operations := s.newLargestBatch()
	versions := s.mustApply(operations...)
	defer s.startSmallReads()()
	entries := s.scanAll(operations[0].Key, s.getPrefixEnd(), 1)
	s.Equal(len(operations), len(entries), "number of scanned entries")
	for index, operation := range operations {
		read := s.submitOperations(newGet(operation.Key))[0]
		s.True(bytes.Equal(operation.Value, read.Value), "Get of a value of %d bytes", len(operation.Value))
		s.True(bytes.Equal(operation.Value, entries[index].Value), "Scan of a value of %d bytes", len(operation.Value))
		s.Equal(versions[index], read.Version, "version of a value of %d bytes", len(operation.Value))
		s.mustDelete(operation.Key, versions[index])
	}

	expected := s.createKeys(kv.MaxBatchOperations)
	reads := make([]kv.Operation, len(expected))
	for index, entry := range expected {
		reads[index] = newGet(entry.Key)
	}
	for index, result := range s.submitOperations(reads...) {
		s.requireRead(result, expected[index].Key, expected[index].Version, expected[index].Key)
	}
}

// checkInvalidRequests starts each invalid batch with a valid swap, which must not be executed.
func checkInvalidRequests(s *shardClient) {
	key, otherKey := s.formatKey(0), s.formatKey(1)
	valid := newSwap(key, 0, "")
	oversized := append([]kv.Operation{valid}, s.newLargestBatch()...)
	oversized[2].Value = oversized[2].Value[len(key)-1:]
	batches := map[string]kv.Batch{
		"empty key":          {Operations: []kv.Operation{valid, newSwap("", 0, "value")}},
		"oversized key":      {Operations: []kv.Operation{valid, newGet(s.formatLongKey(kv.MaxKeyBytes + 1))}},
		"oversized value":    {Operations: []kv.Operation{valid, {Kind: kv.CompareAndSwap, Key: otherKey, Value: make([]byte, kv.MaxValueBytes+1)}}},
		"oversized batch":    {Operations: oversized},
		"too many":           {Operations: append([]kv.Operation{valid}, slices.Repeat([]kv.Operation{newGet(otherKey)}, kv.MaxBatchOperations)...)},
		"kind zero":          {Operations: []kv.Operation{valid, {Key: otherKey}}},
		"unknown kind":       {Operations: []kv.Operation{valid, {Kind: kv.CompareAndDelete + 1, Key: otherKey}}},
		"final swap":         {Operations: []kv.Operation{valid}, HasFinalGet: true},
		"final relaxed read": {Operations: []kv.Operation{valid, {Kind: kv.GetRelaxed, Key: otherKey}}, HasFinalGet: true},
		"no final operation": {HasFinalGet: true},
	}
	for name, batch := range batches {
		_, err := s.caller.submitBatch(s.config.Store, s.shard, batch)
		s.ErrorIs(err, kv.ErrInvalidRequest, "batch: %s", name)
		s.requireState(key, 0, "")
	}
	for _, limit := range []int{0, -1} {
		_, err := s.caller.scanPage(s.config.Store, s.shard, kv.ScanRequest{Limit: limit})
		s.ErrorIs(err, kv.ErrInvalidRequest, "Scan with Limit %d", limit)
	}
	_, err := s.caller.submitBatch(s.config.Store, -1, kv.Batch{Operations: []kv.Operation{valid}})
	s.Error(err, "Submit to shard -1")
	_, err = s.caller.scanPage(s.config.Store, -1, kv.ScanRequest{Limit: 1})
	s.Error(err, "Scan of shard -1")
}
