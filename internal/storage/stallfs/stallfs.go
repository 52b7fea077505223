// Package stallfs detects the operations of a file system that do not return. Unlike Pebble's health
// checks it covers reads, and reports the end of a stall.
package stallfs

import (
	"os"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Tracker counts the operations in progress in two epochs, so that an operation needs no clock and no lock.
type Tracker struct {
	epoch             atomic.Uint32
	operationCounts   [2]atomic.Int64
	stalledCheckCount atomic.Int64
}

// Operation is an operation in progress.
type Operation struct{ count *atomic.Int64 }

// StartOperation is safe for concurrent use.
func (t *Tracker) StartOperation() Operation {
	count := &t.operationCounts[t.epoch.Load()%2]
	count.Add(1)
	return Operation{count}
}

// MarkFinished must be called once.
func (o Operation) MarkFinished() { o.count.Add(-1) }

// CheckProgress starts an epoch if all operations of the previous one have finished. One goroutine calls it periodically.
func (t *Tracker) CheckProgress() {
	if t.operationCounts[(t.epoch.Load()+1)%2].Load() > 0 {
		t.stalledCheckCount.Add(1)
		return
	}
	t.stalledCheckCount.Store(0)
	t.epoch.Add(1)
}

// GetStalledCheckCount returns the number of whole intervals between checks that one operation had lasted at the last check.
func (t *Tracker) GetStalledCheckCount() int { return int(t.stalledCheckCount.Load()) }

// FS tracks the operations of a file system and of its files.
type FS struct {
	vfs.FS
	// Reads tracks the reads of up to MaxReadBytes. Others tracks the larger ones, the writes and the syncs, which may be slow on a healthy disk.
	Reads, Others Tracker
	MaxReadBytes  int
}

// Unwrap implements vfs.FS.
func (fs *FS) Unwrap() vfs.FS { return fs.FS }

func (fs *FS) startRead(sizeBytes int) Operation {
	if sizeBytes > fs.MaxReadBytes {
		return fs.Others.StartOperation()
	}
	return fs.Reads.StartOperation()
}

func (fs *FS) wrapFile(opened vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &trackedFile{File: opened, fs: fs}, nil
}

// Create implements vfs.FS.
func (fs *FS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	defer fs.Others.StartOperation().MarkFinished()
	return fs.wrapFile(fs.FS.Create(name, category))
}

// Open implements vfs.FS.
func (fs *FS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	defer fs.Reads.StartOperation().MarkFinished()
	return fs.wrapFile(fs.FS.Open(name, options...))
}

// OpenReadWrite implements vfs.FS.
func (fs *FS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	defer fs.Others.StartOperation().MarkFinished()
	return fs.wrapFile(fs.FS.OpenReadWrite(name, category, options...))
}

// OpenDir implements vfs.FS.
func (fs *FS) OpenDir(name string) (vfs.File, error) {
	defer fs.Reads.StartOperation().MarkFinished()
	return fs.wrapFile(fs.FS.OpenDir(name))
}

// Remove implements vfs.FS.
func (fs *FS) Remove(name string) error {
	defer fs.Others.StartOperation().MarkFinished()
	return fs.FS.Remove(name)
}

// Rename implements vfs.FS.
func (fs *FS) Rename(oldName, newName string) error {
	defer fs.Others.StartOperation().MarkFinished()
	return fs.FS.Rename(oldName, newName)
}

// MkdirAll implements vfs.FS.
func (fs *FS) MkdirAll(path string, mode os.FileMode) error {
	defer fs.Others.StartOperation().MarkFinished()
	return fs.FS.MkdirAll(path, mode)
}

// List implements vfs.FS.
func (fs *FS) List(path string) ([]string, error) {
	defer fs.Reads.StartOperation().MarkFinished()
	return fs.FS.List(path)
}

type trackedFile struct {
	vfs.File
	fs *FS
}

func (f *trackedFile) Read(buffer []byte) (int, error) {
	defer f.fs.startRead(len(buffer)).MarkFinished()
	return f.File.Read(buffer)
}

func (f *trackedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	defer f.fs.startRead(len(buffer)).MarkFinished()
	return f.File.ReadAt(buffer, offset)
}

func (f *trackedFile) Prefetch(offset, length int64) error {
	defer f.fs.Reads.StartOperation().MarkFinished()
	return f.File.Prefetch(offset, length)
}

func (f *trackedFile) Write(data []byte) (int, error) {
	defer f.fs.Others.StartOperation().MarkFinished()
	return f.File.Write(data)
}

func (f *trackedFile) WriteAt(data []byte, offset int64) (int, error) {
	defer f.fs.Others.StartOperation().MarkFinished()
	return f.File.WriteAt(data, offset)
}

func (f *trackedFile) Sync() error {
	defer f.fs.Others.StartOperation().MarkFinished()
	return f.File.Sync()
}

func (f *trackedFile) SyncData() error {
	defer f.fs.Others.StartOperation().MarkFinished()
	return f.File.SyncData()
}

func (f *trackedFile) SyncTo(length int64) (isFullSync bool, err error) {
	defer f.fs.Others.StartOperation().MarkFinished()
	return f.File.SyncTo(length)
}
