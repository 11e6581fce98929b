// Package thumbnail keeps the newest picture of each live channel in the memory of two servers, its holders.
//
// The holders follow from the channel's ID and the membership, so a picture costs no disk write and nothing in etcd,
// and does not depend on the channel's owner. journal/thumbnails.md has the alternatives.
package thumbnail

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/platform/batch"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
)

const (
	// FormatVersion is the first format version in which all servers hold thumbnails.
	FormatVersion = 4
	// refreshInterval is the age at which a picture's successor is overdue.
	refreshInterval = media.MaxSegmentDuration
)

// ErrNotFound is wrapped by Read if the channel is not live, or no worker has delivered a picture of its broadcast.
var ErrNotFound = errors.New("channel has no thumbnail")

// Picture is the thumbnail of one source segment.
type Picture struct {
	Channel  channel.ID
	Sequence int64
	Revision int64  // The object.Key.Revision of the source.
	File     []byte // A validated JPEG file, which nobody modifies. It is empty in the zero Picture.
}

// CodeFields implements wire.Message.
func (p *Picture) CodeFields(c *wire.Codec) {
	wire.Fixed(c, &p.Channel)
	wire.Int(c, &p.Sequence)
	wire.Int(c, &p.Revision)
	wire.Bytes(c, &p.File)
}

func (p *Picture) isNewerThan(other *Picture) bool {
	return len(p.File) > 0 && (len(other.File) == 0 || p.Sequence > other.Sequence)
}

// Caller is a peer.StreamClient.
type Caller interface {
	Call(ctx context.Context, url, procedure string, request []byte) ([]byte, error)
}

// Options configure a Store.
type Options struct {
	Membership cluster.Membership
	Calls      Caller
	Format     *wire.Format
	// GetLiveState reads a mirror, which may lag.
	GetLiveState func(id channel.ID) (state channel.LiveState, isLive bool)
	// MaxBytes bounds the files that this server holds.
	MaxBytes   int
	Registerer prometheus.Registerer
}

// Store is one server's access to the cluster's thumbnails. It is safe for concurrent use.
type Store struct {
	options   Options
	heldBytes prometheus.Gauge
	reads     batch.Calls[readKey, readReply]

	mutex     sync.Mutex
	entries   map[channel.ID]entry
	byteCount int
	// failedRepair has the channel and holders of the latest repair, if that failed.
	failedRepair *entry
}

type entry struct {
	Picture
	receivedAt time.Duration
	holders    holderSet // The processes that are assumed to have the picture.
}

// NewStore returns an empty store. Call Run to maintain it.
func NewStore(options Options) *Store {
	return &Store{
		options: options, entries: map[channel.ID]entry{}, reads: batch.Calls[readKey, readReply]{MaxWait: timing.Poll},
		heldBytes: promauto.With(options.Registerer).NewGauge(prometheus.GaugeOpts{Name: "sparecast_thumbnail_bytes", Help: "Size of the thumbnails in this server's memory."}),
	}
}

// Write offers a picture to its holders, and fails unless one has it or a newer one.
func (s *Store) Write(ctx context.Context, picture Picture) error {
	if err := s.checkFormat(); err != nil {
		return err
	}
	view, _ := s.options.Membership.GetView()
	if copyCount, err := s.writeCopies(ctx, view, picture); copyCount == 0 {
		return errors.Join(errors.New("no server has stored the thumbnail"), err)
	}
	return nil
}

// Read returns the newest picture of a channel's live broadcast.
func (s *Store) Read(ctx context.Context, target channel.Channel) (Picture, error) {
	if err := s.checkFormat(); err != nil {
		return Picture{}, fmt.Errorf("%w: %w", ErrNotFound, err)
	}
	state, isLive := s.options.GetLiveState(target.ID)
	if !isLive {
		return Picture{}, fmt.Errorf("%w: it is offline", ErrNotFound)
	}
	view, _ := s.options.Membership.GetView()
	newest, err := s.readNewest(ctx, view, target.ID)
	switch {
	case len(newest.File) > 0 && newest.Sequence >= state.FirstSequence && newest.Revision >= target.BanEndRevision:
		return newest, nil
	case err != nil:
		return Picture{}, fmt.Errorf("read the thumbnail: %w", err)
	}
	return Picture{}, fmt.Errorf("%w: no worker has delivered one", ErrNotFound)
}

func (s *Store) checkFormat() error {
	if version := s.options.Format.GetVersion(); version < FormatVersion {
		return fmt.Errorf("thumbnails need format version %d, and the cluster has %d; upgrade all servers", FormatVersion, version)
	}
	return nil
}

// putLocal keeps picture unless this server has one that is as new.
func (s *Store) putLocal(picture Picture) error {
	view, _ := s.options.Membership.GetView()
	holders := identifyHolders(findHolders(view, picture.Channel))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	previous := s.entries[picture.Channel]
	if !picture.isNewerThan(&previous.Picture) {
		return nil
	}
	growth := len(picture.File) - len(previous.File)
	if s.byteCount+growth > s.options.MaxBytes {
		return fmt.Errorf("thumbnails hold %d of at most %d bytes", s.byteCount, s.options.MaxBytes)
	}
	s.entries[picture.Channel] = entry{Picture: picture, receivedAt: monotonic.Now(), holders: holders}
	s.addBytes(growth)
	return nil
}

// addBytes needs the mutex.
func (s *Store) addBytes(count int) {
	s.byteCount += count
	s.heldBytes.Set(float64(s.byteCount))
}

func (s *Store) getLocal(id channel.ID) readReply {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	held, exists := s.entries[id]
	return readReply{Picture: held.Picture, isFresh: exists && monotonic.Now()-held.receivedAt < refreshInterval}
}
