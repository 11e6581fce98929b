package spool

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/pocket-arena/sparecast/internal/platform/buffer"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/storage/vfs"
)

const (
	// streamChunkSize is the memory that one read holds, whatever the file's size.
	streamChunkSize = 128 << 10
	// A file is verified before each read. Above largeFileSize, one verification serves the reads of largeFileValidity.
	largeFileSize     = 16 << 20
	largeFileValidity = timing.Housekeeping
)

var errCorrupt = fmt.Errorf("%w: its copy is corrupt", ErrNotFound)

// streamFile passes use a reader of a verified copy, which use must not retain. A read of the whole content verifies it again.
func (d *disk) streamFile(ctx context.Context, key string, use func(content *io.SectionReader, checksum uint64) error) error {
	file, err := d.findFile(key)
	if err != nil {
		return err
	}
	d.mutex.Lock()
	isVerified := file.size > largeFileSize && time.Since(file.verifiedAt) < largeFileValidity
	d.mutex.Unlock()
	if !isVerified {
		if err := d.verifyFile(ctx, file); err != nil {
			return err
		}
	}
	return d.readFile(file, use)
}

// verifyFile reads a whole copy, and records whether it is damaged. That continues after ctx has ended, so a retry finds it done.
func (d *disk) verifyFile(ctx context.Context, file *localFile) error {
	result := d.verifications.DoChan(fmt.Sprintf("%p", file), func() (any, error) {
		return nil, d.readFile(file, func(content *io.SectionReader, _ uint64) error {
			if _, err := io.Copy(io.Discard, content); err != nil {
				return err
			}
			d.mutex.Lock()
			defer d.mutex.Unlock()
			file.damage, file.verifiedAt = nil, time.Now()
			return nil
		})
	})
	select {
	case outcome := <-result:
		return outcome.Err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// recordDamage returns err, or ErrNotFound if the read has failed because the copy was removed.
func (d *disk) recordDamage(file *localFile, err error) error {
	d.mutex.Lock()
	isRemoved, previous := d.files[file.key] != file, file.damage
	file.damage = err
	d.mutex.Unlock()
	if isRemoved {
		return ErrNotFound
	} else if previous == nil {
		d.hasHadDamage.Store(true)
		d.reportDamage(file.key, err)
	}
	if errors.Is(err, errCorrupt) && !errors.Is(previous, errCorrupt) {
		d.corruptionCount.Add(1)
	}
	return err
}

func (d *disk) openFile(file *localFile) (vfs.File, error) {
	d.namesMutex.RLock()
	defer d.namesMutex.RUnlock()
	if d.files[file.key] != file {
		return nil, ErrNotFound
	}
	return d.directory.OpenFile(file.formatName())
}

// readFile passes use the content, as a verifyingReader, and the checksum in its trailer.
func (d *disk) readFile(file *localFile, use func(content *io.SectionReader, checksum uint64) error) error {
	if file.size == 0 || file.size%buffer.Alignment != 0 {
		return d.recordDamage(file, errCorrupt)
	}
	memory, err := buffer.MapMemory(streamChunkSize)
	if err != nil {
		return err
	}
	defer buffer.UnmapMemory(memory)
	handle, err := d.openFile(file)
	if err != nil {
		return d.recordDamage(file, err)
	}
	defer handle.Close()
	reader, trailer := &chunkReader{disk: d, file: file, handle: handle, chunk: memory[:0]}, make([]byte, trailerSize)
	if _, err := reader.ReadAt(trailer, file.size-trailerSize); err != nil {
		return err
	}
	contentSize, checksum := binary.LittleEndian.Uint64(trailer), binary.LittleEndian.Uint64(trailer[trailerSize/2:])
	if contentSize > uint64(file.size-trailerSize) || contentSize == 0 && checksum != xxh3.Hash(nil) {
		return d.recordDamage(file, errCorrupt)
	}
	content := &verifyingReader{source: reader, size: int64(contentSize), checksum: checksum, hasher: xxh3.New()}
	return use(io.NewSectionReader(content, 0, content.size), checksum)
}

// verifyingReader fails the last of consecutive reads from offset 0 to size if their bytes do not have checksum. So no
// upload of a corrupt copy completes, whenever it was last verified. It is not safe for concurrent use.
type verifyingReader struct {
	source           *chunkReader
	size, hashedSize int64
	checksum         uint64
	hasher           *xxh3.Hasher
}

// ReadAt requires a range inside the content.
func (r *verifyingReader) ReadAt(output []byte, offset int64) (int, error) {
	if offset == 0 {
		r.hasher.Reset()
		r.hashedSize = 0
	}
	count, err := r.source.ReadAt(output, offset)
	if err != nil || offset != r.hashedSize {
		return count, err
	}
	_, _ = r.hasher.Write(output) // It never fails.
	if offset+int64(count) == r.size && r.hasher.Sum64() != r.checksum {
		return 0, r.source.disk.recordDamage(r.source.file, errCorrupt) // hashedSize stays, so a repeated read fails too.
	}
	r.hashedSize += int64(count)
	return count, nil
}

// chunkReader makes only aligned reads. It is not safe for concurrent use.
type chunkReader struct {
	disk        *disk
	file        *localFile
	handle      vfs.File
	chunkOffset int64
	chunk       []byte // Empty until it is read.
}

// ReadAt requires a range inside the file.
func (r *chunkReader) ReadAt(output []byte, offset int64) (count int, _ error) {
	for count < len(output) {
		position := offset + int64(count)
		if start := position - position%streamChunkSize; start != r.chunkOffset || len(r.chunk) == 0 {
			r.chunk, r.chunkOffset = r.chunk[:min(streamChunkSize, r.file.size-start)], start
			if _, err := r.handle.ReadAt(r.chunk, start); err != nil {
				if r.chunk = r.chunk[:0]; errors.Is(err, io.EOF) {
					err = errCorrupt
				}
				return count, r.disk.recordDamage(r.file, err)
			}
		}
		count += copy(output[count:], r.chunk[position-r.chunkOffset:])
	}
	return count, nil
}
