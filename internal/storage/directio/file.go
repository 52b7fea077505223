package directio

import (
	"errors"
	"io"
	"sync"
	"syscall"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// transferBytes bounds one read or write of a file from WrapFile.
const transferBytes = 512 << 10

var transferBuffers = sync.Pool{New: func() any { return (*[transferBytes]byte)(allocateAligned(transferBytes)) }}

func allocateAligned(sizeBytes int) []byte {
	buffer := make([]byte, sizeBytes+alignmentBytes)
	return buffer[-uintptr(unsafe.Pointer(&buffer[0]))%alignmentBytes:][:sizeBytes]
}

func alignDown(length int64) int64 { return length / alignmentBytes * alignmentBytes }

func alignUp(length int64) int64 { return alignDown(length + alignmentBytes - 1) }

// directFile converts reads and appends of any size to aligned transfers.
type directFile struct {
	vfs.File
	// pending has the bytes that Write has not passed on.
	pending []byte
}

// WrapFile returns a file whose ReadAt and Write bypass the page cache, or file itself if its file system cannot do that.
// A written file must be new, and is complete only after Sync, which must follow the last Write.
func WrapFile(file vfs.File) vfs.File {
	if !SetEnabled(file.Fd(), true) {
		return file
	}
	return &directFile{File: file}
}

func (f *directFile) Prefetch(int64, int64) error { return nil }

// transferData repeats transfer through the page cache if the device refuses the alignment.
func (f *directFile) transferData(transfer func() (int, error)) (int, error) {
	count, err := transfer()
	if count == 0 && errors.Is(err, syscall.EINVAL) && SetEnabled(f.Fd(), false) {
		return transfer()
	}
	return count, err
}

func (f *directFile) ReadAt(target []byte, offset int64) (totalBytes int, err error) {
	buffer := transferBuffers.Get().(*[transferBytes]byte)
	defer transferBuffers.Put(buffer)
	for totalBytes < len(target) && err == nil {
		start, count := offset+int64(totalBytes), 0
		skippedBytes := start % alignmentBytes
		aligned := buffer[:min(alignUp(skippedBytes+int64(len(target)-totalBytes)), transferBytes)]
		count, err = f.transferData(func() (int, error) { return f.File.ReadAt(aligned, start-skippedBytes) })
		if count%alignmentBytes != 0 { // The attempt to continue after the end of the file was unaligned.
			err = io.EOF
		}
		totalBytes += copy(target[totalBytes:], aligned[min(int(skippedBytes), count):count])
	}
	if totalBytes == len(target) {
		return totalBytes, nil
	}
	return totalBytes, err
}

func (f *directFile) Write(data []byte) (int, error) {
	if f.pending == nil {
		f.pending = transferBuffers.Get().(*[transferBytes]byte)[:0]
	}
	for rest := data; len(rest) > 0; {
		count := copy(f.pending[len(f.pending):transferBytes], rest)
		if f.pending, rest = f.pending[:len(f.pending)+count], rest[count:]; len(f.pending) == transferBytes {
			if err := f.writePending(transferBytes); err != nil {
				return 0, err
			}
		}
	}
	return len(data), nil
}

func (f *directFile) writePending(length int) error {
	_, err := f.transferData(func() (int, error) { return f.File.Write(f.pending[:length]) })
	f.pending = append(f.pending[:0], f.pending[length:]...)
	return err
}

// Sync writes the last partial page through the page cache.
func (f *directFile) Sync() error {
	if f.pending != nil {
		err := f.writePending(len(f.pending) / alignmentBytes * alignmentBytes)
		if SetEnabled(f.Fd(), false); err == nil {
			err = f.writePending(len(f.pending))
		}
		if err != nil {
			return err
		}
		transferBuffers.Put((*[transferBytes]byte)(f.pending[:transferBytes]))
		f.pending = nil
	}
	return f.File.Sync()
}
