package backup

import (
	"bufio"
	"cmp"
	"errors"
	"io"
	"os"
	"time"

	"jubilee.example/jubilee/internal/protocol/record"
)

// ItemExport is an export of items that come from no running cluster. It cannot be resumed.
type ItemExport struct {
	// IDHorizon belongs in the first line, unless it is zero.
	IDHorizon  time.Time
	VisitItems func(consume func(*record.Item) error) error
}

// WriteStream writes the items to output as JSON Lines.
func (e ItemExport) WriteStream(output io.Writer) (result Result, err error) {
	buffered, idHorizon := bufio.NewWriter(output), e.IDHorizon
	err = e.VisitItems(func(item *record.Item) error {
		line, err := formatLines(removeProgressItems([]*record.Item{item}), idHorizon)
		if len(line) == 0 {
			return err
		}
		idHorizon = time.Time{}
		result.ItemCount++
		result.ByteCount += int64(item.SizeVT())
		_, err = buffered.Write(line)
		return err
	})
	return result, cmp.Or(err, buffered.Flush())
}

// WriteFile writes the items to a new file, which appears at path when it is complete.
func (e ItemExport) WriteFile(path string) (Result, error) {
	for _, usedPath := range []string{path, path + checkpointSuffix} {
		if mayExist(usedPath) {
			return Result{}, newExistsError(usedPath)
		}
	}
	file, err := openPartialFile(path, 0)
	if err != nil {
		return Result{}, err
	}
	defer file.closeFile()
	result, err := e.WriteStream(file)
	if err == nil && mayExist(path) {
		err = newExistsError(path)
	}
	if err != nil {
		return result, errors.Join(err, os.Remove(file.Name()))
	}
	return result, file.publishFile()
}
