package kvtest

import (
	"slices"
	"strconv"

	"golang.org/x/sync/errgroup"

	"jubilee.example/jubilee/kv"
)

func checkAbsentKey(s *shardClient) {
	key := s.formatKey(0)
	s.requireState(key, 0, "")
	s.requireMismatch(newSwap(key, 1, "value"))
	s.requireMismatch(newDelete(key, 1))
	s.mustDelete(key, 0)
	s.requireState(key, 0, "")
}

func checkCompareAndSwap(s *shardClient) {
	key := s.formatKey(0)
	first := s.mustSwap(key, 0, "first")
	s.requireState(key, first, "first")
	second := s.mustSwap(key, first, "second")
	for _, wrongVersion := range []kv.Version{0, first, second + 1} {
		s.requireMismatch(newSwap(key, wrongVersion, "third"))
		s.requireState(key, second, "second")
	}
}

func checkCompareAndDelete(s *shardClient) {
	key := s.formatKey(0)
	first := s.mustSwap(key, 0, "first")
	second := s.mustSwap(key, first, "second")
	for _, wrongVersion := range []kv.Version{0, first} {
		s.requireMismatch(newDelete(key, wrongVersion))
		s.requireState(key, second, "second")
	}
	s.mustDelete(key, second)
	s.requireState(key, 0, "")
	s.requireMismatch(newSwap(key, second, "third"))
	s.requireState(key, s.mustSwap(key, 0, "fourth"), "fourth")
}

func checkEmptyValue(s *shardClient) {
	key := s.formatKey(0)
	result := s.submitOperations(kv.Operation{Kind: kv.CompareAndSwap, Key: key})[0]
	s.NotZero(result.Version, "version of a key with an empty value")
	s.requireState(key, result.Version, "")
	s.requireMismatch(newSwap(key, 0, "value"))
	s.Len(s.scanAll(s.prefix, s.getPrefixEnd(), 10), 1, "scan of a key with an empty value")
}

// checkVersionsNeverRepeat always writes the same value, so a version derived from the value fails.
func checkVersionsNeverRepeat(s *shardClient) {
	key := s.formatKey(0)
	var oldVersions []kv.Version
	for range 4 {
		var version kv.Version
		for range 3 {
			version = s.mustSwap(key, version, "value")
			s.NotContains(oldVersions, version, "new version of key %q", key)
			oldVersions = append(oldVersions, version)
		}
		s.mustDelete(key, version)
	}
	s.mustSwap(key, 0, "value")
	for _, version := range oldVersions {
		s.requireMismatch(newSwap(key, version, "delayed"))
	}
}

// binarySuffixes differ only in ways that text collation, escaping or padding would ignore.
var binarySuffixes = []string{"", "\x00", "\x00\x00", "\x01", " ", "/", "A", "a", "a\x00", "a ", "\x7f", "\x80", "\xc3\xa9", "\xfe", "\xff", "\xff\xff"}

func checkBinaryKeys(s *shardClient) {
	keys := []string{"\x00", "\x00\xff", "\xff", "\xff\x00"}
	for _, suffix := range binarySuffixes {
		keys = append(keys, s.prefix+suffix)
	}
	versions := make(map[string]kv.Version)
	for _, key := range keys {
		versions[key] = s.mustSwap(key, 0, key)
	}
	for _, key := range keys {
		s.requireState(key, versions[key], key)
	}
}

func checkShardsAreIndependent(s *shardClient) {
	key := s.formatKey(0)
	versions := make([]kv.Version, s.config.ShardCount)
	for s.shard = range versions {
		versions[s.shard] = s.mustSwap(key, 0, strconv.Itoa(s.shard))
	}
	for s.shard = range versions {
		s.requireState(key, versions[s.shard], strconv.Itoa(s.shard))
		s.Len(s.scanAll(s.prefix, s.getPrefixEnd(), 10), 1, "scan of shard %d", s.shard)
	}
}

// checkBatchResultOrder also shows that a mismatch does not affect the other operations of a batch.
func checkBatchResultOrder(s *shardClient) {
	existing := s.createKeys(40)
	var operations []kv.Operation
	for index, entry := range slices.Backward(existing) {
		operations = append(operations, []kv.Operation{
			newGet(entry.Key),
			newSwap(entry.Key, entry.Version, "new"),
			newSwap(entry.Key, 0, "new"),
			newDelete(entry.Key, entry.Version),
		}[index%4])
	}
	results := s.submitOperations(operations...)
	for index, entry := range existing {
		actual := results[len(existing)-1-index]
		s.Equal(index%4 == 2, actual.Mismatch, "Mismatch of key %q", entry.Key)
		switch index % 4 {
		case 0:
			s.requireRead(actual, entry.Key, entry.Version, entry.Key)
		case 1:
			s.requireState(entry.Key, actual.Version, "new")
		case 2:
			s.requireState(entry.Key, entry.Version, entry.Key)
		case 3:
			s.requireState(entry.Key, 0, "")
		}
	}
}

