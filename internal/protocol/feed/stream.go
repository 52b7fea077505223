package feed

import (
	"cmp"
	"container/heap"
	"fmt"
	"slices"
	"sort"

	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
)

// stream holds the changes of one shard above mergedTs and up to throughTs.
type stream struct {
	shard, blockingShard int
	changes              []record.EncodedChange
	sizeBytes            int
	throughTs            hlc.Timestamp
	// nextBytes, unless it is 0, is the size of the shard's part of the transaction at throughTs+1.
	nextBytes int
	// recentBytes is the size of the changes that were merged lately. The stream may read that much further ahead.
	recentBytes int
	// oversizeBytes is the size of a requested transaction that exceeds getReadAheadBytes, until it is merged.
	oversizeBytes int
	// scanStartTs and scanOwner are those of the next FeedRequest.
	scanStartTs hlc.Timestamp
	scanOwner   uint64
	// isBusy reports that the stream is in the queue, or that a request or a poll interval is in progress.
	isBusy bool
}

// shareDivisor gives each of the three shares of the buffer: that which the streams divide equally, that which they divide by
// their traffic, and that of oversize transactions. So changes that are far ahead never leave a busy stream without room.
const shareDivisor = 4

// streamBuffer divides ReaderConfig.BufferBytes among the streams (F15).
type streamBuffer struct {
	// usedBytes counts the undelivered changes, and the MaxBytes of the requests in progress.
	usedBytes int
	// These are sums over the streams.
	totalRecentBytes, totalOversizeBytes int
	queue                                streamQueue
}

// streamQueue is a heap of the streams that wait for room in the buffer, by ascending throughTs.
type streamQueue []*stream

func (q *streamQueue) Len() int           { return len(*q) }
func (q *streamQueue) Less(x, y int) bool { return (*q)[x].throughTs < (*q)[y].throughTs }
func (q *streamQueue) Swap(x, y int)      { (*q)[x], (*q)[y] = (*q)[y], (*q)[x] }
func (q *streamQueue) Push(added any)     { *q = append(*q, added.(*stream)) }

func (q *streamQueue) Pop() any {
	removed := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return removed
}

func (r *Reader) getMinPageBytes() int {
	return min(max(r.config.BufferBytes/shareDivisor/len(r.streams), 1), r.config.MaxPageBytes)
}

func (r *Reader) getReadAheadBytes(s *stream) int {
	//mutation:F15.traffic replace s.recentBytes => 0
	return r.getMinPageBytes() + s.recentBytes
}

func (r *Reader) setOversizeBytes(s *stream, sizeBytes int) {
	s.oversizeBytes, r.buffer.totalOversizeBytes = sizeBytes, r.buffer.totalOversizeBytes+sizeBytes-s.oversizeBytes
}

// recordTraffic counts sizeBytes as merged from s.
func (r *Reader) recordTraffic(s *stream, sizeBytes int) {
	r.setOversizeBytes(s, 0)
	s.recentBytes, r.buffer.totalRecentBytes = s.recentBytes+sizeBytes, r.buffer.totalRecentBytes+sizeBytes
	for r.buffer.totalRecentBytes > r.config.BufferBytes/shareDivisor {
		r.buffer.totalRecentBytes = 0
		for _, other := range r.streams {
			other.recentBytes /= 2
			r.buffer.totalRecentBytes += other.recentBytes
		}
	}
}

// queueStream makes s wait for requestPages if it needs a page.
func (r *Reader) queueStream(s *stream) {
	if !s.isBusy && s.sizeBytes <= r.getReadAheadBytes(s)/2 && s.throughTs < r.endTs {
		s.isBusy = true
		heap.Push(&r.buffer.queue, s)
	}
}

// requestPages serves the queue while the buffer has room. Beyond that, it requests only the least page of each stream for which
// the next batch waits. Those that exceed getMinPageBytes are parts of one transaction.
func (r *Reader) requestPages() {
	for len(r.buffer.queue) > 0 {
		s, freeBytes := r.buffer.queue[0], r.config.BufferBytes-r.buffer.usedBytes
		minBytes := max(s.nextBytes, r.getMinPageBytes())
		isOversize := s.nextBytes > r.getReadAheadBytes(s)
		//mutation:F15.oversizeShare replace r.config.BufferBytes/shareDivisor => r.config.BufferBytes
		lacksShare := isOversize && r.buffer.totalOversizeBytes >= r.config.BufferBytes/shareDivisor
		//mutation:F15.blockingStream replace r.mergedTs => 0
		isBlocking := s.throughTs <= r.mergedTs && !r.hasFullBatch()
		//mutation:F15.buffer false
		if (minBytes > freeBytes || lacksShare) && !isBlocking {
			return
		}
		heap.Pop(&r.buffer.queue)
		if isOversize {
			r.setOversizeBytes(s, s.nextBytes)
		}
		r.requestPage(s, max(minBytes, min(r.getReadAheadBytes(s)-s.sizeBytes, r.config.MaxPageBytes, freeBytes)))
	}
}

