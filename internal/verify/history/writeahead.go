package history

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/google/uuid"
)

const (
	// syncInterval is the shortest time between two syncs, so that many intents share one.
	syncInterval = 2 * time.Millisecond
	// flushInterval bounds the age of the completed calls that a crash loses, while commits flow.
	flushInterval = 100 * time.Millisecond
)

// writeAheadLog makes each submission durable before it is sent, so that the history of a process
// that dies still holds every write that the others may see.
type writeAheadLog struct {
	isEnabled atomic.Bool

	mutex sync.Mutex
	// batch collects intents. Its first caller writes it.
	batch *intentBatch

	// syncMutex is held by the caller that writes a batch.
	syncMutex           sync.Mutex
	syncTime, flushTime time.Time
}

type intentBatch struct {
	eventBuffer
	isSynced chan struct{}
	err      error
}

// SetWriteAhead durably states whether, from now on, RecordIntent precedes each submission. A file
// that ends while that holds can be checked although it is truncated. Enable it only when every
// earlier submission is recorded.
func (r *Recorder) SetWriteAhead(isEnabled bool) error {
	r.flushBuffers()
	r.writeBytes(sealFrame(append(startFrame(nil, frameWriteAhead), packFlags(isEnabled, false))), 0)
	err := r.syncFile()
	r.writeAhead.isEnabled.Store(isEnabled)
	return err
}

// IsWriteAhead returns the value of the last SetWriteAhead.
func (r *Recorder) IsWriteAhead() bool { return r.writeAhead.isEnabled.Load() }

// RecordIntent returns once it is durable that event, a submission with an ID, is about to be sent.
// Record must still follow when the call returns.
func (r *Recorder) RecordIntent(event *Event) error {
	log := &r.writeAhead
	log.mutex.Lock()
	isFirst := log.batch == nil
	if isFirst {
		log.batch = &intentBatch{isSynced: make(chan struct{})}
		log.batch.frame = startFrame(nil, frameIntents)
	}
	batch := log.batch
	batch.frame = appendEvent(batch.frame, event)
	batch.eventCount++
	log.mutex.Unlock()
	if isFirst {
		r.writeBatch(batch)
	}
	<-batch.isSynced
	return batch.err
}

func (r *Recorder) writeBatch(batch *intentBatch) {
	log := &r.writeAhead
	log.syncMutex.Lock()
	defer log.syncMutex.Unlock()
	time.Sleep(syncInterval - time.Since(log.syncTime))
	log.mutex.Lock()
	log.batch = nil
	log.mutex.Unlock()
	if log.syncTime = time.Now(); log.syncTime.Sub(log.flushTime) >= flushInterval {
		log.flushTime = log.syncTime
		r.flushBuffers()
	}
	r.writeBytes(batch.sealEvents(), 0)
	batch.err = r.syncFile()
	close(batch.isSynced)
}

func (r *Recorder) syncFile() (err error) {
	if r.file != nil {
		err = r.file.Sync()
	}
	r.outputMutex.Lock()
	defer r.outputMutex.Unlock()
	if r.err = cmp.Or(r.err, err); r.err != nil {
		return fmt.Errorf("write history: %w", r.err)
	}
	return nil
}

// ListUnsettledIDs returns the IDs that may have committed but have no final outcome in file. Their
// settlements belong in another file of the same checker.
func ListUnsettledIDs(file File) (ids []uuid.UUID, err error) {
	parsed, err := parseFile(file)
	summaries := map[uuid.UUID]callSummary{}
	for index := 0; err == nil && index < len(parsed.frames); index++ {
		err = updateSummaries(summaries, parsed.frames[index])
	}
	if err != nil {
		return nil, fmt.Errorf("read history %q: %w", file.Name, err)
	}
	for id, summary := range summaries {
		if summary.wasUnknown && !summary.isFinal {
			ids = append(ids, id)
		}
	}
	return ids, nil
}

// callSummary counts the calls of one ID in a file.
type callSummary struct {
	// unreturnedCount is the number of intents minus that of the submissions recorded after the first.
	unreturnedCount     int
	firstIntent         []byte
	wasUnknown, isFinal bool
}

// recoverFrames returns the intact frames of a file without a trailer, and one more with a submission
// of unknown outcome for each ID that has more intents than results.
func (f *parsedFile) recoverFrames(frames []frame) ([]frame, error) {
	if index := slices.IndexFunc(frames, func(each frame) bool { return !each.isIntact() }); index >= 0 {
		frames = frames[:index]
	}
	isWriteAhead, summaries := false, map[uuid.UUID]callSummary{}
	for _, each := range frames {
		switch each.getType() {
		case frameWriteAhead:
			isWriteAhead = each.data[len(each.data)-1] != 0
		case frameEvents, frameIntents:
			if err := updateSummaries(summaries, each); err != nil {
				return nil, err
			}
		}
	}
	if !isWriteAhead {
		return nil, errors.New("its process was not in write-ahead mode, so writes may be missing")
	}
	recovered := eventBuffer{frame: startFrame(nil, frameEvents)}
	maps.DeleteFunc(summaries, func(_ uuid.UUID, summary callSummary) bool { return summary.unreturnedCount <= 0 })
	for _, id := range slices.SortedFunc(maps.Keys(summaries), func(a, b uuid.UUID) int { return slices.Compare(a[:], b[:]) }) {
		recovered.frame = append(recovered.frame, summaries[id].firstIntent...)
		recovered.eventCount++
	}
	f.isRecovered, f.recoveredCount = true, int(recovered.eventCount)
	return append(frames, frame{data: recovered.sealEvents()}), nil
}

func updateSummaries(summaries map[uuid.UUID]callSummary, source frame) error {
	input := decoder{data: source.getEvents()}
	var event Event
	for range source.getEventCount() {
		offset := input.offset
		if input.readEvent(&event); input.err != nil {
			return fmt.Errorf("frame at offset %d: %w", source.offset, input.err)
		}
		if event.ID == uuid.Nil {
			continue
		}
		summary := summaries[event.ID]
		if source.getType() == frameIntents {
			if summary.unreturnedCount++; summary.firstIntent == nil {
				summary.firstIntent = input.data[offset:input.offset]
			}
		} else if event.isSubmission() && summary.firstIntent != nil {
			summary.unreturnedCount--
		}
		summary.wasUnknown = summary.wasUnknown || event.isSubmission() && event.Outcome == OutcomeUnknown
		summary.isFinal = summary.isFinal || event.Outcome != OutcomeUnknown && event.Outcome != OutcomeRefused
		summaries[event.ID] = summary
	}
	return nil
}

// sealEvents completes the frame of b.
func (b *eventBuffer) sealEvents() []byte {
	b.frame = binary.LittleEndian.AppendUint32(b.frame, uint32(b.eventCount))
	return sealFrame(b.frame)
}
