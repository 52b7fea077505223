//go:build !unix

package transport

// writeWithoutBlocking writes nothing, which leaves every write to the connection's goroutine.
func writeWithoutBlocking(uintptr, []byte) int { return 0 }
