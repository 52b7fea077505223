package backup

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/klauspost/compress/zstd"

	"jubilee.example/jubilee/internal/protocol/record"
)

const (
	maxBlockBytes    = record.MaxReplyBytes
	blockLengthBytes = 4
	emptyBlockBytes  = blockLengthBytes + sha256.Size
)

// The constructors fail only for invalid options.
var (
	getCompressor = sync.OnceValue(func() *zstd.Encoder {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false))
		return encoder
	})
	getDecompressor = sync.OnceValue(func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(maxBlockBytes))
		return decoder
	})
)

var errDamagedEnd = errors.New("the file is truncated, or its end is damaged")

type checksum [sha256.Size]byte

func (c *checksum) addPayload(payload []byte) {
	hash := sha256.New()
	hash.Write(c[:])
	hash.Write(payload)
	hash.Sum(c[:0])
}

// blockChain encodes or decodes consecutive blocks. A block is the big-endian length of its payload in 4 bytes, the
// payload, and the SHA-256 of the previous checksum and the payload. An empty block ends a file.
type blockChain struct {
	checksum checksum
	// isCompressed makes each payload that is not empty a Zstandard frame of its content.
	isCompressed bool
}

type blockMessage interface{ MarshalVT() ([]byte, error) }

func (c *blockChain) writeMessage(output io.Writer, message blockMessage) error {
	content, err := message.MarshalVT()
	if err != nil {
		return err
	}
	return c.writeBlock(output, content)
}

// writeBlock calls output.Write once.
func (c *blockChain) writeBlock(output io.Writer, content []byte) error {
	encoded := make([]byte, blockLengthBytes, emptyBlockBytes+len(content))
	if c.isCompressed && len(content) > 0 {
		encoded = getCompressor().EncodeAll(content, encoded)
	} else {
		encoded = append(encoded, content...)
	}
	payload := encoded[blockLengthBytes:]
	if sizeBytes := max(len(content), len(payload)); sizeBytes > maxBlockBytes {
		return fmt.Errorf("block size %d bytes exceeds the limit %d", sizeBytes, maxBlockBytes)
	}
	binary.BigEndian.PutUint32(encoded, uint32(len(payload)))
	c.checksum.addPayload(payload)
	_, err := output.Write(append(encoded, c.checksum[:]...))
	return err
}

// readBlock returns the verified content of the next block, and the size of that block in input.
func (c *blockChain) readBlock(input io.Reader) (content []byte, sizeBytes int64, err error) {
	var payloadBytes uint32
	if err := binary.Read(input, binary.BigEndian, &payloadBytes); err != nil {
		return nil, 0, err
	}
	if payloadBytes > maxBlockBytes {
		return nil, 0, fmt.Errorf("size %d bytes exceeds the limit %d", payloadBytes, maxBlockBytes)
	}
	block := make([]byte, int(payloadBytes)+len(c.checksum))
	if _, err := io.ReadFull(input, block); err != nil {
		return nil, 0, err
	}
	content = block[:payloadBytes]
	//mutation:B7.checksum false
	if c.checksum.addPayload(content); !bytes.Equal(c.checksum[:], block[payloadBytes:]) {
		return nil, 0, errors.New("wrong checksum: the file or the manifest is damaged, or they are of different backups")
	}
	if c.isCompressed && len(content) > 0 {
		content, err = getDecompressor().DecodeAll(content, nil)
	}
	return content, emptyBlockBytes + int64(payloadBytes), err
}

func describeBlockError(name string, offset int64, err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		err = errors.New("the file is truncated")
	}
	return markInvalidInput(fmt.Errorf("%s: block at offset %d: %w", name, offset, err))
}
