package agent

// A slicePool keeps at most maxPooledSlices slices, each with a capacity of at most maxPooledCapacity.
const maxPooledSlices, maxPooledCapacity = 8, 64

// slicePool reuses the slice that was released last, which is probably still in the processor's cache.
type slicePool[T any] struct{ released [][]T }

func (p *slicePool[T]) cloneSlice(values []T) (clone []T) {
	if last := len(p.released) - 1; last >= 0 {
		clone, p.released[last], p.released = p.released[last], nil, p.released[:last]
	}
	return append(clone, values...)
}

// releaseSlice takes ownership of values.
func (p *slicePool[T]) releaseSlice(values []T) {
	if len(p.released) < maxPooledSlices && cap(values) <= maxPooledCapacity {
		p.released = append(p.released, resetSlice(values))
	}
}
