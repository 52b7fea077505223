package engine

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"jubilee.example/jubilee/internal/base/wait"
)

const (
	// verifierCount is the number of table files that VerifyTables reads at a time.
	verifierCount = 4
	// ScrubTables has the rate at which it reads all files in scrubSeconds, and at least minScrubBytesPerSecond.
	scrubSeconds           = 3 * 3600
	minScrubBytesPerSecond = 4 << 20
)

// listUnverifiedFiles returns the files that this process has not written or verified since minTime, newest first.
func (e *Engine) listUnverifiedFiles(minTime time.Time) (files []*tableFile) {
	for _, shard := range e.listShards() {
		files = slices.AppendSeq(files, new(shard.getManifest()).iterateFiles)
	}
	slices.SortFunc(files, func(a, b *tableFile) int { return cmp.Compare(b.Number, a.Number) })
	return slices.DeleteFunc(files, func(file *tableFile) bool { return file.verificationTime.After(minTime) })
}

// VerifyTables checks the checksum of every block of the table files, newest first. It starts
// no file after timeout, and returns the number of files that it skipped for that reason.
func (e *Engine) VerifyTables(timeout time.Duration) (skippedCount int64, err error) {
	deadline := time.Now().Add(timeout)
	var skipped atomic.Int64
	var verifiers errgroup.Group
	verifiers.SetLimit(verifierCount)
	for _, file := range e.listUnverifiedFiles(time.Now()) {
		verifiers.Go(func() error {
			if !time.Now().Before(deadline) {
				skipped.Add(1)
				return nil
			}
			return file.verifyBlocks(e.startJob(context.Background(), isLateAfter(0)))
		})
	}
	err = verifiers.Wait()
	return skipped.Load(), err
}

// ScrubTables verifies, in the background budget, the files that were last written or verified more than maxAge ago.
// Its calls must not overlap.
func (e *Engine) ScrubTables(ctx context.Context, maxAge time.Duration) error {
	bytesPerSecond := max(e.GetDiskBytes()/scrubSeconds, minScrubBytesPerSecond)
	for _, file := range e.listUnverifiedFiles(time.Now().Add(-maxAge)) {
		job, duration := e.startJob(ctx, isLateAfter(time.Minute)), time.Duration(file.getSizeBytes())*time.Second/time.Duration(bytesPerSecond)
		if file.verificationTime.IsZero() {
			duration = 0 // VerifyTables has skipped it, and the node does not count as an intact copy yet.
		}
		var err error
		files := file.shard.acquireFiles()
		if slices.Contains(slices.Collect(files.iterateFiles), file) {
			err = file.verifyBlocks(job)
		} else {
			duration = 0 // A merge has read and replaced it.
		}
		files.releaseFiles()
		if err := cmp.Or(err, wait.ForDuration(ctx, time.Until(job.startTime.Add(duration)))); err != nil {
			return err
		}
	}
	return nil
}

func (f *tableFile) verifyBlocks(job *backgroundJob) error {
	iterator := &runIterator{files: []*tableFile{f}, job: job, consumedBytes: maxReadBytes}
	defer iterator.closeFile()
	for f.verificationTime = time.Now(); ; {
		if err := iterator.advanceTo(""); iterator.record == nil {
			return err
		}
	}
}

// ReadRandomBlock reads one block of a table file, if there is any. It bypasses the page cache where the file system allows that.
func (e *Engine) ReadRandomBlock() error {
	shards := slices.DeleteFunc(e.listShards(), func(shard *Shard) bool { return len(shard.getManifest().runs) == 0 })
	if len(shards) == 0 {
		return nil
	}
	pinned := shards[rand.N(len(shards))].acquireFiles()
	defer pinned.releaseFiles()
	files := slices.Collect(pinned.iterateFiles)
	if len(files) == 0 {
		return nil
	}
	reader, err := files[rand.N(len(files))].openReader(true)
	if err != nil {
		return err
	}
	return cmp.Or(reader.readFully(make([]byte, 1), rand.N(reader.BlockBytes)), reader.handle.Close())
}
