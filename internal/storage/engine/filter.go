package engine

import (
	"math/bits"

	"github.com/cespare/xxhash/v2"
)

const (
	filterLineBytes  = 64
	filterProbeBits  = 9 // Selects a bit of a line.
	filterProbeCount = 64 / filterProbeBits
	// A lookup probes the filter of every newer run, so those have 0.1% false positives. That of the oldest
	// run has 1%, and matters only for absent keys.
	newerRunBitsPerKey  = 16
	oldestRunBitsPerKey = 10
)

// keyFilter is a Bloom filter in which all bits of a key are in one line of 64 bytes. It takes hashes, so that a
// lookup hashes its key once for all runs.
type keyFilter []byte

func hashForFilter(key string) uint64 { return xxhash.Sum64String(key) }

func newKeyFilter(hashes []uint64, bitsPerKey int) keyFilter {
	filter := make(keyFilter, (len(hashes)*bitsPerKey/8/filterLineBytes+1)*filterLineBytes)
	for _, hash := range hashes {
		line, probes := filter.selectLine(hash)
		for range filterProbeCount {
			line[probes/8%filterLineBytes] |= 1 << (probes % 8)
			probes >>= filterProbeBits
		}
	}
	return filter
}

func (f keyFilter) selectLine(hash uint64) (line *[filterLineBytes]byte, probes uint64) {
	index, _ := bits.Mul64(hash, uint64(len(f)/filterLineBytes))
	return (*[filterLineBytes]byte)(f[index*filterLineBytes:]), hash * clockStride
}

func (f keyFilter) mayContain(hash uint64) bool {
	line, probes := f.selectLine(hash)
	for range filterProbeCount {
		if line[probes/8%filterLineBytes]&(1<<(probes%8)) == 0 {
			return false
		}
		probes >>= filterProbeBits
	}
	return true
}
