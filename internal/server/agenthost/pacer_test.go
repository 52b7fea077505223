package agenthost

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/agent"
	"jubilee.example/jubilee/internal/protocol/message"
)

// pacedFixture is a Host with one fakeAgent on each of two loops. It records the replies of each write.
type pacedFixture struct {
	*Host
	agents []*fakeAgent

	mutex      sync.Mutex
	deferred   int
	writeSizes []int
	// heldReads has the shards of the reads that the next round finds in the Input.
	heldReads   []uint32
	isSuspended atomic.Bool
}

func (f *pacedFixture) SuspendReading() (read, resume func()) {
	f.isSuspended.Store(true)
	return func() {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.deliverReads(f.heldReads...)
		f.heldReads = nil
	}, func() { f.isSuspended.Store(false) }
}

type countingOutbox struct {
	fixture  *pacedFixture
	buffered int
}

func (*countingOutbox) SendRequest(*message.Message, bool)          {}
func (o *countingOutbox) SendReply(agent.Address, *message.Message) { o.buffered++ }

func (o *countingOutbox) Defer() {
	o.fixture.mutex.Lock()
	defer o.fixture.mutex.Unlock()
	o.fixture.deferred, o.buffered = o.fixture.deferred+o.buffered, 0
}

func (o *countingOutbox) Flush() {
	o.Defer()
	f := o.fixture
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.deferred > 0 {
		f.writeSizes, f.deferred = append(f.writeSizes, f.deferred), 0
	}
}

// newPacedFixture returns a Host that runs in rounds, and is halfway between two of them.
func newPacedFixture(t *testing.T) *pacedFixture {
	f := &pacedFixture{}
	f.Host = New(Config{
		ShardCount: 2, LoopCount: 2, MinPacedRate: 100, Input: f,
		NewOutbox: func() Outbox { return &countingOutbox{fixture: f} },
		NewAgent: func(_ agent.Config, environment agent.Environment) StateMachine {
			f.agents = append(f.agents, &fakeAgent{Environment: environment, slot: environment.(*slot)})
			return f.agents[len(f.agents)-1]
		},
	})
	t.Cleanup(f.Close)
	for shard := range 2 {
		f.StartAgent(shard)
		synctest.Wait()
	}
	time.Sleep(rateSamplePeriod)
	f.deliverReads(0, 0, 0, 0, 0, 0)
	require.Equal(t, []int{6}, f.takeWritesAfter(roundInterval/2))
	return f
}

func (f *pacedFixture) deliverReads(shards ...uint32) {
	var reads []*message.Message
	for _, shard := range shards {
		reads = append(reads, newRead(shard, 1, "key"))
	}
	f.Deliver(clientAddress, reads)
}

func (f *pacedFixture) takeWritesAfter(delay time.Duration) (writeSizes []int) {
	time.Sleep(delay)
	synctest.Wait()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	writeSizes, f.writeSizes = f.writeSizes, nil
	return writeSizes
}

func TestLoopsOfBusyHostShareOneWritePerRound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newPacedFixture(t)
		for _, shard := range []uint32{0, 1, 0} {
			f.deliverReads(shard)
			require.Empty(t, f.takeWritesAfter(0))
		}
		f.mutex.Lock()
		f.heldReads = []uint32{1}
		f.mutex.Unlock()
		require.Equal(t, []int{4}, f.takeWritesAfter(roundInterval/2))
	})
}

func TestBlockedLoopDelaysOthersByOneRound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newPacedFixture(t)
		unblock := f.agents[0].blockLoop(t)
		f.deliverReads(0, 1, 1)
		require.Equal(t, []int{2}, f.takeWritesAfter(2*roundInterval))
		unblock()
		require.Equal(t, []int{1}, f.takeWritesAfter(roundInterval))
	})
}

func TestIdleHostStopsItsRoundsAndKeepsDeadlines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newPacedFixture(t)
		f.agents[0].runOnLoop(t, func() { f.agents[0].deadline = time.Second })
		f.deliverReads(0)
		require.Empty(t, f.takeWritesAfter(roundInterval))
		require.True(t, f.isSuspended.Load())
		require.Empty(t, f.takeWritesAfter(2*rateSamplePeriod))
		require.False(t, f.isSuspended.Load())
		f.deliverReads(1)
		require.Equal(t, []int{1}, f.takeWritesAfter(0))
		require.Equal(t, []int{1}, f.takeWritesAfter(time.Second))
	})
}
