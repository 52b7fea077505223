package backup

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"jubilee.example/jubilee/internal/protocol/record"
)

// FormatVersion is the version of the backup format.
//
// A backup is a directory with a manifest, which is a Snapshot in JSON, and one file per shard. A shard
// file is a sequence of blocks, the last of which is empty. A block is the big-endian length of its
// payload in 4 bytes, the payload, which is a record.ItemBlock, and the SHA-256 of the previous
// checksum and the payload. The chain starts from the manifest's fields and the shard number, so a
// file that is in the wrong position or from another backup fails at its first block.
// Version 2 adds blocks of decided transaction IDs (S9). In version 3 their digests may be in key order, or have a shard count.
const FormatVersion = 3

const maxBlockBytes = record.MaxReplyBytes

type checksum [sha256.Size]byte

func (s Snapshot) getFirstChecksum(shard int) checksum {
	return sha256.Sum256(fmt.Appendf(nil, "jubilee backup %d %q %d %d %d %d", s.FormatVersion, s.ClusterID, s.ShardCount, s.Timestamp, s.Time.UnixMilli(), shard))
}

func (c *checksum) addPayload(payload []byte) {
	hash := sha256.New()
	hash.Write(c[:])
	hash.Write(payload)
	hash.Sum(c[:0])
}

// writeBlock appends one block to a shard file whose last checksum is chain. An empty block ends the file.
func writeBlock(output io.Writer, chain *checksum, block *record.ItemBlock) error {
	payloadBytes := block.SizeVT()
	if payloadBytes > maxBlockBytes {
		return fmt.Errorf("block size %d bytes exceeds the limit %d", payloadBytes, maxBlockBytes)
	}
	encoded := make([]byte, 4+payloadBytes, 4+payloadBytes+len(chain))
	binary.BigEndian.PutUint32(encoded, uint32(payloadBytes))
	if _, err := block.MarshalToSizedBufferVT(encoded[4:]); err != nil {
		return err
	}
	chain.addPayload(encoded[4:])
	_, err := output.Write(append(encoded, chain[:]...))
	return err
}

// readBlocks passes the blocks of a shard file to visit, each only after it is verified.
func readBlocks(file io.Reader, name string, chain checksum, visit func(*record.ItemBlock) error) error {
	input := bufio.NewReader(file)
	for offset := 0; ; {
		payload, err := readBlock(input, &chain)
		block := &record.ItemBlock{}
		if err == nil {
			err = block.UnmarshalVTUnsafe(payload)
		}
		if err != nil {
			return describeBlockError(name, int64(offset), err)
		}
		if offset += 4 + len(payload) + len(chain); len(payload) == 0 {
			if _, err := input.ReadByte(); !errors.Is(err, io.EOF) {
				return fmt.Errorf("%w: %s does not end after its last block, at offset %d", ErrInvalidInput, name, offset)
			}
			return nil
		}
		if err := visit(block); err != nil {
			return err
		}
	}
}

// checkFileEnds verifies the first blocks of a shard file of sizeBytes, and that its last block is an empty one that follows
// the preceding checksum. That finds a foreign or truncated file without reading the rest.
func checkFileEnds(file io.ReaderAt, name string, sizeBytes int64, chain checksum) error {
	const checkedHeadBytes, emptyBlockBytes = 64 << 10, 4 + sha256.Size
	errHeadChecked, headBytes := errors.New("the head is checked"), 0
	err := readBlocks(io.NewSectionReader(file, 0, sizeBytes), name, chain, func(block *record.ItemBlock) error {
		if headBytes += block.SizeVT(); headBytes >= checkedHeadBytes {
			return errHeadChecked
		}
		return nil
	})
	if !errors.Is(err, errHeadChecked) {
		return err
	}
	offset := sizeBytes - emptyBlockBytes
	tail := io.NewSectionReader(file, offset-sha256.Size, sha256.Size+emptyBlockBytes)
	if _, err := io.ReadFull(tail, chain[:]); err != nil {
		return describeBlockError(name, offset, err)
	}
	if _, err := readBlock(tail, &chain); err != nil {
		return describeBlockError(name, offset, errors.New("the file is truncated, or its end is damaged"))
	}
	return nil
}

func describeBlockError(name string, offset int64, err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		err = errors.New("the file is truncated")
	}
	return fmt.Errorf("%w: %s: block at offset %d: %w", ErrInvalidInput, name, offset, err)
}

func readBlock(input io.Reader, chain *checksum) ([]byte, error) {
	var payloadBytes uint32
	if err := binary.Read(input, binary.BigEndian, &payloadBytes); err != nil {
		return nil, err
	}
	if payloadBytes > maxBlockBytes {
		return nil, fmt.Errorf("size %d bytes exceeds the limit %d", payloadBytes, maxBlockBytes)
	}
	block := make([]byte, int(payloadBytes)+len(chain))
	if _, err := io.ReadFull(input, block); err != nil {
		return nil, err
	}
	if chain.addPayload(block[:payloadBytes]); !bytes.Equal(chain[:], block[payloadBytes:]) {
		return nil, errors.New("wrong checksum: the file or the manifest is damaged, or they are of different backups")
	}
	return block[:payloadBytes], nil
}
