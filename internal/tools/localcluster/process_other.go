//go:build !linux

package localcluster

import "syscall"

// newKillWithParentAttributes returns no attributes: only Linux has a parent-death signal.
func newKillWithParentAttributes() *syscall.SysProcAttr { return nil }
