//go:build !linux

package memlimit

func adviseHugePages(int64) {}
