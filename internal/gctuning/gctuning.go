// Package gctuning adapts the garbage collector to processes that allocate quickly and retain little.
package gctuning

import (
	"os"
	"runtime"
)

// ReserveHeadroom lets at least byteCount bytes be allocated between two collections, until release
// is called. Unlike a higher GOGC, it does not multiply a heap that grows large. It has no effect if
// GOGC or GOMEMLIMIT is set.
func ReserveHeadroom(byteCount int) (release func()) {
	if os.Getenv("GOGC") != "" || os.Getenv("GOMEMLIMIT") != "" {
		return func() {}
	}
	// The collector counts the ballast as live. It is never written, so it needs no resident pages.
	ballast := make([]byte, byteCount)
	return func() { runtime.KeepAlive(ballast) }
}
