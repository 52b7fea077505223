package storage

import "sync/atomic"

// RisingVersion is a number that never decreases. A nil RisingVersion stays 0. It is safe for concurrent use.
type RisingVersion struct{ value atomic.Uint64 }

// GetVersion returns the highest argument of RaiseVersion so far.
func (v *RisingVersion) GetVersion() uint64 {
	if v == nil {
		return 0
	}
	return v.value.Load()
}

// RaiseVersion raises v to at least next.
func (v *RisingVersion) RaiseVersion(next uint64) {
	for previous := v.GetVersion(); v != nil && previous < next && !v.value.CompareAndSwap(previous, next); {
		previous = v.GetVersion()
	}
}
