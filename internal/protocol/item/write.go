package item

import (
	"fmt"
	"math"
	"slices"

	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/protocol/sequencer"
)

// Write is the operations of one attempt on one key.
type Write struct {
	// Operations has a put or delete only as its first element.
	Operations []*record.Operation
	Footprint  Footprint
	// CommitTs is 0 until the attempt is known to be committed.
	CommitTs hlc.Timestamp
	// OriginTs is above every watermark that the shard issued before the origin of the write (V1). Once the
	// attempt is committed, it is at most CommitTs.
	OriginTs hlc.Timestamp
	// Tickets holds what the agent knows of the origin and the acknowledgment of a committed write (N4).
	Tickets sequencer.Bounds
	// growthBytes bounds the size that Operations add to any item.
	growthBytes int
	credit      growthCredit
	// deltaUnitCount bounds the sum of the magnitudes of the counter additions, in units of deltaUnit.
	deltaUnitCount int64
	// additionSums caches getAdditionSums.
	additionSums *additionSums
	// fieldFootprint caches the names of the operations that set or delete a field.
	fieldFootprint *Footprint
}

const (
	// deltaUnit is so large that the sum of the units of all writes in memory cannot overflow.
	deltaUnit = 1 << 40
	// maxSmallChange is the most that can be added to any counter within half of the int64 range.
	maxSmallChange = 1 << 62
)

// NewWrite returns the write of operations, without those that a later put or delete overwrites.
func NewWrite(operations []*record.Operation) Write {
	if whole, rest := splitOperations(operations); whole != nil {
		operations = operations[len(operations)-len(rest)-1:]
	}
	write := Write{Operations: operations, Footprint: NewOperationsFootprint(operations)}
	for _, operation := range operations {
		write.growthBytes += len(operation.Name) + len(operation.Value) + record.CounterBytes
		if operation.Delta != 0 {
			unitCount := operation.Delta / deltaUnit
			write.deltaUnitCount += max(unitCount, -unitCount) + 1
		}
	}
	return write
}

// Totals sums up a set of writes, so that most limit checks need not visit them.
type Totals struct {
	growthBytes, operationCount int
	deltaUnitCount              int64
	credit                      growthCredit
}

// Add adds write to the set if sign is 1, and removes it if sign is -1.
func (t *Totals) Add(write *Write, sign int) {
	t.growthBytes += sign * write.growthBytes
	t.operationCount += sign * len(write.Operations)
	t.deltaUnitCount += int64(sign) * write.deltaUnitCount
	t.credit.sizeBytes += sign * write.credit.sizeBytes
	t.credit.entryCount += sign * write.credit.entryCount
}

// IsFarFromLimits reports whether CheckLimits is certain to accept write, given the totals of pending.
func IsFarFromLimits(base *Item, pending Totals, write *Write) bool {
	pending.Add(write, 1)
	isLargeCounter := func(operation *record.Operation) bool {
		if operation.Kind != record.Operation_ADD_COUNTER {
			return false
		}
		value := base.GetEntry(operation.Name).GetCounter()
		return value > math.MaxInt64/2 || value < math.MinInt64/2
	}
	return base.GetValueBytes()+base.SumEntryBytes()+pending.growthBytes-pending.credit.sizeBytes <= record.MaxItemBytes &&
		base.CountEntries()+pending.operationCount-pending.credit.entryCount <= record.MaxItemEntries &&
		pending.deltaUnitCount <= maxSmallChange/deltaUnit && !slices.ContainsFunc(write.Operations, isLargeCounter)
}

func isAddition(operation *record.Operation) bool {
	return operation.Kind == record.Operation_ADD_COUNTER
}

// CheckLimits returns an error if write could overflow an item or a counter. Any subset of the pending
// writes may commit, in any order. base includes the applied writes: write follows them, but a pending one may precede them.
func CheckLimits(base *Item, applied, pending []*Write, write *Write) error {
	if !write.Footprint.IsWhole() && !write.SetsEntry() {
		return nil // It only deletes fields.
	}
	var increments, replacements []*Write
	for _, other := range pending {
		if other.Footprint.IsWhole() {
			replacements = append(replacements, other)
		} else {
			increments = append(increments, other)
		}
	}
	increments = append(increments, write)
	if write.Footprint.IsWhole() {
		return checkIncrements(nil, nil, increments, write)
	}
	for _, replacement := range replacements {
		if err := checkIncrements(nil, nil, append(increments, replacement), write); err != nil {
			return err
		}
	}
	return checkIncrements(base, applied, increments, write)
}

