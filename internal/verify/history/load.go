package history

import (
	"context"
	"fmt"
	"math"
	"runtime"
	"slices"
	"sort"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/google/uuid"
)

const (
	eventsPerPartition = 8192
	maxPartitionCount  = 1024
)

type eventIndex uint32

// role is the part that an event has in the replay, or 0 if it has none.
type role uint8

const (
	// roleSnapshot observed one state: it is a read, or a call that reported a false condition.
	roleSnapshot role = iota + 1
	// roleCommitted is the one submission that stands for a committed transaction.
	roleCommitted
	// roleUncertain is a submission whose writes may have been applied, at any position.
	roleUncertain
)

// eventRow is what the checker keeps of an event, in 88 bytes. The rest is decoded on demand.
type eventRow struct {
	// start and end bound the call in true time. With roleCommitted they are the first submission
	// and the first acknowledgement of the transaction.
	start, end time.Duration
	// version is that of the event's ID, or 0 if it is not known to be committed.
	version uint64
	// low and high bound the positions that the event's keys admit.
	low, high atomic.Uint64
	realTime  atomicRealTimeBounds
	// floor is the position that the session had reached at Invoke, through the event floorSource.
	floor       uint64
	floorSource eventIndex

	offset            uint32 // In the events of the frame.
	kind              Kind
	outcome           Outcome
	role              role
	hasGaps, hasAfter bool
	// hasObservations is set if the event has reads or conditions.
	hasObservations bool
}

// loadedFrame is an event frame, with the index of its first event.
type loadedFrame struct {
	frame
	file       *parsedFile
	firstEvent eventIndex
}

func newEmptyChecker() *checker {
	return &checker{resubmissions: map[eventIndex][]eventIndex{}, gaps: map[eventIndex][]interval{}}
}

func newChecker(files []File) (*checker, error) {
	parsed, err := parseFiles(files)
	if err != nil {
		return nil, err
	}
	return newFileChecker(parsed, parsed[0].options.StartTime, len(parsed))
}

// newFileChecker returns the checker of files, which belong to a history of totalFileCount files.
func newFileChecker(files []*parsedFile, origin time.Time, totalFileCount int) (*checker, error) {
	c := newEmptyChecker()
	c.files = files
	eventCount := 0
	for _, file := range files {
		if totalFileCount == 1 {
			file.options.ClockError, file.clockSamples = 0, nil
		} else if file.options.ClockError == 0 && len(file.clockSamples) == 0 {
			return nil, fmt.Errorf("read history %q: ClockError is 0, but must be positive in a history of %d files", file.name, totalFileCount)
		}
		isDistant := func(sample ClockSample) bool { return sample.Reference.Sub(origin).Abs() > maxTime }
		if isDistant(ClockSample{Reference: file.options.StartTime}) || slices.ContainsFunc(file.clockSamples, isDistant) {
			return nil, fmt.Errorf("read history %q: start time or a clock sample differs by more than %v from that of the first file", file.name, time.Duration(maxTime))
		}
		file.clock = newClock(file, origin)
		for _, frame := range file.frames {
			c.frames = append(c.frames, loadedFrame{frame, file, eventIndex(eventCount)})
			eventCount += frame.getEventCount()
		}
	}
	if eventCount > math.MaxUint32 {
		return nil, fmt.Errorf("read history: %d events exceed the limit %d", eventCount, math.MaxUint32)
	}
	c.rows = make([]eventRow, eventCount)
	c.sizePartitions(eventCount)
	return c, nil
}

// sizePartitions keeps the counts so far. eventCount never falls from one call to the next.
func (c *checker) sizePartitions(eventCount int) {
	c.partitionCount = min(1+eventCount/eventsPerPartition, maxPartitionCount)
	c.workerCount = max(len(c.counts), min(runtime.GOMAXPROCS(0), c.partitionCount))
	c.counts = append(c.counts, make([]workerCounts, c.workerCount-len(c.counts))...)
}

func (r *eventRow) copyFromEvent(event *Event, offset int) {
	r.offset, r.kind, r.outcome, r.hasAfter = uint32(offset), event.Kind, event.Outcome, len(event.After) > 0
	r.high.Store(infinity)
}

