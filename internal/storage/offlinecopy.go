package storage

import "github.com/cockroachdb/pebble/v2/vfs"

// IsCopiedDirectory reports whether a tool has copied the files of the data directory at path, so that the original may have later writes.
// It does not recognize an image of a disk.
func IsCopiedDirectory(path string) bool {
	return (&dataDirectory{fs: vfs.Default, path: path}).getBirthTimeFile().IsCopy()
}
