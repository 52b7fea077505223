package watch

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/item"
	"jubilee.example/jubilee/internal/protocol/message"
)

type testTimer struct {
	dueAt    time.Duration
	callback func()
}

// testLink connects one Subscription to a Table, and is the Environment of that.
type testLink struct {
	t            *testing.T
	table        Table
	subscription *Subscription
	now          time.Duration
	timers       []testTimer
	sent         []*message.Invalidation
}

func newTestLink(t *testing.T) *testLink {
	l := &testLink{t: t, subscription: NewSubscription(1)}
	l.table = NewTable(NewTableConfig(), 1<<40, l)
	return l
}

func (l *testLink) GetElapsed() time.Duration { return l.now }

func (l *testLink) ScheduleAfter(delay time.Duration, callback func()) {
	l.timers = append(l.timers, testTimer{l.now + delay, callback})
	slices.SortStableFunc(l.timers, func(a, b testTimer) int { return cmp.Compare(a.dueAt, b.dueAt) })
}

func (l *testLink) SendInvalidation(_ ReturnAddress, batch *message.Invalidation) {
	l.sent = append(l.sent, batch)
}

func (l *testLink) advanceTime(duration time.Duration) {
	for l.now += duration; len(l.timers) > 0 && l.timers[0].dueAt <= l.now; {
		first := l.timers[0]
		l.timers = l.timers[1:]
		first.callback()
	}
}

// exchangeRequests sends a renewal, and then the requests that the Subscription needs.
func (l *testLink) exchangeRequests() {
	for l.subscription.RequestRenewal(); l.subscription.NeedsRequest(); {
		request := l.subscription.BuildRequest()
		l.subscription.HandleReply(request, l.table.HandleRequest(ReturnAddress{}, request))
	}
}

// addWatcher watches names of the key "list", or else its whole item.
func (l *testLink) addWatcher(names ...string) *Watcher {
	selection := &message.KeyRead{Key: "list", Names: names}
	if len(names) > 0 {
		selection.Selection = message.KeyRead_NAMES
	}
	w := NewWatcher([]*message.KeyRead{selection}, 1, func() {})
	l.subscription.AddRegistration(&w.Registrations[0])
	require.Zero(l.t, l.countReads(w))
	l.exchangeRequests()
	require.Equal(l.t, 1, l.countReads(w))
	return w
}

func (l *testLink) countReads(watchers ...*Watcher) (count int) {
	for _, w := range watchers {
		mustRead, err := w.BeginRead()
		require.NoError(l.t, err)
		if mustRead {
			count++
		}
	}
	return count
}

func (l *testLink) writeName(name string, size ItemSize) {
	written := item.NewNamesFootprint([]string{name})
	l.table.InvalidateKey("list", &written, size)
	l.advanceTime(0)
}

func TestWriteInvalidatesOnlyTheWatchersOfItsName(t *testing.T) {
	l := newTestLink(t)
	var watchers []*Watcher
	for index := range 1500 {
		watchers = append(watchers, l.addWatcher(fmt.Sprint(index)))
	}
	l.writeName("7", ItemSize{})
	l.subscription.HandleInvalidation(l.sent[0])
	require.Equal(t, 1, l.countReads(watchers[7]))
	require.Zero(t, l.countReads(watchers...))
}

func TestHotKeyInvalidatesItsWatchersInTurnWithinItsRateLimit(t *testing.T) {
	for size, expectedReadCount := range map[ItemSize]int{
		{}: 12_000, {ValueBytes: 3 * bytesPerInvalidation}: 3000, {EntryCount: 2 * entriesPerInvalidation}: 4000,
	} {
		l := newTestLink(t)
		readCounts := map[*Watcher]int{}
		for range 100 {
			readCounts[l.addWatcher()] = 0
		}
		for l.now < 10*time.Second {
			l.writeName("a", size)
			l.advanceTime(10 * time.Millisecond)
			l.exchangeRequests()
			for w := range readCounts {
				readCounts[w] += l.countReads(w)
			}
		}
		for _, count := range readCounts {
			require.InDelta(t, expectedReadCount/len(readCounts), count, 1)
		}
	}
}

func TestOutcomeIsUrgentOnlyWithinTheRateLimit(t *testing.T) {
	l := newTestLink(t)
	require.False(t, l.table.IsOutcomeUrgent("list"))
	l.addWatcher()
	l.addWatcher()
	require.True(t, l.table.IsOutcomeUrgent("list"))
	l.writeName("a", ItemSize{ValueBytes: 3000 * bytesPerInvalidation})
	require.False(t, l.table.IsOutcomeUrgent("list"))
	l.advanceTime(2 * time.Second)
	require.True(t, l.table.IsOutcomeUrgent("list"))
}

