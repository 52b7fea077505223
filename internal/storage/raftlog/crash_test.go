package raftlog

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/storage/faultfs"
)

var seedCount = flag.Uint64("seeds", 60, "number of seeds of the crash property test")

// TestCrashRecoversPrefixOfWrites stops the disk at a random operation, also inside Open, a segment
// rotation or a reclamation. The recovered state must be that after some write since the last sync.
func TestCrashRecoversPrefixOfWrites(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			random, disk := rand.New(rand.NewPCG(seed, 0)), faultfs.NewDisk(seed)
			candidates := []model{{}}
			for range 12 {
				disk.SetFaults(faultfs.Faults{FailingOperation: 1 + random.IntN(1<<random.IntN(10))})
				candidates = runUntilFailure(t, disk, random, candidates)
				disk.SetFaults(faultfs.Faults{})
				// Sometimes the log is reopened with its unsynced data still cached, and the crash comes later.
				if random.IntN(4) > 0 {
					require.NoError(t, disk.Crash(faultfs.CrashMode(random.IntN(int(faultfs.CrashModeCount))), nil))
				}
			}
			requireCandidate(t, openLog(t, disk), candidates)
		})
	}
}

func requireCandidate(t *testing.T, log *Log, candidates []model) model {
	actual := readModel(t, log)
	require.True(t, slices.ContainsFunc(candidates, func(expected model) bool { return reflect.DeepEqual(expected, actual) }),
		"the recovered state is none of the %d expected ones", len(candidates))
	return actual
}

// runUntilFailure opens the log and writes until the disk fails. It returns the states that
// recovery may then produce.
func runUntilFailure(t *testing.T, disk *faultfs.Disk, random *rand.Rand, candidates []model) []model {
	log, err := Open(newOptions(disk))
	if err != nil {
		require.ErrorIs(t, err, syscall.EIO)
		require.NotErrorIs(t, err, ErrCorrupt)
		return candidates
	}
	defer log.Close()
	disk.SetFaults(faultfs.Faults{})
	current := requireCandidate(t, log, candidates)
	candidates = []model{current}
	disk.SetFaults(faultfs.Faults{FailingOperation: 1 + random.IntN(1<<random.IntN(10))})
	for {
		updates := make([]Update, random.IntN(4))
		for index := range updates {
			updates[index] = current.generateUpdate(random)
			current = current.withUpdate(updates[index])
		}
		candidates = append(candidates, current)
		mustSync := random.IntN(2) == 0
		if err := log.Write(updates, mustSync); err != nil {
			require.ErrorIs(t, err, syscall.EIO)
			return candidates
		}
		if mustSync {
			candidates = []model{current}
		}
	}
}

// TestCrashAtEachOperationOfOpen covers the directory operations of a rotation, which random crash
// points seldom hit. Each crash keeps a random half of the unsynced changes, so it is repeated.
func TestCrashAtEachOperationOfOpen(t *testing.T) {
	const repetitionCount = 20
	disk := faultfs.NewDisk(1)
	log := openLog(t, disk)
	appendEntries(t, log, 1, 1, 10, testSegmentBytes/4)
	truncateEntries(t, log, 1, 6, true)
	expected, image := readModel(t, log), disk.TakeImage()
	for attempt, isInterrupted := 0, true; isInterrupted; attempt++ {
		disk.Restore(image)
		disk.SetFaults(faultfs.Faults{FailingOperation: 1 + attempt/repetitionCount})
		_, err := Open(newOptions(disk))
		isInterrupted = err != nil
		disk.SetFaults(faultfs.Faults{})
		require.NoError(t, disk.Crash(faultfs.DropRandomBlocks, nil))
		require.Equal(t, expected, readModel(t, openLog(t, disk)))
	}
}
