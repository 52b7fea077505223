package backup

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"jubilee.example/jubilee/internal/base/wait"
	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
)

// A log file has blocks of record.ChangeBlock without attempts, each of one shard. Then follow a block with a logHeader
// and each logIndexEntry, and the size of that block in 4 bytes. Every block starts a chain of its own.
const (
	logBlockBytes   = 512 << 10
	logTrailerBytes = 4
	// A byteWindow bounds the pages in progress. They have no rate limit, since the copy must keep up with the commits.
	// The first page of a shard is small, so that many shards with few changes fit the window.
	firstLogPageBytes, logPageGrowthFactor = 8 << 10, 8
	// logConcurrency shards are in progress, each with less than minLogBlockBytes outside the window.
	logConcurrency, minLogBlockBytes = 512, 32 << 10
	// longLogShardCount shards with the default size of a feed fit one S3 object.
	longLogShardCount = 32
)

// logHeader gives the interval: the file has the commits above AfterTs and up to ThroughTs.
type logHeader struct{ AfterTs, ThroughTs hlc.Timestamp }

// logIndexEntry describes the next block of the file. With a SizeBytes of 0, it only has the LastTs of an earlier log.
type logIndexEntry struct {
	Shard, SizeBytes uint32
	// LastTs is the latest commit of the shard so far.
	LastTs hlc.Timestamp
}

// logIndex is the decoded index of a log file. Its maps are indexed by shard.
type logIndex struct {
	logHeader
	blocks map[int][]logBlock
	lastTs map[int]hlc.Timestamp
}

// logWriter copies one interval of the feed to a log file (B2).
type logWriter struct {
	logHeader
	archive *archive
	cluster *Cluster
	options Options
	name    string
	// previousIndexes is the result of readLogIndexes for the previous interval.
	previousIndexes map[int]*logIndex
	pageWindow      *byteWindow
	// mutex guards the rest.
	mutex  sync.Mutex
	output io.Writer
	index  []logIndexEntry
}

func (w *logWriter) writeFile(ctx context.Context, shards ShardRange) error {
	return w.archive.store.CreateObject(ctx, w.name, func(output io.Writer) error {
		w.output, w.pageWindow = output, newByteWindow(w.options.Concurrency)
		if err := visitShards(ctx, shards.listShards(), logConcurrency, w.copyShard); err != nil {
			return err
		}
		var content, encoded bytes.Buffer
		chain := w.archive.startChain(w.name)
		err := errors.Join(binary.Write(&content, binary.BigEndian, w.logHeader), binary.Write(&content, binary.BigEndian, w.index))
		if err = errors.Join(err, chain.writeBlock(&encoded, content.Bytes())); err != nil {
			return err
		}
		_, err = output.Write(binary.BigEndian.AppendUint32(encoded.Bytes(), uint32(encoded.Len())))
		return err
	})
}

// readPage passes the next page of request to consume, and advances request. A page that has reached the present is followed by a pause.
func (w *logWriter) readPage(ctx context.Context, shard int, request *message.FeedRequest, endTs hlc.Timestamp, consume func(*message.FeedReply) error) error {
	windowBytes := max(int(request.MaxBytes), firstLogPageBytes)
	release, err := w.pageWindow.admitBatch(ctx, windowBytes)
	if err != nil {
		return err
	}
	sent, startTime := proto.CloneOf(request), time.Now() // A retransmitted message is immutable.
	sent.FeedId, sent.IsSizeStrict = w.archive.FeedID, true
	reply, err := w.cluster.sendRequest(ctx, w.options.Timeout, shard, &message.Message{Body: &message.Message_Feed{Feed: sent}})
	w.pageWindow.addResult(windowBytes, time.Since(startTime) > targetPageLatency)
	page := reply.GetFeedReply()
	if err == nil {
		request.AfterTs, request.ScanStartTs, request.ScanOwner = page.ThroughTs, page.ScanStartTs, reply.Owner
		err = consume(page)
	}
	if release(); err == nil && !page.HasMore && page.ThroughTs < endTs {
		err = wait.ForDuration(ctx, 4*retryDelay)
	}
	return err
}

