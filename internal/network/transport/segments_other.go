//go:build !linux

package transport

func countSegments(uintptr) (sentCount, lostCount uint32) { return 0, 0 }
