package archive

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/pocket-arena/sparecast/internal/archive/catalog"
	"github.com/pocket-arena/sparecast/internal/archive/recording"
	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/delivery/hls"
	"github.com/pocket-arena/sparecast/internal/delivery/origin"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
	"github.com/pocket-arena/sparecast/internal/shard"
)

const (
	segmentType = "video/mp2t"
	// renderingBytesPerEntry covers an entry in its page, its copy in a recording.Playlist, and its text.
	renderingBytesPerEntry = 256
)

func formatURL(item *catalog.Item, fileName string) string {
	return hls.FormatRecordingURL(item.ChannelName, item.ID.String(), fileName)
}

// OpenFile implements origin.Archive.
func (s *Service) OpenFile(ctx context.Context, target channel.Channel, path string, omitsAudio bool) (origin.ArchivedFile, error) {
	file, err := s.openViewerFile(ctx, &target, path, omitsAudio)
	return file, convertViewerError(err)
}

func (s *Service) openViewerFile(ctx context.Context, target *channel.Channel, path string, omitsAudio bool) (file origin.ArchivedFile, err error) {
	if path == hls.RewindFileName {
		return s.openRewindPlaylist(ctx, target, omitsAudio)
	}
	idText, path, _ := strings.Cut(strings.TrimPrefix(path, hls.RecordingPrefix), "/")
	item, err := s.findViewerItem(ctx, target, idText)
	if err != nil {
		return file, err
	}
	id := item.ID
	directory, name, _ := strings.Cut(path, "/")
	window, view, isPlaylist := hls.ParseFileName(name)
	switch {
	case path == mp4FileName && item.HasMP4:
		return s.openMP4File(ctx, item)
	case directory == hls.SegmentDirectory:
		return s.openSegment(ctx, item, name)
	case path != hls.MultivariantFileName && (!isPlaylist || window != 0 || view > timeline.ViewFilled):
		return file, fmt.Errorf("%w: %s has no file %.80q", ErrNotFound, id, path)
	}
	x, err := s.waitForListedIndex(ctx, item)
	if err != nil {
		return file, err
	}
	file.Generator = s.newPlaylistGenerator(x, fmt.Sprint(path, " ", omitsAudio), func(playlist *recording.Playlist) ([]byte, error) {
		switch {
		case path == hls.MultivariantFileName:
			return playlist.RenderMultivariant("", omitsAudio), nil
		case !playlist.HasTrack(directory):
			return nil, convertViewerError(fmt.Errorf("%w: %s has no rendition %.40q", ErrNotFound, id, directory))
		}
		return playlist.RenderMedia(directory, view), nil
	})
	return file, nil
}

// newPlaylistGenerator takes a fileName that identifies render.
func (s *Service) newPlaylistGenerator(x *index, fileName string, render func(*recording.Playlist) ([]byte, error)) *origin.Generator {
	return &origin.Generator{
		Key: x.formatListingKey() + fileName, Size: int(x.GetNextSequence()-x.FirstSequence) * renderingBytesPerEntry,
		Generate: func(ctx context.Context, waitForCore func() error) ([]byte, error) {
			pages, err := s.readPages(ctx, x)
			if err == nil {
				err = waitForCore()
			}
			if err != nil {
				return nil, convertViewerError(err)
			}
			return render(x.buildPlaylist(pages))
		},
	}
}

// waitForListedIndex returns the part that playlists list. It waits for a new recording's first entry, because players give up on an empty playlist.
func (s *Service) waitForListedIndex(ctx context.Context, item *catalog.Item) (*index, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*timeline.MaxResultTimeout)
	defer cancel()
	for {
		x, err := s.readIndex(ctx, item)
		if err != nil {
			return nil, err
		}
		if x.item.State != catalog.StateReady { // The catalog's pages are final, although it has no EndSequence.
			x.Recording = x.SelectListed()
		}
		if x.GetNextSequence() > x.FirstSequence {
			return x, nil
		} else if !monotonic.Sleep(ctx, pollInterval) {
			return nil, fmt.Errorf("recording %s has no stored segment yet", item.ID)
		}
	}
}

