package item

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"jubilee.example/jubilee/internal/record"
)

// Footprint is the part of an item that an operation, condition or read touches: the whole item,
// or a set of names. The zero value touches nothing.
type Footprint struct {
	isWhole bool
	names   []string // Sorted, without duplicates.
	mask    uint64   // One bit per name hash: footprints with disjoint masks do not overlap.
}

// NewWholeFootprint returns the footprint that overlaps every non-empty footprint.
func NewWholeFootprint() Footprint { return Footprint{isWhole: true, mask: ^uint64(0)} }

// NewNamesFootprint returns the footprint of names. It takes ownership of the slice.
func NewNamesFootprint(names []string) Footprint {
	slices.Sort(names)
	footprint := Footprint{names: slices.Compact(names)}
	for _, name := range footprint.names {
		footprint.mask |= 1 << (xxhash.Sum64String(name) % 64)
	}
	return footprint
}

// NewOperationsFootprint returns the footprint of operations.
func NewOperationsFootprint(operations []*record.Operation) Footprint {
	if slices.ContainsFunc(operations, isWholeOperation) {
		return NewWholeFootprint()
	}
	names := make([]string, len(operations))
	for index, operation := range operations {
		names[index] = operation.Name
	}
	return NewNamesFootprint(names)
}

// NewConditionsFootprint returns the footprint of conditions.
func NewConditionsFootprint(conditions []*record.Condition) Footprint {
	names := make([]string, len(conditions))
	for index, condition := range conditions {
		if !condition.IsOnEntry() {
			return NewWholeFootprint()
		}
		names[index] = condition.Name
	}
	return NewNamesFootprint(names)
}

// IsEmpty reports whether f touches nothing.
func (f *Footprint) IsEmpty() bool { return f.mask == 0 }

// IsWhole reports whether f touches the whole item.
func (f *Footprint) IsWhole() bool { return f.isWhole }

// ListNames returns the sorted names of a footprint that is not whole.
func (f *Footprint) ListNames() []string { return f.names }

// Contains reports whether f touches name.
func (f *Footprint) Contains(name string) bool {
	_, isFound := slices.BinarySearch(f.names, name)
	return isFound || f.isWhole
}

// Overlaps reports whether f and other touch a common part.
func (f *Footprint) Overlaps(other *Footprint) bool {
	if f.mask&other.mask == 0 {
		return false
	}
	if f.isWhole || other.isWhole {
		return true
	}
	if len(f.names) > len(other.names) {
		f, other = other, f
	}
	return slices.ContainsFunc(f.names, other.Contains)
}
