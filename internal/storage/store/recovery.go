package store

import (
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/pocket-arena/sparecast/internal/platform/buffer"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
	"github.com/pocket-arena/sparecast/internal/storage/object"
)

const recoveryConcurrency = 8

// recoverFiles builds the index and returns the highest sequence number in use. An unreadable file
// does not prevent the start, because its objects have other copies.
func (s *Store) recoverFiles() (sequence uint64, err error) {
	names, err := s.options.Directory.ListNames()
	if err != nil {
		return 0, fmt.Errorf("list log files: %w", err)
	}
	slices.Sort(names)
	files := make([]*logFile, len(names))
	var group errgroup.Group
	group.SetLimit(recoveryConcurrency)
	for index, name := range names {
		id, ok := parseFileName(name)
		if !ok {
			continue
		}
		if id.sequence <= sequence { // Files of two stores were mixed; sequence numbers must be unique.
			id.sequence = sequence + 1
			if err := s.options.Directory.Rename(name, id.String()); err != nil {
				return 0, errors.Join(err, group.Wait())
			}
		}
		sequence = id.sequence
		group.Go(func() error {
			file := &logFile{id: id, isSealed: true}
			switch err := s.recoverFile(file); {
			case err == nil:
				files[index] = file
			case errors.Is(err, wire.ErrMalformed):
				return fmt.Errorf("log file %s: %w", id, err)
			default:
				s.options.Logger.Error("skipping an unreadable log file", "file", id.String(), "error", err)
				s.mutex.Lock()
				defer s.mutex.Unlock()
				s.unreadable = append(s.unreadable, file)
			}
			return nil
		})
	}
	err = group.Wait()
	files = slices.DeleteFunc(files, func(file *logFile) bool { return file == nil })
	entryCount := 0
	for _, file := range files {
		entryCount += len(file.entries)
	}
	s.index = make(map[uint64]location, entryCount)
	for _, file := range files { // In ascending order, so a repaired copy replaces a corrupt one.
		s.files[file.id.sequence] = file
		for entryIndex, e := range file.entries {
			s.index[e.Nonce] = location{file.id.sequence, entryIndex}
		}
	}
	return sequence, err
}

// retryUnreadableFiles adds the files that Open had to skip, once the disk works again.
func (s *Store) retryUnreadableFiles() {
	s.unreadable = slices.DeleteFunc(s.unreadable, func(file *logFile) bool {
		if s.recoverFile(file) != nil {
			return false
		}
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.files[file.id.sequence] = file
		for entryIndex, e := range file.entries {
			if _, found := s.index[e.Nonce]; !found {
				s.index[e.Nonce] = location{file.id.sequence, entryIndex}
			}
		}
		s.discardForeignEntries(file)
		return true
	})
}

// DiscardForeignObjects forgets the objects found by Open whose revision exceeds revision, which the cluster
// has reached after Open. They are from another cluster, or from commits that a recovery dropped, so
// no playlist lists them and no floor may ever reach them. It returns their number.
func (s *Store) DiscardForeignObjects(revision int64) (count int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.maxRecoveredRevision = revision
	for sequence, file := range s.files {
		if sequence <= s.recoveredSequence {
			count += s.discardForeignEntries(file)
		}
	}
	return count
}

// discardForeignEntries requires s.mutex. It replaces file.entries, which others may be reading.
func (s *Store) discardForeignEntries(file *logFile) (count int) {
	isForeign := func(e entry) bool { return s.maxRecoveredRevision > 0 && e.Revision > s.maxRecoveredRevision }
	if !slices.ContainsFunc(file.entries, isForeign) {
		return 0
	}
	var kept []entry
	for entryIndex, e := range file.entries {
		switch {
		case s.index[e.Nonce] != location{file.id.sequence, entryIndex}:
		case isForeign(e):
			delete(s.index, e.Nonce)
			count++
		default:
			s.index[e.Nonce], kept = location{file.id.sequence, len(kept)}, append(kept, e)
		}
	}
	file.entries, file.expiredCount = kept, 0
	return count
}

// recoverFile opens the file with file.id and reads its entries. After an error it is closed, and can be recovered again.
func (s *Store) recoverFile(file *logFile) (err error) {
	if file.File, err = s.options.Directory.OpenFile(file.id.String()); err != nil {
		return err
	}
	size, err := file.GetSize()
	if err != nil {
		return errors.Join(err, file.Close())
	}
	s.recordFileSize(file, size)
	var summary *header
	locator, err := file.readHeader(0, pageSize)
	if locator != nil {
		summary, err = file.readHeader(locator.summaryOffset, locator.summarySize)
	}
	if summary != nil {
		file.entries = summary.entries
		s.truncateSealedFile(file, locator.summaryOffset+locator.summarySize)
	} else if !errors.Is(err, wire.ErrMalformed) {
		err = s.scanFile(file)
	}
	if err != nil {
		file.entries = nil
		return errors.Join(err, file.Close())
	}
	return nil
}

// inspectRange passes a temporary copy of a range of the file to inspect.
func (f *logFile) inspectRange(offset, size int, inspect func(data []byte) error) error {
	if size == 0 {
		return nil
	}
	data, err := buffer.MapMemory(size)
	if err != nil {
		return err
	}
	defer buffer.UnmapMemory(data)
	if _, err := f.ReadAt(data, int64(offset)); err != nil {
		return err
	}
	return inspect(data)
}

func (f *logFile) readHeader(offset, size int) (h *header, err error) {
	err = f.inspectRange(offset, size, func(data []byte) (err error) {
		h, err = decodeHeader(data, f.id, offset)
		return err
	})
	return h, err
}

// scanFile recovers and seals a file that has no valid summary. It tries every page as a header, so
// a damaged batch hides no other, and verifies every object, so a torn batch contributes only intact ones.
func (s *Store) scanFile(file *logFile) error {
	end := 0
	err := file.inspectRange(0, int(file.size)&^(pageSize-1), func(data []byte) error {
		seenOffsets := map[int]bool{} // A summary repeats the entries of the batches.
		for offset := pageSize; offset < len(data); offset += pageSize {
			h, err := decodeHeader(data[offset:], file.id, offset)
			if err != nil {
				return err
			} else if h == nil {
				continue
			}
			for _, e := range h.entries {
				if !seenOffsets[e.offset] && e.offset+e.Size <= len(data) && object.ComputeChecksum(data[e.offset:e.offset+e.Size]) == e.Checksum {
					seenOffsets[e.offset] = true
					file.entries = append(file.entries, e)
					end = max(end, e.offset+e.Size)
				}
			}
		}
		return nil
	})
	if err != nil || len(file.entries) == 0 {
		return err
	}
	// After a process crash the last batch can be readable without being durable.
	if err := file.Sync(); err != nil {
		return err
	}
	s.writeSummary(file, buffer.AlignUp(end))
	return nil
}
