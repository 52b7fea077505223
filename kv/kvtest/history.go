package kvtest

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"

	"jubilee.example/jubilee/kv"
)

// event is one operation on one key. Times are values of a counter that all clients share.
type event struct {
	kind            kv.OperationKind
	expectedVersion kv.Version
	// valueID identifies the value that a swap wrote or a read found.
	valueID    string
	version    kv.Version
	isMismatch bool
	// isUnknown marks a write that failed, and so may apply at any time after callTime.
	isUnknown bool
	// isInferred marks a write that applied although its store delivered no such result.
	isInferred           bool
	store                int
	callTime, returnTime int64
	// deliveredCallTime is the latest call time of a request on the shard that the same store had
	// completed at callTime.
	deliveredCallTime int64
}

func (e event) isRead() bool {
	return e.kind == kv.Get || e.kind == kv.GetRelaxed
}

func (e event) isAppliedWrite() bool {
	return !e.isRead() && !e.isMismatch && !e.isUnknown
}

func (e event) String() string {
	name := map[kv.OperationKind]string{kv.Get: "Get", kv.GetRelaxed: "GetRelaxed", kv.CompareAndSwap: "CompareAndSwap", kv.CompareAndDelete: "CompareAndDelete"}[e.kind]
	return fmt.Sprintf("time [%d, %d] store %d: %s expected_version=%d value_id=%q version=%d mismatch=%t inferred=%t",
		e.callTime, e.returnTime, e.store, name, e.expectedVersion, e.valueID, e.version, e.isMismatch, e.isInferred)
}

// register is the state of one key in the sequential model.
type register struct {
	valueID string
	version kv.Version
}

var registerModel = porcupine.Model{
	Init: func() any { return register{} },
	Step: func(state, input, _ any) (bool, any) {
		current, operation := state.(register), input.(event)
		result := register{operation.valueID, operation.version}
		switch {
		case operation.isRead():
			return current == result, current
		case operation.isMismatch:
			return current.version != operation.expectedVersion, current
		}
		return current.version == operation.expectedVersion, result
	},
}

// checkHistory checks the history of one key. Its last event is a Get that overlaps no other event.
func checkHistory(history []event, mayDuplicateRequests bool, timeout time.Duration) error {
	history = resolveUnknownWrites(history, mayDuplicateRequests)
	if err := cmp.Or(checkWriteVersions(history), checkRelaxedReads(history)); err != nil {
		return err
	}
	var operations []porcupine.Operation
	for _, current := range history {
		if current.kind != kv.GetRelaxed {
			operations = append(operations, porcupine.Operation{Input: current, Call: current.callTime, Return: current.returnTime})
		}
	}
	switch porcupine.CheckOperationsTimeout(registerModel, operations, timeout) {
	case porcupine.Ok:
		return nil
	case porcupine.Illegal:
		return fmt.Errorf("history is not linearizable:\n%s", describeViolation(operations, timeout))
	}
	return fmt.Errorf("linearizability of %d operations is undecided after Timeout %v", len(operations), timeout)
}

