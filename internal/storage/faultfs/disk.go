// Package faultfs is an in-memory disk for tests. It loses or tears unsynced writes in a crash,
// returns I/O errors, fills up, syncs slowly, corrupts files, and returns to an old copy.
//
// It builds on Pebble's crashable MemFS, whose every sync copies the whole file, so keep files small.
package faultfs

import (
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// CrashMode selects what a crash does to unsynced data. Synced data always survives.
type CrashMode int

const (
	// KeepUnsynced keeps all written data, as when only the process dies.
	KeepUnsynced CrashMode = iota
	// DropUnsynced loses all unsynced data and directory entries.
	DropUnsynced
	// DropRandomBlocks loses each unsynced 4 KiB block and directory entry with probability 1/2.
	DropRandomBlocks
	// TearLastWrite is DropUnsynced, except that a random prefix of the last write survives.
	TearLastWrite
	// CrashModeCount is the number of modes.
	CrashModeCount
)

// Faults describes how a disk misbehaves. The zero value is a healthy disk.
type Faults struct {
	// Each probability applies to every operation of its kind, which then fails with EIO.
	// Writes include changes to directories.
	ReadErrorProbability, WriteErrorProbability, SyncErrorProbability float64
	// LosesPagesOnSyncError makes a failed sync mark the dirty pages of its file clean, as Linux does. They stay
	// readable until a crash that drops unsynced data, but no later sync writes them unless they are written again.
	LosesPagesOnSyncError bool
	// FailingOperation, if positive, makes the operation with this ordinal, counted from SetFaults,
	// and all later ones fail with EIO. With Crash, it simulates a crash at that operation.
	FailingOperation int
	// IsFull makes the creation and growth of files fail with ENOSPC. Overwrites succeed.
	IsFull bool
	// CapacityBytes, if positive, makes a write fail with ENOSPC if the sizes of all files would exceed it.
	CapacityBytes uint64
	// SyncLatency delays each sync.
	SyncLatency time.Duration
}

// Disk is one simulated disk. Its methods are safe for concurrent use.
type Disk struct {
	// crashMutex is held exclusively during a crash, which suspends the operations that start then.
	crashMutex sync.RWMutex

	mutex          sync.Mutex
	random         *rand.Rand
	current        *mount
	faults         Faults
	operationCount int
	errorCount     int
}

// NewDisk returns an empty, healthy disk. seed selects the random faults.
func NewDisk(seed uint64) *Disk {
	d := &Disk{random: rand.New(rand.NewPCG(seed, 0))}
	d.mountMemory(vfs.NewCrashableMem())
	return d
}

// GetFS returns the file system. Crash, Wipe and Restore detach it: it then keeps working without
// faults, so that its user can shut down, but it no longer affects the disk.
func (d *Disk) GetFS() vfs.FS {
	current := d.getMount()
	return errorfs.Wrap(current, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		d.crashMutex.RLock()
		latency, losesPages, err := d.drawFault(current, operation.Kind)
		if losesPages {
			current.loseDirtyPages(operation.Path)
		}
		d.crashMutex.RUnlock()
		time.Sleep(latency)
		return err
	}))
}

// SetFaults replaces the faults. They persist across crashes.
func (d *Disk) SetFaults(faults Faults) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.faults, d.operationCount = faults, 0
}

// GetErrorCount returns the number of operations that a fault has failed.
func (d *Disk) GetErrorCount() int {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.errorCount
}

func (d *Disk) drawFault(source *mount, kind errorfs.OpKind) (latency time.Duration, losesPages bool, err error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if source != d.current {
		return 0, false, nil
	}
	probability := d.faults.WriteErrorProbability
	if kind == errorfs.OpFileSync || kind == errorfs.OpFileSyncData {
		probability, latency, losesPages = d.faults.SyncErrorProbability, d.faults.SyncLatency, d.faults.LosesPagesOnSyncError
	} else if kind.ReadOrWrite() == errorfs.OpIsRead {
		probability = d.faults.ReadErrorProbability
	}
	d.operationCount++
	if d.random.Float64() < probability || (d.faults.FailingOperation > 0 && d.operationCount >= d.faults.FailingOperation) {
		d.errorCount++
		return latency, losesPages, syscall.EIO
	}
	return latency, false, nil
}

