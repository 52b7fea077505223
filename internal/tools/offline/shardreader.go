package offline

import (
	"context"
	"errors"
	"fmt"

	"jubilee.example/jubilee/internal/protocol/item"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/kv"
)

const scanPageSize = 1000

// shardReader reads the stored records of one shard.
type shardReader struct {
	path string
	scan func(kv.ScanRequest) (kv.ScanResult, error)
	// isComplete means that the shard has every write that its history has committed.
	isComplete  bool
	shardRecord record.Shard
	// requiredCopies are the copied directories with the shard, unless the others suffice for isComplete.
	requiredCopies []string
	// isUsed is set once the export depends on the shard.
	isUsed bool
}

func newShardReader(path string, scan func(kv.ScanRequest) (kv.ScanResult, error), isComplete bool) (*shardReader, error) {
	r := &shardReader{path: path, scan: scan, isComplete: isComplete}
	_, err := r.readRecord(record.ShardKey, &r.shardRecord)
	if r.shardRecord.IsRestoring {
		return nil, errors.New("it holds an unfinished restore: use that backup instead")
	}
	return r, err
}

func (r *shardReader) readRecord(storeKey string, target record.Record) (exists bool, err error) {
	page, err := r.scan(kv.ScanRequest{Start: storeKey, End: storeKey + "\x00", Limit: 1})
	if err != nil || len(page.Entries) == 0 {
		return false, err
	}
	return true, record.Decode(page.Entries[0].Value, target)
}

func (r *shardReader) visitRange(ctx context.Context, start, end string, visit func(kv.Entry) error) error {
	for ctx.Err() == nil {
		page, err := r.scan(kv.ScanRequest{Start: start, End: end, Limit: scanPageSize})
		for index := 0; index < len(page.Entries) && err == nil; index++ {
			start, err = page.Entries[index].Key+"\x00", visit(page.Entries[index])
		}
		if err != nil || !page.HasMore {
			return err
		}
	}
	return ctx.Err()
}

// readBase returns the folded state of key, or nil if it is absent.
func (r *shardReader) readBase(key string, data *record.Data) (base *item.Item, err error) {
	var entries []*record.Entry
	for _, run := range data.ChunkRuns {
		for index := range run.ChunkCount {
			var chunk record.Chunk
			id := record.ChunkID{Key: key, Epoch: run.Epoch, SerialNumber: run.SerialNumber, Index: index}
			if exists, err := r.readRecord(record.GetChunkKey(id), &chunk); err != nil {
				return nil, err
			} else if !exists {
				return nil, fmt.Errorf("chunk %d of run %d is missing", index, run.SerialNumber)
			}
			entries = append(entries, chunk.Entries...)
		}
	}
	if data.Exists {
		base = item.New(data.Value)
		for _, entry := range append(entries, data.Entries...) {
			base.SetEntry(entry)
		}
	}
	return base, nil
}
