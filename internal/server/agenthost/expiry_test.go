package agenthost

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/network/transport/transporttest"
	"jubilee.example/jubilee/internal/protocol/message"
)

func newTimedRead(requestID uint64, timeout time.Duration) *message.Message {
	return newRead(0, requestID, "k").CopyWithTimeout(timeout)
}

func TestRequestExpiresInEachQueue(t *testing.T) {
	const timeout = 5 * time.Millisecond
	largePrepare := func(requestID uint64) *message.Message {
		key := &message.KeyPrepare{Key: string(make([]byte, maxActiveBulkBytes))}
		return &message.Message{RequestId: requestID, Body: &message.Message_Prepare{Prepare: &message.PrepareRequest{Keys: []*message.KeyPrepare{key}}}}
	}
	for name, delayRequest := range map[string]func(*testing.T, *hostFixture, *fakeAgent){
		"inbox": func(t *testing.T, f *hostFixture, a *fakeAgent) {
			defer a.blockLoop(t)()
			f.deliverOne(newTimedRead(1, timeout))
			time.Sleep(2 * timeout)
		},
		"handover": func(_ *testing.T, f *hostFixture, _ *fakeAgent) {
			f.HoldRequests(0)
			defer f.ReleaseRequests(0)
			f.deliverOne(newTimedRead(1, timeout))
			time.Sleep(2 * timeout)
		},
		"large Prepares": func(t *testing.T, f *hostFixture, _ *fakeAgent) {
			f.bulk.mutex.Lock()
			f.bulk.activeBytes += maxActiveBulkBytes
			f.bulk.mutex.Unlock()
			require.Zero(t, f.deliverOne(largePrepare(1).CopyWithTimeout(timeout)))
			time.Sleep(2 * timeout)
			f.bulk.mutex.Lock()
			defer f.bulk.mutex.Unlock()
			f.bulk.activeBytes -= maxActiveBulkBytes
			f.bulk.task.Schedule()
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newHostFixture(t)
				a := f.startFakeAgent(0)
				f.waitForLoops()
				delayRequest(t, f, a)
				require.Equal(t, message.Failure_BLOCKED, transporttest.Receive(t, f.replies).GetFailure().GetReason())
				f.deliverOne(newTimedRead(2, timeout))
				require.NotNil(t, transporttest.Receive(t, f.replies).GetOutcome())
			})
		})
	}
}

func TestRequestBelowTheQueueingIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newHostFixture(t)
		a := f.startFakeAgent(0)
		for range 10 {
			time.Sleep(50 * time.Millisecond)
			a.runOnLoop(t, func() { a.supervisor.meter[writeKind].AddSample(300*time.Millisecond, a.GetElapsed()) })
		}
		begin := &message.Message{Body: &message.Message_Begin{Begin: &message.BeginRequest{}}}
		commit := &message.Message{Body: &message.Message_Commit{Commit: &message.CommitRequest{}}}
		for _, c := range []struct {
			request  *message.Message
			expected message.Failure_Reason
		}{
			{begin.CopyWithTimeout(200 * time.Millisecond), message.Failure_OVERLOADED},
			{begin.CopyWithTimeout(400 * time.Millisecond), 0},
			{begin, 0},
			{commit.CopyWithTimeout(time.Millisecond), 0},
			{newTimedRead(1, 200*time.Millisecond), 0}, // It does not wait for the slow writes.
		} {
			f.deliverOne(c.request)
			require.Equal(t, c.expected, transporttest.Receive(t, f.replies).GetFailure().GetReason(), "request %v", c.request)
		}
	})
}
