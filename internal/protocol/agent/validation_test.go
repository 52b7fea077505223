package agent

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
)

func newLocalAttempt(number uint32) *record.AttemptRef {
	return record.Attempt{ID: record.NewID(testTimeMs, 0, 0).MoveToShard(0, testShardCount), Number: number}.Encode()
}

func newBegin(request *message.BeginRequest) *message.Message {
	return &message.Message{Body: &message.Message_Begin{Begin: request}}
}

func newCommit(request *message.CommitRequest) *message.Message {
	return &message.Message{Body: &message.Message_Commit{Commit: request}}
}

// listInvalidRequests returns requests by a part of the expected failure detail.
func listInvalidRequests() map[string]*message.Message {
	newRead := func(request *message.ReadRequest) *message.Message {
		return &message.Message{Body: &message.Message_Read{Read: request}}
	}
	keys := []*message.KeyRead{{Key: testKey}}
	otherShardKey := "x"
	for record.GetKeyShard(otherShardKey, testShardCount) == 0 {
		otherShardKey += "x"
	}
	largePut := &record.Operation{Kind: record.Operation_PUT, Value: make([]byte, record.MaxValueBytes)}
	return map[string]*message.Message{
		"read has no keys":            newRead(nil),
		"key size 0 bytes":            newRead(&message.ReadRequest{Keys: []*message.KeyRead{{}}}),
		`x" is on shard 1`:            newRead(&message.ReadRequest{Keys: []*message.KeyRead{{Key: otherShardKey}}}),
		"timestamp 1844674407370955":  newRead(&message.ReadRequest{Keys: keys, SnapshotTs: hlc.Infinity}),
		"needs a UUIDv7":              newRead(&message.ReadRequest{Keys: keys, Reserver: &message.Reserver{}}),
		"key count 0":                 t1.newPrepare(func(r *message.PrepareRequest) { r.Keys = nil }),
		"key size 1025 bytes":         t1.newPrepare(func(r *message.PrepareRequest) { r.Keys[0].Key = strings.Repeat("k", 1025) }),
		"occurs twice":                t1.newPrepare(func(r *message.PrepareRequest) { r.Keys = append(r.Keys, r.Keys[0]) }),
		"a positive number":           t1.newPrepare(func(r *message.PrepareRequest) { r.Attempt = t1.getAttempt(0) }),
		"condition kind 99":           t1.newPrepare(&record.Condition{Kind: 99}),
		"operation kind 0":            t1.newPrepare(&record.Operation{}),
		"name size 1025 bytes":        t1.newPrepare(setField(strings.Repeat("n", 1025))),
		"value size 1048577 bytes":    t1.newPrepare(&record.Operation{Kind: record.Operation_PUT, Value: make([]byte, record.MaxValueBytes+1)}),
		"encoded size":                t1.newPrepare(slices.Repeat([]any{largePut}, 21)...),
		"digest size 33 bytes":        newBegin(&message.BeginRequest{Digest: make([]byte, 33)}),
		"written shard count 1001":    newBegin(&message.BeginRequest{WrittenShards: make([]uint32, 1001)}),
		"written shard 2":             newBegin(&message.BeginRequest{WrittenShards: []uint32{2}}),
		"final attempt cannot begin":  newBegin(&message.BeginRequest{Attempt: newLocalAttempt(record.FinalAttemptNumber)}),
		"is on shard 1 of 2, not on ": newCommit(&message.CommitRequest{Attempt: t1.getAttempt(1)}),
		"exceeds the limit":           newCommit(&message.CommitRequest{Attempt: newLocalAttempt(1), MinCommitTs: hlc.Infinity}),
		"transaction ID":              {Body: &message.Message_Status{Status: &message.StatusRequest{Queries: []*message.StatusQuery{{Attempt: t1.getAttempt(1)}}}}},
		"snapshot action 99":          {Body: &message.Message_Snapshot{Snapshot: &message.SnapshotRequest{Action: 99}}},
	}
}

func TestInvalidRequestsAreRefused(t *testing.T) {
	h := newHarness(nil)
	for expected, request := range listInvalidRequests() {
		require.ErrorContains(t, h.agent.validator.validateRequest(request), expected)
		h.events = nil
		t1.sendMessage(request).run(h)
		require.Equal(t, []string{"T1 INVALID"}, h.events, expected)
	}
	require.Empty(t, h.agent.keys)
}

// FuzzReceive requires that no three messages stop the agent, break an invariant, or leave a request or a lock behind.
func FuzzReceive(f *testing.F) {
	encodeMessage := func(m *message.Message) []byte {
		encoded, err := m.MarshalVT()
		require.NoError(f, err)
		return encoded
	}
	page := t2.newRead(exclusive)
	selectFirstEntry(page.GetRead())
	seeds := []*message.Message{
		page, t1.newRead(shared, "a"), t2.newRead(noLock), t1.newResolve(0, true), t1.newResolve(1<<50, false),
		t2.newPrepare(&record.Condition{Kind: record.Condition_COUNTER_IN_RANGE, Name: "seats", MaxCounter: 1}, addCounter(1)),
		t2.newPrepare(&record.Condition{Kind: record.Condition_RANGE_EQUALS, EndName: "c"}, deleteField("b"), markClosure),
		newBegin(&message.BeginRequest{Attempt: newLocalAttempt(1)}), newCommit(&message.CommitRequest{Attempt: newLocalAttempt(1)}),
		{Body: &message.Message_Snapshot{Snapshot: &message.SnapshotRequest{Action: message.SnapshotRequest_PIN, SnapshotTs: 1 << 49, LeaseMs: 100}}},
	}
	for index, seed := range seeds {
		f.Add(encodeMessage(t1.newPrepare(requireAbsent("a"), setField("a"), addCounter(1))), encodeMessage(seed), encodeMessage(seeds[(index+1)%len(seeds)]))
	}
	f.Fuzz(func(t *testing.T, first, second, third []byte) {
		h := newHarness(nil)
		for index, encoded := range [][]byte{first, second, third, second, first} {
			if m, err := message.Decode(encoded); err == nil {
				h.agent.PrefetchLookups(0, m)
				h.agent.Receive(Address(index%4), m)
				h.advanceTime(time.Millisecond)
			}
		}
		h.requireCleanup(t)
	})
}
