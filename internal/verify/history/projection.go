package history

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
)

// A projection is an event with only the elements that one peer needs, and the part of its row that
// the earlier stages determined. A message of projections has one block for each frame of origin: the
// process, an event frame, and the rows.

// routeElement appends to peers those that need an element of the event with the given row.
type routeElement func(row *eventRow, key string, kind accessKind, peers []int) []int

// projector builds one worker's part of the messages.
type projector struct {
	*checker
	route routeElement
	// isEvidence adds what only the explanation of a violation needs.
	isEvidence bool
	// blocks, messages and sources are indexed by peer. sources has the event of each projection.
	blocks   []projectionBlock
	messages [][]byte
	sources  [][]eventIndex

	peers      []int
	elements   []routedElement
	projection Event
}

type projectionBlock struct {
	eventBuffer
	rows []byte
}

type routedElement struct{ peer, element int }

func (p *projector) projectFrame(frame *loadedFrame) error {
	err := frame.decodeEvents(func(index eventIndex, _ int, event *Event, _ []int) {
		p.elements = p.elements[:0]
		visitElements(event, func(key string, kind accessKind, element int) {
			p.peers = p.route(&p.rows[index], key, kind, p.peers[:0])
			for _, peer := range p.peers {
				p.elements = append(p.elements, routedElement{peer, element})
			}
		})
		slices.SortFunc(p.elements, func(a, b routedElement) int { return cmp.Or(a.peer-b.peer, a.element-b.element) })
		visitGroups(p.elements, func(a, b *routedElement) bool { return a.peer == b.peer }, func(elements []routedElement) {
			p.addProjection(index, event, elements)
		})
	})
	for peer := range p.blocks {
		if block := &p.blocks[peer]; block.eventCount > 0 {
			message := binary.AppendUvarint(p.messages[peer], uint64(frame.file.options.Process))
			events := block.sealEvents()
			message = append(binary.AppendUvarint(message, uint64(len(events))), events...)
			p.messages[peer], block.rows, block.eventCount = append(message, block.rows...), block.rows[:0], 0
		}
	}
	return err
}

func (p *projector) addProjection(index eventIndex, event *Event, elements []routedElement) {
	projection, row, peer := &p.projection, &p.rows[index], elements[0].peer
	projection.Reset()
	projection.Kind, projection.Outcome = event.Kind, event.Outcome
	var floor, resubmissionCount uint64
	if p.isEvidence {
		projection.Session, projection.Invoke, projection.Return = event.Session, event.Invoke, event.Return
		projection.ID, projection.Version = event.ID, event.Version
		floor, resubmissionCount = row.floor, uint64(len(p.resubmissions[index]))
	}
	for _, routed := range elements {
		switch write := routed.element - len(event.Conditions); {
		case write < 0:
			projection.Conditions = append(projection.Conditions, event.Conditions[routed.element])
		case write < len(event.Writes):
			projection.Writes = append(projection.Writes, event.Writes[write])
		default:
			projection.Reads = append(projection.Reads, event.Reads[write-len(event.Writes)])
		}
	}
	block := &p.blocks[peer]
	if block.eventCount == 0 {
		block.frame = startFrame(block.frame, frameEvents)
	}
	block.frame = appendEvent(block.frame, projection)
	block.eventCount++
	block.rows = binary.AppendVarint(append(block.rows, byte(row.role)), int64(row.start))
	block.rows = binary.AppendVarint(block.rows, int64(row.end-row.start))
	for _, value := range [...]uint64{row.version, floor, uint64(len(event.Conditions) + len(event.Reads)), resubmissionCount} {
		block.rows = binary.AppendUvarint(block.rows, value)
	}
	p.sources[peer] = append(p.sources[peer], index)
}

// sendProjections returns the message from each peer, and the event of each projection sent to it.
func (d *distributedChecker) sendProjections(ctx context.Context, isEvidence bool, route routeElement) ([][]byte, [][]eventIndex, error) {
	peerCount := d.peers.GetCount()
	projectors := make([]*projector, d.workerCount)
	for worker := range projectors {
		projectors[worker] = &projector{checker: d.checker, route: route, isEvidence: isEvidence,
			blocks: make([]projectionBlock, peerCount), messages: make([][]byte, peerCount), sources: make([][]eventIndex, peerCount)}
	}
	err := runParallel(ctx, d.workerCount, len(d.frames), func(worker, frameIndex int) error {
		return projectors[worker].projectFrame(&d.frames[frameIndex])
	})
	if err != nil {
		return nil, nil, err
	}
	messages, sources := make([][]byte, peerCount), make([][]eventIndex, peerCount)
	for peer := range peerCount {
		var parts [][]byte
		for _, p := range projectors {
			parts, sources[peer] = append(parts, p.messages[peer]), append(sources[peer], p.sources[peer]...)
			p.messages[peer] = nil
		}
		messages[peer] = slices.Concat(parts...)
	}
	messages, err = d.peers.Exchange(ctx, messages)
	return messages, sources, err
}

