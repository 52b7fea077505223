// Package keyscan lists the keys under a prefix, shard by shard (S13). It keeps no state between two pages.
package keyscan

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"jubilee.example/jubilee/internal/base/version"
	"jubilee.example/jubilee/internal/base/wait"
	"jubilee.example/jubilee/internal/client/writerhost"
	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/protocol/writer"
)

// Feature gates the request, which an agent of release 0.4.0 would not answer.
var Feature = version.Feature{Name: "a key scan", Version: 5}

const (
	// maxPageKeys lets a caller read the items of a page in one request.
	maxPageKeys = record.MaxRequestKeys
	// A round asks as many shards as are expected to fill the page, up to maxConcurrentShards, which fit the initial window of one node.
	maxConcurrentShards = 128
	// Each of several shards may return twice the expected number of keys, plus extraKeyCount.
	extraKeyCount = 32
	// The first sampleRoundCount rounds finish a shard and count the keys of a whole one. The next follows without a pause, within maxSampleDuration.
	sampleRoundCount, maxSampleDuration = 2, time.Second
	// maxPageDuration ends a page early, so that its progress is saved well before a timeout.
	maxPageDuration = 250 * time.Millisecond
	// After a round that met foreground load, the scan waits pauseFactor times as long, within these bounds.
	pauseFactor        = 9
	minPause, maxPause = time.Millisecond, 500 * time.Millisecond
)

// Scan is the keys with one prefix on the shards of one partition.
type Scan struct {
	host                                       *writerhost.Host
	prefix                                     string
	shardCount, partitionIndex, partitionCount int
}

// New validates its parameters. A partitionCount of 0 means 1.
func New(host *writerhost.Host, prefix string, partitionIndex, partitionCount int) (Scan, error) {
	if partitionCount < 0 || partitionCount > hlc.MaxShardCount || partitionIndex < 0 || partitionIndex >= max(partitionCount, 1) {
		return Scan{}, fmt.Errorf("%w: partition index %d must be below the partition count %d, and that at most %d",
			record.ErrInvalidArgument, partitionIndex, partitionCount, hlc.MaxShardCount)
	}
	if err := writer.ValidateKey(prefix); err != nil && prefix != "" {
		return Scan{}, fmt.Errorf("prefix: %w", err)
	}
	return Scan{host, prefix, host.GetShardCount(), partitionIndex, max(partitionCount, 1)}, nil
}

// Page has the keys from some position up to End.
type Page struct {
	Keys   []string
	End    Position
	IsLast bool
}

// shardPage is the result of one request, with its uncertain keys resolved.
type shardPage struct {
	keys              []string
	nextStartAfter    string
	hasForegroundLoad bool
	err               error
}

// FetchPage returns the page after start. If a shard fails after some progress, the page ends before that shard.
func (s Scan) FetchPage(ctx context.Context, start Position) (Page, error) {
	if err := s.host.RequireFeature(ctx, Feature, min(start.shard, s.shardCount-1)); err != nil {
		return Page{}, err
	}
	page, startedAt := Page{End: start}, time.Now()
	var sample keySample
	var pause time.Duration
	for roundCount, isLate := 1, false; !isLate && s.hasCapacity(page); roundCount++ {
		roundStartedAt := time.Now()
		width, limit := sample.planRound(page, s.partitionCount)
		hasForegroundLoad, err := s.extendPage(ctx, &page, width, limit)
		if err != nil && page.End == start {
			return Page{}, err
		} else if err != nil {
			break
		}
		//mutation:S13.pause false
		if hasForegroundLoad {
			pause += minPause + pauseFactor*time.Since(roundStartedAt)
		}
		if width == 1 && roundCount <= sampleRoundCount && s.hasCapacity(page) && time.Since(startedAt) < maxSampleDuration {
			continue
		}
		isLate, pause = wait.ForDuration(ctx, min(pause, maxPause)) != nil || time.Since(startedAt) >= maxPageDuration, 0
	}
	page.IsLast = page.End.shard >= s.shardCount
	return page, nil
}

func (s Scan) hasCapacity(page Page) bool {
	return page.End.shard < s.shardCount && len(page.Keys) < maxPageKeys
}

