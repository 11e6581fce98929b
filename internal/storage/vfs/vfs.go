// Package vfs is the file access of the object store. Package vfstest has a version with faults.
package vfs

import "io"

// Directory is a flat set of files that one process uses exclusively. Creation, renaming and
// removal survive a power loss only after Sync.
type Directory interface {
	io.Closer
	ListNames() ([]string, error)
	// OpenFile opens a file for reading and writing, and creates it if necessary.
	OpenFile(name string) (File, error)
	Rename(oldName, newName string) error
	Remove(name string) error
	Sync() error
	// GetSpace returns the available and the total bytes of the filesystem.
	GetSpace() (available, total int64, err error)
}

// File bypasses the page cache, so addresses, lengths and offsets must be multiples of
// buffer.Alignment. Writes survive a power loss only after Sync. Sync and ReadAt fail once the file is unlinked.
type File interface {
	io.Closer
	io.ReaderAt
	// WriteVectorAt writes the concatenation of at most MaxVectorLength slices, and may modify vector.
	WriteVectorAt(vector [][]byte, offset int64) error
	// Allocate reserves disk space for the first size bytes.
	Allocate(size int64) error
	// Truncate frees the bytes from offset size on.
	Truncate(size int64) error
	GetSize() (int64, error)
	Sync() error
}

// MaxVectorLength is IOV_MAX.
const MaxVectorLength = 1024
