package writer

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/protocol/watch"
)

// recordingObserver is a PeerObserver.
type recordingObserver struct {
	isCongested  bool
	requestCount int
	latencies    []time.Duration
}

func (o *recordingObserver) IsCongested(time.Duration) bool { return o.isCongested }
func (o *recordingObserver) AddRequest(int)                 { o.requestCount++ }
func (o *recordingObserver) RemoveRequest(int)              { o.requestCount-- }

func (o *recordingObserver) ObserveReply(sample LatencySample, _ time.Duration) {
	o.latencies = append(o.latencies, sample.Latency)
}

func (h *harness) observeShard(shard int) *recordingObserver {
	observer := &recordingObserver{}
	peer, _ := h.writer.findPeer(shard)
	peer.Observer = observer
	return observer
}

func TestNodeWithABacklogGetsNoCopies(t *testing.T) {
	const readCount = 100
	h := newHarness(t)
	for range readCount {
		h.startRead(0)
	}
	for _, request := range h.takeMessages("Read 0") {
		h.advanceTime(h.writer.config.MinTimeout / 2)
		h.replyRead(request, 5, 10)
	}
	h.expectMessages()
	h.requireIdle()
}

func TestOvertakenRequestIsRetransmitted(t *testing.T) {
	h := newHarness(t)
	h.writer.config.IsUploading = func(int, time.Duration) bool { return true } // Later uploads must not delay the copy.
	h.startRead(0)
	lost := h.expectMessages("Read 0")[0]
	h.advanceTime(h.writer.config.MinTimeout / 2)
	h.startRead(0)
	h.replyRead(h.expectMessages("Read 0")[0], 5, 10)
	h.advanceTime(h.writer.config.MinTimeout / 2)
	require.True(t, isCopyOf(h.expectMessages("Read 0")[0], lost))
}

func TestRequestGetsNoCopyUntilOneTimeoutAfterAnUpload(t *testing.T) {
	h, isUploading := newHarness(t), true
	h.writer.config.IsUploading = func(int, time.Duration) bool { return isUploading }
	h.startRead(0)
	h.expectMessages("Read 0")
	h.advanceTime(20*h.writer.config.MinTimeout + h.writer.config.MinTimeout/2)
	isUploading = false
	h.advanceTime(h.writer.config.MinTimeout)
	h.expectMessages()
	h.advanceTime(h.writer.config.MinTimeout)
	h.expectMessages("Read 0", "Probe 0")
}

func TestStalledUploadExtendsALongWaitByAboutMaxTimeout(t *testing.T) {
	h := newHarness(t)
	maxTimeout := h.writer.config.MaxTimeout
	stalledAt := h.now + 4*maxTimeout
	h.writer.config.IsUploading = func(_ int, maxIdleTime time.Duration) bool { return h.now-stalledAt < maxIdleTime }
	h.startRead(0)
	request := h.expectMessages("Read 0")[0]
	h.advanceTime(5*maxTimeout + h.writer.config.MinTimeout)
	require.True(t, isCopyOf(h.expectMessages("Read 0", "Probe 0")[0], request))
}

func TestAcknowledgmentAtTheStartOfAWaitExtendsNoTimeout(t *testing.T) {
	h := newHarness(t)
	acknowledgedAt := h.now + h.writer.config.MinTimeout/4
	h.writer.config.IsUploading = func(_ int, maxIdleTime time.Duration) bool { return h.now-acknowledgedAt < maxIdleTime }
	h.startRead(0)
	h.expectMessages("Read 0")
	h.advanceTime(h.writer.config.MinTimeout)
	h.expectMessages("Read 0", "Probe 0")
}

func TestTimeoutFollowsTheTrafficOfThePeer(t *testing.T) {
	const expectedReplyInterval = 300 * time.Millisecond
	h, peer := newHarness(t), &Peer{}
	h.writer.config.FindPeer = func(int) (*Peer, time.Duration) { return peer, expectedReplyInterval }
	h.startRead(0)
	h.advanceTime(expectedReplyInterval + h.writer.config.MinTimeout - 1)
	h.expectMessages("Read 0")
	h.advanceTime(1)
	h.expectMessages("Read 0", "Probe 0")
}

func TestStallOfTheWriterPostponesATimeoutOnce(t *testing.T) {
	h := newHarness(t)
	h.startRead(0)
	h.expectMessages("Read 0")
	for _, expected := range [][]string{nil, {"Read 0", "Probe 0"}} {
		h.now += time.Second
		h.writer.RunTimers()
		h.expectMessages(expected...)
	}
}