func (r *Reader) requestPage(s *stream, maxBytes int) {
	r.buffer.usedBytes += maxBytes
	body := &message.FeedRequest{
		FeedId: r.position.FeedID, AfterTs: max(s.throughTs, r.mergedTs), MaxBytes: uint32(maxBytes), IsSizeStrict: true,
		ScanStartTs: s.scanStartTs, ScanOwner: s.scanOwner, ClockTs: r.clockTs, KeyPrefix: r.keyPrefix,
	}
	r.callShard(newFeedMessage(s.shard, body), func(reply *message.Message) {
		r.checkWitness(reply, s.throughTs, func(reply *message.Message) {
			r.buffer.usedBytes -= maxBytes
			r.addPage(s, reply)
		})
	})
}

func (r *Reader) addPage(s *stream, reply *message.Message) {
	page := reply.GetFeedReply()
	s.changes = slices.Grow(s.changes, len(page.Changes))
	for _, data := range page.Changes {
		change, err := record.ParseChange(data)
		if err != nil {
			r.failWithError(fmt.Errorf("read a page of shard %d: %w", s.shard, err))
			return
		}
		s.changes, s.sizeBytes = append(s.changes, change), s.sizeBytes+change.GetMemoryBytes()
		r.buffer.usedBytes += change.GetMemoryBytes()
	}
	if page.ScanStartTs != 0 {
		s.scanStartTs, s.scanOwner = page.ScanStartTs, reply.Owner
	}
	r.updateWitness(reply)
	s.throughTs, s.nextBytes, s.blockingShard = page.ThroughTs, int(page.NextBytes), int(page.BlockingShard)
	r.points.isNeeded = r.points.isNeeded || len(page.Changes) > 0
	r.requestPoint()
	resume := func() {
		s.isBusy = false
		r.queueStream(s)
		r.requestPages()
	}
	if page.HasMore {
		resume()
		return
	}
	if s.throughTs < r.endTs {
		r.environment.ScheduleAfter(r.config.PollInterval, r.bindCallback(resume))
	}
	r.requestPages()
}

func (r *Reader) findSlowestStream() *stream {
	return slices.MinFunc(r.streams, func(x, y *stream) int { return cmp.Compare(x.throughTs, y.throughTs) })
}

// mergeStreams extends merged unless that has a full batch, and reports whether every shard has sent a page.
func (r *Reader) mergeStreams() bool {
	if r.hasFullBatch() {
		return true
	}
	throughTs := r.findSlowestStream().throughTs
	//mutation:F10.slowestShard replace throughTs => max(throughTs, r.streams[0].throughTs)
	mergedTs := hlc.MinBound(min(throughTs, r.endTs), r.points.maxMergedTs)
	if throughTs == 0 || mergedTs <= r.mergedTs {
		return throughTs != 0
	}
	r.mergedTs = mergedTs
	var changes []record.EncodedChange
	for _, s := range r.streams {
		count := sort.Search(len(s.changes), func(index int) bool { return s.changes[index].Timestamp > mergedTs })
		if count == 0 {
			continue
		}
		sizeBytes := sumChangeBytes(s.changes[:count])
		changes, s.sizeBytes = append(changes, s.changes[:count]...), s.sizeBytes-sizeBytes
		if s.changes = slices.Delete(s.changes, 0, count); len(s.changes) == 0 {
			s.changes = nil
		}
		r.recordTraffic(s, sizeBytes)
		r.queueStream(s)
	}
	slices.SortFunc(changes, func(x, y record.EncodedChange) int { return cmp.Compare(x.Timestamp, y.Timestamp) })
	for len(changes) > 0 {
		count := 1
		for count < len(changes) && changes[count].Timestamp == changes[0].Timestamp {
			count++
		}
		r.addTransaction(slices.Clone(changes[:count])) // A shared array would keep the delivered ones in memory.
		changes = changes[count:]
	}
	r.skipEarlierTransactions()
	return true
}

// addTransaction omits a transaction without writes. It keeps a malformed one, for which the consumer gets the error.
func (r *Reader) addTransaction(parts []record.EncodedChange) {
	added := Transaction{parts[0].Timestamp, parts, sumChangeBytes(parts)}
	if _, writes, err := added.ListWrites(); err == nil && len(writes) == 0 {
		r.buffer.usedBytes -= added.sizeBytes
	} else {
		r.merged, r.mergedBytes = append(r.merged, added), r.mergedBytes+added.sizeBytes
	}
}
