package item

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"jubilee.example/jubilee/internal/protocol/record"
)

// Footprint is the part of an item that an operation, condition or read touches: the whole item,
// or a set of names. The zero value touches nothing.
type Footprint struct {
	isWhole bool
	names   []string // Sorted, without duplicates.
	mask    Mask
}

// Mask summarizes a footprint. Each name sets one bit in each half.
type Mask uint64

// MayOverlap is false only if the footprints of m and other do not overlap.
func (m Mask) MayOverlap(other Mask) bool {
	common := m & other
	return min(uint32(common), uint32(common>>32)) != 0
}

// WholeMask is the mask of the whole item. Many names can have it too.
const WholeMask = ^Mask(0)

// GetMask returns the mask of f.
func (f *Footprint) GetMask() Mask { return f.mask }

// NewWholeFootprint returns the footprint that overlaps every non-empty footprint.
func NewWholeFootprint() Footprint { return Footprint{isWhole: true, mask: WholeMask} }

// NewNamesFootprint returns the footprint of names. It takes ownership of the slice.
func NewNamesFootprint(names []string) Footprint {
	slices.Sort(names)
	footprint := Footprint{names: slices.Compact(names)}
	for _, name := range footprint.names {
		hash := xxhash.Sum64String(name)
		footprint.mask |= 1<<(hash%32) | 1<<(32+hash/32%32)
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
	if !f.mask.MayOverlap(other.mask) {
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
