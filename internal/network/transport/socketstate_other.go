//go:build !linux

package transport

func readSocketState(uintptr) socketState { return socketState{} }