// decodeEvents verifies f and visits its events, with their offsets and those of their elements.
func (f *loadedFrame) decodeEvents(visit func(index eventIndex, offset int, event *Event, elementOffsets []int)) error {
	if _, err := f.openFrame(frameEvents); err != nil {
		return fmt.Errorf("read history %q: %w", f.file.name, err)
	}
	input := decoder{data: f.getEvents()}
	var event Event
	for index := range f.getEventCount() {
		offset := input.offset
		if input.readEvent(&event); input.err != nil {
			return fmt.Errorf("read history %q: event %d of the frame at offset %d: %w", f.file.name, index, f.offset, input.err)
		}
		visit(f.firstEvent+eventIndex(index), offset, &event, input.elementOffsets)
	}
	if input.offset != len(input.data) {
		return fmt.Errorf("read history %q: frame at offset %d has data after its %d events", f.file.name, f.offset, f.getEventCount())
	}
	return nil
}

func (c *checker) loadEvents(ctx context.Context) error {
	c.ids = newPartitioned(c.workerCount, c.partitionCount, compareIDRecords)
	c.accesses = newPartitioned(c.workerCount, c.partitionCount, compareAccesses)
	c.sessions = newPartitioned(c.workerCount, c.partitionCount, compareSessionRecords)
	return runParallel(ctx, c.workerCount, len(c.frames), func(worker, frameIndex int) error {
		frame := &c.frames[frameIndex]
		return frame.decodeEvents(func(index eventIndex, offset int, event *Event, elementOffsets []int) {
			row := &c.rows[index]
			row.copyFromEvent(event, offset)
			row.hasObservations = len(elementOffsets) > len(event.Writes)
			row.start, _ = frame.file.clock.getBounds(event.Invoke)
			_, row.end = frame.file.clock.getBounds(event.Return)
			if event.Outcome == OutcomeOK {
				row.version = event.Version
			}
			if event.Kind == KindRead && event.Outcome == OutcomeOK || event.Outcome == OutcomeFailedCondition {
				row.role = roleSnapshot
			}
			if event.isSubmission() || event.Kind == KindSettle {
				c.addIDRecord(worker, index, event.ID)
			}
			if event.Session != 0 {
				session := sessionKey{frame.file.options.Process, event.Session}
				c.sessions.addRecord(worker, mixBits(session.session^uint64(session.process)<<32),
					sessionRecord{session, event.Invoke, event.Return, index})
			}
			if event.Source.Session != 0 && event.Source.Process != frame.file.options.Process {
				c.counts[worker].MovedSessionCount++
			}
			if c.hasRemoteKeys {
				c.counts[worker].accessCount += len(elementOffsets)
			} else {
				c.addAccesses(worker, frameIndex, index, event, elementOffsets)
			}
			if event.Outcome == OutcomeFailedCondition && getFailedIndex(event) < 0 {
				c.counts[worker].SkippedCount++
			}
		})
	})
}

func (c *checker) addAccesses(worker, frameIndex int, index eventIndex, event *Event, elementOffsets []int) {
	visitElements(event, func(key string, kind accessKind, element int) {
		hash := xxhash.Sum64String(key)
		c.accesses.addRecord(worker, hash, access{uint32(hash), index, uint32(frameIndex), uint32(elementOffsets[element]), kind})
	})
}

func (c *checker) addIDRecord(worker int, event eventIndex, id uuid.UUID) {
	hash := xxhash.Sum64(id[:])
	if id == uuid.Nil {
		hash = mixBits(uint64(event))
	}
	c.ids.addRecord(worker, hash, idRecord{id, event})
}

// getFailedIndex returns the index of the condition that was false, or -1.
func getFailedIndex(event *Event) int {
	switch len(event.Conditions) {
	case 0:
		return -1
	case 1:
		return 0
	default:
		return max(event.FailedConditionIndex, -1)
	}
}

// visitElements visits the writes of event, and the conditions and reads that state something about
// a key. element counts the conditions, then the writes, then the reads.
func visitElements(event *Event, visit func(key string, kind accessKind, element int)) {
	for index := range event.Writes {
		visit(event.Writes[index].Key, accessWrite, len(event.Conditions)+index)
	}
	if event.Outcome == OutcomeFailedCondition {
		if index := getFailedIndex(event); index >= 0 {
			visit(event.Conditions[index].Key, accessFalseCondition, index)
		}
		return
	}
	for index := range event.Conditions {
		visit(event.Conditions[index].Key, accessCondition, index)
	}
	for index := range event.Reads {
		visit(event.Reads[index].Key, accessRead, len(event.Conditions)+len(event.Writes)+index)
	}
}

// decodeEvent returns the event with the given index, and the process that recorded it.
func (c *checker) decodeEvent(index eventIndex) (*Event, uint32) {
	frame := &c.frames[sort.Search(len(c.frames), func(i int) bool { return c.frames[i].firstEvent > index })-1]
	input := decoder{data: frame.getEvents(), offset: int(c.rows[index].offset)}
	event := &Event{}
	input.readEvent(event)
	return event, frame.file.options.Process
}
