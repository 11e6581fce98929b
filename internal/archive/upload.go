package archive

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/pocket-arena/sparecast/internal/archive/recording"
	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/storage/object"
)

// maxUploadDelay is how long an upload leaves a saturated server to the live channels. After that, they shed renditions for it.
const maxUploadDelay = 3 * timing.Session / 2

var errStorageFull = errors.New("the archive fails, and the spool is full")

// upload is the storing of one segment's files.
type upload struct {
	isDone atomic.Bool // The other fields are valid once it is set.
	entry  recording.Entry
	doneAt time.Duration
}

func (u *upload) finish(entry recording.Entry) {
	u.entry, u.doneAt = entry, monotonic.Now()
	u.isDone.Store(true)
}

// uploadSegment stores the files of a segment, the source first. It gives up on one only when that has expired.
func (r *recorder) uploadSegment(segment *recording.Segment, u *upload) {
	entry := segment.Entry
	var remaining []int // Indexes of tracks.
	for index, track := range segment.Tracks {
		if track.HasFile() && (segment.Sequence >= r.inheritedSequence || !r.isStored(formatFileKey(&r.item, segment.Sequence, track.Name))) {
			remaining = append(remaining, index)
		}
	}
	for deadline := monotonic.Now() + maxUploadDelay; r.options.IsSaturated() && monotonic.Now() < deadline; {
		if !monotonic.Sleep(r.ctx, pollInterval) {
			return
		}
	}
	for len(remaining) > 0 {
		var err error
		if remaining, err = r.uploadFiles(segment, &entry, remaining); err != nil {
			r.options.Logger.Debug("storing a segment failed; retrying", "recording", r.item.ID.String(), "sequence", segment.Sequence, "error", err)
			if !monotonic.Sleep(r.ctx, retryDelay) {
				return
			}
		}
	}
	u.finish(entry)
}

// isStored trusts only the bucket. A file in the spool may have a single copy, if its writer failed.
func (r *recorder) isStored(key string) bool { return !r.storage.mayLack(r.ctx, key) }

// uploadFiles returns the tracks that remain after an error. It removes the expired ones from entry.
func (r *recorder) uploadFiles(segment *recording.Segment, entry *recording.Entry, tracks []int) ([]int, error) {
	queuedAt, weight := monotonic.Now(), min(int64(segment.SourceSize), r.options.MaxUploadBytes)
	if err := r.uploadBytes.Acquire(r.ctx, weight); err != nil {
		return tracks, err
	}
	defer r.uploadBytes.Release(weight)
	if r.storage.isFull() && !r.options.IsExpired(object.Key{Channel: r.item.Channel, Revision: segment.Revision}) {
		return tracks, errStorageFull
	}
	for ; len(tracks) > 0; tracks = tracks[1:] {
		mode, name := putMode{isLate: monotonic.Now()-queuedAt > timing.Session}, segment.Tracks[tracks[0]].Name
		key := formatFileKey(&r.item, segment.Sequence, name)
		isFound, err := r.copyLiveFile(r.ctx, r.item.Channel, segment.LiveNames[tracks[0]], key, mode)
		if err != nil {
			return tracks, err
		} else if isFound || r.options.Spool.Check(r.ctx, key) == nil || r.isStored(key) { // Repair adds the second copy.
			continue
		}
		r.metrics.lostFiles.Inc()
		r.options.Logger.Error("a segment expired before it was archived; the recording has a gap", "channel", r.item.ChannelName, "key", key)
		if entry.RemoveFile(name); entry.IsLost() {
			break
		}
	}
	return nil, nil
}

func (s *Service) copyLiveFile(ctx context.Context, id channel.ID, liveName, key string, mode putMode) (isFound bool, err error) {
	content, isFound, err := s.options.Live.ReadSegment(ctx, id, liveName)
	if err != nil || !isFound {
		return false, err
	}
	defer content.Release()
	if err := s.storage.putFile(ctx, key, content.Bytes(), mode); err != nil {
		return true, fmt.Errorf("store %s: %w", key, err)
	}
	return true, nil
}
