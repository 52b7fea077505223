package backup

import (
	"context"
	"errors"
	"fmt"
	"time"

	"jubilee.example/jubilee/internal/protocol/message"
)

// targetPageLatency is well below the 2 s after which an agent ends a request, and discards its scan.
const targetPageLatency = time.Second

var errScanTimeout = errors.New("the store did not read the page in time")

// scanShard passes each page of shard above startAfter to consume. Only a base has the progress items of imports.
func (r *snapshotReader) scanShard(ctx context.Context, shard int, startAfter string, consume func(*message.SnapshotReply) error) error {
	return r.scanPages(ctx, message.SnapshotRequest_SCAN, shard, startAfter, consume)
}

func (r *snapshotReader) scanPages(ctx context.Context, action message.SnapshotRequest_Action, shard int, startAfter string, consume func(*message.SnapshotReply) error) error {
	s := &shardScan{snapshotReader: r, action: action, shard: shard, maxPageSize: r.options.BatchSize}
	isCopy := r.estimator != nil && action == message.SnapshotRequest_SCAN
	isWholeShard, itemCount := startAfter == "", 0
	for pageNumber, hasMore := 1, true; hasMore; pageNumber++ {
		page, err := s.readPage(ctx, startAfter)
		if err != nil {
			return err
		}
		//mutation:B7.baseProgress true
		if !r.isBase {
			page.Items = removeProgressItems(page.Items)
		}
		byteCount := page.SizeVT()
		if err := consume(page); err != nil {
			return err
		}
		r.meter.countItems(len(page.Items), byteCount)
		itemCount += len(page.Items)
		r.meter.completedSteps.Add(int64(len(page.Items)))
		if isCopy && r.estimator.shouldSkipWait(shard, pageNumber) {
			r.meter.reserveRate(len(page.Items), byteCount)
		} else if err := r.meter.waitForRate(ctx, len(page.Items)+len(page.DecidedIds), byteCount); err != nil {
			return err
		}
		startAfter, hasMore = page.NextStartAfter, page.NextStartAfter != ""
	}
	if isCopy {
		r.estimator.addCompletedShard(itemCount, isWholeShard)
	}
	return nil
}

// shardScan adapts the size of its pages, and the number of pages that its run has in progress, to the speed of the store.
type shardScan struct {
	*snapshotReader
	action             message.SnapshotRequest_Action
	shard, maxPageSize int
}

// readPage repeats a page that timed out, for Options.Timeout. The wait for pageWindow does not count.
func (s *shardScan) readPage(ctx context.Context, startAfter string) (*message.SnapshotReply, error) {
	windowBytes := maxBatchBytes
	if s.action == message.SnapshotRequest_SCAN_IDS { // Such a page is small, and nearly always empty.
		windowBytes = 0
	}
	for elapsed := time.Duration(0); elapsed < s.options.Timeout; {
		release, err := s.pageWindow.admitBatch(ctx, windowBytes)
		if err != nil {
			return nil, err
		}
		pageSize, startTime := min(s.maxPageSize, s.meter.getBatchSize()), time.Now()
		page, err := s.callShard(ctx, s.options.Timeout, s.shard, &message.SnapshotRequest{
			Action: s.action, SnapshotTs: s.snapshot.Timestamp, StartAfter: startAfter, Limit: uint32(pageSize),
		})
		latency := time.Since(startTime)
		if isSlow := latency > targetPageLatency; !isSlow || err != nil || page.NextStartAfter != "" {
			s.pageWindow.addResult(windowBytes, isSlow)
		} else { // The last page of a shard has caused only its share of the delay.
			s.pageWindow.addResult(min(max(page.SizeVT(), windowBytes*len(page.Items)/pageSize), windowBytes), true)
		}
		if release(); !errors.Is(err, errScanTimeout) {
			if latency <= targetPageLatency {
				s.maxPageSize = max(s.maxPageSize, pageSize+pageSize/4+1)
			}
			return page, err
		}
		s.maxPageSize, elapsed = (pageSize+1)/2, elapsed+latency
	}
	return nil, fmt.Errorf("%w: %w", s.explainTimeout(s.shard, s.options.Timeout, nil), errScanTimeout)
}
