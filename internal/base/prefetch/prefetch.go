// Package prefetch starts to load memory into the processor's cache, and does not wait for it. The misses of an
// object's cache lines then overlap with each other and with other work. It has no other effect, and no address can fault.
// journal/protocol-cache-misses.md has the measurements.
package prefetch

import "unsafe"

// maxBytes bounds LoadBytes. The processor detects a longer sequential access by itself.
const maxBytes = 1024

// LoadObject prefetches *object. object may be nil.
func LoadObject[T any](object *T) { LoadRange(object, unsafe.Sizeof(*object)) }

// LoadRange prefetches byteCount bytes at start, which may be nil. They may extend beyond *start.
func LoadRange[T any](start *T, byteCount uintptr) {
	if start != nil && byteCount > 0 {
		loadRange(uintptr(unsafe.Pointer(start)), byteCount)
	}
}

// LoadBytes prefetches the start of data.
func LoadBytes(data []byte) { LoadRange(unsafe.SliceData(data), min(uintptr(len(data)), maxBytes)) }
