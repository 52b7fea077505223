// Package logqueue keeps a slow or stalled reader of a log from blocking the process that writes it.
package logqueue

import (
	"bytes"
	"io"
	"sync"
	"time"
)

// maxQueuedBytes bounds the records that wait for the output, apart from those being written.
const maxQueuedBytes = 1 << 20

// Writer passes records to an output in the background. It is safe for concurrent use.
type Writer struct {
	output io.Writer
	onDrop func(recordCount int)

	mutex        sync.Mutex
	records      [][]byte
	queuedBytes  int
	droppedCount int
	// drained is nil while no goroutine writes, and is closed when that goroutine ends.
	drained chan struct{}
}

// NewWriter returns a Writer that calls onDrop when output has recovered after records were dropped. onDrop may call Write.
func NewWriter(output io.Writer, onDrop func(recordCount int)) *Writer {
	return &Writer{output: output, onDrop: onDrop}
}

// Write queues one record, or drops it if the queue is full. It neither blocks nor fails.
func (w *Writer) Write(record []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.queuedBytes >= maxQueuedBytes {
		w.droppedCount++
		return len(record), nil
	}
	w.records, w.queuedBytes = append(w.records, bytes.Clone(record)), w.queuedBytes+len(record)
	if w.drained == nil {
		w.drained = make(chan struct{})
		go w.drainQueue()
	}
	return len(record), nil
}

func (w *Writer) drainQueue() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for len(w.records) > 0 {
		records, droppedCount := w.records, w.droppedCount
		w.records, w.queuedBytes, w.droppedCount = nil, 0, 0
		w.mutex.Unlock()
		if droppedCount > 0 {
			w.onDrop(droppedCount)
		}
		for _, record := range records { // One write per record keeps the lines of processes that share a pipe whole.
			_, _ = w.output.Write(record) // There is nowhere to report a failure.
		}
		w.mutex.Lock()
	}
	close(w.drained)
	w.drained = nil
}

// Flush waits until the queue is empty, for at most timeout.
func (w *Writer) Flush(timeout time.Duration) {
	w.mutex.Lock()
	drained := w.drained
	w.mutex.Unlock()
	if drained != nil {
		select {
		case <-drained:
		case <-time.After(timeout):
		}
	}
}