// copyShard asks the shard at least once, so that a changed history is noticed.
func (w *logWriter) copyShard(ctx context.Context, shard int) error {
	request := &message.FeedRequest{AfterTs: w.AfterTs, MaxBytes: firstLogPageBytes}
	block, sizeBytes, blockCount, isComplete := &record.ChangeBlock{}, 0, 0, false
	addPage := func(page *message.FeedReply) error {
		for _, data := range page.Changes {
			change := &record.Change{}
			if err := change.UnmarshalVTUnsafe(data); err != nil {
				return fmt.Errorf("decode a change of shard %d: %w", shard, err)
			}
			//mutation:B2.intervalEnd true
			if change.Timestamp <= w.ThroughTs {
				stored := &record.Change{Timestamp: change.Timestamp, Writes: change.Writes}
				block.Changes, sizeBytes = append(block.Changes, stored), sizeBytes+stored.SizeVT()
			}
		}
		if page.HasMore {
			request.MaxBytes = max(min(logPageGrowthFactor*request.MaxBytes, logBlockBytes), page.NextBytes)
		}
		//mutation:B2.logged or !page.HasMore
		isComplete = page.ThroughTs >= w.ThroughTs
		if sizeBytes == 0 || sizeBytes < minLogBlockBytes && !isComplete {
			return nil
		}
		err := w.appendBlock(shard, blockCount, block)
		block, sizeBytes, blockCount = &record.ChangeBlock{}, 0, blockCount+1
		return err
	}
	for !isComplete {
		if err := w.readPage(ctx, shard, request, w.ThroughTs, addPage); err != nil {
			return err
		}
	}
	return w.finishShard(ctx, shard, blockCount)
}

// getFirstTimestamp returns that of the first transaction that page has or omits for its size, or 0.
func getFirstTimestamp(page *message.FeedReply) (hlc.Timestamp, error) {
	switch {
	case len(page.Changes) > 0:
		first, err := record.ParseChange(page.Changes[0])
		return first.Timestamp, err
	case page.NextBytes > 0:
		return page.ThroughTs + 1, nil
	}
	return 0, nil
}

// finishShard requires that the feed still has the latest commit of the earlier logs. It lacks that if all disks have been
// put back from copies, which changes no history ID (B3).
func (w *logWriter) finishShard(ctx context.Context, shard, blockCount int) error {
	previous := w.previousIndexes[shard]
	if previous == nil || previous.lastTs[shard] == 0 {
		return nil
	}
	lastTs := previous.lastTs[shard]
	var firstTs hlc.Timestamp
	for request := (&message.FeedRequest{AfterTs: lastTs - 1, MaxBytes: 1}); firstTs == 0 && request.AfterTs < lastTs; {
		err := w.readPage(ctx, shard, request, lastTs, func(page *message.FeedReply) (err error) {
			firstTs, err = getFirstTimestamp(page)
			return err
		})
		if errors.Is(err, errFeedTrimmed) {
			return nil
		} else if err != nil {
			return err
		}
	}
	//mutation:B3.lastCommit false
	if firstTs != lastTs {
		return fmt.Errorf("%w: shard %d lacks its commit at the timestamp %d", errRolledBack, shard, lastTs)
	}
	//mutation:B3.idleShard false
	if blockCount == 0 {
		return w.appendEntry(logIndexEntry{Shard: uint32(shard), LastTs: lastTs}, nil)
	}
	return nil
}

func (w *logWriter) appendBlock(shard, blockIndex int, block *record.ChangeBlock) error {
	var encoded bytes.Buffer
	chain := w.archive.startChain(w.name, shard, blockIndex)
	if err := chain.writeMessage(&encoded, block); err != nil {
		return err
	}
	return w.appendEntry(logIndexEntry{uint32(shard), uint32(encoded.Len()), block.Changes[len(block.Changes)-1].Timestamp}, encoded.Bytes())
}

func (w *logWriter) appendEntry(entry logIndexEntry, encoded []byte) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.index = append(w.index, entry)
	_, err := w.output.Write(encoded)
	return err
}

// logBlock locates a block of a log file. index counts the earlier blocks of its shard in that file.
type logBlock struct {
	name             *string
	offset           int64
	sizeBytes, index uint32
}

