package agent

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/kv"
)

// faultyStore passes a batch to the harness's store unless interceptBatch takes it.
type faultyStore struct {
	*harness
	interceptBatch func(kv.Batch, func([]kv.Result, error)) bool
}

func (f faultyStore) Submit(batch kv.Batch, done func([]kv.Result, error)) {
	if !f.interceptBatch(batch, done) {
		f.harness.Submit(batch, done)
	}
}

// failBatches fails each batch with an operation that isRefused selects, and returns their count.
func (h *harness) failBatches(isRefused func(kv.Operation) bool) *int {
	failureCount := 0
	h.agent.environment = faultyStore{h, func(batch kv.Batch, done func([]kv.Result, error)) bool {
		if !slices.ContainsFunc(batch.Operations, isRefused) {
			return false
		}
		failureCount++
		h.completions = append(h.completions, func() { done(nil, kv.ErrUnavailable) })
		return true
	}}
	return &failureCount
}

func TestMismatchOfAnOwnRecordIsSuccessOnlyIfItsValueIsStored(t *testing.T) {
	for _, prefix := range []string{record.IntentKeyPrefix, record.ShardKey} {
		for _, isApplied := range []bool{true, false} {
			h := newHarness(nil)
			h.agent.environment = faultyStore{h, func(batch kv.Batch, _ func([]kv.Result, error)) bool {
				for index, operation := range batch.Operations {
					if operation.Kind == kv.CompareAndSwap && strings.HasPrefix(operation.Key, prefix) {
						if operation.Headroom = nil; isApplied {
							h.store.Submit(0, kv.Batch{Operations: []kv.Operation{operation}}, func([]kv.Result, error) {})
						}
						batch.Operations[index].ExpectedVersion = 1 << 60
					}
				}
				return false
			}}
			t1.sendPrepare(setField("a")).run(h)
			if prefix == record.IntentKeyPrefix {
				require.Equal(t, isApplied, slices.Contains(h.events, "T1 prepared"))
			}
			for step := 0; step < 100 && h.agent.Err() == nil; step++ {
				h.advanceTime(20 * time.Millisecond)
			}
			if isApplied {
				require.NoError(t, h.agent.Err())
			} else {
				require.ErrorContains(t, h.agent.Err(), "lost an acknowledged write", "key prefix %q", prefix)
			}
		}
	}
}

func TestFailingLoadEndsWithItsLastRequest(t *testing.T) {
	h := newHarness(nil)
	failureCount := h.failBatches(func(operation kv.Operation) bool { return operation.Key == record.GetDataKey(testKey) })
	read := t1.sendMessage(&message.Message{Body: &message.Message_Read{Read: &message.ReadRequest{Keys: []*message.KeyRead{{Key: testKey}}}}})
	read.run(h)
	h.advanceTime(time.Minute)
	require.Greater(t, *failureCount, 1)
	require.LessOrEqual(t, *failureCount, 2*int(h.agent.config.RequestTimeout/h.agent.config.RetryInterval))
	h.agent.environment, h.events = h, nil
	read.run(h)
	require.Equal(t, []string{"T1 answered"}, h.events)
}

func TestDeletionPassesAWriteThatAFullStoreRefuses(t *testing.T) {
	h, isDeleted := newHarness(nil), false
	h.failBatches(func(operation kv.Operation) bool { return operation.Key == "new" })
	h.agent.writeRecord("new", 0, []byte("value"), func(kv.Result) {})
	h.agent.writeRecord("garbage", 0, nil, func(kv.Result) { isDeleted = true })
	h.advanceTime(time.Second)
	require.True(t, isDeleted)
}

// A commit needs a moment at which the stored ceiling is ahead of the clock.
func TestCeilingGetsAheadOfTheClockOnASlowStore(t *testing.T) {
	h := newHarness(nil)
	h.agent.environment = faultyStore{h, func(batch kv.Batch, done func([]kv.Result, error)) bool {
		h.agent.scheduleAfter(2*h.agent.config.CeilingLookahead, func() { h.Submit(batch, done) })
		return true
	}}
	for step := range 300 {
		h.agent.lastRequestAt = h.now
		if h.advanceTime(100 * time.Millisecond); step > 100 {
			require.Greater(t, h.agent.storedShard.CeilingTs, h.agent.clock.Read(), "step %d", step)
		}
	}
}
