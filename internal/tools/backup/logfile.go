package backup

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync"

	"jubilee.example/jubilee/internal/base/wait"
	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
)

// A log file has blocks of record.ChangeBlock without attempts, each of one shard. Then follow a block with a logHeader
// and a logIndexEntry for each of them, and the size of that block in 4 bytes. Every block starts a chain of its own.
const (
	logBlockBytes   = 512 << 10
	logTrailerBytes = 4
	// logConcurrency bounds the pages in progress. They have no rate limit, since the copy must keep up with the commits.
	logConcurrency = 8
)

// logHeader gives the interval: the file has the commits above AfterTs and up to ThroughTs.
type logHeader struct{ AfterTs, ThroughTs hlc.Timestamp }

type logIndexEntry struct{ Shard, SizeBytes uint32 }

// logWriter copies one interval of the feed to a log file (B2).
type logWriter struct {
	logHeader
	archive *archive
	cluster *Cluster
	options Options
	name    string
	// mutex guards the rest.
	mutex  sync.Mutex
	output io.Writer
	index  []logIndexEntry
}

func (w *logWriter) writeFile(ctx context.Context, shards ShardRange) error {
	return w.archive.store.CreateObject(ctx, w.name, func(output io.Writer) error {
		w.output = output
		if err := visitShards(ctx, shards.listShards(), min(w.options.Concurrency, logConcurrency), w.copyShard); err != nil {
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

// copyShard asks the shard at least once, so that a changed history is noticed.
func (w *logWriter) copyShard(ctx context.Context, shard int) error {
	request := &message.FeedRequest{FeedId: w.archive.FeedID, AfterTs: w.AfterTs, MaxBytes: logBlockBytes}
	block, sizeBytes, blockCount := &record.ChangeBlock{}, 0, 0
	for {
		reply, err := w.cluster.sendRequest(ctx, w.options.Timeout, shard, &message.Message{Body: &message.Message_Feed{Feed: request}})
		if err != nil {
			return err
		}
		page := reply.GetFeedReply()
		for _, change := range page.Changes {
			//mutation:B2.intervalEnd true
			if change.Timestamp <= w.ThroughTs {
				stored := &record.Change{Timestamp: change.Timestamp, Writes: change.Writes}
				block.Changes, sizeBytes = append(block.Changes, stored), sizeBytes+stored.SizeVT()
			}
		}
		//mutation:B2.logged or !page.HasMore
		isComplete := page.ThroughTs >= w.ThroughTs
		if sizeBytes >= logBlockBytes/2 || isComplete && sizeBytes > 0 {
			if err := w.appendBlock(shard, blockCount, block); err != nil {
				return err
			}
			block, sizeBytes, blockCount = &record.ChangeBlock{}, 0, blockCount+1
		}
		if isComplete {
			return nil
		}
		request = &message.FeedRequest{
			FeedId: request.FeedId, AfterTs: page.ThroughTs, MaxBytes: logBlockBytes, ScanStartTs: page.ScanStartTs, ScanOwner: reply.Owner,
		}
		if !page.HasMore {
			if err := wait.ForDuration(ctx, 4*retryDelay); err != nil {
				return err
			}
		}
	}
}

func (w *logWriter) appendBlock(shard, blockIndex int, block *record.ChangeBlock) error {
	var encoded bytes.Buffer
	chain := w.archive.startChain(w.name, shard, blockIndex)
	if err := chain.writeMessage(&encoded, block); err != nil {
		return err
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.index = append(w.index, logIndexEntry{uint32(shard), uint32(encoded.Len())})
	_, err := w.output.Write(encoded.Bytes())
	return err
}

// logBlock locates a block of a log file. index counts the earlier blocks of its shard in that file.
type logBlock struct {
	name             *string
	offset           int64
	sizeBytes, index uint32
}

// readLogIndex returns the interval of a log file, and its blocks by shard.
func (a *archive) readLogIndex(ctx context.Context, name string) (header logHeader, blocks map[int][]logBlock, err error) {
	endOffset, err := a.store.GetSize(ctx, name)
	if err != nil {
		return header, nil, markInvalidInput(err)
	}
	endOffset = max(endOffset-logTrailerBytes, 0)
	trailer, err := readObjectRange(ctx, a.store, name, endOffset, logTrailerBytes)
	if err != nil {
		return header, nil, err
	}
	var indexBytes uint32
	_, err = binary.Decode(trailer, binary.BigEndian, &indexBytes)
	if err != nil || indexBytes < emptyBlockBytes || int64(indexBytes) > min(endOffset, maxBlockBytes) {
		return header, nil, describeBlockError(a.store.GetLocation(name), endOffset, errDamagedEnd)
	}
	endOffset -= int64(indexBytes)
	content, err := a.readBlockAt(ctx, name, endOffset, indexBytes)
	if err != nil {
		return header, nil, err
	}
	if header, blocks, err = decodeLogIndex(content, &name, endOffset); err != nil {
		return header, nil, describeBlockError(a.store.GetLocation(name), endOffset, err)
	}
	return header, blocks, nil
}

func decodeLogIndex(content []byte, name *string, indexOffset int64) (header logHeader, blocks map[int][]logBlock, err error) {
	headerBytes, err := binary.Decode(content, binary.BigEndian, &header)
	if err != nil {
		return header, nil, err
	}
	entries := make([]logIndexEntry, (len(content)-headerBytes)/binary.Size(logIndexEntry{}))
	if _, err := binary.Decode(content[headerBytes:], binary.BigEndian, entries); err != nil {
		return header, nil, err
	}
	blocks, offset := map[int][]logBlock{}, int64(0)
	for _, entry := range entries {
		shard := int(entry.Shard)
		blocks[shard] = append(blocks[shard], logBlock{name, offset, entry.SizeBytes, uint32(len(blocks[shard]))})
		offset += int64(entry.SizeBytes)
	}
	if offset != indexOffset {
		return header, nil, fmt.Errorf("the index lists %d bytes before it", offset)
	}
	return header, blocks, nil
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
