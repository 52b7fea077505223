package feedlog

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/kv"
)

const (
	// maxPageBytes bounds the time for which one page occupies the agent.
	maxPageBytes = 1 << 20
	// minSegmentBytes is the least that a segment counts toward the size of a page, which bounds the scans of one request.
	minSegmentBytes = 256
	firstScanLimit  = 4
)

// Page answers one FeedRequest (F6). The caller executes its scans, passes an ownership check, and then calls BuildReply.
type Page struct {
	log     *Log
	request *message.FeedRequest
	// throughTs only decreases.
	throughTs hlc.Timestamp
	// The scans have covered the segments that begin from startTs to below endTs. endTs is 0 if there is no scan.
	startTs, endTs hlc.Timestamp
	// nextScan has a Limit of 0 once all segments are read.
	nextScan kv.ScanRequest
	// segments holds those with a change above AfterTs.
	segments                 [][]record.EncodedChange
	sizeBytes, reservedBytes int
	hasMore                  bool
	// nextBytes is that of the reply.
	nextBytes int
}

// NewPage starts the answer to request. owner is the ID of the agent.
func (l *Log) NewPage(request *message.FeedRequest, owner uint64) *Page {
	p := &Page{log: l, request: request, throughTs: request.AfterTs}
	if p.findFailure() != nil || l.getLoggedTs() <= request.AfterTs {
		return p
	}
	if p.throughTs = l.getLoggedTs(); !l.mayHaveChangesAfter(request.FeedId, request.AfterTs) {
		return p
	}
	p.endTs = p.throughTs + 1
	//mutation:F6.lookback replace maxSegmentSpan => 0
	p.startTs = request.AfterTs - min(request.AfterTs, maxSegmentSpan)
	//mutation:F6.scanOwner true
	if request.ScanOwner == owner {
		p.startTs = max(p.startTs, request.ScanStartTs)
	}
	// A relaxed scan would bypass the checks that an outside store still has the shard and is the primary.
	p.nextScan = kv.ScanRequest{
		Start: formatKey(SegmentKeyPrefix, request.FeedId, p.startTs), End: formatKey(SegmentKeyPrefix, request.FeedId, p.endTs),
		Limit: min(firstScanLimit, l.config.MaxScanLimit),
	}
	//mutation:F6.verifiedScan before p.nextScan.IsRelaxed = true
	return p
}

// GetNextScan returns the scan whose result AddSegments needs, if there is one.
func (p *Page) GetNextScan() (kv.ScanRequest, bool) {
	return p.nextScan, p.nextScan.Limit > 0 && p.nextScan.Start < p.nextScan.End
}

func (p *Page) getMaxBytes() int { return min(int(p.request.MaxBytes), maxPageBytes) }

// AddSegments consumes the result of the scan of GetNextScan. If isLate is set, the page ends as soon as the consumer
// has made progress, so that a slow store does not make every request time out. So it does while the quota is full.
func (p *Page) AddSegments(result kv.ScanResult, isLate bool) {
	p.reserveBytes(p.sizeBytes)
	defer func() { p.reserveBytes(p.sizeBytes) }()
	isLate = isLate || len(p.segments) > 0 && p.log.isPageQuotaFull()
	limit := min(4*p.nextScan.Limit, p.log.config.MaxScanLimit)
	p.nextScan.Limit = 0
	for _, stored := range result.Entries {
		key, isValid := p.log.parseSegmentKey(stored.Key)
		if !isValid {
			return
		}
		hasProgress := key.firstTs > p.request.AfterTs+1 || len(p.segments) == 0 && key.firstTs > p.startTs
		//mutation:F6.slowStore false 3 of 3
		if hasProgress && (p.sizeBytes >= p.getMaxBytes() || isLate) {
			//mutation:F6.pageEnd replace key.firstTs-1 => key.firstTs
			p.throughTs, p.endTs, p.hasMore = max(key.firstTs-1, p.request.AfterTs), key.firstTs, true
			return
		}
		if key.lastTs <= p.request.AfterTs {
			continue
		}
		changes, err := record.SplitBlock(stored.Value)
		if !p.log.checkBlock(stored, len(changes), err) {
			return
		}
		p.segments, p.sizeBytes = append(p.segments, changes), p.sizeBytes+max(len(stored.Value), minSegmentBytes)
	}
	if result.HasMore {
		segmentBytes := max(len(result.Entries[0].Value), minSegmentBytes)
		p.nextScan.Start, p.nextScan.Limit = getNextKey(result.Entries), min(limit, maxPageBytes/segmentBytes+1)
	}
}

