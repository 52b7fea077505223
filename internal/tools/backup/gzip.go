package backup

import (
	"bufio"
	"compress/flate"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
)

const gzipMagic = "\x1f\x8b"

// decompressInput returns the content of input, decompressed if it begins with gzipMagic.
func decompressInput(input io.Reader) (io.Reader, error) {
	buffered := bufio.NewReader(input)
	if magic, _ := buffered.Peek(len(gzipMagic)); string(magic) != gzipMagic { // The next read repeats an error.
		return buffered, nil
	}
	reader, err := gzip.NewReader(buffered)
	return gzipReader{reader}, explainGzipError(err)
}

// gzipReader never returns io.ErrUnexpectedEOF, which a caller of io.ReadFull takes for the end of a complete file.
type gzipReader struct{ reader *gzip.Reader }

func (r gzipReader) Read(buffer []byte) (int, error) {
	byteCount, err := r.reader.Read(buffer)
	return byteCount, explainGzipError(err)
}

func explainGzipError(err error) error {
	_, isCorrupt := errors.AsType[flate.CorruptInputError](err)
	switch {
	case errors.Is(err, io.ErrUnexpectedEOF):
		return fmt.Errorf("%w: the gzip stream is truncated", ErrInvalidInput)
	case isCorrupt || errors.Is(err, gzip.ErrChecksum) || errors.Is(err, gzip.ErrHeader):
		return fmt.Errorf("%w: the gzip stream is corrupt: %w", ErrInvalidInput, err)
	}
	return err
}
