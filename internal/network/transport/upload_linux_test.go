package transport

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/base/memory"
	"jubilee.example/jubilee/internal/config/credentials"
	"jubilee.example/jubilee/internal/network/transport/transporttest"
)

// The tests of this file supply the ticks, so they do not depend on scheduling.

const testUploadBytes = 64 << 10

// uploadFixture is a node that has room for one frame of testUploadBytes.
type uploadFixture struct {
	cluster *transporttest.Cluster
	node    *endpoint
	queue   *uploadQueue
}

func startUploadFixture(t *testing.T) *uploadFixture {
	f := &uploadFixture{cluster: transporttest.NewCluster(t, 3, 3)}
	f.node = startNode(t, f.cluster, 1, func(config *Config) {
		config.MemoryPool = memory.NewPool(0).FixLimit(memory.MediumUploads, testUploadBytes)
	})
	f.queue = &f.node.uploads[0]
	return f
}

// partialSender writes parts of a frame, and bypasses the queue of its connection.
type partialSender struct {
	client            *endpoint
	dialled, accepted *Connection
	remainder         []byte
}

func (f *uploadFixture) startUpload(t *testing.T, fill byte) *partialSender {
	s := &partialSender{client: startClient(t, f.cluster)}
	s.client.Send(1, ChannelProtocol, Bytes("connect"), 0)
	s.accepted, s.dialled = f.node.expectPayload(t, "connect").connection, s.client.GetNodeConnection(1)
	s.remainder = encodeFrames(t, Frame{ChannelProtocol, bytes.Repeat([]byte{fill}, testUploadBytes)}, Frame{ChannelProtocol, []byte{fill}})
	s.writeBytes(t, retainedReadBytes+1)
	return s
}

func (s *partialSender) writeBytes(t *testing.T, byteCount int) {
	require.NoError(t, s.dialled.writeFrames(s.dialled.session.Load(), s.remainder[:byteCount]))
	s.remainder = s.remainder[byteCount:]
}

func (f *uploadFixture) waitForQueue(t *testing.T, grantedCount, waitingCount int) {
	t.Helper()
	transporttest.WaitUntil(t, "the queue has the expected uploads", func() bool {
		f.queue.mutex.Lock()
		defer f.queue.mutex.Unlock()
		return len(f.queue.granted) == grantedCount && len(f.queue.waiting) == waitingCount
	})
}

func (f *uploadFixture) expectUpload(t *testing.T, fill byte) {
	t.Helper()
	f.node.expectPayload(t, string(bytes.Repeat([]byte{fill}, testUploadBytes)))
	f.node.expectPayload(t, string(fill))
}

func TestUploadWaitsInItsSocketAndDelaysNoOtherPeer(t *testing.T) {
	f := startUploadFixture(t)
	first := f.startUpload(t, 'a')
	f.waitForQueue(t, 1, 0)
	second := f.startUpload(t, 'b')
	second.writeBytes(t, len(second.remainder))
	f.waitForQueue(t, 1, 1)
	require.Less(t, f.queue.quota.GetUsedBytes(), int64(2*testUploadBytes))

	for _, passing := range []struct {
		sender    *endpoint
		channel   Channel
		sizeBytes int
	}{
		{startClient(t, f.cluster), ChannelProtocol, retainedReadBytes - headerBytes},
		{startClient(t, f.cluster), ChannelProtocol, 2 * maxMediumUploadBytes},
		{startNode(t, f.cluster, 2), ChannelRaft, testUploadBytes},
		{startNode(t, f.cluster, 3), ChannelProtocol, testUploadBytes},
	} {
		require.True(t, passing.sender.Send(1, passing.channel, make(Bytes, passing.sizeBytes), 0))
		require.Len(t, transporttest.Receive(t, f.node.frames).payload, passing.sizeBytes)
	}

	first.writeBytes(t, len(first.remainder))
	var actual []string
	for range 4 {
		payload := transporttest.Receive(t, f.node.frames).payload
		require.Equal(t, len(payload), bytes.Count(payload, payload[:1]))
		actual = append(actual, string(payload[:min(len(payload), 2)]))
	}
	require.ElementsMatch(t, []string{"aa", "a", "bb", "b"}, actual)
	transporttest.WaitUntil(t, "all memory is returned", func() bool { return f.queue.quota.GetUsedBytes() == 0 })
}

func TestClosedConnectionEndsItsUpload(t *testing.T) {
	f := startUploadFixture(t)
	granted := f.startUpload(t, 'a')
	f.waitForQueue(t, 1, 0)
	abandoned, waiting := f.startUpload(t, 'b'), f.startUpload(t, 'c')
	f.waitForQueue(t, 1, 2)
	abandoned.accepted.Close()
	f.waitForQueue(t, 1, 1)
	granted.client.Close()
	waiting.writeBytes(t, len(waiting.remainder))
	f.expectUpload(t, 'c')
	f.waitForQueue(t, 0, 0)
	require.Zero(t, f.queue.quota.GetUsedBytes())
}

