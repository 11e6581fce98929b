package spool

import (
	"context"
	"errors"
	"io"

	"github.com/pocket-arena/sparecast/internal/platform/buffer"
	"github.com/pocket-arena/sparecast/internal/storage/vfs"
)

// streamChunkSize is the memory that one download holds.
const streamChunkSize = 128 << 10

// streamFile verifies a file, and passes use a reader that reads it again in chunks. So a slow viewer holds no part of readMemory.
func (d *disk) streamFile(ctx context.Context, key string, use func(content *io.SectionReader)) error {
	state, exists := d.findFile(key)
	if !exists {
		return ErrNotFound
	}
	var contentSize int
	if err := d.readFile(ctx, key, func(content []byte) error {
		contentSize = len(content)
		return nil
	}); err != nil {
		return err
	}
	memory, err := buffer.MapMemory(streamChunkSize)
	if err != nil {
		return err
	}
	defer buffer.UnmapMemory(memory)
	return d.useFile(formatFileName(key, state.class), func(file vfs.File) error {
		if size, err := file.GetSize(); err != nil {
			return err
		} else if size == 0 { // It was just removed, and opening has created it again.
			return errors.Join(ErrNotFound, d.directory.Remove(formatFileName(key, state.class)))
		}
		use(io.NewSectionReader(&chunkReader{file: file, fileSize: computeFileSize(int64(contentSize)), chunk: memory[:0]}, 0, int64(contentSize)))
		return nil
	})
}

// chunkReader makes only aligned reads. It is not safe for concurrent use.
type chunkReader struct {
	file                  vfs.File
	fileSize, chunkOffset int64
	chunk                 []byte // Empty until it is read.
}

// ReadAt requires a range inside the file.
func (r *chunkReader) ReadAt(output []byte, offset int64) (count int, _ error) {
	for count < len(output) {
		position := offset + int64(count)
		if start := position - position%streamChunkSize; start != r.chunkOffset || len(r.chunk) == 0 {
			r.chunk, r.chunkOffset = r.chunk[:min(streamChunkSize, r.fileSize-start)], start
			if _, err := r.file.ReadAt(r.chunk, start); err != nil {
				r.chunk = r.chunk[:0]
				return count, err
			}
		}
		count += copy(output[count:], r.chunk[position-r.chunkOffset:])
	}
	return count, nil
}
