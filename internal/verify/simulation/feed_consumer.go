package simulation

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"jubilee.example/jubilee/internal/protocol/feed"
	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
)

// feedConsumer runs one feed.Reader, and checks each batch against the oracle.
type feedConsumer struct {
	*feedProcess
	settings *record.Feed
	request  feed.Request
	reader   *feed.Reader
	// start is zero after a cursor, whose snapshot may be older than callSequence.
	start        callContext
	callSequence uint64
	// position is the cursor of the last batch, or that of the request.
	position feed.Cursor
	// startTs is the position before the first batch.
	startTs               hlc.Timestamp
	hasBatch, isStopped   bool
	startedBeforeCreation bool
	// isPartial reports that the last batch has left an atomic unit unfinished.
	isPartial, hasTransaction bool
	// hasPromptProbes reports that the consumer counts every reply to its probes as prompt (F12).
	hasPromptProbes bool
	// probeSequences holds, by shard, the time at which the reply to the latest probe has arrived.
	probeSequences []uint64
	// isHandlingPage marks the probes that only check a witness (F13).
	isHandlingPage bool
}

type savedCursor struct {
	settings *record.Feed
	text     string
}

// feedDelivery is what a consumer has received for the timestamps above afterTs and up to throughTs.
type feedDelivery struct {
	consumer           *feedConsumer
	afterTs, throughTs hlc.Timestamp
	transactions       []feedTransaction
}

// feedTransaction is a decoded feed.Transaction.
type feedTransaction struct {
	ID       record.ID
	CommitTs hlc.Timestamp
	Writes   []*record.KeyWrite
}

func (c *feedConsumer) decodeTransactions(transactions []feed.Transaction) (decoded []feedTransaction) {
	for _, delivered := range transactions {
		id, writes, err := delivered.ListWrites()
		added := feedTransaction{ID: id, CommitTs: delivered.CommitTs}
		for _, encoded := range writes {
			write := &record.KeyWrite{Key: encoded.Key}
			err = errors.Join(err, encoded.VisitOperations(func(operation *record.Operation) {
				write.Operations = append(write.Operations, proto.CloneOf(operation))
			}))
			added.Writes = append(added.Writes, write)
		}
		if decoded = append(decoded, added); err != nil {
			c.reportViolation("encoding", "%v", err)
		}
	}
	return decoded
}

func (s *simulation) startRandomConsumer() *feedConsumer {
	settings := choose(s.scheduler, s.feedSettings[0], choose(s.scheduler, s.feedSettings...))
	request := feed.Request{
		Start:   choose(s.scheduler, feed.StartAtOldest, feed.StartAtOldest, feed.StartAtSnapshot, feed.StartAtPresent),
		Follows: s.drawChance(0.7), Partition: choose(s.scheduler, feed.Partition{}, feed.Partition{Index: uint16(s.random.IntN(2)), Count: 2}),
	}
	if len(s.savedCursors) > 0 && s.drawChance(0.6) {
		saved := choose(s.scheduler, s.savedCursors...)
		cursor, err := feed.ParseCursor(saved.text)
		if err != nil {
			s.reportViolation("encoding", "%v", err)
		}
		settings, request.Cursor = saved.settings, &cursor
		if cursor.IsInSnapshot || cursor.Partition.Count != 0 {
			request.Partition = cursor.Partition
		}
	}
	if !request.Follows && len(s.oracle.commits) > 0 && s.drawChance(0.5) {
		request.EndTs = choose(s.scheduler, s.oracle.commits...).commitTs - choose[uint64](s.scheduler, 0, 1)
	}
	return s.startConsumer(settings, request)
}

func (s *simulation) startConsumer(settings *record.Feed, request feed.Request) *feedConsumer {
	request.Name = settings.Name
	c := &feedConsumer{feedProcess: s.newFeedProcess("consumer"), settings: settings, request: request}
	c.start, c.startedBeforeCreation = callContext{startSequence: s.nextSequence()}, s.feedCreatedSequence == 0
	if c.callSequence = c.start.startSequence; request.Cursor != nil {
		c.position, c.startTs, c.start = *request.Cursor, request.Cursor.Timestamp, callContext{}
	}
	pollInterval := chooseMilliseconds(s.scheduler, 1, 5, 20)
	bufferBytes := 4 * s.shardCount * choose(s.scheduler, 1, 100, 600, 1<<20)
	config := feed.ReaderConfig{
		ShardCount: s.shardCount, PollInterval: pollInterval, BufferBytes: bufferBytes, MaxPageBytes: 1 << 20,
		BatchBytes: choose(s.scheduler, 1, 1<<20), SnapshotPageSize: choose(s.scheduler, 1, 64),
		SnapshotLookahead: chooseMilliseconds(s.scheduler, 1, 20), SnapshotLease: chooseMilliseconds(s.scheduler, 40, 1000),
		MinPauseTimeout: chooseMilliseconds(s.scheduler, 1, 25), StatusTimeout: chooseMilliseconds(s.scheduler, 5, 100), PromptProbeTime: 5 * time.Millisecond,
		DelegationRoundTrip: math.MaxInt64, PartialBatchDelay: 10 * time.Millisecond,
	}
	if s.delegatesBarriers {
		config.DelegationRoundTrip = chooseMilliseconds(s.scheduler, 0, 2)
	}
	if c.hasPromptProbes, c.probeSequences = s.drawChance(0.5), make([]uint64, s.shardCount); c.hasPromptProbes {
		config.PromptProbeTime = math.MaxInt64 / 8
	}
	c.runStep(func() {
		c.reader, c.afterStep = feed.StartReader(config, request, c), c.takeBatches
	})
	return c
}