func TestStalledUploadLosesOnlyItsFrameOnceAnotherWaits(t *testing.T) {
	f := startUploadFixture(t)
	stalled := f.startUpload(t, 'a')
	f.waitForQueue(t, 1, 0)
	for range 10 * maxUploadTicks {
		f.queue.handleTick()
	}
	require.False(t, stalled.accepted.upload.isRevoked.Load())
	waiting := f.startUpload(t, 'b')
	waiting.writeBytes(t, len(waiting.remainder))
	f.waitForQueue(t, 1, 1)
	transporttest.WaitUntil(t, "the waiting frame arrives", func() bool {
		f.queue.handleTick()
		return len(f.node.frames) > 0
	})
	f.expectUpload(t, 'b')
	stalled.writeBytes(t, len(stalled.remainder))
	f.node.expectPayload(t, "a")
}

func TestWaitingUploadKeepsItsConnection(t *testing.T) {
	f := startUploadFixture(t)
	f.startUpload(t, 'a')
	f.waitForQueue(t, 1, 0)
	waiting := f.startUpload(t, 'b')
	f.waitForQueue(t, 1, 1)
	waiting.accepted.unansweredTicks.startCount()
	runTicks(waiting.accepted, 2*maxStalledTicks, false)
	require.NoError(t, waiting.accepted.ctx.Err())
	transporttest.WaitUntil(t, "the node repeats its keepalives", func() bool {
		runTicks(waiting.accepted, 1, false)
		return f.node.GetStatistics().WriteCount > 3
	})
}

func TestOnlyUploadsThatTheirSendersDelayAreRevoked(t *testing.T) {
	const sizeBytes = maxUploadTicks << 10
	cases := []struct {
		name                             string
		bytesPerTick                     uint64
		hasUnreadInput, expectRevocation bool
	}{
		{"stalled and oldest", 0, false, true},
		{"slow and oldest", 1, false, false},
		{"slow", 512, false, true},
		{"at the required rate", 1024, false, false},
		{"not read by this process", 0, true, false},
	}
	queues := newUploadQueues(memory.NewPool(0).FixLimit(memory.MediumUploads, int64(len(cases))*sizeBytes))
	var uploads []*upload
	for _, testCase := range cases {
		readBytes := uint64(retainedReadBytes)
		u := &upload{queues: queues, wake: func() {}, getProgress: func() (uint64, bool) {
			readBytes += testCase.bytesPerTick
			return readBytes, testCase.hasUnreadInput
		}}
		require.True(t, u.reserveMemory(sizeBytes))
		uploads = append(uploads, u)
	}
	require.False(t, (&upload{queues: queues}).reserveMemory(sizeBytes))
	for range maxUploadTicks - 1 {
		queues[0].handleTick()
	}
	for index, testCase := range cases {
		require.Equal(t, testCase.expectRevocation, uploads[index].isRevoked.Load(), testCase.name)
	}
}

func TestReadBufferPoolsHoldOneCapacityEach(t *testing.T) {
	capacities := map[any]int{}
	for frameBytes := retainedReadBytes + 1; frameBytes <= maxPooledBytes; frameBytes += 1023 {
		pool, capacity := findReadBufferPool(frameBytes)
		require.True(t, frameBytes <= capacity && capacity <= frameBytes*5/4, "frameBytes %d, capacity %d", frameBytes, capacity)
		if previous, isKnown := capacities[pool]; isKnown {
			require.Equal(t, previous, capacity)
		}
		capacities[pool] = capacity
	}
}

func TestConnectionsOfClientsStayWithinTheBudget(t *testing.T) {
	cluster, pool := transporttest.NewCluster(t, 3, 3), memory.NewPool(2*connectionStateBytes)
	node := startNode(t, cluster, 1, func(config *Config) { config.MemoryPool = pool })
	first, refused := startClient(t, cluster), startClient(t, cluster)
	first.Send(1, ChannelProtocol, Bytes("first"), 0)
	node.expectPayload(t, "first")
	refused.Send(1, ChannelProtocol, Bytes("refused"), 0)
	require.EqualValues(t, 1, transporttest.Receive(t, refused.unreachableNodes))
	refused.Close()
	for _, exempt := range []*endpoint{startNode(t, cluster, 2), startEndpoint(t, cluster, credentials.RoleAdmin, 0)} {
		exempt.Send(1, ChannelProtocol, Bytes("exempt"), 0)
		node.expectPayload(t, "exempt")
	}
	first.Close()
	transporttest.WaitUntil(t, "the memory is returned", func() bool { return pool.GetConnectionQuota().GetUsedBytes() == 0 })
	startClient(t, cluster).Send(1, ChannelProtocol, Bytes("later"), 0)
	node.expectPayload(t, "later")
}
