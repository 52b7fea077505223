package raftlog

import (
	"fmt"

	"jubilee.example/jubilee/internal/storage/dirsync"
)

// StartPurge starts a segment in a new file, and returns its number. No older file is reused from now on. So
// once Usage.FirstSegment has reached that number, no file holds a byte that was written before the call.
func (l *Log) StartPurge() (segmentNumber uint64, err error) {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	if err := l.beginBlockingWrite(); err != nil {
		return 0, err
	}
	if err = l.directory.stopReuse(); err == nil {
		err = l.startSegment()
	}
	if err == nil {
		err = l.reclaimSegments()
	}
	if err != nil {
		l.writeErr = fmt.Errorf("purge raft log %q: %w", l.options.Directory, err)
	}
	return l.directory.last, l.writeErr
}

// stopReuse deletes the spares, and makes retireSegment delete the segments that are now live.
func (d *directory) stopReuse() error {
	d.firstReusable = d.last + 1
	return d.removeSpares(0)
}

// SyncDirectory waits for the deletions of segments that are in progress, and makes them durable.
func (l *Log) SyncDirectory() error {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	return dirsync.SyncDirectory(l.options.FS, l.options.Directory)
}
