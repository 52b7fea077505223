package item

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"jubilee.example/jubilee/internal/protocol/record"
)

// Footprint is the part of an item that an operation, condition or read touches: the whole item,
// or a set of names and ranges of names. The zero value touches nothing.
type Footprint struct {
	isWhole bool
	names   []string // Sorted, without duplicates.
	ranges  *nameRange
	mask    Mask
}

// nameRange holds the names above startAfter and up to end. An empty end is no bound.
type nameRange struct {
	startAfter, end string
	next            *nameRange
}

func (r *nameRange) containsName(name string) bool {
	return name > r.startAfter && (r.end == "" || name <= r.end)
}

func (r *nameRange) endsAbove(name string) bool { return r.end == "" || r.end > name }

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

// NewRangeFootprint returns the footprint of the names above startAfter and up to end, unless that is empty.
func NewRangeFootprint(startAfter, end string) Footprint {
	return Footprint{ranges: &nameRange{startAfter: startAfter, end: end}, mask: WholeMask}
}

// NewConditionsFootprint returns the footprint of conditions, without those of ignoredKinds.
func NewConditionsFootprint(conditions []*record.Condition, ignoredKinds ...record.Condition_Kind) Footprint {
	names := make([]string, 0, len(conditions))
	var ranges *nameRange
	for _, condition := range conditions {
		switch {
		case slices.Contains(ignoredKinds, condition.Kind):
		case condition.Kind == record.Condition_RANGE_EQUALS:
			ranges = &nameRange{condition.Name, condition.EndName, ranges}
		case condition.IsOnEntry():
			names = append(names, condition.Name)
		default:
			return NewWholeFootprint()
		}
	}
	footprint := NewNamesFootprint(names)
	if ranges != nil {
		footprint.ranges, footprint.mask = ranges, WholeMask
	}
	return footprint
}

// IsEmpty reports whether f touches nothing.
func (f *Footprint) IsEmpty() bool { return f.mask == 0 }

// IsWhole reports whether f touches the whole item.
func (f *Footprint) IsWhole() bool { return f.isWhole }

// HasOnlyNames reports whether ListNames returns all that f touches.
func (f *Footprint) HasOnlyNames() bool { return !f.isWhole && f.ranges == nil }

// ListNames returns the sorted names of a footprint that is not whole, without its ranges.
func (f *Footprint) ListNames() []string { return f.names }

// Contains reports whether f touches name.
func (f *Footprint) Contains(name string) bool {
	_, isFound := slices.BinarySearch(f.names, name)
	for r := f.ranges; r != nil && !isFound; r = r.next {
		isFound = r.containsName(name)
	}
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
	for r := f.ranges; r != nil; r = r.next {
		//mutation:R6.pageGuard false
		if other.overlapsRange(r) {
			return true
		}
	}
	return slices.ContainsFunc(f.names, other.Contains)
}

func (f *Footprint) overlapsRange(other *nameRange) bool {
	for r := f.ranges; r != nil; r = r.next {
		if r.endsAbove(other.startAfter) && other.endsAbove(r.startAfter) {
			return true
		}
	}
	index, isFound := slices.BinarySearch(f.names, other.startAfter)
	if isFound {
		index++
	}
	return index < len(f.names) && other.containsName(f.names[index])
}