// checkIncrements checks the states that start reaches through writes, which include added.
func checkIncrements(start *Item, applied, writes []*Write, added *Write) error {
	if err := checkCounters(start, writes, added); err != nil {
		return err
	}
	startBytes := start.GetValueBytes() + start.SumEntryBytes()
	sizeBytes, entryCount := startBytes, start.CountEntries()
	for _, write := range writes {
		sizeBytes += write.growthBytes
		entryCount += len(write.Operations)
	}
	if sizeBytes <= record.MaxItemBytes && entryCount <= record.MaxItemEntries {
		return nil
	}
	growthBytes, newEntryCount := measureGrowth(start, writes)
	if start != nil && (startBytes+growthBytes > record.MaxItemBytes || start.CountEntries()+newEntryCount > record.MaxItemEntries) {
		netBytes, netEntryCount := measureNetGrowth(start, writes, assignNames(applied, writes, added))
		growthBytes, newEntryCount = min(growthBytes, netBytes), min(newEntryCount, netEntryCount)
	}
	if sizeBytes = startBytes + growthBytes; sizeBytes > record.MaxItemBytes {
		return fmt.Errorf("item size could reach %d bytes, %s", sizeBytes, record.ItemBytesExceededSuffix)
	}
	if entryCount = start.CountEntries() + newEntryCount; entryCount > record.MaxItemEntries {
		return fmt.Errorf("field count could reach %d, %s", entryCount, record.ItemEntriesExceededSuffix)
	}
	return nil
}

// measureGrowth returns the most that writes can add to start, given the entries that it has.
func measureGrowth(start *Item, writes []*Write) (growthBytes, newEntryCount int) {
	largest := map[string]*record.Entry{}
	for _, write := range writes {
		for _, operation := range write.Operations {
			if operation.Kind == record.Operation_PUT {
				growthBytes += len(operation.Value)
			}
			if operation.Kind != record.Operation_SET_FIELD && operation.Kind != record.Operation_ADD_COUNTER {
				continue
			}
			previous := largest[operation.Name]
			if previous == nil {
				if previous = start.GetEntry(operation.Name); previous == nil {
					newEntryCount++
				}
			}
			entry := &record.Entry{
				Name:       operation.Name,
				Field:      previous.GetField(),
				HasCounter: previous.GetHasCounter() || operation.Kind == record.Operation_ADD_COUNTER,
			}
			if len(operation.Value) > len(entry.Field) {
				entry.Field = operation.Value
			}
			largest[operation.Name] = entry
			growthBytes += GetEntryBytes(entry) - GetEntryBytes(previous)
		}
	}
	return growthBytes, newEntryCount
}

// assignNames maps each name to the one write that may count the space that it frees there. A name maps to
// nil if another write could set it afterwards.
func assignNames(applied, writes []*Write, added *Write) map[string]*Write {
	owners, isSet := map[string]*Write{}, map[string]bool{}
	for _, write := range writes {
		for _, operation := range write.Operations {
			name := operation.Name
			switch owner, isAssigned := owners[name]; {
			case operation.Kind == record.Operation_DELETE_FIELD:
				if !isAssigned {
					owners[name] = write
				}
			case !isSet[name]:
				owners[name], isSet[name] = write, true
			case owner != write:
				owners[name] = nil
			}
		}
	}
	for _, write := range applied {
		for _, operation := range write.Operations {
			if operation.Kind == record.Operation_SET_FIELD && owners[operation.Name] != added {
				delete(owners, operation.Name)
			}
		}
	}
	return owners
}

// measureNetGrowth is another bound like measureGrowth, for writes without a put or delete. A write is
// atomic, so what it frees in the names that it owns offsets its own growth, but not that of another write.
func measureNetGrowth(start *Item, writes []*Write, owners map[string]*Write) (growthBytes, newEntryCount int) {
	for _, write := range writes {
		result, unowned := start.cloneItem(), &Write{}
		for _, operation := range write.Operations {
			if owners[operation.Name] == write {
				result = applyOperation(result, operation, hlc.Infinity)
			} else {
				unowned.Operations = append(unowned.Operations, operation)
			}
		}
		unownedBytes, unownedCount := measureGrowth(start, []*Write{unowned})
		growthBytes += max(0, unownedBytes+result.SumEntryBytes()-start.SumEntryBytes())
		newEntryCount += max(0, unownedCount+result.CountEntries()-start.CountEntries())
	}
	return growthBytes, newEntryCount
}

// checkCounters checks the counters that added changes. Each range includes 0, the value after a
// put or delete that arrives later.
func checkCounters(start *Item, writes []*Write, added *Write) error {
	if !slices.ContainsFunc(added.Operations, isAddition) {
		return nil
	}
	type valueRange struct{ lowest, highest int64 }
	ranges := map[string]valueRange{}
	for _, operation := range added.Operations {
		if isAddition(operation) {
			value := start.GetEntry(operation.Name).GetCounter()
			ranges[operation.Name] = valueRange{min(value, 0), max(value, 0)}
		}
	}
	for _, write := range writes {
		for _, operation := range write.Operations {
			bounds, isChanged := ranges[operation.Name]
			if !isChanged || !isAddition(operation) {
				continue
			}
			increase, decrease := max(operation.Delta, 0), min(operation.Delta, 0)
			if bounds.highest > math.MaxInt64-increase || bounds.lowest < math.MinInt64-decrease {
				return fmt.Errorf("counter %q could overflow the int64 range", operation.Name)
			}
			ranges[operation.Name] = valueRange{bounds.lowest + decrease, bounds.highest + increase}
		}
	}
	return nil
}
