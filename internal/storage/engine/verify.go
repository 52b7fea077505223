package engine

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/sstable"
	"golang.org/x/sync/errgroup"
)

// verifierCount is the number of table files that VerifyTables reads at a time.
const verifierCount = 4

// VerifyTables checks the checksum of every block of the table files, newest level first. It starts
// no file after timeout, and returns the number of files that it skipped for that reason.
func (e *Engine) VerifyTables(timeout time.Duration) (skippedCount int64, err error) {
	deadline := time.Now().Add(timeout)
	levels, err := e.database.SSTables()
	if err != nil {
		return 0, e.recordFailure(err)
	}
	var skipped atomic.Int64
	var verifiers errgroup.Group
	verifiers.SetLimit(verifierCount)
	isListed := map[string]bool{} // The tables that an excision leaves can share one file.
	for _, table := range slices.Concat(levels...) {
		name := table.BackingSSTNum.String() + ".sst"
		if isListed[name] {
			continue
		}
		isListed[name] = true
		verifiers.Go(func() error {
			if !time.Now().Before(deadline) {
				skipped.Add(1)
			} else if err := e.verifyTable(name); err != nil {
				// An I/O error would have been recorded first, so this one concerns the contents.
				return e.recordCorruption(fmt.Errorf("file %s: %w", name, err))
			}
			return nil
		})
	}
	err = verifiers.Wait()
	return skipped.Load(), err
}

func (e *Engine) verifyTable(name string) error {
	file, err := e.fs.Open(e.fs.PathJoin(e.options.Directory, name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil // A compaction has replaced it. pebble.Open has checked that every table existed.
	} else if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	reader, err := sstable.NewReader(context.Background(), readable, e.pebbleOptions.MakeReaderOptions())
	if err != nil {
		return errors.Join(err, readable.Close())
	}
	return errors.Join(reader.ValidateBlockChecksums(), reader.Close())
}
