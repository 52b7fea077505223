//go:build unix && !linux

package transport

import "syscall"

// writeWithoutBlocking returns the number of bytes written, which is 0 after an error.
func writeWithoutBlocking(descriptor uintptr, data []byte) int {
	byteCount, _ := syscall.Write(int(descriptor), data)
	return max(byteCount, 0)
}
