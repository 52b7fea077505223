// Package storagetest holds the fault tests of package storage. They run an in-process cluster on
// faulty disks and a faulty network, and use only the exported API of the node and its wire format.
//
// The default run is short. To run the random fault test for longer:
//
//	go test ./internal/storage/storagetest -run TestRandomFaults -seeds 200 -first-seed 1000 -faults 40 -timeout 1h
//
// A seed fixes the cluster's shape and the sequence of faults, but not the scheduling of goroutines.
package storagetest
