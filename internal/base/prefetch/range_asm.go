//go:build amd64 || arm64

package prefetch

// loadRange prefetches each cache line that has one of the byteCount bytes at address.
func loadRange(address, byteCount uintptr)
