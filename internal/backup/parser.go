package backup

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"runtime"

	"golang.org/x/sync/errgroup"

	"jubilee.example/jubilee/internal/writer"
)

const (
	// groupBytes ends a group of lines, and maxParallelGroups bounds the groups that are being parsed.
	groupBytes        = 512 << 10
	maxParallelGroups = 16
)

// lineGroup is consecutive lines that one goroutine parses.
type lineGroup struct {
	text []byte // Each line ends with a newline.
	// items has the position of each line, and the rest once isParsed is closed.
	items    []loadItem
	err      error
	isParsed chan struct{}
}

// parseItems parses the lines of input in parallel, and passes their items to visit in order.
func parseItems(ctx context.Context, input io.Reader, visit func([]loadItem) error) error {
	tasks, ctx := errgroup.WithContext(ctx)
	groups := make(chan *lineGroup, min(runtime.GOMAXPROCS(0), maxParallelGroups))
	tasks.Go(func() error {
		defer close(groups)
		group := &lineGroup{}
		startGroup := func() error {
			started := group
			started.isParsed, group = make(chan struct{}), &lineGroup{}
			go started.parseLines()
			select {
			case groups <- started:
				return nil
			case <-ctx.Done():
				return context.Cause(ctx)
			}
		}
		err := readLines(input, func(lineNumber int64, line []byte) error {
			group.text, group.items = append(append(group.text, line...), '\n'), append(group.items, loadItem{position: lineNumber})
			if len(group.text) < groupBytes {
				return nil
			}
			return startGroup()
		})
		if err != nil {
			return err
		}
		return startGroup()
	})
	tasks.Go(func() error {
		for group := range groups {
			if <-group.isParsed; group.err != nil {
				return group.err
			}
			if err := visit(group.items); err != nil {
				return err
			}
		}
		return nil
	})
	return tasks.Wait()
}

func (g *lineGroup) parseLines() {
	defer close(g.isParsed)
	index := 0
	for line := range bytes.Lines(g.text) {
		item := &g.items[index]
		var err error
		if item.Write, err = parseLine(line[:len(line)-1]); err == nil {
			item.byteCount, err = writer.ValidateWrite((*writer.Write)(&item.Write))
		}
		if err != nil {
			g.err = fmt.Errorf("%w: line %d: %w", ErrInvalidInput, item.position, err)
			return
		}
		index++
	}
}
