package agenthost

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/base/eventloop"
	"jubilee.example/jubilee/internal/base/tuning"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/kv"
	"jubilee.example/jubilee/kv/memory"
)

const storeLatency = 20 * time.Millisecond

type delayedStore struct{ kv.Store }

func (s delayedStore) Submit(shard int, batch kv.Batch, done func([]kv.Result, error)) {
	time.AfterFunc(storeLatency, func() { s.Store.Submit(shard, batch, done) })
}

// runWithRealAgent runs script in simulated time, on a Host of one shard.
func runWithRealAgent(t *testing.T, script func(*testing.T, *hostFixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &hostFixture{t: t, replies: make(chan *message.Message, 64)}
		f.Host = New(Config{
			Store: delayedStore{memory.NewStore(1)}, ShardCount: 1, IDRetention: time.Minute, Loop: eventloop.New(tuning.Values{}), Outbox: f,
			MemoryPool: newTestPool(), ExpectedAgentCount: 1, GetLeaderHint: func(int) uint32 { return leaderHint },
		})
		defer f.config.Loop.Close()
		script(t, f)
	})
}

func (f *hostFixture) takeRepliesAfter(delay time.Duration) (replies []*message.Message) {
	time.Sleep(delay)
	for synctest.Wait(); len(f.replies) > 0; {
		replies = append(replies, <-f.replies)
	}
	return replies
}

func TestNewLeaderServesTheRequestsThatPrecedeItsTakeover(t *testing.T) {
	runWithRealAgent(t, func(t *testing.T, f *hostFixture) {
		f.HoldRequests(0)
		require.Zero(t, f.deliverOne(newRead(0, 1, "k")))
		f.StartAgent(0)
		require.Empty(t, f.takeRepliesAfter(storeLatency))
		require.Zero(t, f.deliverOne(newRead(0, 2, "k")))
		replies := f.takeRepliesAfter(4 * storeLatency)
		require.Len(t, replies, 2)
		for _, reply := range replies {
			require.NotNil(t, reply.GetReadReply())
		}
	})
}

func TestOldLeaderRedirectsEachRequestOnceToItsSuccessor(t *testing.T) {
	runWithRealAgent(t, func(t *testing.T, f *hostFixture) {
		const successor = leaderHint + 1
		f.StartAgent(0)
		time.Sleep(time.Second)
		require.Zero(t, f.deliverOne(newRead(0, 1, "in progress")))
		require.Empty(t, f.takeRepliesAfter(storeLatency/2))
		f.HoldRequests(0)
		f.StopAgent(0)
		require.Zero(t, f.deliverOne(newRead(0, 2, "new")))
		require.Empty(t, f.takeRepliesAfter(3*storeLatency))
		f.config.GetLeaderHint = func(int) uint32 { return successor }
		f.ReleaseRequests(0)
		replies := f.takeRepliesAfter(0)
		require.Len(t, replies, 2)
		for _, reply := range replies {
			require.Equal(t, &message.Failure{Reason: message.Failure_NOT_OWNER, OwnerNode: successor}, reply.GetFailure())
		}
	})
}

func TestHoldIsBoundedInCountSizeAndTime(t *testing.T) {
	runWithRealAgent(t, func(t *testing.T, f *hostFixture) {
		for expectedCount, key := range map[int]string{10: "k", 1: string(make([]byte, testBudgetBytes))} {
			f.HoldRequests(0)
			for range expectedCount {
				require.Zero(t, f.deliverOne(newRead(0, 1, key)))
			}
			require.Equal(t, message.Failure_NOT_OWNER, f.deliverOne(newRead(0, 2, key)))
			require.Empty(t, f.takeRepliesAfter(f.config.HoldTimeout/2))
			f.HoldRequests(0)
			require.Len(t, f.takeRepliesAfter(f.config.HoldTimeout/2), expectedCount)
			require.Equal(t, message.Failure_NOT_OWNER, f.deliverOne(newRead(0, 3, key)))
		}
	})
}
