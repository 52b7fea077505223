package backup

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"strings"
	"sync"
	"time"

	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/tools/objectstore"
)

// ItemExport is an export of items that come from no running cluster. It cannot be resumed.
type ItemExport struct {
	// IDHorizon belongs in the first and the last line. It is zero if it is unknown.
	IDHorizon time.Time
	// Prefixes, unless empty, select the items whose keys begin with one of them.
	Prefixes []string
	// VisitItems may call consume concurrently. A source that knows its ID horizon only at its end returns it, for the last line.
	VisitItems func(consume func(*record.Item) error) (finalIDHorizon time.Time, err error)
}

func (e ItemExport) isSelected(item *record.Item) bool {
	hasPrefix := func(prefix string) bool { return strings.HasPrefix(item.Key, prefix) }
	return (len(e.Prefixes) == 0 || slices.ContainsFunc(e.Prefixes, hasPrefix)) && !isProgressRecord(item)
}

// WriteStream writes the items to output as JSON Lines.
func (e ItemExport) WriteStream(output io.Writer) (Result, error) {
	startTime, w := time.Now(), &lineWriter{output: bufio.NewWriter(output), idHorizon: e.IDHorizon}
	finalIDHorizon, err := e.VisitItems(func(item *record.Item) error {
		if !e.isSelected(item) {
			return nil
		}
		return w.addItem(item)
	})
	if err == nil {
		err = w.finishOutput(finalIDHorizon)
	}
	w.result.ElapsedSeconds = time.Since(startTime).Seconds()
	return w.result, err
}

// lineWriter withholds the end of the latest line, so that the last line can get the ID horizon. addItem is safe for concurrent use.
type lineWriter struct {
	mutex     sync.Mutex
	output    *bufio.Writer
	result    Result
	idHorizon time.Time
}

func (w *lineWriter) addItem(item *record.Item) error {
	line, err := formatLines([]*record.Item{item})
	if err != nil {
		return err
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	switch w.result.ItemCount {
	case 0:
	case 1:
		_, _ = w.output.WriteString(formatLineEnd(tagIDHorizon(w.idHorizon, firstLineNanoseconds))) // The next write repeats an error.
	default:
		_, _ = w.output.WriteString(plainLineEnd)
	}
	w.result.ItemCount++
	w.result.ByteCount += int64(item.SizeVT())
	_, err = w.output.Write(line[:len(line)-len(plainLineEnd)])
	return err
}

func (w *lineWriter) finishOutput(finalIDHorizon time.Time) error {
	if w.result.ItemCount == 0 {
		return nil
	}
	lineEnd := plainLineEnd
	if idHorizon := tagLastLine(cmp.Or(finalIDHorizon, w.idHorizon), w.result.ItemCount == 1); !idHorizon.IsZero() {
		lineEnd = formatLineEnd(idHorizon)
	}
	_, err := w.output.WriteString(lineEnd)
	return cmp.Or(err, w.output.Flush())
}

// WriteFile writes the items to a new file, which appears at path when it is complete.
func (e ItemExport) WriteFile(ctx context.Context, path string) (Result, error) {
	if objectstore.IsURL(path) {
		var result Result
		err := uploadExport(ctx, path, func(output io.Writer) (err error) {
			result, err = e.WriteStream(output)
			return err
		})
		return result, err
	}
	for _, usedPath := range []string{path, path + checkpointSuffix} {
		if mayExist(usedPath) {
			return Result{}, newExistsError(usedPath)
		}
	}
	file, err := openPartialFile(path, 0)
	if err != nil {
		return Result{}, err
	}
	defer file.Release()
	result, err := e.WriteStream(file)
	if err == nil && mayExist(path) {
		err = newExistsError(path)
	}
	if err != nil {
		return result, errors.Join(err, file.Remove())
	}
	return result, file.Publish()
}