// CallShard implements feed.Environment.
func (c *feedConsumer) CallShard(request *message.Message, done func(*message.Message)) {
	isWitnessCheck := c.isHandlingPage
	c.feedProcess.CallShard(request, func(reply *message.Message) {
		if reply.GetFeedReply().GetState() != nil && !isWitnessCheck {
			c.probeSequences[reply.Shard] = c.nextSequence()
		}
		if reply.GetFeedReply().GetBarrier().GetPausedUs() != 0 {
			c.countPath("feed: barrier delayed a Prepare")
		}
		if reply.GetFeedReply().GetBarrier().GetResult().GetIsIntact() {
			c.countPath("feed: delegated barrier was intact")
		}
		c.isHandlingPage = request.GetFeed().GetFeedId() != 0 && reply.GetFailure() == nil
		done(reply)
		c.isHandlingPage = false
	})
}

func (c *feedConsumer) hasEnded() bool { return c.isStopped || c.isCrashed }

func (c *feedConsumer) stopConsumer() {
	if !c.isStopped && c.reader != nil {
		c.reader.Close()
	}
	c.isStopped = true
}

func (c *feedConsumer) takeBatches() {
	for !c.isStopped {
		if c.drawFault(0.2) { // The application is slow.
			c.ScheduleAfter(c.drawDuration(0, 5*time.Millisecond), func() {})
			return
		}
		batch, isTaken := c.reader.TakeBatch()
		if !isTaken {
			break
		}
		if !c.hasBatch && c.request.Cursor == nil {
			c.checkStart(c.reader.GetStart())
		}
		c.checkBatch(batch)
		c.position, c.hasBatch, c.isPartial = batch.Cursor, true, batch.IsPartial
		c.savedCursors = append(c.savedCursors, savedCursor{c.settings, batch.Cursor.String()})
	}
	switch {
	case c.isStopped:
	case c.reader.Err() != nil:
		c.checkError(c.reader.Err())
		c.stopConsumer()
	case c.reader.IsDone() && c.request.EndTs != 0:
		c.countPath("feed: read to a timestamp")
		if expectedTs := max(c.request.EndTs, c.startTs); c.position.Timestamp != expectedTs {
			c.reportViolation("feed-recency", "%s ends at %s, expected %s", c.name, formatTimestamp(c.position.Timestamp), formatTimestamp(expectedTs))
		}
		c.stopConsumer()
	case c.reader.IsDone():
		c.countPath("feed: read to the present")
		if c.isPartial {
			c.reportViolation("feed-content", "%s ends within an atomic unit", c.name)
		}
		c.checkRecency("ends")
		c.stopConsumer()
	}
}

func (c *feedConsumer) hasUnlimitedRetention() bool {
	return c.settings.GetRetention() == feed.MaxRetention
}

// checkStart checks the position that a consumer without a cursor has chosen.
func (c *feedConsumer) checkStart(start feed.Cursor) {
	c.position, c.startTs = start, start.Timestamp
	if c.request.Start == feed.StartAtSnapshot {
		c.checkRecency("starts")
	} else if c.settings == c.feedSettings[0] && c.hasUnlimitedRetention() {
		c.oracle.feedStarts = append(c.oracle.feedStarts, c)
	}
}

// readsWriteOf reports whether the committed transaction t belongs to the consumer's feed and partition.
func (c *feedConsumer) readsWriteOf(t *transaction) bool {
	return slices.ContainsFunc(t.committed.keys, func(key *message.KeyPrepare) bool { return len(key.Operations) > 0 && c.readsKey(key.Key) })
}

