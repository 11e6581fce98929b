package archive

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pocket-arena/sparecast/internal/archive/catalog"
	"github.com/pocket-arena/sparecast/internal/archive/recording"
	"github.com/pocket-arena/sparecast/internal/archive/spool"
	"github.com/pocket-arena/sparecast/internal/platform/buffer"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
	"github.com/pocket-arena/sparecast/internal/storage/object"
)

const (
	mp4FileName = "clip.mp4"
	// maxParallelFiles bounds the reads and writes of one request.
	maxParallelFiles = 16
)

func formatFileKey(item *catalog.Item, sequence int64, trackName string) string {
	return string(recording.AppendFileName([]byte(item.GetDirectory()+"/"), sequence, trackName))
}

func formatPageKey(item *catalog.Item, checksum uint64) string {
	return fmt.Sprintf("%s/%016x.index", item.GetDirectory(), checksum)
}

func (s *Service) putPage(ctx context.Context, item *catalog.Item, page *recording.Page) (recording.PageRef, error) {
	data := wire.Append(nil, recording.MinVersion, page)
	checksum := object.ComputeChecksum(data)
	return page.BuildRef(checksum), s.storage.putFile(ctx, formatPageKey(item, checksum), data, selectPutMode(item, spool.ClassIndex))
}

func (s *Service) readPage(ctx context.Context, item *catalog.Item, ref recording.PageRef) (*recording.Page, error) {
	if ref.Checksum == 0 {
		return &recording.Page{Entries: slices.Repeat([]recording.Entry{{Duration: ref.Duration / time.Duration(ref.Count)}}, ref.Count)}, nil
	}
	page, isCached := s.pages.Get(ref.Checksum)
	key := formatPageKey(item, ref.Checksum)
	if !isCached {
		data, err := s.storage.readFile(ctx, key)
		if err != nil {
			return nil, err
		}
		if page = new(recording.Page); object.ComputeChecksum(data) != ref.Checksum || wire.Decode(data, wire.LatestVersion, page) != nil {
			return nil, fmt.Errorf("file %s of the archive is corrupt", key)
		}
		s.pages.Add(ref.Checksum, page)
	}
	if len(page.Entries) != ref.Count {
		return nil, fmt.Errorf("file %s of the archive has %d entries, expected %d", key, len(page.Entries), ref.Count)
	}
	return page, nil
}

// index says what an item consists of at one instant.
type index struct {
	item *catalog.Item
	recording.Recording
}

func (x *index) isEnded() bool { return x.item.State == catalog.StateReady || x.IsComplete() }

// readIndex returns a state that is no older than the call. That of an unfinished recording comes from the channel's owner.
func (s *Service) readIndex(ctx context.Context, item *catalog.Item) (*index, error) {
	if item.State == catalog.StateWriting {
		reply, err := s.options.Owners.ReadRecordings(ctx, recording.Query{Channel: item.Channel, Recording: item.ID})
		if err != nil || reply.Recording.ID != 0 {
			return &index{item, reply.Recording}, err
		}
		// The log drops a recording only once it is ready, or with its channel.
		if item, err = s.findItem(ctx, item.ID); err != nil {
			return nil, err
		} else if item.State != catalog.StateReady {
			return nil, fmt.Errorf("%w: recording %s was never completed", ErrNotFound, item.ID)
		}
	}
	return &index{item, recording.Recording{ID: item.ID, Date: item.Date, FirstSequence: item.FirstSequence, Pages: item.Pages}}, nil
}

// findItem returns a listed item, linearizably.
func (s *Service) findItem(ctx context.Context, id recording.ID) (*catalog.Item, error) {
	if err := s.catalog.Confirm(ctx); err != nil {
		return nil, err
	}
	if item := s.catalog.FindItem(id); item != nil && item.IsListed() {
		return item, nil
	}
	return nil, newMissingItemError(id)
}

func newMissingItemError(id recording.ID) error {
	return fmt.Errorf("%w: recording or clip %s does not exist, or was deleted", ErrNotFound, id)
}

func (s *Service) readPlaylist(ctx context.Context, x *index) (*recording.Playlist, error) {
	pages, err := s.readPages(ctx, x)
	if err != nil {
		return nil, err
	}
	return x.buildPlaylist(pages), nil
}

func (s *Service) readPages(ctx context.Context, x *index) ([]*recording.Page, error) {
	pages := make([]*recording.Page, len(x.Pages))
	var group errgroup.Group
	group.SetLimit(maxParallelFiles)
	for position, ref := range x.Pages {
		group.Go(func() (err error) {
			pages[position], err = s.readPage(ctx, x.item, ref)
			return err
		})
	}
	err := group.Wait()
	return pages, err
}

// formatListingKey returns equal strings only for indexes from which buildPlaylist makes equal playlists.
func (x *index) formatListingKey() string {
	listing := recording.Recording{FirstSequence: x.FirstSequence, Date: x.Date, Variants: x.Variants, Pages: x.Pages, Pending: x.Pending}
	return fmt.Sprintf("%s %x %t ", x.item.ID, object.ComputeChecksum(wire.Append(nil, wire.LatestVersion, &listing)), x.isEnded())
}

// buildPlaylist takes the result of readPages.
func (x *index) buildPlaylist(pages []*recording.Page) *recording.Playlist {
	playlist := &recording.Playlist{
		FirstSequence: x.FirstSequence, Date: x.Date, Variants: x.Variants, IsEnded: x.isEnded(),
		Entries: make([]recording.Entry, 0, x.GetNextSequence()-x.FirstSequence),
	}
	for _, page := range pages {
		if playlist.Entries = append(playlist.Entries, page.Entries...); x.Variants == nil && page.Variants != nil {
			playlist.Variants = page.Variants
		}
	}
	for _, segment := range x.Pending {
		playlist.Entries = append(playlist.Entries, segment.Entry)
	}
	return playlist
}

// findEntry returns nil for a sequence number outside the item.
func (s *Service) findEntry(ctx context.Context, x *index, sequence int64) (*recording.Entry, error) {
	position := sequence - x.FirstSequence
	if position < 0 {
		return nil, nil
	}
	for _, ref := range x.Pages {
		if position < int64(ref.Count) {
			page, err := s.readPage(ctx, x.item, ref)
			if err != nil {
				return nil, err
			}
			return &page.Entries[position], nil
		}
		position -= int64(ref.Count)
	}
	if position < int64(len(x.Pending)) {
		return &x.Pending[position].Entry, nil
	}
	return nil, nil
}

// findLiveName returns the name of a file in the live store, or "" if a page has its segment.
func (x *index) findLiveName(sequence int64, trackName string) string {
	if position := sequence - x.GetPendingSequence(); position >= 0 && position < int64(len(x.Pending)) {
		if track := x.Pending[position].FindTrack(trackName); track >= 0 {
			return x.Pending[position].LiveNames[track]
		}
	}
	return ""
}

// readMedia returns a track's file from the live store or from the archive. The caller releases it.
func (s *Service) readMedia(ctx context.Context, x *index, sequence int64, trackName string) (*buffer.Buffer, error) {
	if name := x.findLiveName(sequence, trackName); name != "" {
		if content, isFound, err := s.options.Live.ReadSegment(ctx, x.item.Channel, name); isFound || err != nil {
			return content, err
		} else if x.item.ID == 0 { // The segment is in no recording.
			return nil, fmt.Errorf("%w: segment %d has expired", ErrNotFound, sequence)
		}
	}
	data, err := s.storage.readFile(ctx, formatFileKey(x.item, sequence, trackName))
	return buffer.Wrap(data), err
}
