// Package directio transfers data past the page cache. It works only on Linux. A Queue reads many ranges of files with two
// system calls. It reports no error: the caller repeats a failed read in the ordinary way, which does.
package directio

import "errors"

const (
	// MaxReadCount bounds the reads of one call of ReadAll.
	MaxReadCount = 64
	// MaxReadBytes bounds the length of a read.
	MaxReadBytes = 2 * alignmentBytes

	alignmentBytes = 4 << 10
)

// MaxAppendBytes bounds the pages that one append touches.
const MaxAppendBytes = 512 << 10

// ErrNotAppended means that the kernel has refused all or part of an append. The caller repeats it in the ordinary way.
var ErrNotAppended = errors.New("asynchronous append was refused")

// Read is one range of a file for which SetEnabled has succeeded.
type Read struct {
	Descriptor     uintptr
	Offset, Length int64
	// Data is nil if the read failed. It is valid until the next call of ReadAll.
	Data []byte
}
