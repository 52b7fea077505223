package backup

import (
	"bufio"
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
	"unicode/utf8"

	"golang.org/x/sync/errgroup"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"jubilee.example/jubilee/internal/protocol/writer"
)

const (
	// groupBytes is the size of one read, after whose last newline a group of lines ends. It is part of
	// the meaning of a digest.
	groupBytes = 512 << 10
	// maxParallelGroups bounds the groups that are being parsed.
	maxParallelGroups = 16
)

// lineGroup is consecutive lines that one goroutine hashes, parses and partitions.
type lineGroup struct {
	text            []byte
	firstLineNumber int64
	// The rest is set once isParsed is closed. shares has the items of each partition, in order.
	isParsed  chan struct{}
	digest    [sha256.Size]byte
	shares    [][]*loadItem
	itemCount int
	byteCount int64
	// idHorizonMs is the highest id_horizon, or 0.
	idHorizonMs int64
	// openExportCount is the sum of countOpenExports.
	openExportCount int
	err             error
}

// parseItems parses the lines of input in parallel, and passes their groups to visit in order. It returns
// the SHA-256 of the groups' SHA-256s. With the zero partitioning the items are only counted.
func parseItems(ctx context.Context, input io.Reader, partitioning partitioning, visit func(*lineGroup) error) (digest []byte, err error) {
	tasks, ctx := errgroup.WithContext(ctx)
	groups, hash := make(chan *lineGroup, min(runtime.GOMAXPROCS(0), maxParallelGroups)), sha256.New()
	tasks.Go(func() error {
		defer close(groups)
		return readGroups(decodeText(input), func(group *lineGroup) error {
			go group.parseLines(partitioning)
			select {
			case groups <- group:
				return nil
			case <-ctx.Done():
				return context.Cause(ctx)
			}
		})
	})
	tasks.Go(func() error {
		for group := range groups {
			if <-group.isParsed; group.err != nil {
				return group.err
			}
			hash.Write(group.digest[:])
			if err := visit(group); err != nil {
				return err
			}
		}
		return nil
	})
	err = tasks.Wait()
	return hash.Sum(nil), err
}

// decodeText returns input as UTF-8 without a byte order mark. A transformer reads 4 KiB at a time, so
// input bypasses it unless it can begin with one.
func decodeText(input io.Reader) io.Reader {
	buffered := bufio.NewReader(input)
	if first, _ := buffered.Peek(1); len(first) == 1 && first[0] < utf8.RuneSelf { // The next read repeats an error.
		return buffered
	}
	decoder := unicode.BOMOverride(transform.Nop)
	switch mark, _ := buffered.Peek(2); string(mark) {
	case "\xff\xfe":
		decoder = transform.Chain(&utf16Validator{order: binary.LittleEndian}, decoder)
	case "\xfe\xff":
		decoder = transform.Chain(&utf16Validator{order: binary.BigEndian}, decoder)
	}
	return transform.NewReader(buffered, decoder)
}

// readGroups divides input into groups. It only counts newlines, because it is the serial part of an import.
func readGroups(input io.Reader, visit func(*lineGroup) error) error {
	var pending []byte // The beginning of line lineNumber.
	for lineNumber, isEnd := int64(1), false; !isEnd; {
		text := slices.Grow(pending, groupBytes)
		block := text[len(pending) : len(pending)+groupBytes]
		readCount, err := io.ReadFull(input, block)
		if isEnd = errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF); err != nil && !isEnd {
			return err
		}
		text, block = text[:len(pending)+readCount], block[:readCount]
		lineEnd, _, hasNewline := bytes.Cut(block, []byte{'\n'})
		if len(pending)+len(lineEnd) >= maxLineBytes {
			return fmt.Errorf("%w: line %d exceeds the limit of %d bytes", ErrInvalidInput, lineNumber, maxLineBytes)
		}
		if pending = text; !hasNewline && !isEnd {
			continue
		}
		if !isEnd {
			end := bytes.LastIndexByte(text, '\n') + 1
			text, pending = text[:end], slices.Clip(text[end:])
		}
		group := &lineGroup{text: text, firstLineNumber: lineNumber, isParsed: make(chan struct{})}
		lineNumber += int64(bytes.Count(block, []byte{'\n'}))
		if err := visit(group); err != nil {
			return err
		}
	}
	return nil
}

func (g *lineGroup) parseLines(partitioning partitioning) {
	defer close(g.isParsed)
	g.digest, g.shares = sha256.Sum256(g.text), make([][]*loadItem, partitioning.partitionCount)
	lineNumber := g.firstLineNumber - 1
	for line := range bytes.Lines(g.text) {
		lineNumber++
		if line = bytes.TrimSpace(line); len(line) == 0 {
			continue
		}
		var item jsonItem
		write, err := item.parseLine(line)
		byteCount := 0
		if err == nil {
			byteCount, err = writer.ValidateWrite((*writer.Write)(&write))
		}
		if err != nil {
			g.err = fmt.Errorf("%w: line %d: %w", ErrInvalidInput, lineNumber, err)
			return
		}
		g.itemCount, g.byteCount = g.itemCount+1, g.byteCount+int64(byteCount)
		g.idHorizonMs = max(g.idHorizonMs, item.IDHorizon.UnixMilli())
		g.openExportCount += countOpenExports(item.IDHorizon)
		if len(g.shares) > 0 {
			index := partitioning.getPartition(write.Key)
			g.shares[index] = append(g.shares[index], &loadItem{Write: write, position: lineNumber, byteCount: byteCount})
		}
	}
}
