package store

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/pocket-arena/sparecast/internal/platform/buffer"
	"github.com/pocket-arena/sparecast/internal/storage/object"
)

// maxExtentSize bounds one read of a verification, unless it covers a single object.
const maxExtentSize = 1 << 20

// Extent is a run of adjacent objects in one log file, which VerifyExtent reads with one disk access.
type Extent struct {
	file         *logFile
	entries      []entry
	offset, Size int // Page-aligned.
}

// CountObjects returns the number of objects in the extent.
func (e Extent) CountObjects() int { return len(e.entries) }

// ListObjects returns the objects in the extent.
func (e Extent) ListObjects() (refs []object.Ref) {
	for _, stored := range e.entries {
		refs = append(refs, stored.Ref)
	}
	return refs
}

// ListExtents covers all stored objects, newest first.
func (s *Store) ListExtents() (extents []Extent) {
	s.mutex.Lock()
	files := make([]Extent, 0, len(s.files))
	for _, file := range s.files {
		files = append(files, Extent{file: file, entries: file.entries[file.expiredCount:]})
	}
	s.mutex.Unlock()
	slices.SortFunc(files, func(a, b Extent) int { return cmp.Compare(a.file.id.sequence, b.file.id.sequence) })
	for _, file := range files {
		for entries := file.entries; len(entries) > 0; {
			extent := cutExtent(file.file, entries)
			extents, entries = append(extents, extent), entries[len(extent.entries):]
		}
	}
	slices.Reverse(extents)
	return extents
}

// cutExtent returns the longest extent that starts with the first of entries.
func cutExtent(file *logFile, entries []entry) Extent {
	extent := Extent{file: file, offset: entries[0].offset &^ (pageSize - 1)}
	for index, e := range entries {
		size := buffer.AlignUp(e.offset+e.Size) - extent.offset
		if index > 0 && (size > maxExtentSize || e.offset < extent.offset) {
			break
		}
		extent.entries, extent.Size = entries[:index+1], max(size, extent.Size)
	}
	return extent
}

// VerifyExtent reads an extent from disk, and drops and returns the copies with a wrong checksum.
// It returns ErrExpired without a disk access if all objects have expired.
func (s *Store) VerifyExtent(extent Extent) (corrupt []object.Ref, err error) {
	file := extent.file
	s.mutex.Lock()
	switch {
	case s.closed:
		err = ErrClosed
	case s.files[file.id.sequence] != file || !slices.ContainsFunc(extent.entries, func(e entry) bool { return !s.IsExpired(e.Key) }):
		err = ErrExpired
	default:
		file.userCount++
		s.background.Add(1)
	}
	if s.mutex.Unlock(); err != nil {
		return nil, err
	}
	defer s.background.Done()
	defer s.releaseFile(file)

	pool := s.extentPool
	if extent.Size > maxExtentSize {
		pool = s.options.Pool
	}
	content, err := pool.Allocate(extent.Size, buffer.ForRead)
	if err != nil {
		return nil, err
	}
	defer content.Release()
	if _, err := file.ReadAt(content.Bytes(), int64(extent.offset)); err != nil {
		return nil, errors.Join(ErrUnreadable, fmt.Errorf("read file %s at offset %d: %w", file.id, extent.offset, err))
	}
	for _, e := range extent.entries {
		if object.ComputeChecksum(content.Bytes()[e.offset-extent.offset:][:e.Size]) != e.Checksum && s.dropEntry(file, e) {
			corrupt = append(corrupt, e.Ref)
		}
	}
	return corrupt, nil
}

// DropCopy drops the copy of ref in an unreadable extent, so that Put can replace it. It reports
// whether that copy was the current one.
func (s *Store) DropCopy(extent Extent, ref object.Ref) bool {
	index := slices.IndexFunc(extent.entries, func(e entry) bool { return e.Ref == ref })
	return s.dropEntry(extent.file, extent.entries[index])
}