func TestPageCostsItsShareOfTheItem(t *testing.T) {
	const pageCount = 50
	index := &keyIndex{itemSize: ItemSize{
		EntryBytes: pageCount * 2 * bytesPerInvalidation, EntryCount: pageCount * entriesPerInvalidation,
	}}
	for pageLimit, expectedCost := range map[int]int{entriesPerInvalidation: 4, 0: 1 + 3*pageCount, 100_000: 1 + 3*pageCount} {
		require.Equal(t, expectedCost, (&tableEntry{index: index, pageLimit: pageLimit}).estimateReadCost())
	}
}

func TestSubscriptionIgnoresTheBatchesOfAnotherAgent(t *testing.T) {
	l := newTestLink(t)
	w := l.addWatcher()
	l.writeName("a", ItemSize{})
	l.table = NewTable(NewTableConfig(), 1<<41, l)
	l.exchangeRequests()
	l.subscription.HandleInvalidation(l.sent[0])
	require.Equal(t, 1, l.countReads(w))

	l.writeName("a", ItemSize{})
	l.subscription.HandleInvalidation(l.sent[1])
	require.Equal(t, 1, l.countReads(w))
}

func TestTableHasNoStateOrTimerAfterTheLastLease(t *testing.T) {
	l := newTestLink(t)
	l.addWatcher("a", "b")
	l.addWatcher()
	l.writeName("a", ItemSize{})
	l.advanceTime(l.table.config.Lease)
	l.advanceTime(time.Second)
	require.Zero(t, l.table.GetStatistics())
	require.Zero(t, l.table.sizeBytes)
	require.Nil(t, l.table.keys)
	require.Empty(t, l.timers)
}

func TestRenewalRecoversALostBatchBeforeTheNext(t *testing.T) {
	l := newTestLink(t)
	first, second := l.addWatcher("a"), l.addWatcher("b")
	l.writeName("a", ItemSize{})
	l.writeName("b", ItemSize{})
	l.exchangeRequests()
	require.Equal(t, 1, l.countReads(first))
	l.advanceTime(0)
	l.exchangeRequests()
	require.Equal(t, 1, l.countReads(second))
}

func TestDelayedFirstRequestDoesNotHideATakeover(t *testing.T) {
	l := newTestLink(t)
	w := l.addWatcher()
	l.table = NewTable(NewTableConfig(), 1<<41, l)
	l.writeName("a", ItemSize{})
	added := []*message.WatchRegistration{{Id: 1, Selection: w.Registrations[0].selection}}
	l.table.HandleRequest(ReturnAddress{}, &message.WatchRequest{SubscriberId: 1, Sequence: 1, Added: added})
	l.exchangeRequests()
	require.Equal(t, 1, l.countReads(w))
}

func TestBusySelectionsDoNotDelayAnotherName(t *testing.T) {
	l, largeItem := newTestLink(t), ItemSize{EntryCount: 1500}
	for range 5000 {
		l.addWatcher()
		l.addWatcher("revision")
	}
	member := l.addWatcher("carl")
	l.writeName("revision", largeItem)
	l.writeName("carl", largeItem)
	for range 10 {
		l.advanceTime(10 * time.Millisecond)
		l.exchangeRequests()
	}
	require.Equal(t, 1, l.countReads(member))
}

func TestManyBusyNamesDoNotStarveASharedSelection(t *testing.T) {
	l := newTestLink(t)
	var shared []*Watcher
	for range 100 {
		shared = append(shared, l.addWatcher())
	}
	for index := range 2000 {
		l.addWatcher(fmt.Sprint(index))
	}
	for round := range 20 {
		for index := range 2000 {
			l.writeName(fmt.Sprint(index), ItemSize{})
		}
		l.advanceTime(500 * time.Millisecond)
		l.exchangeRequests()
		if round == 9 { // The first burst is over.
			l.countReads(shared...)
		}
	}
	require.Equal(t, len(shared), l.countReads(shared...))
}

func TestDelayedInvalidationIsReportedUntilItIsSent(t *testing.T) {
	l := newTestLink(t)
	first, second := l.addWatcher(), l.addWatcher()
	l.writeName("a", ItemSize{ValueBytes: 12_000 * bytesPerInvalidation}) // The second watcher waits for 10 s.
	l.exchangeRequests()
	require.Equal(t, 1, l.countReads(first, second))
	require.NoError(t, second.TakeDelay())
	for range 2 {
		l.advanceTime(3 * time.Second)
		l.exchangeRequests()
		require.NoError(t, first.TakeDelay())
		require.ErrorIs(t, second.TakeDelay(), ErrDelayed)
		require.NoError(t, second.TakeDelay())
	}

	l.advanceTime(3 * time.Second)
	request := l.subscription.BuildRequest()
	overtakenReply := l.table.HandleRequest(ReturnAddress{}, request)
	require.Len(t, overtakenReply.DelayedIds, 1)
	l.advanceTime(2 * time.Second)
	l.subscription.HandleInvalidation(l.sent[len(l.sent)-1])
	require.Equal(t, 1, l.countReads(second))
	l.subscription.HandleReply(request, overtakenReply)
	require.NoError(t, second.TakeDelay())
}
