package engine

import (
	"context"
	"slices"
	"time"

	"jubilee.example/jubilee/internal/base/wait"
)

const removalPollInterval = 10 * time.Millisecond

// addObsoleteFiles schedules the removal of the files of previous that next lacks.
func (e *Engine) addObsoleteFiles(previous, next *fileSet) {
	isKept := map[*tableFile]bool{}
	for file := range next.iterateFiles {
		isKept[file] = true
	}
	obsolete := slices.DeleteFunc(slices.Collect(previous.iterateFiles), func(file *tableFile) bool { return isKept[file] })
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, file := range obsolete {
		e.obsoleteFiles[file] = struct{}{}
	}
}

func (e *Engine) listObsoleteFiles(isSelected func(*tableFile) bool) (files []*tableFile) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for file := range e.obsoleteFiles {
		if isSelected(file) {
			files = append(files, file)
		}
	}
	return files
}

// GetPinnedBytes returns the size of the files of the shard that exist only because a reader uses them.
func (s *Shard) GetPinnedBytes() (sizeBytes int64) {
	for _, file := range s.engine.listObsoleteFiles(func(file *tableFile) bool { return file.shard == s && file.referenceCount.Load() > 0 }) {
		sizeBytes += file.getSizeBytes()
	}
	return sizeBytes
}

// runRemover deletes the obsolete files that no reader uses. That takes milliseconds per file, so readers leave it to
// this goroutine.
func (e *Engine) runRemover() {
	for {
		select {
		case <-e.lifetime.Done():
			return
		case <-e.removalSignal:
		}
		job := e.startJob(e.lifetime, isLateAfter(time.Second))
		for _, file := range e.listObsoleteFiles(func(file *tableFile) bool { return file.referenceCount.Load() == 0 }) {
			file.closeSharedReader()
			if job.yieldToRequests() != nil || e.recordFailure(e.fs.Remove(e.getPath(file.getName()))) != nil {
				return
			}
			e.mutex.Lock()
			delete(e.obsoleteFiles, file)
			e.mutex.Unlock()
		}
	}
}

// WaitForRemovals returns once the files of the selected shards that are obsolete now have been durably deleted.
func (e *Engine) WaitForRemovals(ctx context.Context, isSelected func(shard uint32) bool) error {
	for files := e.listObsoleteFiles(func(file *tableFile) bool { return isSelected(file.shard.number) }); len(files) > 0; {
		if err := wait.ForDuration(ctx, removalPollInterval); err != nil {
			return err
		}
		if err := e.getFailure(); err != nil {
			return err
		}
		files = e.listObsoleteFiles(func(file *tableFile) bool { return slices.Contains(files, file) })
	}
	return e.syncDirectory(e.options.Directory)
}

func (s *Shard) waitForRemovals(ctx context.Context) error {
	return s.engine.WaitForRemovals(ctx, func(shard uint32) bool { return shard == s.number })
}