// importProjections appends the projections in messages to the events of c, and replaces its
// accesses by theirs. It returns the number of rows after each message.
func (c *checker) importProjections(ctx context.Context, messages [][]byte) (rowCounts []int, err error) {
	firstFrame, files := len(c.frames), map[uint32]*parsedFile{}
	c.rows = slices.Grow(c.rows, sumLengths(messages)/typicalProjectionBytes)
	for peer, message := range messages {
		input := decoder{data: message}
		for input.offset < len(message) {
			process := uint32(input.readUvarint())
			if files[process] == nil {
				files[process] = &parsedFile{name: fmt.Sprint("peer ", peer), options: RecorderOptions{Process: process}}
			}
			c.importBlock(&input, files[process])
		}
		if input.err != nil {
			return nil, fmt.Errorf("decode the events of peer %d: %w", peer, input.err)
		}
		rowCounts = append(rowCounts, len(c.rows))
	}
	c.sizePartitions(len(c.rows))
	c.accesses = newPartitioned(c.workerCount, c.partitionCount, compareAccesses)
	return rowCounts, runParallel(ctx, c.workerCount, len(c.frames)-firstFrame, func(worker, offset int) error {
		frameIndex := firstFrame + offset
		return c.frames[frameIndex].decodeEvents(func(index eventIndex, offset int, event *Event, elementOffsets []int) {
			c.rows[index].copyFromEvent(event, offset)
			c.addAccesses(worker, frameIndex, index, event, elementOffsets)
		})
	})
}

// typicalProjectionBytes sizes the rows in advance, which avoids copying them.
const typicalProjectionBytes = 64

func sumLengths(messages [][]byte) (total int) {
	for _, message := range messages {
		total += len(message)
	}
	return total
}

func (c *checker) importBlock(input *decoder, file *parsedFile) {
	length := input.readLength()
	if length <= framePrefixBytes+eventCountBytes {
		input.setError("frame of %d bytes is too short", length)
		return
	}
	events := frame{data: input.data[input.offset:][:length]}
	input.offset += length
	c.frames = append(c.frames, loadedFrame{events, file, eventIndex(len(c.rows))})
	for range events.getEventCount() {
		index := eventIndex(len(c.rows))
		c.rows = append(c.rows, eventRow{role: role(input.readByte()), start: time.Duration(input.readVarint())})
		row := &c.rows[index]
		row.end = row.start + time.Duration(input.readVarint())
		row.version, row.floor = input.readUvarint(), input.readUvarint()
		row.hasObservations = input.readUvarint() > 0
		if input.readUvarint() > 0 {
			c.resubmissions[index] = []eventIndex{noEvent}
		}
	}
}

// shuffleKeys is checkKeys for keys that belong to several peers. It takes a part of the keys in each
// pass, which bounds memory.
func (d *distributedChecker) shuffleKeys(ctx context.Context) error {
	var accessCount int
	for index := range d.counts {
		accessCount += d.counts[index].accessCount
	}
	accessCounts, err := gatherValues(ctx, d.peers, accessCount)
	if err != nil {
		return err
	}
	passCount := uint64(1 + slices.Max(accessCounts)/d.accessesPerPass)
	for pass := uint64(0); pass < passCount && err == nil; pass++ {
		err = d.runKeyPass(ctx, func(row *eventRow, key string, kind accessKind, peers []int) []int {
			if !isEvaluated(row, kind) && (row.role != roleUncertain || kind != accessWrite) {
				return peers
			}
			if hash := xxhash.Sum64String(key); mixBits(^hash)%passCount == pass {
				return append(peers, d.getOwner(hash))
			}
			return peers
		})
	}
	return err
}

func (d *distributedChecker) runKeyPass(ctx context.Context, route routeElement) error {
	messages, sources, err := d.sendProjections(ctx, false, route)
	if err != nil {
		return err
	}
	owner := newEmptyChecker()
	rowCounts, err := owner.importProjections(ctx, messages)
	if err == nil {
		err = owner.checkKeys(ctx)
	}
	if err != nil {
		return err
	}
	for index := range owner.counts {
		d.counts[0].addCounts(&owner.counts[index].Report)
	}
	answers, index := make([][]byte, len(messages)), 0
	for peer, rowCount := range rowCounts {
		for ; index < rowCount; index++ {
			answers[peer] = appendPositions(answers[peer], owner.getPositions(eventIndex(index)))
			answers[peer] = appendRealTimeBounds(answers[peer], owner.rows[index].realTime.loadBounds())
		}
	}
	if answers, err = d.peers.Exchange(ctx, answers); err != nil {
		return err
	}
	return runParallel(ctx, d.workerCount, len(answers), func(_, peer int) error {
		input := decoder{data: answers[peer]}
		for _, event := range sources[peer] {
			d.narrowPositions(event, input.readPositions())
			d.rows[event].realTime.raiseTo(input.readRealTimeBounds())
		}
		if input.err != nil {
			return fmt.Errorf("decode the positions from peer %d: %w", peer, input.err)
		}
		return nil
	})
}

// appendInterval complements high, which is usually infinity.
func appendInterval(buffer []byte, span *interval) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(buffer, span.low), ^span.high)
}

func appendPositions(buffer []byte, set positions) []byte {
	return appendList(appendInterval(buffer, &set.interval), set.gaps, appendInterval)
}

func (d *decoder) readInterval() interval { return interval{d.readUvarint(), ^d.readUvarint()} }

func (d *decoder) readPositions() positions {
	set := positions{interval: d.readInterval()}
	for range d.readLength() {
		set.gaps = append(set.gaps, d.readInterval())
	}
	return set
}

func appendRealTimeBounds(buffer []byte, bounds realTimeBounds) []byte {
	buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(bounds.causeAfterStart)), uint64(bounds.missedBeforeEnd))
	return append(buffer, packFlags(bounds.mayInheritCause, false))
}

func (d *decoder) readRealTimeBounds() realTimeBounds {
	return realTimeBounds{time.Duration(d.readUvarint()), time.Duration(d.readUvarint()), d.readByte() != 0}
}