func (a *archive) readLogIndex(ctx context.Context, name string) (*logIndex, error) {
	endOffset, err := a.store.GetSize(ctx, name)
	if err != nil {
		return nil, markInvalidInput(err)
	}
	endOffset = max(endOffset-logTrailerBytes, 0)
	trailer, err := readObjectRange(ctx, a.store, name, endOffset, logTrailerBytes)
	if err != nil {
		return nil, err
	}
	var indexBytes uint32
	_, err = binary.Decode(trailer, binary.BigEndian, &indexBytes)
	if err != nil || indexBytes < emptyBlockBytes || int64(indexBytes) > min(endOffset, maxBlockBytes) {
		return nil, describeBlockError(a.store.GetLocation(name), endOffset, errDamagedEnd)
	}
	endOffset -= int64(indexBytes)
	content, err := a.readBlockAt(ctx, name, endOffset, indexBytes)
	if err != nil {
		return nil, err
	}
	index := &logIndex{}
	if err := index.decodeContent(content, &name, endOffset); err != nil {
		return nil, describeBlockError(a.store.GetLocation(name), endOffset, err)
	}
	return index, nil
}

func (x *logIndex) decodeContent(content []byte, name *string, indexOffset int64) error {
	headerBytes, err := binary.Decode(content, binary.BigEndian, &x.logHeader)
	if err != nil {
		return err
	}
	entries := make([]logIndexEntry, (len(content)-headerBytes)/binary.Size(logIndexEntry{}))
	if _, err := binary.Decode(content[headerBytes:], binary.BigEndian, entries); err != nil {
		return err
	}
	x.blocks, x.lastTs = map[int][]logBlock{}, map[int]hlc.Timestamp{}
	var offset int64
	for _, entry := range entries {
		shard := int(entry.Shard)
		if x.lastTs[shard] = entry.LastTs; entry.SizeBytes > 0 {
			x.blocks[shard] = append(x.blocks[shard], logBlock{name, offset, entry.SizeBytes, uint32(len(x.blocks[shard]))})
		}
		offset += int64(entry.SizeBytes)
	}
	if offset != indexOffset {
		return fmt.Errorf("the index lists %d bytes before it", offset)
	}
	return nil
}

// readLogIndexes returns, for each of shards that has a log in the interval, the index of that log.
func (a *archive) readLogIndexes(ctx context.Context, number int, shards ShardRange) (map[int]*logIndex, error) {
	covered, err := a.readCoverage(ctx, number)
	if err != nil {
		return nil, markInvalidInput(err)
	}
	byName, byShard := map[*logName]*logIndex{}, map[int]*logIndex{}
	for _, shard := range shards.listShards() {
		name := covered[shard]
		if name == nil || name.isGap {
			continue
		}
		if byName[name] == nil {
			if byName[name], err = a.readLogIndex(ctx, getIntervalDirectory(number)+name.formatName()); err != nil {
				return nil, err
			}
		}
		byShard[shard] = byName[name]
	}
	return byShard, nil
}

// readBlockAt returns the content of the block of name with that position, which must have exactly sizeBytes.
func (a *archive) readBlockAt(ctx context.Context, name string, offset int64, sizeBytes uint32, position ...int) ([]byte, error) {
	input, err := a.store.OpenRange(ctx, name, offset, int64(sizeBytes))
	if err != nil {
		return nil, markInvalidInput(err)
	}
	defer input.Close()
	chain := a.startChain(name, position...)
	content, actualBytes, err := chain.readBlock(input)
	if err == nil && actualBytes != int64(sizeBytes) {
		err = errDamagedEnd
	}
	if err != nil {
		return nil, describeBlockError(a.store.GetLocation(name), offset, err)
	}
	return content, nil
}

func (a *archive) readLogBlock(ctx context.Context, shard int, location logBlock) (*record.ChangeBlock, error) {
	content, err := a.readBlockAt(ctx, *location.name, location.offset, location.sizeBytes, shard, int(location.index))
	if err != nil {
		return nil, err
	}
	block := &record.ChangeBlock{}
	if err := block.UnmarshalVTUnsafe(content); err != nil {
		return nil, describeBlockError(a.store.GetLocation(*location.name), location.offset, err)
	}
	return block, nil
}
