package archive

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/pocket-arena/sparecast/internal/delivery/origin"
	"github.com/pocket-arena/sparecast/internal/media"
)

// ErrTooManyExports refuses an export until another one has ended.
var ErrTooManyExports = errors.New("too many exports")

// reserveExportMemory counts size bytes until ctx ends. Any size fits while no other export runs.
func (s *Service) reserveExportMemory(ctx context.Context, size int64) error {
	size = min(size, s.options.MaxExportBytes)
	if !s.exportBytes.TryAcquire(size) {
		return fmt.Errorf("%w: this server is sending its limit of %d bytes; retry", ErrTooManyExports, s.options.MaxExportBytes)
	}
	context.AfterFunc(ctx, func() { s.exportBytes.Release(size) })
	return nil
}

// OpenMP4 returns the MP4 file of a clip or of evidence. ctx must end with the export.
func (s *Service) OpenMP4(ctx context.Context, id string) (origin.ArchivedFile, error) {
	item, err := s.findAdminItem(ctx, id)
	if err == nil && !item.HasMP4 {
		err = fmt.Errorf("%w: %s has no MP4 file; export source.ts instead", ErrNotFound, item.ID)
	}
	if err == nil {
		err = s.reserveExportMemory(ctx, origin.DownloadBytes)
	}
	if err != nil {
		return origin.ArchivedFile{}, err
	}
	return s.openMP4File(ctx, item)
}

// OpenSource returns the size of an item's source segments, and a function that writes them in order. ctx must end with the export.
func (s *Service) OpenSource(ctx context.Context, id string) (size int64, writeTo func(io.Writer) error, err error) {
	item, err := s.findAdminItem(ctx, id)
	if err != nil {
		return 0, nil, err
	}
	x, err := s.readIndex(ctx, item)
	if err != nil {
		return 0, nil, err
	}
	playlist, err := s.readPlaylist(ctx, x)
	if err != nil {
		return 0, nil, err
	}
	largestSize := 0
	for _, entry := range playlist.Entries {
		if !entry.IsLost() {
			size, largestSize = size+int64(entry.SourceSize), max(largestSize, entry.SourceSize)
		}
	}
	if err := s.reserveExportMemory(ctx, int64(origin.DownloadBytes+largestSize+len(playlist.Entries)*renderingBytesPerEntry)); err != nil {
		return 0, nil, err
	}
	return size, func(output io.Writer) error {
		for position, entry := range playlist.Entries {
			if entry.IsLost() {
				continue
			}
			content, err := s.readMedia(ctx, x, x.FirstSequence+int64(position), media.SourceName)
			if err != nil {
				return err
			}
			_, err = output.Write(content.Bytes())
			if content.Release(); err != nil {
				return err
			}
		}
		return nil
	}, nil
}
