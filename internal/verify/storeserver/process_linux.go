package storeserver

import "syscall"

func newProcessAttributes(credential *syscall.Credential, parentDeathSignal syscall.Signal) *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Credential: credential, Pdeathsig: parentDeathSignal}
}
