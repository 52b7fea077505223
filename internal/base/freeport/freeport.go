// Package freeport reserves loopback TCP ports for listeners that start later, or that restart.
//
// The ports lie below the ephemeral range, so the kernel gives them to no other socket. The reservation
// itself is the UDP port of the same number: it excludes every other caller on the machine, leaves the
// TCP port available, and ends with its process.
package freeport

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
)

const (
	minPort     = 10000
	maxPort     = 32767
	maxAttempts = 1000
)

// FormatAddress returns the loopback address of port.
func FormatAddress(port int) string { return fmt.Sprint("127.0.0.1:", port) }

// Reserve reserves count consecutive ports until ctx ends, and returns the first.
func Reserve(ctx context.Context, count int) (basePort int, err error) {
	for range maxAttempts {
		basePort = minPort + rand.IntN(maxPort-minPort-count+2)
		if err = reserveRange(ctx, basePort, count); err == nil {
			return basePort, nil
		}
	}
	return 0, fmt.Errorf("found no %d consecutive free ports from %d to %d: %w", count, minPort, maxPort, err)
}

// ReserveAddress reserves one port until ctx ends, and returns its address.
func ReserveAddress(ctx context.Context) (string, error) {
	port, err := Reserve(ctx, 1)
	return FormatAddress(port), err
}

func reserveRange(ctx context.Context, basePort, count int) error {
	var sockets []net.PacketConn
	closeSockets := func() {
		for _, socket := range sockets {
			socket.Close()
		}
	}
	for offset := range count {
		address := FormatAddress(basePort + offset)
		socket, err := net.ListenPacket("udp", address)
		if err == nil {
			sockets = append(sockets, socket)
			err = CheckAddress(address)
		}
		if err != nil {
			closeSockets()
			return err
		}
	}
	// context.AfterFunc would let the garbage collector close the sockets if ctx never ends.
	go func() {
		<-ctx.Done()
		closeSockets()
	}()
	return nil
}

// CheckAddress returns an error unless a TCP listener can bind address now.
func CheckAddress(address string) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	return listener.Close()
}
