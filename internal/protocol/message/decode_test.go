package message

import (
	"cmp"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"jubilee.example/jubilee/internal/protocol/record"
)

// listEncodedMessages returns one message of each frequent kind, with count elements in each list.
func listEncodedMessages(t testing.TB, count int) (payloads [][]byte) {
	attempt := &record.AttemptRef{IdHigh: 1, IdLow: 2, Number: 3, Nonce: 4}
	read, readReply, status, statusReply := &ReadRequest{SnapshotTs: 5}, &ReadReply{ValidUntilTs: 6}, &StatusRequest{ReadTs: 7}, &StatusReply{}
	prepare := &PrepareRequest{Attempt: attempt}
	var operations []*record.Operation
	for index := range uint32(count) {
		operations = append(operations, &record.Operation{Kind: record.Operation_ADD_COUNTER, Delta: int64(index)})
		read.Keys = append(read.Keys, &KeyRead{Limit: index + 1})
		readReply.States = append(readReply.States, &KeyState{Version: uint64(index + 1)})
		prepare.Keys = append(prepare.Keys, &KeyPrepare{Operations: operations})
		status.Queries = append(status.Queries, &StatusQuery{Attempt: attempt, ShouldAbort: index == 0})
		statusReply.Outcomes = append(statusReply.Outcomes, &Outcome{CommitTs: uint64(index + 1)})
	}
	for _, body := range []isMessage_Body{
		&Message_Read{read}, &Message_Prepare{prepare}, &Message_Begin{&BeginRequest{Attempt: attempt}},
		&Message_Commit{&CommitRequest{Attempt: attempt}}, &Message_Status{status}, &Message_Resolve{&Resolve{Attempt: attempt}},
		&Message_ReadReply{readReply}, &Message_PrepareReply{&PrepareReply{MinCommitTs: 8}}, &Message_Outcome{&Outcome{CommitTs: 9}},
		&Message_StatusReply{statusReply},
	} {
		payload, err := (&Message{Shard: 1, RequestId: 2, Clock: 3, HasWaited: true, Body: body}).MarshalVT()
		require.NoError(t, err)
		payloads = append(payloads, payload)
	}
	return payloads
}

func TestDecodeAllocatesOnce(t *testing.T) {
	for index, payload := range listEncodedMessages(t, 1) {
		var decoded *Message
		require.InDelta(t, 1, testing.AllocsPerRun(100, func() { decoded, _ = Decode(payload) }), 0, "message %d", index)
		require.Equal(t, uint64(2), decoded.RequestId)
	}
}

// fillAttempts replaces each absent Attempt by a zero one.
func fillAttempts(m *Message) {
	fillAttempt := func(attempt **record.AttemptRef) { *attempt = cmp.Or(*attempt, &record.AttemptRef{}) }
	switch body := m.Body.(type) {
	case *Message_Prepare:
		fillAttempt(&body.Prepare.Attempt)
	case *Message_Begin:
		fillAttempt(&body.Begin.Attempt)
	case *Message_Commit:
		fillAttempt(&body.Commit.Attempt)
	case *Message_Resolve:
		fillAttempt(&body.Resolve.Attempt)
	case *Message_Status:
		for _, query := range body.Status.Queries {
			fillAttempt(&query.Attempt)
		}
	}
}

func FuzzDecode(f *testing.F) {
	for count := range 4 {
		for _, payload := range listEncodedMessages(f, count) {
			f.Add(payload)
			f.Add(payload[:len(payload)-1])
		}
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		expected := &Message{}
		expectedErr := expected.UnmarshalVT(payload)
		actual, err := Decode(payload)
		if expectedErr != nil {
			require.Error(t, err)
			return
		}
		require.NoError(t, err)
		fillAttempts(expected)
		fillAttempts(actual)
		require.True(t, proto.Equal(expected, actual), "expected %v, actual %v", expected, actual)
	})
}