// allocateSpace returns ENOSPC if source is attached and the disk has no room for sizeBytes.
func (d *Disk) allocateSpace(source *mount, sizeBytes int64) error {
	usage, err := source.GetDiskUsage("/")
	hasRoom := err != nil || uint64(sizeBytes) <= usage.AvailBytes
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if source != d.current || (hasRoom && !d.faults.IsFull) {
		return nil
	}
	d.errorCount++
	return syscall.ENOSPC
}

func (d *Disk) getMount() *mount {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.current
}

func (d *Disk) mountMemory(memory *vfs.MemFS) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.current = &mount{MemFS: memory, disk: d, pagesByPath: map[string]*cachedPages{}}
}

func (d *Disk) forkRandom() *rand.Rand {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return rand.New(rand.NewPCG(d.random.Uint64(), 0))
}

// Crash detaches the file system and reduces the disk to what survives in mode.
//
// Unless it is nil, disconnect runs while the disk is suspended and before its state is captured. It
// must cut off everything that the user of the disk sends, which could otherwise acknowledge a
// write to the detached file system.
func (d *Disk) Crash(mode CrashMode, disconnect func()) error {
	d.crashMutex.Lock()
	defer d.crashMutex.Unlock()
	if disconnect != nil {
		disconnect()
	}
	crashed, random := d.getMount(), d.forkRandom()
	percent := map[CrashMode]int{KeepUnsynced: 100, DropRandomBlocks: 50}[mode]
	survivor, lastWrite := crashed.cloneMemory(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random})
	d.mountMemory(survivor)
	if mode == KeepUnsynced {
		return d.getMount().inheritLostPages(crashed)
	}
	if mode != TearLastWrite || len(lastWrite.data) == 0 {
		return nil
	}
	if _, err := survivor.Stat(lastWrite.path); err != nil {
		return nil // The name of the file did not survive.
	}
	return editFile(survivor, lastWrite.path, func(file vfs.File) error {
		_, err := file.WriteAt(lastWrite.data[:random.IntN(len(lastWrite.data))], lastWrite.offset)
		return err
	})
}

// Image is a copy of the contents of a disk.
type Image struct{ memory *vfs.MemFS }

// TakeImage copies the synced contents of the disk, as a block-level backup would.
func (d *Disk) TakeImage() Image {
	memory, _ := d.getMount().cloneMemory(vfs.CrashCloneCfg{})
	return Image{memory}
}

// Restore detaches the file system and replaces the contents of the disk by image.
func (d *Disk) Restore(image Image) {
	d.mountMemory(image.memory.CrashClone(vfs.CrashCloneCfg{}))
}

// Wipe detaches the file system and empties the disk.
func (d *Disk) Wipe() {
	d.mountMemory(vfs.NewCrashableMem())
}

// File describes a regular file.
type File struct {
	Path      string
	SizeBytes int64
}

// ListFiles returns the files below directory, sorted by path. It is not subject to faults.
func (d *Disk) ListFiles(directory string) []File {
	memory := d.getMount().MemFS
	names, _ := memory.List(directory) // An absent directory has no files.
	slices.Sort(names)
	var files []File
	for _, name := range names {
		path := memory.PathJoin(directory, name)
		if info, err := memory.Stat(path); err == nil && info.IsDir() {
			files = append(files, d.ListFiles(path)...)
		} else if err == nil {
			files = append(files, File{Path: path, SizeBytes: info.Size()})
		}
	}
	return files
}

// CorruptFile durably inverts the byte at offset. Open handles see the change.
func (d *Disk) CorruptFile(path string, offset int64) error {
	memory := d.getMount().MemFS
	if _, err := memory.Stat(path); err != nil {
		return err
	}
	return editFile(memory, path, func(file vfs.File) error {
		var data [1]byte
		if _, err := file.ReadAt(data[:], offset); err != nil {
			return err
		}
		_, err := file.WriteAt([]byte{^data[0]}, offset)
		return err
	})
}

func editFile(fs vfs.FS, path string, edit func(vfs.File) error) error {
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(edit(file), file.Sync(), file.Close())
}
