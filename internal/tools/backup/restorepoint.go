package backup

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/tools/objectstore"
)

// changeSet leads from a base to one restore point (B7).
type changeSet struct {
	*archive
	point point
	// mutex guards blocks until the changeSet is loaded.
	mutex sync.Mutex
	// blocks and decidedIDs are indexed by shard. The blocks have no order.
	blocks      [][]logBlock
	decidedIDs  [][]*record.DecidedId
	idHorizonMs int64
	// sortPermits bounds the shards that hold sortBufferBytes of changes in memory.
	sortPermits     *semaphore.Weighted
	sortBufferBytes int
}

// openRestorePoint fails if any log between the point and its base is missing, foreign or truncated.
func openRestorePoint(ctx context.Context, store objectstore.Store, asOf *time.Time) (*Directory, error) {
	a, err := openArchive(ctx, store)
	if err != nil {
		return nil, err
	}
	points, err := a.listPoints(ctx)
	if err != nil {
		return nil, markInvalidInput(err)
	}
	selected, err := a.selectPoint(ctx, points, asOf)
	if err != nil {
		return nil, err
	}
	d := &Directory{AsOf: selected.time, OldestAsOf: points[0].time, LatestAsOf: points[len(points)-1].time}
	d.changes = &changeSet{
		archive: a, point: selected, blocks: make([][]logBlock, a.ShardCount), decidedIDs: make([][]*record.DecidedId, a.ShardCount),
		sortPermits: semaphore.NewWeighted(int64(min(runtime.GOMAXPROCS(0), maxSortCount))), sortBufferBytes: sortBufferBytes,
	}
	base, end, err := d.changes.loadIntervals(ctx, selected)
	if err != nil {
		return nil, fmt.Errorf("open the restore point %s: %w", FormatTime(selected.time), err)
	}
	d.Snapshot, d.base = end.Snapshot, a.getBaseFiles(base)
	return d, nil
}

func (s *changeSet) loadIntervals(ctx context.Context, selected point) (base, end *mark, err error) {
	end, err = s.readMark(ctx, selected.number, func(block *record.ItemBlock, _ int64) error {
		s.idHorizonMs = max(s.idHorizonMs, block.IdHorizonMs)
		for _, decided := range block.DecidedIds {
			shard := decided.Attempt.Decode().ID.GetShard(s.ShardCount)
			s.decidedIDs[shard] = append(s.decidedIDs[shard], decided)
		}
		return nil
	})
	if err == nil && !end.AdvanceTime.Equal(selected.time) {
		err = fmt.Errorf("%w: its mark has the time %s", ErrInvalidInput, FormatTime(end.AdvanceTime))
	}
	if err == nil {
		base, err = s.readMark(ctx, selected.baseNumber, nil)
	}
	if err != nil {
		return nil, nil, err
	}
	headers := make([]logHeader, end.number-base.number)
	err = visitShards(ctx, listShards(0, len(headers)), archiveConcurrency, func(ctx context.Context, index int) (err error) {
		headers[index], err = s.loadInterval(ctx, base.number+1+index)
		return err
	})
	if err != nil {
		return nil, nil, err
	}
	throughTs := base.Timestamp
	for index, header := range append(headers, logHeader{AfterTs: end.Timestamp}) {
		//mutation:B7.contiguous false
		if header.AfterTs != throughTs {
			return nil, nil, fmt.Errorf("%w: %s ends at the timestamp %d instead of %d",
				ErrInvalidInput, s.store.GetLocation(getIntervalDirectory(base.number+index)), throughTs, header.AfterTs)
		}
		throughTs = header.ThroughTs
	}
	return base, end, nil
}

// loadInterval adds the blocks of one log of each shard, and returns the header that they all have.
func (s *changeSet) loadInterval(ctx context.Context, number int) (logHeader, error) {
	indexes, err := s.readInterval(ctx, number)
	if err != nil {
		return logHeader{}, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for shard, index := range indexes {
		s.blocks[shard] = append(s.blocks[shard], index.blocks[shard]...)
	}
	return indexes[0].logHeader, nil
}

// readInterval is readLogIndexes for all shards, and requires that each has a log between the same marks.
func (a *archive) readInterval(ctx context.Context, number int) (map[int]*logIndex, error) {
	indexes, err := a.readLogIndexes(ctx, number, ShardRange{Last: a.ShardCount - 1})
	if err != nil {
		return nil, err
	}
	location := a.store.GetLocation(getIntervalDirectory(number))
	for shard := range a.ShardCount {
		index := indexes[shard]
		if index == nil {
			return nil, fmt.Errorf("%w: the backup has a gap: %s has no log of shard %d", ErrInvalidInput, location, shard)
		}
		//mutation:B7.sameInterval false
		if index.logHeader != indexes[0].logHeader {
			return nil, fmt.Errorf("%w: the logs in %s are of different intervals", ErrInvalidInput, location)
		}
	}
	return indexes, nil
}

// visitIDs passes the bound of the point and the IDs of shard to visit (B4).
func (s *changeSet) visitIDs(shard int, visit blockVisitor) error {
	for decidedIDs := range slices.Chunk(s.decidedIDs[shard], MaxBatchSize) {
		if err := visit(&record.ItemBlock{DecidedIds: decidedIDs}, 0); err != nil {
			return err
		}
	}
	//mutation:B4.bound replace s.idHorizonMs => 0
	return visit(&record.ItemBlock{IdHorizonMs: s.idHorizonMs}, 0)
}