func TestLateReplyIsOneSample(t *testing.T) {
	h := newHarness(t)
	observer := h.observeShard(0)
	h.writer.Cancel(h.startRead(0), context.Canceled)
	request := h.expectMessages("Read 0")[0]
	h.advanceTime(time.Second)
	h.replyFailure(request, &message.Failure{Reason: message.Failure_IN_PROGRESS})
	h.replyRead(request, 5, 10)
	h.replyRead(request, 5, 10)
	require.Equal(t, &recordingObserver{latencies: []time.Duration{time.Second, 0}}, observer)
}

func TestLateResultMarksItsShardUpOnce(t *testing.T) {
	h := newHarness(t)
	h.writer.Cancel(h.startRead(0), context.Canceled)
	request := h.expectMessages("Read 0")[0]
	for _, isDuplicate := range []bool{false, true} {
		h.writer.markShardDown(0)
		h.replyRead(request, 5, 10)
		require.Equal(t, isDuplicate, h.writer.shards[0].isDown)
	}
}

func TestRequestIsInTheWindowOnlyWhileTheNodeWorksOnIt(t *testing.T) {
	for name, endWork := range map[string]func(*harness, *Read, *message.Message){
		"result":       func(h *harness, _ *Read, request *message.Message) { h.replyRead(request, 5, 10) },
		"cancellation": func(h *harness, read *Read, _ *message.Message) { h.writer.Cancel(read, context.Canceled) },
		"timeouts": func(h *harness, read *Read, _ *message.Message) {
			for request := read.requests[0]; request.timeoutCount < 3; request.handleTimeout() {
				require.NotNil(t, request.window)
				h.now = request.retransmitAt
				h.writer.now = h.now
			}
		},
		"down shard": func(h *harness, _ *Read, _ *message.Message) { h.writer.markShardDown(0) },
		"redirect": func(h *harness, _ *Read, request *message.Message) {
			h.replyFailure(request, &message.Failure{Reason: message.Failure_NOT_OWNER})
		},
		"conflict": func(h *harness, _ *Read, request *message.Message) {
			h.replyFailure(request, &message.Failure{Reason: message.Failure_IN_PROGRESS, Key: findKey(0)})
		},
	} {
		h := newHarness(t)
		observer := h.observeShard(0)
		read := h.startRead(0)
		request := h.expectMessages("Read 0")[0]
		h.replyFailure(request, &message.Failure{Reason: message.Failure_IN_PROGRESS})
		require.Equal(t, 1, observer.requestCount, name)
		endWork(h, read, request)
		require.Zero(t, observer.requestCount, name)
	}
}

func TestStatusKeyAvoidsACongestedNode(t *testing.T) {
	h := newHarness(t)
	h.observeShard(0).isCongested = true
	require.Equal(t, 1, h.writer.NewID(findKey(0), findKey(1)).GetShard(testShardCount))
	h.writer.config.HotKeys.setScore(findKey(0), 1, h.now)
	require.Equal(t, 0, h.writer.NewID(findKey(1), findKey(0)).GetShard(testShardCount), "a hot key stays the home key")
}

func TestRefusedCommitSendsNothingAndKeepsItsID(t *testing.T) {
	for _, id := range []record.ID{{}, newTestID(2)} {
		h := newHarness(t)
		commit, err := NewCommit(testShardCount, h.session, CommitRequest{ID: id, Writes: newPuts(0, 1)})
		require.NoError(t, err)
		isGenerated, shards := id == record.ID{}, AppendShards(nil, commit, testShardCount)
		require.Subset(t, shards, []int{0, 1})
		require.Equal(t, isGenerated, len(shards) == 2, "the status shard of a caller's ID counts")
		h.writer.Start(commit, Call{Deadline: Never, Refusal: ErrOverloaded})
		h.expectMessages()
		require.ErrorIs(t, commit.Err, ErrOverloaded)
		require.NotErrorIs(t, commit.Err, ErrOutcomeUnknown)
		require.Equal(t, isGenerated, errors.Is(commit.Err, ErrNotCommitted))
	}
}

func TestRequestsOfWatchesAndFeedsAreNotInTheWindow(t *testing.T) {
	h := newHarness(t)
	observer := h.observeShard(0)
	h.writer.Start(&FeedCall{Request: &message.Message{Body: &message.Message_Feed{Feed: &message.FeedRequest{}}}}, Call{Deadline: Never})
	h.writer.AddRegistration(&watch.NewWatcher(newSelections(0), testShardCount, func() {}).Registrations[0])
	h.startRead(0)
	h.expectMessages("Feed 0", "Watch 0", "Read 0")
	require.Equal(t, 1, observer.requestCount)
}