// checkRecency requires the position to cover every commit that was acknowledged before the consumer started. After a
// cursor, that holds only for those that the consumer reads.
func (c *feedConsumer) checkRecency(verb string) {
	for _, t := range c.oracle.commits {
		if t.isAcknowledgedBefore(c.callSequence) && t.commitTs > c.position.Timestamp && (c.request.Cursor == nil || c.readsWriteOf(t)) {
			c.reportViolation("feed-recency", "%s %s at %s, before the acknowledged %v", c.name, verb, formatTimestamp(c.position.Timestamp), t)
		}
	}
}

// checkError permits only the errors that the settings and the administrators explain.
func (c *feedConsumer) checkError(err error) {
	isPermanent := c.settings == c.feedSettings[0] && !c.startedBeforeCreation
	usesSnapshot := c.position.IsInSnapshot || !c.hasBatch && c.request.Start == feed.StartAtSnapshot
	switch {
	case errors.Is(err, feed.ErrNotFound) && !isPermanent:
		c.countPath("feed: not found")
	case errors.Is(err, feed.ErrCursorExpired) && (!isPermanent || usesSnapshot || !c.hasUnlimitedRetention()):
		c.countPath("feed: cursor expired")
	case errors.Is(err, feed.ErrRefused) && usesSnapshot: // Too many snapshots are pinned.
	default:
		c.reportViolation("unexpected-error", "%s failed: %v", c.name, err)
	}
}

func (c *feedConsumer) readsKey(key string) bool {
	partition := c.request.Partition
	return strings.HasPrefix(key, c.settings.KeyPrefix) && record.GetKeyShard(key, c.shardCount)%int(max(partition.Count, 1)) == int(partition.Index)
}

func (c *feedConsumer) checkBatch(batch feed.Batch) {
	if batch.IsSnapshot != c.position.IsInSnapshot {
		c.reportViolation("feed-content", "%s got a batch with IsSnapshot %t after %+v", c.name, batch.IsSnapshot, c.position)
	}
	if batch.IsSnapshot {
		c.checkSnapshotBatch(batch)
	}
	delivery := feedDelivery{c, c.position.Timestamp, batch.Cursor.Timestamp, c.decodeTransactions(batch.Transactions)}
	c.oracle.checkDelivery(delivery)
	c.oracle.feedDeliveries = append(c.oracle.feedDeliveries, delivery)
	c.checkUnit(batch)
	for _, delivered := range batch.Transactions {
		c.countPath("feed: transaction delivered")
		c.recordDelivery(delivered)
		cursor := batch.Cursor
		cursor.Timestamp = delivered.CommitTs
		c.savedCursors = append(c.savedCursors, savedCursor{c.settings, cursor.String()})
	}
}

// checkUnit makes the oracle check P7 for the state after each atomic unit, as for a read of all the consumer's keys.
func (c *feedConsumer) checkUnit(batch feed.Batch) {
	isEmpty := len(batch.Transactions) == 0 && !batch.IsSnapshot
	switch {
	case isEmpty && (batch.IsPartial || c.isPartial), batch.IsSnapshot && batch.IsPartial != batch.Cursor.IsInSnapshot:
		c.reportViolation("feed-content", "%s got a batch with IsPartial %t after one with %t: %+v", c.name, batch.IsPartial, c.isPartial, batch)
	case batch.IsPartial:
		c.countPath("feed: partial batch")
	case isEmpty && c.hasBatch, c.request.EndTs != 0 && !batch.IsSnapshot:
	default:
		unit := view{description: "an atomic unit of " + c.name, timestamp: batch.Cursor.Timestamp}
		for _, key := range c.keys {
			if c.readsKey(key) {
				unit.parts = append(unit.parts, viewPart{key: key, names: wholeItem})
			}
		}
		c.oracle.views = append(c.oracle.views, unit)
	}
}

// recordDelivery counts delivered as acknowledged. So every observer of a later commit must see it, without a token.
func (c *feedConsumer) recordDelivery(delivered feed.Transaction) {
	index := slices.IndexFunc(c.oracle.commits, func(t *transaction) bool { return t.commitTs == delivered.CommitTs })
	if index < 0 { // checkDelivery has reported it.
		return
	}
	t, isPresent := c.oracle.commits[index], c.request.Cursor == nil && c.request.Start == feed.StartAtPresent
	if isPresent && c.hasPromptProbes && !c.hasTransaction && t.isAcknowledgedBefore(c.callSequence) {
		c.reportViolation("feed-recency", "%s starts with %v, which was acknowledged before its call", c.name, t)
	}
	if c.hasTransaction = true; t.acknowledgeSequence == 0 {
		t.acknowledgeSequence = c.nextSequence()
	}
}

