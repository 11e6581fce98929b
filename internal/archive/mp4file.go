package archive

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/pocket-arena/sparecast/internal/archive/catalog"
	"github.com/pocket-arena/sparecast/internal/delivery/origin"
)

const (
	mp4Type = "video/mp4"
	// mp4ChunkSize is that of each stored piece of a large MP4 file, except the last. It is part of the archive's format.
	mp4ChunkSize = 16 << 20
)

func formatMP4Key(item *catalog.Item) string {
	if item.MP4Tag == 0 {
		return item.GetDirectory() + "/" + mp4FileName
	}
	return fmt.Sprintf("%s/%016x.mp4", item.GetDirectory(), item.MP4Tag)
}

func formatMP4ChunkKey(item *catalog.Item, index int64) string {
	return fmt.Sprintf("%s.%03d", formatMP4Key(item), index)
}

func (s *Service) openMP4File(ctx context.Context, item *catalog.Item) (origin.ArchivedFile, error) {
	if item.MP4ChunkedSize == 0 {
		return s.openStoredFile(ctx, formatMP4Key(item), mp4Type)
	}
	file := &chunkedFile{size: item.MP4ChunkedSize, openChunk: func(index int64) (*verifiedFile, error) {
		return s.storage.openFile(ctx, formatMP4ChunkKey(item, index))
	}}
	var err error
	if file.chunk, err = file.openChunk(0); err != nil {
		return origin.ArchivedFile{}, err
	}
	return origin.ArchivedFile{Content: file, Size: file.size, ContentType: mp4Type, Tag: formatTag(formatMP4Key(item))}, nil
}

// chunkWriter passes its input to putChunk in pieces of mp4ChunkSize.
type chunkWriter struct {
	putChunk func(index int64, data []byte) error
	chunk    []byte
	size     int64 // Of the stored chunks.
}

func (w *chunkWriter) Write(data []byte) (int, error) {
	for rest := data; len(rest) > 0; {
		if len(w.chunk) == mp4ChunkSize {
			if err := w.flushChunk(); err != nil {
				return len(data) - len(rest), err
			}
		}
		count := min(len(rest), mp4ChunkSize-len(w.chunk))
		w.chunk, rest = append(w.chunk, rest[:count]...), rest[count:]
	}
	return len(data), nil
}

func (w *chunkWriter) flushChunk() error {
	err := w.putChunk(w.size/mp4ChunkSize, w.chunk)
	w.chunk, w.size = w.chunk[:0], w.size+int64(len(w.chunk))
	return err
}

// chunkedFile reads what a chunkWriter has stored.
type chunkedFile struct {
	openChunk                func(index int64) (*verifiedFile, error)
	chunk                    *verifiedFile
	chunkIndex, size, offset int64
}

func (f *chunkedFile) Read(buffer []byte) (int, error) {
	if f.offset >= f.size {
		return 0, io.EOF
	}
	if index := f.offset / mp4ChunkSize; index != f.chunkIndex {
		chunk, err := f.openChunk(index)
		if err != nil {
			return 0, err
		}
		_ = f.chunk.Close() // Its rest is of no use.
		f.chunk, f.chunkIndex = chunk, index
	}
	if _, err := f.chunk.Seek(f.offset%mp4ChunkSize, io.SeekStart); err != nil {
		return 0, err
	}
	count, err := f.chunk.Read(buffer)
	f.offset += int64(count)
	return count, err
}

func (f *chunkedFile) Seek(offset int64, whence int) (int64, error) {
	offset += [...]int64{io.SeekStart: 0, io.SeekCurrent: f.offset, io.SeekEnd: f.size}[whence]
	if offset < 0 {
		return 0, errors.New("offset is negative")
	}
	f.offset = offset
	return offset, nil
}

func (f *chunkedFile) Close() error { return f.chunk.Close() }
