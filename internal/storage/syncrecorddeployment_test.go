package storage

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func newAddressHashes(hashes ...uint64) AddressHashes {
	return AddressHashes{All: hashes, Members: hashes}
}

// runSimulationWithAddresses gives every process the present value of hashes.
func runSimulationWithAddresses(t *testing.T, hashes *AddressHashes, scenario func(*simulation)) {
	runSimulationWithConfig(t, 0, func(config *Config) { config.GetAddressHashes = func() AddressHashes { return *hashes } }, scenario)
}

func TestOnlyTheRecordOfAnotherDeploymentMakesAnOriginalACopy(t *testing.T) {
	original, other := newAddressHashes(1, 2, 3), newAddressHashes(4, 5, 6)
	for name, test := range map[string]struct {
		// The node starts in its first directory with first, writes in another with writer, and then starts with last.
		first, writer, last AddressHashes
		lastDirectory       string
		isCopy              bool
	}{
		"copy":                      {original, other, original, "", true},
		"copy with a removed node":  {newAddressHashes(1, 2), AddressHashes{All: []uint64{4, 5, 3}, Members: []uint64{4, 5}}, newAddressHashes(1, 2), "", true},
		"same addresses":            {original, original, original, "", false},
		"one common address":        {original, newAddressHashes(4, 5, 3), original, "", false},
		"former addresses":          {original, newAddressHashes(1, 4, 2, 5, 3, 6), original, "", false},
		"removal in the other path": {original, AddressHashes{All: []uint64{4, 5, 3}, Members: []uint64{4, 5}}, original, "", false},
		"move after the write":      {original, original, other, "", false},
		"two moves":                 {original, other, newAddressHashes(7, 8, 9), "", false},
		"first address kept":        {original, newAddressHashes(1, 5, 6), newAddressHashes(7, 2, 3), "", false},
		"last address kept":         {original, other, newAddressHashes(4, 2, 3), "", false},
		"unknown first start":       {AddressHashes{}, other, original, "", false},
		"unknown writer":            {original, AddressHashes{}, original, "", false},
		"empty directory":           {original, other, original, "/empty", false},
	} {
		t.Run(name, func(t *testing.T) {
			hashes := test.first
			runSimulationWithAddresses(t, &hashes, func(s *simulation) {
				node := s.nodes[0]
				s.waitUntilConverged()
				s.restartInDirectory(node, "/other")
				s.waitUntilConverged()
				hashes = test.writer // As `set-address` changes them while the process runs.
				s.waitUntilConverged()
				s.crashNodes(node)
				hashes = test.last
				for range 2 {
					s.restartInDirectory(node, test.lastDirectory)
					r := node.getReplica()
					require.True(s.t, !test.isCopy || r.recovery.IsUnconfirmedCopy(r.describeLog()))
					require.Equal(s.t, !test.isCopy, r.recovery.IsRolledBack(r.describeLog()))
				}
			})
		})
	}
}

func TestRecordOfAnotherDeploymentProvesAnEmptyLogOld(t *testing.T) {
	hashes := newAddressHashes(1, 2, 3)
	runSimulationWithAddresses(t, &hashes, func(s *simulation) {
		node := s.nodes[0]
		s.waitUntilConverged()
		s.blockLinks(s.nodes[1:], s.nodes[:1])
		s.restartInDirectory(node, "/empty")
		s.runForDuration(time.Second)
		hashes = newAddressHashes(4, 5, 6)
		s.restartInDirectory(node, "/other")
		s.waitUntilConverged()
		expectedFloor := node.getReplica().log.last
		hashes = newAddressHashes(1, 2, 3)
		s.restartInDirectory(node, "/empty")
		require.Equal(s.t, expectedFloor, node.getReplica().recovery.RollbackFloor)
	})
}

func TestTwoWrongDataDirectoriesDoNotHideAWriteAtOtherAddresses(t *testing.T) {
	hashes := newAddressHashes(1, 2, 3)
	runSimulationWithAddresses(t, &hashes, func(s *simulation) {
		s.waitUntilConverged()
		hashes = newAddressHashes(4, 5, 6)
		s.restartInDirectory(s.nodes[0], "/wrong")
		s.waitUntilConverged()
		s.crashNodes(s.nodes[2])
		s.waitForWrite(progressTimeout)
		s.crashNodes(s.nodes...)
		hashes = newAddressHashes(1, 2, 3)
		s.restartInDirectory(s.nodes[0], "")
		s.nodes[1].memory = nil // Only the record of the first node remains.
		s.restartInDirectory(s.nodes[1], "/wrong")
		s.restartNodes(s.nodes[2])
		s.requireNoLeader()
		s.restartInDirectory(s.nodes[1], "")
		s.waitForWrite(5 * time.Second)
	})
}

func TestDamagedHashListIsUnknown(t *testing.T) {
	data := appendHashList(nil, []uint64{1, 2, 3})
	require.Equal(t, []uint64{1, 2, 3}, decodeHashList(append(data, "identity"...)))
	for index := range data {
		require.Nil(t, decodeHashList(data[:index]))
		data[index] ^= 1
		require.Nil(t, decodeHashList(data))
		data[index] ^= 1
	}
}
