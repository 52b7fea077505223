// Package kvtest checks an implementation of kv.Store against the contract in package kv.
//
// Run is the conformance suite for a healthy store. StartLoad records concurrent traffic and checks
// it for linearizability; use it to test durability and consistency while you inject faults.
package kvtest

import (
	"bytes"
	"cmp"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/kv"
)

const defaultTimeout = time.Minute

// Config describes the store that Run checks.
type Config struct {
	// Store must be empty, ready to serve, and free of faults. Run leaves keys in it.
	Store kv.Store
	// ShardCount is the number of shards to use, from shard 0. It must be positive.
	ShardCount int
	// Timeout bounds the wait for one completion. The default is one minute.
	Timeout time.Duration
	// GetResendCount is for a store that sends a request again by itself, as after a change of leader. It
	// returns how often it has done so. Only a CAS during which the count rises may apply and report a mismatch.
	GetResendCount func() uint64
}

// clause is one named check. Each check uses keys under its own prefix.
type clause struct {
	name  string
	check func(*shardClient)
}

var clauses = []clause{
	{"AbsentKey", checkAbsentKey},
	{"CompareAndSwap", checkCompareAndSwap},
	{"CompareAndDelete", checkCompareAndDelete},
	{"EmptyValue", checkEmptyValue},
	{"VersionsNeverRepeat", checkVersionsNeverRepeat},
	{"BinaryKeys", checkBinaryKeys},
	{"ShardsAreIndependent", checkShardsAreIndependent},
	{"BatchResultOrder", checkBatchResultOrder},
	{"CompetingSwapsInOneBatch", checkCompetingSwapsInOneBatch},
	{"GetRelaxed", checkGetRelaxed},
	{"FinalGet", checkFinalGet},
	{"ConcurrentFinalGets", checkConcurrentFinalGets},
	{"ResultsAreStable", checkResultsAreStable},
	{"ScanRange", checkScanRange},
	{"ScanPages", checkScanPages},
	{"ScanDuringWrites", checkScanDuringWrites},
	{"LargestRequests", checkLargestRequests},
	{"InvalidRequests", checkInvalidRequests},
	{"Linearizability", checkLinearizability},
}

// Run checks each clause of the contract in a subtest of t.
func Run(t *testing.T, config Config) {
	t.Helper()
	require.Positive(t, config.ShardCount, "parameter ShardCount")
	for _, current := range clauses {
		t.Run(current.name, func(t *testing.T) { current.run(t, config) })
	}
}

func (c clause) run(t require.TestingT, config Config) {
	config.Timeout = cmp.Or(config.Timeout, defaultTimeout)
	if config.GetResendCount == nil {
		config.GetResendCount = func() uint64 { return 0 }
	}
	s := &shardClient{Assertions: require.New(t), config: config, prefix: c.name + "/", shard: config.ShardCount - 1}
	s.caller.timeout = config.Timeout
	c.check(s)
	s.NoError(s.caller.getViolation())
}

// shardClient gives one check blocking access to one shard.
type shardClient struct {
	*require.Assertions
	config Config
	caller caller
	prefix string
	shard  int
}

func (s *shardClient) formatKey(index int) string {
	return fmt.Sprintf("%s%06d", s.prefix, index)
}

func (s *shardClient) submitBatch(batch kv.Batch) []kv.Result {
	results, err := s.caller.submitBatch(s.config.Store, s.shard, batch)
	s.NoError(err, "Submit")
	return results
}

func (s *shardClient) submitOperations(operations ...kv.Operation) []kv.Result {
	return s.submitBatch(kv.Batch{Operations: operations})
}

// mustApply submits CAS operations on distinct keys that are all expected to apply, and returns the new versions.
func (s *shardClient) mustApply(operations ...kv.Operation) (versions []kv.Version) {
	resendCount := s.config.GetResendCount()
	results := s.submitOperations(operations...)
	isResent := s.config.GetResendCount() > resendCount
	for index, result := range results {
		operation := operations[index]
		if result.Mismatch && isResent { // Then an earlier copy must have applied.
			result = s.submitOperations(newGet(operation.Key))[0]
			s.True(bytes.Equal(operation.Value, result.Value) && result.Version != operation.ExpectedVersion, "effect of a resent CAS of key %.80q", operation.Key)
		}
		s.False(result.Mismatch, "CAS of key %.80q with its current version %d", operation.Key, operation.ExpectedVersion)
		s.Equal(operation.Kind == kv.CompareAndDelete, result.Version == 0, "version %d of key %.80q after a CAS", result.Version, operation.Key)
		versions = append(versions, result.Version)
	}
	return versions
}

// mustSwap performs a CompareAndSwap that is expected to apply, and returns the new version.
func (s *shardClient) mustSwap(key string, expectedVersion kv.Version, value string) kv.Version {
	return s.mustApply(newSwap(key, expectedVersion, value))[0]
}

func (s *shardClient) mustDelete(key string, expectedVersion kv.Version) {
	s.mustApply(newDelete(key, expectedVersion))
}

func (s *shardClient) requireMismatch(operation kv.Operation) {
	s.True(s.submitOperations(operation)[0].Mismatch, "Mismatch for key %.80q with wrong version %d", operation.Key, operation.ExpectedVersion)
}

func (s *shardClient) requireState(key string, expectedVersion kv.Version, expectedValue string) {
	s.requireRead(s.submitOperations(newGet(key))[0], key, expectedVersion, expectedValue)
}

func (s *shardClient) requireRead(actual kv.Result, key string, expectedVersion kv.Version, expectedValue string) {
	s.False(actual.Mismatch, "Mismatch in a read of key %.80q", key)
	s.Equal(expectedVersion, actual.Version, "version of key %.80q", key)
	s.True(expectedValue == string(actual.Value), "value of key %.80q: expected %.64q, actual %.64q", key, expectedValue, actual.Value)
}

func newGet(key string) kv.Operation {
	return kv.Operation{Kind: kv.Get, Key: key}
}

func newSwap(key string, expectedVersion kv.Version, value string) kv.Operation {
	return kv.Operation{Kind: kv.CompareAndSwap, Key: key, ExpectedVersion: expectedVersion, Value: []byte(value)}
}

func newDelete(key string, expectedVersion kv.Version) kv.Operation {
	return kv.Operation{Kind: kv.CompareAndDelete, Key: key, ExpectedVersion: expectedVersion}
}