func (s *Service) openRewindPlaylist(ctx context.Context, target *channel.Channel, omitsAudio bool) (file origin.ArchivedFile, err error) {
	errNotRecorded := fmt.Errorf("no recording is in progress: the channel is not recorded, or the %w", shard.ErrOffline)
	if !target.Record {
		return file, errNotRecorded
	}
	reply, err := s.options.Owners.ReadRecordings(ctx, recording.Query{Channel: target.ID})
	if err != nil {
		return file, err
	}
	state := &reply.Recording
	if _, err = s.findViewerItem(ctx, target, state.ID.String()); errors.Is(err, ErrNotFound) {
		return file, errNotRecorded
	} else if err != nil {
		return file, err
	}
	playlist := recording.Playlist{Date: state.Date, Variants: state.Variants}
	return origin.ArchivedFile{Playlist: playlist.RenderMultivariant(hls.RecordingPrefix+state.ID.String()+"/", omitsAudio)}, nil
}

func (s *Service) openSegment(ctx context.Context, item *catalog.Item, name string) (file origin.ArchivedFile, err error) {
	x, err := s.readIndex(ctx, item)
	if err != nil {
		return file, err
	}
	storedName, isAudio := strings.CutPrefix(name, hls.AudioPrefix)
	sequence, trackName, isValid := recording.ParseFileName(storedName)
	entry, err := s.findEntry(ctx, x, sequence)
	if err != nil {
		return file, err
	}
	if !isValid || entry == nil || entry.FindTrack(trackName) < 0 || !entry.Tracks[entry.FindTrack(trackName)].HasFile() || isAudio && trackName != media.SourceName {
		return file, fmt.Errorf("%w: %s has no segment %.80q", ErrNotFound, item.ID, name)
	}
	key := formatFileKey(item, sequence, trackName)
	if isAudio {
		tag := hls.AudioPrefix + formatTag(key)
		generator := &origin.Generator{Key: tag, Size: 2 * entry.SourceSize, Generate: func(ctx context.Context, waitForCore func() error) ([]byte, error) {
			audio, err := s.extractAudio(ctx, x, sequence, waitForCore)
			return audio, convertViewerError(err)
		}}
		return origin.ArchivedFile{Generator: generator, ContentType: segmentType, Tag: tag}, nil
	} else if liveName := x.findLiveName(sequence, trackName); liveName != "" {
		return origin.ArchivedFile{LiveName: liveName, Tag: formatTag(key), OpenExpired: func() (origin.ArchivedFile, error) {
			return s.openStoredFile(ctx, key, segmentType)
		}}, nil
	}
	return s.openStoredFile(ctx, key, segmentType)
}

func (s *Service) extractAudio(ctx context.Context, x *index, sequence int64, waitForCore func() error) ([]byte, error) {
	content, err := s.readMedia(ctx, x, sequence, media.SourceName)
	if err != nil {
		return nil, err
	}
	defer content.Release()
	if err := waitForCore(); err != nil {
		return nil, err
	}
	audio, err := mpegts.ExtractAudio(content.Bytes())
	if err != nil {
		return nil, fmt.Errorf("%w: audio of the segment: %w", ErrNotFound, err)
	}
	return audio, nil
}

func formatTag(key string) string { return strings.ReplaceAll(key, "/", "-") }

func (s *Service) openStoredFile(ctx context.Context, key, contentType string) (origin.ArchivedFile, error) {
	file, err := s.storage.openFile(ctx, key)
	if err != nil {
		return origin.ArchivedFile{}, err
	}
	return origin.ArchivedFile{Content: file, Size: file.size, ContentType: contentType, Tag: formatTag(key)}, nil
}
