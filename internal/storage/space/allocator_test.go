package space

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// The margin is 40 bytes for a merge, and 100 for a snapshot above segmentBytes.
const segmentBytes, mergeStepBytes = 10, 60

type fakeDisk struct {
	vfs.FS
	freeBytes int64
}

func (d *fakeDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 1 << 20, AvailBytes: uint64(d.freeBytes)}, nil
}

func newTestAllocator(fs vfs.FS) *Allocator {
	return NewAllocator(Options{FS: fs, SegmentBytes: segmentBytes, GetMergeStepBytes: func() int64 { return mergeStepBytes }})
}

func TestReservedSnapshotsFinishWithoutEnteringTheMargin(t *testing.T) {
	type snapshot struct {
		*Reservation
		sizeBytes, writtenBytes int64
	}
	random, disk := rand.New(rand.NewPCG(1, 0)), &fakeDisk{freeBytes: 1000}
	allocator, snapshots, refusalCount := newTestAllocator(disk), make([]snapshot, 5), 0
	for range 10_000 {
		switch s := &snapshots[random.IntN(len(snapshots))]; {
		case s.Reservation == nil:
			allocator.MeasureFreeBytes()
			reservation, sizeBytes, reservableBytes := allocator.NewReservation(), 11+random.Int64N(500), allocator.GetReservableBytes()
			err := reservation.Reserve(0, sizeBytes, sizeBytes)
			require.Equal(t, sizeBytes <= reservableBytes, err == nil)
			if err == nil {
				*s = snapshot{Reservation: reservation, sizeBytes: sizeBytes}
			} else {
				refusalCount++
			}
		case s.writtenBytes == s.sizeBytes || random.IntN(20) == 0:
			s.Release()
			disk.freeBytes, *s = disk.freeBytes+s.writtenBytes, snapshot{}
		default:
			pendingBytes := 1 + random.Int64N(s.sizeBytes-s.writtenBytes)
			require.True(t, s.RecordProgress(s.writtenBytes, pendingBytes))
			disk.freeBytes, s.writtenBytes = disk.freeBytes-pendingBytes, s.writtenBytes+pendingBytes
			require.GreaterOrEqual(t, disk.freeBytes, int64(100))
		}
	}
	require.InDelta(t, 2500, refusalCount, 2400, "some reservations succeed, and some fail")
}

func TestUncertainSizeIsGrantedOnlyToASingleSnapshot(t *testing.T) {
	allocator := newTestAllocator(&fakeDisk{freeBytes: 1000})
	first, second := allocator.NewReservation(), allocator.NewReservation()
	require.NoError(t, first.Reserve(0, 50, 50))
	require.Equal(t, &ShortageError{RequiredBytes: 950, MarginBytes: 100, FreeBytes: 1000, ReservedBytes: 50}, second.Reserve(0, 500, 950))
	first.Release()
	require.NoError(t, second.Reserve(0, 500, 950))
	require.Zero(t, allocator.GetReservableBytes())
}

func TestMergeTakesTheSpaceOfASnapshot(t *testing.T) {
	disk := &fakeDisk{freeBytes: 1000}
	allocator := newTestAllocator(disk)
	reservation := allocator.NewReservation()
	require.NoError(t, reservation.Reserve(0, 900, 900))
	require.EqualValues(t, 960, allocator.MeasureMergeBytes())
	disk.freeBytes = 50
	require.False(t, reservation.RecordProgress(0, 20))
	require.Equal(t, []int64{25, 40}, []int64{allocator.ChooseMergeMargin(false), allocator.ChooseMergeMargin(true)})
}

func TestUnknownFreeSpaceRefusesNothing(t *testing.T) {
	require.NoError(t, newTestAllocator(vfs.NewMem()).NewReservation().Reserve(0, 1<<50, 1<<50))
}