// resolveUnknownWrites replaces each write with an unknown outcome by an applied write, or removes
// it. Leaving the choice to the search would take time exponential in the number of such writes.
//
// The choice is exact. Values are unique, and a swap can be overwritten only by a client that read
// its version, so a swap that applied was seen by a read, at the latest by the final one. An unknown
// deletion applied if nothing else replaced its version and the final read found another version.
func resolveUnknownWrites(history []event, mayDuplicateRequests bool) []event {
	firstReads := make(map[string]event)
	for _, current := range history {
		if first, isRead := firstReads[current.valueID]; current.isRead() && (!isRead || current.returnTime < first.returnTime) {
			firstReads[current.valueID] = current
		}
	}
	var resolved, unknownDeletions []event
	for _, current := range history {
		if !current.isUnknown {
			resolved = append(resolved, current)
		}
		mayHaveApplied := current.isUnknown || (current.isMismatch && mayDuplicateRequests)
		if read, isRead := firstReads[current.valueID]; mayHaveApplied && current.kind == kv.CompareAndSwap && isRead {
			current.isInferred, current.isUnknown, current.isMismatch = true, false, false
			current.version, current.returnTime = read.version, max(read.returnTime, current.callTime)
			resolved = append(resolved, current)
		} else if current.isUnknown && current.kind == kv.CompareAndDelete {
			unknownDeletions = append(unknownDeletions, current)
		}
	}
	replacements := indexReplacements(resolved)
	slices.SortFunc(unknownDeletions, func(a, b event) int { return cmp.Compare(a.callTime, b.callTime) })
	for _, deletion := range unknownDeletions {
		version := deletion.expectedVersion
		if _, isReplaced := replacements[version]; !isReplaced && version != 0 && version != history[len(history)-1].version {
			deletion.isInferred, deletion.isUnknown, deletion.returnTime = true, false, math.MaxInt64
			replacements[version] = deletion
			resolved = append(resolved, deletion)
		}
	}
	return resolved
}

// indexReplacements maps each nonzero version to the applied write that replaced it.
func indexReplacements(history []event) map[kv.Version]event {
	replacements := make(map[kv.Version]event)
	for _, current := range history {
		if current.isAppliedWrite() && current.expectedVersion != 0 {
			replacements[current.expectedVersion] = current
		}
	}
	return replacements
}

func checkWriteVersions(history []event) error {
	writes := make(map[kv.Version]event)
	for _, current := range history {
		if !current.isAppliedWrite() {
			continue
		}
		if (current.version == 0) != (current.kind == kv.CompareAndDelete) {
			return fmt.Errorf("exactly the deletions must assign version 0:\n%v", current)
		}
		if previous, isRepeated := writes[current.version]; isRepeated && current.version != 0 {
			return fmt.Errorf("version %d was assigned twice:\n%v\n%v", current.version, previous, current)
		}
		writes[current.version] = current
	}
	return nil
}

// checkRelaxedReads checks that each GetRelaxed that found a value found one that was written
// durably, and that was not replaced before an operation that its store had delivered.
func checkRelaxedReads(history []event) error {
	writes := make(map[register]event)
	for _, current := range history {
		if current.isAppliedWrite() {
			writes[register{current.valueID, current.version}] = current
		}
	}
	replacements := indexReplacements(history)
	for _, read := range history {
		found := register{read.valueID, read.version}
		if read.kind != kv.GetRelaxed || found == (register{}) {
			continue
		}
		if write, isWritten := writes[found]; !isWritten || write.callTime > read.returnTime {
			return fmt.Errorf("a relaxed read found a state that no write had produced:\n%v", read)
		}
		replacement, isReplaced := replacements[read.version]
		if isReplaced && (replacement.returnTime < read.deliveredCallTime ||
			(replacement.store == read.store && !replacement.isInferred && replacement.returnTime < read.callTime)) {
			return fmt.Errorf("a relaxed read is older than a delivered result:\n%v\n%v", replacement, read)
		}
	}
	return nil
}

// describeViolation lists the operations around the first one that no linearization includes.
func describeViolation(operations []porcupine.Operation, timeout time.Duration) string {
	const contextCount = 12
	slices.SortFunc(operations, func(a, b porcupine.Operation) int { return cmp.Compare(a.Return, b.Return) })
	_, info := porcupine.CheckOperationsVerbose(registerModel, operations, timeout)
	isLinearized := make([]bool, len(operations))
	if partials := info.PartialLinearizations(); len(partials) > 0 && len(partials[0]) > 0 {
		for _, index := range slices.MaxFunc(partials[0], func(a, b []int) int { return cmp.Compare(len(a), len(b)) }) {
			isLinearized[index] = true
		}
	}
	first := slices.Index(isLinearized, false)
	var description strings.Builder
	for index := max(0, first-contextCount); index < min(len(operations), first+contextCount); index++ {
		fmt.Fprintf(&description, "linearized=%-5t %v\n", isLinearized[index], operations[index].Input)
	}
	return description.String()
}
