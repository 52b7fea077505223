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
	// IDHorizon belongs in the first line, unless it is zero.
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

// lineWriter withholds one item, so that the last line can get the ID horizon. addItem is safe for concurrent use.
type lineWriter struct {
	mutex  sync.Mutex
	output *bufio.Writer
	result Result
	// idHorizon belongs in the line of lastItem.
	idHorizon time.Time
	lastItem  *record.Item
}

func (w *lineWriter) addItem(item *record.Item) error {
	w.mutex.Lock()
	previous, idHorizon := w.lastItem, w.idHorizon
	if w.lastItem = item; previous != nil {
		w.idHorizon = time.Time{}
	}
	w.mutex.Unlock()
	return w.writeLine(previous, idHorizon)
}

func (w *lineWriter) finishOutput(finalIDHorizon time.Time) error {
	return cmp.Or(w.writeLine(w.lastItem, cmp.Or(finalIDHorizon, w.idHorizon)), w.output.Flush())
}

// writeLine ignores a nil item.
func (w *lineWriter) writeLine(item *record.Item, idHorizon time.Time) error {
	if item == nil {
		return nil
	}
	line, err := formatLines([]*record.Item{item}, idHorizon)
	if err != nil {
		return err
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.result.ItemCount++
	w.result.ByteCount += int64(item.SizeVT())
	_, err = w.output.Write(line)
	return err
}

// WriteFile writes the items to a new file, which appears at path when it is complete.
func (e ItemExport) WriteFile(ctx context.Context, path string) (Result, error) {
	if objectstore.IsURL(path) {
		return uploadExport(ctx, path, e.WriteStream)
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
