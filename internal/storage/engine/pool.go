package engine

import "slices"

// poolSizes are size classes of the Go allocator, so rounding up to one wastes little.
var poolSizes = [...]int{
	64, 96, 128, 192, 256, 320, 384, 448, 512, 576, 640, 704, 768, 896, 1024,
	1152, 1280, 1408, 1536, 1792, 2048, 2304, 2688, 3072, 3456, 4096,
}

// sizeStepBytes divides each element of poolSizes.
const sizeStepBytes = 32

// sizeClasses maps a size in steps to the first element of poolSizes that is at least as large.
var sizeClasses = func() (classes [4096/sizeStepBytes + 2]uint8) {
	for stepCount := range classes {
		class, _ := slices.BinarySearch(poolSizes[:], stepCount*sizeStepBytes)
		classes[stepCount] = uint8(class)
	}
	return classes
}()

// findSizeClass returns an index of poolSizes, or its length if sizeBytes exceeds them all.
func findSizeClass(sizeBytes int) int {
	return int(sizeClasses[min((sizeBytes+sizeStepBytes-1)/sizeStepBytes, len(sizeClasses)-1)])
}

// maxPoolClassBytes bounds the free records of one size.
const maxPoolClassBytes = 64 << 10

// recordPool holds the memory of replaced records for reuse. Such memory is still in the processor's
// cache, and causes no garbage collection.
type recordPool struct {
	free [len(poolSizes)][]Record
}

// takeBuffer returns an empty buffer with room for sizeBytes.
func (p *recordPool) takeBuffer(sizeBytes int) []byte {
	class := findSizeClass(sizeBytes)
	if class == len(poolSizes) {
		return make([]byte, 0, sizeBytes)
	}
	free := p.free[class]
	if len(free) == 0 {
		return make([]byte, 0, poolSizes[class])
	}
	buffer := free[len(free)-1]
	free[len(free)-1], p.free[class] = nil, free[:len(free)-1]
	return buffer[:0]
}

// releaseRecord takes the memory of record, to which nothing else may refer. The pool holds at most a
// sixteenth of tableBytes.
func (p *recordPool) releaseRecord(record Record, tableBytes int) {
	class := findSizeClass(cap(record))
	if class < len(poolSizes) && poolSizes[class] == cap(record) && (len(p.free[class])+1)*cap(record) <= min(tableBytes/16/len(poolSizes), maxPoolClassBytes) {
		p.free[class] = append(p.free[class], record)
	}
}