// checkSnapshotBatch requires exactly the items between the previous position and that of batch.
func (c *feedConsumer) checkSnapshotBatch(batch feed.Batch) {
	isBefore := func(key string, cursor feed.Cursor) bool {
		shardOrder := cmp.Compare(record.GetKeyShard(key, c.shardCount), int(cursor.SnapshotShard))
		return !cursor.IsInSnapshot || shardOrder < 0 || shardOrder == 0 && key <= cursor.SnapshotKey
	}
	items := batch.Items
	for _, key := range slices.Sorted(slices.Values(c.keys)) {
		if !c.readsKey(key) || isBefore(key, c.position) || !isBefore(key, batch.Cursor) {
			continue
		}
		var actual *record.Item
		if len(items) > 0 && items[0].Key == key {
			actual, items = items[0], items[1:]
		}
		c.checkSnapshotItem(c.start, batch.Cursor.Timestamp, key, actual)
	}
	if len(items) > 0 {
		c.reportViolation("feed-content", "the snapshot of %s has the unexpected key %q", c.name, items[0].Key)
	}
	if !batch.Cursor.IsInSnapshot {
		c.countPath("feed: snapshot read")
	}
}

// feedHistory holds what the oracle checks again once it knows all commits.
type feedHistory struct {
	feedDeliveries []feedDelivery
	// feedStarts holds the consumers of the first feed that started at its creation, or at the present.
	feedStarts []*feedConsumer
}

func (o *oracle) checkFeedHistory() {
	for _, delivery := range o.feedDeliveries {
		o.checkDelivery(delivery)
	}
	for _, c := range o.feedStarts {
		for _, t := range o.commits {
			isSkipped := c.feedCreatedSequence != 0 && t.committed.startSequence > c.feedCreatedSequence && t.commitTs <= c.startTs
			switch {
			case !isSkipped:
			case c.request.Start == feed.StartAtOldest:
				o.reportViolation("feed-recency", "the feed starts at %s, but %v was submitted after its creation", formatTimestamp(c.startTs), t)
			case t.committed.startSequence > c.probeSequences[hlc.GetStatusShard(t.commitTs)] && c.readsWriteOf(t):
				o.reportViolation("feed-recency", "%s starts at %s, but %v was submitted after its status shard had answered", c.name, formatTimestamp(c.startTs), t)
			}
		}
	}
}

// checkDelivery requires exactly the commits of its interval, each whole, in the order of commitTs. checkCommit
// shows that this order is causal.
func (o *oracle) checkDelivery(delivery feedDelivery) {
	var expected []feedTransaction
	for _, t := range o.commits {
		if t.commitTs <= delivery.afterTs || t.commitTs > delivery.throughTs {
			continue
		}
		var writes []*record.KeyWrite
		for _, key := range t.committed.keys {
			if len(key.Operations) > 0 && delivery.consumer.readsKey(key.Key) {
				writes = append(writes, &record.KeyWrite{Key: key.Key, Operations: key.Operations})
			}
		}
		slices.SortFunc(writes, func(x, y *record.KeyWrite) int { return strings.Compare(x.Key, y.Key) })
		if len(writes) > 0 {
			expected = append(expected, feedTransaction{ID: t.id, CommitTs: t.commitTs, Writes: writes})
		}
	}
	slices.SortFunc(expected, func(x, y feedTransaction) int { return cmp.Compare(x.CommitTs, y.CommitTs) })
	isEqual := slices.EqualFunc(delivery.transactions, expected, func(x, y feedTransaction) bool {
		return x.ID == y.ID && x.CommitTs == y.CommitTs && slices.EqualFunc(x.Writes, y.Writes, areWritesEquivalent)
	})
	if !isEqual || delivery.throughTs < delivery.afterTs {
		o.reportViolation("feed-content", "%s got %v above %s and up to %s, but the commits give %v", delivery.consumer.name,
			delivery.transactions, formatTimestamp(delivery.afterTs), formatTimestamp(delivery.throughTs), expected)
	}
}

// areWritesEquivalent requires the same operations and the same effect. The writer may reorder the entries of a put.
func areWritesEquivalent(x, y *record.KeyWrite) bool {
	describeWrite := func(write *record.KeyWrite) (operations []string, effect item) {
		for _, operation := range write.Operations {
			operations = append(operations, fmt.Sprintf("%s %q %q %d", operation.Kind, operation.Name, operation.Value, operation.Delta))
		}
		slices.Sort(operations)
		effect.applyOperations(write.Operations, 1)
		return operations, effect
	}
	xOperations, xEffect := describeWrite(x)
	yOperations, yEffect := describeWrite(y)
	return x.Key == y.Key && slices.Equal(xOperations, yOperations) && xEffect == yEffect
}