// keySample is the part of a page that begins at the start of a shard. Keys are hashed, so it predicts the other shards.
type keySample struct {
	isStarted                 bool
	firstShard, firstKeyIndex int
}

// planRound returns the number of shards that the next round of page asks, and the most records of each.
func (k *keySample) planRound(page Page, partitionCount int) (width, limit int) {
	freeCount := maxPageKeys - len(page.Keys)
	if page.End.startAfter != "" {
		return 1, freeCount
	}
	if !k.isStarted {
		*k = keySample{true, page.End.shard, len(page.Keys)}
		return 1, freeCount
	}
	expectedCount := (len(page.Keys)-k.firstKeyIndex)*partitionCount/(page.End.shard-k.firstShard) + 1
	return min(freeCount/expectedCount+1, maxConcurrentShards), min(2*expectedCount+extraKeyCount, freeCount)
}

// extendPage asks width shards at once for limit records each, and adds their keys in order, up to the first shard that has more.
func (s Scan) extendPage(ctx context.Context, page *Page, width, limit int) (hasForegroundLoad bool, err error) {
	ctx, cancel := context.WithCancel(ctx)
	var fetches sync.WaitGroup
	defer fetches.Wait()
	defer cancel()
	var results []chan shardPage
	for next := page.End; len(results) < width && next.shard < s.shardCount; next = (Position{shard: next.shard + s.partitionCount}) {
		result := make(chan shardPage, 1)
		results = append(results, result)
		fetches.Go(func() { result <- s.fetchShardPage(ctx, next, limit) })
	}
	for _, result := range results {
		fetched := <-result
		if hasForegroundLoad = hasForegroundLoad || fetched.hasForegroundLoad; fetched.err != nil {
			return hasForegroundLoad, fetched.err
		}
		if freeCount := maxPageKeys - len(page.Keys); len(fetched.keys) > freeCount {
			//mutation:S13.truncation replace fetched.keys[freeCount-1] => fetched.keys[freeCount]
			fetched.keys, fetched.nextStartAfter = fetched.keys[:freeCount], fetched.keys[freeCount-1]
		}
		page.Keys, page.End.startAfter = append(page.Keys, fetched.keys...), fetched.nextStartAfter
		if fetched.nextStartAfter != "" {
			break
		}
		if page.End.shard += s.partitionCount; len(page.Keys) == maxPageKeys {
			break
		}
	}
	return hasForegroundLoad, nil
}

func (s Scan) fetchShardPage(ctx context.Context, start Position, limit int) shardPage {
	call, err := s.host.BeginCall(ctx)
	if err != nil {
		return shardPage{err: err}
	}
	defer call.End()
	scan := &writer.KeyScan{Shard: start.shard, Request: &message.KeyScanRequest{KeyPrefix: s.prefix, StartAfter: start.startAfter, Limit: uint32(limit)}}
	if call.Run(ctx, scan); scan.Err != nil {
		return shardPage{err: scan.Err}
	}
	existingKeys, err := s.selectExistingKeys(ctx, &call, scan.Reply.UncertainKeys)
	keys := slices.Concat(scan.Reply.Keys, existingKeys)
	slices.Sort(keys)
	return shardPage{keys, scan.Reply.NextStartAfter, scan.HasForegroundLoad, err}
}

// selectExistingKeys decides by an ordinary read of no names, which returns only whether an item exists.
func (s Scan) selectExistingKeys(ctx context.Context, call *writerhost.Call, keys []string) (existingKeys []string, err error) {
	if len(keys) == 0 {
		return nil, nil
	}
	selections := make([]*message.KeyRead, len(keys))
	for index, key := range keys {
		selections[index] = &message.KeyRead{Key: key, Selection: message.KeyRead_NAMES, IgnoresVersion: true}
	}
	read, err := writer.NewRead(s.shardCount, &writer.Session{}, selections, nil)
	if err != nil {
		return nil, err
	}
	call.Run(ctx, read)
	for index, state := range read.Result.States {
		//mutation:S13.uncommitted true
		if state.Exists {
			existingKeys = append(existingKeys, keys[index])
		}
	}
	return existingKeys, read.Err
}
