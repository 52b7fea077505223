package backup

import (
	"bufio"
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"

	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/tools/objectstore"
)

// FormatVersion is the version of the format of a full backup.
//
// A backup is a directory with a manifest, which is a Snapshot in JSON, and one file per shard. A shard file is a
// blockChain of record.ItemBlock. The chain starts from the manifest's fields and the shard number, so a
// file that is in the wrong position or from another backup fails at its first block.
// Version 2 adds blocks of decided transaction IDs (S9). In version 3 their digests may be in key order, or have a shard count.
const FormatVersion = 3

func (s Snapshot) getFirstChecksum(shard int) checksum {
	return sha256.Sum256(fmt.Appendf(nil, "jubilee backup %d %q %d %d %d %d", s.FormatVersion, s.ClusterID, s.ShardCount, s.Timestamp, s.Time.UnixMilli(), shard))
}

// shardFiles are the files of one snapshot.
type shardFiles struct {
	store objectstore.Store
	// directory is empty, or ends with a slash.
	directory string
	snapshot  Snapshot
}

func (f shardFiles) getName(shard int) string {
	return fmt.Sprintf("%sshard-%04d.items", f.directory, shard)
}

func (f shardFiles) startChain(shard int) blockChain {
	return blockChain{f.snapshot.getFirstChecksum(shard), f.snapshot.FormatVersion == ContinuousFormatVersion}
}

// listMissingShards returns those of shards that have no file.
func (f shardFiles) listMissingShards(ctx context.Context, shards []int) ([]int, error) {
	names, err := f.store.ListDirectory(ctx, f.directory)
	return slices.DeleteFunc(slices.Clone(shards), func(shard int) bool {
		_, isListed := slices.BinarySearch(names, f.getName(shard)[len(f.directory):])
		return isListed
	}), err
}

func (f shardFiles) hasShardFile(ctx context.Context, shard int) bool {
	_, err := f.store.GetSize(ctx, f.getName(shard))
	return err == nil
}

// writeShardFile copies shard from the snapshot of reader, unless another process has done so.
func (f shardFiles) writeShardFile(ctx context.Context, reader *snapshotReader, shard int) (isWritten bool, err error) {
	if f.hasShardFile(ctx, shard) {
		return false, nil
	}
	err = reader.uploads.createObject(ctx, f.store, f.getName(shard), func(output io.Writer) error {
		chain := f.startChain(shard)
		appendBlock := func(block *record.ItemBlock) error {
			if block.SizeVT() == 0 {
				return nil
			}
			return chain.writeMessage(output, block)
		}
		err := reader.scanShard(ctx, shard, "", func(page *message.SnapshotReply) error {
			return appendBlock(&record.ItemBlock{Items: page.Items})
		})
		if err == nil && !reader.isBase { // The later the scan, the fewer IDs it has to list.
			err = reader.scanIDs(ctx, shard, appendBlock)
		}
		if err != nil {
			return err
		}
		return chain.writeBlock(output, nil)
	})
	if (errors.Is(err, ErrSnapshotLost) || errors.Is(err, objectstore.ErrReplaced)) && f.hasShardFile(ctx, shard) { // That process came first.
		return false, nil
	}
	return err == nil, ignoreExisting(err)
}

// blockVisitor gets a verified block, and its size in the file.
type blockVisitor func(block *record.ItemBlock, sizeBytes int64) error

func (f shardFiles) visitBlocks(ctx context.Context, shard int, visit blockVisitor) error {
	input, err := f.store.OpenRange(ctx, f.getName(shard), 0, objectstore.ToEnd)
	if err != nil {
		return markInvalidInput(err)
	}
	defer input.Close()
	chain := f.startChain(shard)
	return chain.readItemBlocks(bufio.NewReader(input), f.store.GetLocation(f.getName(shard)), 0, visit)
}

// readItemBlocks passes the rest of a file, which begins at offset, to visit.
func (c *blockChain) readItemBlocks(input io.Reader, name string, offset int64, visit blockVisitor) error {
	for {
		content, sizeBytes, err := c.readBlock(input)
		block := &record.ItemBlock{}
		if err == nil {
			err = block.UnmarshalVTUnsafe(content)
		}
		if err != nil {
			return describeBlockError(name, offset, err)
		}
		if offset += sizeBytes; len(content) == 0 {
			return checkEndOfFile(input, name, offset)
		}
		if err := visit(block, sizeBytes); err != nil {
			return err
		}
	}
}

func checkEndOfFile(input io.Reader, name string, offset int64) error {
	switch _, err := io.ReadFull(input, make([]byte, 1)); {
	case errors.Is(err, io.EOF):
		return nil
	case err != nil:
		return describeBlockError(name, offset, err)
	}
	return fmt.Errorf("%w: %s does not end after its last block, at offset %d", ErrInvalidInput, name, offset)
}

// checkShardEnds verifies the first blocks of a shard file, and that its last block is an empty one that follows
// the preceding checksum. That finds a missing, foreign or truncated file without reading the rest.
func (f shardFiles) checkShardEnds(ctx context.Context, shard int) error {
	const checkedHeadBytes, tailBytes = 64 << 10, sha256.Size + emptyBlockBytes
	errHeadChecked, headBytes, name := errors.New("the head is checked"), int64(0), f.getName(shard)
	err := f.visitBlocks(ctx, shard, func(_ *record.ItemBlock, sizeBytes int64) error {
		if headBytes += sizeBytes; headBytes >= checkedHeadBytes {
			return errHeadChecked
		}
		return nil
	})
	if !errors.Is(err, errHeadChecked) {
		return err
	}
	sizeBytes, err := f.store.GetSize(ctx, name)
	if err != nil {
		return markInvalidInput(err)
	}
	tail, err := readObjectRange(ctx, f.store, name, sizeBytes-tailBytes, tailBytes)
	if err != nil {
		return err
	}
	var chain blockChain
	if _, _, err := chain.readBlock(bytes.NewReader(tail[copy(chain.checksum[:], tail):])); err != nil {
		return describeBlockError(f.store.GetLocation(name), sizeBytes-emptyBlockBytes, errDamagedEnd)
	}
	return nil
}