func (p *Page) findFailure() *message.Failure {
	definition, log := findFeed(p.log.stored, p.request.FeedId)
	switch {
	case log == nil || log.IsIncomplete:
		return &message.Failure{Reason: message.Failure_FEED_NOT_FOUND}
	//mutation:A3.pagePrefix false
	case !strings.HasPrefix(definition.GetKeyPrefix(), p.request.KeyPrefix):
		return &message.Failure{Reason: message.Failure_INVALID, Detail: "the feed has keys outside the request's prefix"}
	case log.TrimmedTs > p.request.AfterTs:
		detail := fmt.Sprintf("the changes up to %s after it are deleted", hlc.SubtractTimestamps(log.TrimmedTs, p.request.AfterTs))
		return &message.Failure{Reason: message.Failure_FEED_TRIMMED, Detail: detail}
	}
	return nil
}

// BuildReply returns either a reply or a failure.
func (p *Page) BuildReply() (*message.FeedReply, *message.Failure) {
	//mutation:F7.checkAfterScan and p.endTs == 0
	if failure := p.findFailure(); failure != nil {
		return nil, failure
	}
	p.log.ObserveCursor(p.request.FeedId, p.throughTs)
	changes := p.selectChanges()
	reply := &message.FeedReply{ThroughTs: p.throughTs, HasMore: p.hasMore, NextBytes: uint32(p.nextBytes), ScanStartTs: p.endTs}
	reply.Changes = slices.Grow(reply.Changes, len(changes))
	for _, change := range changes {
		reply.Changes = append(reply.Changes, change.Data)
	}
	for _, segment := range p.segments {
		//mutation:F6.scanStart false
		if segment[len(segment)-1].Timestamp > p.throughTs {
			reply.ScanStartTs = min(reply.ScanStartTs, segment[0].Timestamp)
		}
	}
	return reply, nil
}

// selectChanges returns the changes of the page in order. If they exceed its size, it lowers throughTs to just below the first that it omits.
func (p *Page) selectChanges() (changes []record.EncodedChange) {
	for _, segment := range p.segments {
		for _, change := range segment {
			if change.Timestamp > p.request.AfterTs && change.Timestamp <= p.throughTs {
				changes = append(changes, change)
			}
		}
	}
	slices.SortFunc(changes, func(x, y record.EncodedChange) int { return cmp.Compare(x.Timestamp, y.Timestamp) })
	sizeBytes, memoryBytes := 0, 0
	for start, end := 0, 0; start < len(changes); start = end {
		commitTs, transactionBytes := changes[start].Timestamp, 0
		isFull := start > 0 && sizeBytes >= p.getMaxBytes()
		//mutation:F6.wholeTransaction and end == start
		for end < len(changes) && changes[end].Timestamp == commitTs {
			end, sizeBytes, transactionBytes = end+1, sizeBytes+len(changes[end].Data), transactionBytes+changes[end].GetMemoryBytes()
		}
		memoryBytes += transactionBytes
		//mutation:F15.strictSize false 2 of 3
		if isFull || p.request.IsSizeStrict && memoryBytes > int(p.request.MaxBytes) {
			//mutation:F15.omittedTransaction replace commitTs-1 => commitTs
			p.throughTs, p.hasMore, p.nextBytes = commitTs-1, true, transactionBytes
			return changes[:start]
		}
	}
	return changes
}

// FindBlockingAttempt returns the attempt of the oldest unfinished entry if that is undecided, or nil.
func (l *Log) FindBlockingAttempt() *record.AttemptRef {
	if oldest := l.findOldestUnfinished(); oldest != nil && oldest.commitTs == 0 {
		return oldest.change.Attempt
	}
	return nil
}
