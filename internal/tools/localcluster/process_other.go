//go:build !linux

package localcluster

import "syscall"

// newKillWithParentAttributes returns no attributes: only Linux has a parent-death signal.
func newKillWithParentAttributes() *syscall.SysProcAttr { return nil }

// waitUntilSuspended returns at once: only Linux can wait for a stop without consuming the exit status.
func waitUntilSuspended(int) {}