func checkCompetingSwapsInOneBatch(s *shardClient) {
	key := s.formatKey(0)
	version := s.mustSwap(key, 0, "initial")
	values := []string{"first", "second", "third"}
	var operations []kv.Operation
	for _, value := range values {
		operations = append(operations, newSwap(key, version, value))
	}
	appliedCount := 0
	for index, result := range s.submitOperations(operations...) {
		if !result.Mismatch {
			appliedCount++
			s.requireState(key, result.Version, values[index])
		}
	}
	s.Equal(1, appliedCount, "number of swaps that applied to one version")
}

func checkGetRelaxed(s *shardClient) {
	key := s.formatKey(0)
	read := kv.Operation{Kind: kv.GetRelaxed, Key: key}
	var version kv.Version
	for index := range 20 {
		value := strconv.Itoa(index)
		version = s.mustSwap(key, version, value)
		s.requireRead(s.submitOperations(read)[0], key, version, value)
	}
	s.mustDelete(key, version)
	s.requireRead(s.submitOperations(read)[0], key, 0, "")
}

func checkFinalGet(s *shardClient) {
	key := s.formatKey(0)
	var version kv.Version
	for index := range 20 {
		value := strconv.Itoa(index)
		results := s.submitBatch(kv.Batch{Operations: []kv.Operation{newSwap(key, version, value), newGet(key)}, HasFinalGet: true})
		version = results[0].Version
		s.requireRead(results[1], key, version, value)
	}
	results := s.submitBatch(kv.Batch{Operations: []kv.Operation{newDelete(key, version), newGet(key)}, HasFinalGet: true})
	s.requireRead(results[1], key, 0, "")
}

// checkConcurrentFinalGets submits pairs of batches that each create one key and then read the
// other's. Both reads can miss only if one took effect before the swap of its own batch.
func checkConcurrentFinalGets(s *shardClient) {
	var group errgroup.Group
	group.SetLimit(16)
	observedVersions := make([]kv.Version, 400)
	for index := range observedVersions {
		group.Go(func() error {
			operations := []kv.Operation{newSwap(s.formatKey(index), 0, "value"), newGet(s.formatKey(index ^ 1))}
			results, err := s.caller.submitBatch(s.config.Store, s.shard, kv.Batch{Operations: operations, HasFinalGet: true})
			if err == nil {
				observedVersions[index] = results[1].Version
			}
			return err
		})
	}
	s.NoError(group.Wait(), "Submit")
	for index, version := range observedVersions {
		s.False(version == 0 && observedVersions[index^1] == 0, "final Gets %d and %d both missed the other batch's swap", index, index^1)
	}
}

// checkResultsAreStable shows that the store does not reuse the memory of a delivered value.
func checkResultsAreStable(s *shardClient) {
	key := s.formatKey(0)
	version := s.mustSwap(key, 0, "original")
	result := s.submitOperations(newGet(key))[0]
	entries := s.scanAll(s.prefix, s.getPrefixEnd(), 1)
	s.requireState(key, s.mustSwap(key, version, "replaced"), "replaced")
	s.scanAll(s.prefix, s.getPrefixEnd(), 1)
	s.requireRead(result, key, version, "original")
	s.Equal([]kv.Entry{{Key: key, Value: []byte("original"), Version: version}}, entries)
}

func checkLinearizability(s *shardClient) {
	load := StartLoad(LoadConfig{Stores: []kv.Store{s.config.Store}, ShardCount: s.config.ShardCount, KeyPrefix: s.prefix, Timeout: s.config.Timeout})
	progressErr := load.WaitForWrites(200)
	summary, err := load.StopAndCheck()
	s.NoError(err)
	s.NoError(progressErr)
	s.Zero(summary.FailedRequestCount, "requests that a healthy store failed")
}

// createKeys creates count keys in one batch, each with itself as its value.
func (s *shardClient) createKeys(count int) []kv.Entry {
	operations := make([]kv.Operation, count)
	for index := range operations {
		operations[index] = newSwap(s.formatKey(index), 0, s.formatKey(index))
	}
	entries := make([]kv.Entry, count)
	for index, version := range s.mustApply(operations...) {
		entries[index] = kv.Entry{Key: operations[index].Key, Value: operations[index].Value, Version: version}
	}
	return entries
}
