//go:build !linux

package storeserver

import "syscall"

func newProcessAttributes(credential *syscall.Credential, _ syscall.Signal) *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Credential: credential}
}
