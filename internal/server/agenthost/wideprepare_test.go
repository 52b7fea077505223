package agenthost

import (
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/base/memory"
	"jubilee.example/jubilee/internal/protocol/agent"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
)

// newWidePrepare returns a Prepare with elementCount operations and conditions, and its encoding.
func newWidePrepare(t *testing.T, timeMs int64, elementCount int) (*message.Message, []byte) {
	prepare := newPrepare(timeMs, 1)
	key := prepare.GetPrepare().Keys[0]
	key.Conditions = []*record.Condition{{Kind: record.Condition_KEY_EXISTS}}
	key.Operations = slices.Repeat([]*record.Operation{{Kind: record.Operation_SET_FIELD, Name: "name"}}, elementCount-1)
	payload, err := prepare.MarshalVT()
	require.NoError(t, err)
	require.Equal(t, elementCount, message.CountPrepareElements(payload))
	return prepare, payload
}

func TestBudgetCountsTheDecodedSizeOfARequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newHostFixture(t)
		a := f.startFakeAgent(0)
		unblock := a.blockLoop(t)
		prepare, payload := newWidePrepare(t, 1, 4000)
		require.Less(t, len(payload), agent.MaxSmallItemBytes)
		require.Zero(t, f.deliverOne(prepare))
		require.Greater(t, f.budget.quotas[1].GetUsedBytes(), int64(10*len(payload)))
		unblock()
	})
}

func TestWidePrepareIsNotDecodedBesideAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const elementCount = 50_000
		f := newHostFixture(t)
		f.config.MemoryPool.FixLimit(memory.WaitingPrepares, 1<<20)
		a := f.startFakeAgent(0)
		unblock := a.blockLoop(t)
		first, firstPayload := newWidePrepare(t, 1, elementCount)
		_, secondPayload := newWidePrepare(t, 2, elementCount)
		requireRefusal := func(payload []byte, expected message.Failure_Reason, expectedID uint64) {
			t.Helper()
			_, refusal := f.AdmitPayload(clientAddress, payload)
			require.Equal(t, expected, refusal.GetFailure().GetReason())
			require.Equal(t, expectedID, refusal.RequestId)
			require.Equal(t, expected == message.Failure_OVERLOADED, refusal.GetFailure().LacksCapacity)
		}

		release, refusal := f.AdmitPayload(clientAddress, firstPayload)
		require.Nil(t, refusal)
		requireRefusal(secondPayload, message.Failure_OVERLOADED, 2)
		require.Zero(t, f.deliverOne(first))
		release()
		synctest.Wait()
		requireRefusal(secondPayload, message.Failure_OVERLOADED, 2)
		requireRefusal(firstPayload, message.Failure_IN_PROGRESS, 1)
		valuePayload, err := newPrepare(3, 8<<20).MarshalVT()
		require.NoError(t, err)
		release, refusal = f.AdmitPayload(clientAddress, valuePayload)
		require.True(t, release == nil && refusal == nil, "a Prepare of few operations is not wide")

		unblock()
		<-f.replies
		synctest.Wait()
		release, refusal = f.AdmitPayload(clientAddress, secondPayload)
		require.Nil(t, refusal)
		release()
	})
}
