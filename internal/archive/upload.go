package archive

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/pocket-arena/sparecast/internal/archive/catalog"
	"github.com/pocket-arena/sparecast/internal/archive/recording"
	"github.com/pocket-arena/sparecast/internal/archive/spool"
	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/storage/object"
)

// maxUploadDelay is how long an upload leaves a saturated server to the live channels. After that, they shed renditions for it.
const maxUploadDelay = 3 * timing.Session / 2

var errStorageFull = errors.New("the archive fails, and the spool is full")

// upload is the storing of one segment's files. While isQueued is set, only its attempt uses the other fields.
type upload struct {
	recorder *recorder
	segment  recording.Segment
	seenAt   time.Duration

	isQueued, isDone atomic.Bool
	entry            recording.Entry // Lacks the files that have expired.
	remaining        []int           // Indexes of tracks. It is nil before the first attempt.
	queuedAt         time.Duration
	retryAt, doneAt  time.Duration
}

func (u *upload) finish() {
	u.doneAt = monotonic.Now()
	u.isDone.Store(true)
}

// queueUploads gives each pending segment an upload, and queues those whose next attempt is due.
func (r *recorder) queueUploads(state *recording.Recording) {
	for next := state.GetPendingSequence(); r.pendingSequence < next; r.pendingSequence++ {
		if u := r.uploads[r.pendingSequence]; u == nil || !u.isDone.Load() {
			r.reportLoss(formatFileKey(&r.item, r.pendingSequence, media.SourceName)) // The log has dropped it at its limit.
		}
		delete(r.uploads, r.pendingSequence)
	}
	now, isFull := monotonic.Now(), r.storage.isFull()
	var due []*upload
	for _, segment := range state.Pending {
		u := r.uploads[segment.Sequence]
		if u == nil {
			u = &upload{recorder: r, segment: segment, seenAt: now, entry: segment.Entry}
			if r.uploads[segment.Sequence] = u; segment.Sequence < state.StoredSequence {
				u.finish()
			}
		}
		switch {
		case u.isQueued.Load() || u.isDone.Load() || now < u.retryAt:
		case !state.IsEvidence && now < u.seenAt+maxUploadDelay && r.options.IsSaturated():
		case !state.IsEvidence && isFull && !r.isExpired(&segment):
		default:
			u.queuedAt, due = now, append(due, u)
			u.isQueued.Store(true)
		}
	}
	r.queue.addUploads(due)
}

func (r *recorder) isExpired(segment *recording.Segment) bool {
	return r.options.IsExpired(object.Key{Channel: r.item.Channel, Revision: segment.Revision})
}

func (r *recorder) reportLoss(key string) {
	r.metrics.lostFiles.Inc()
	r.options.Logger.Error("a segment expired before it was archived; the recording has a gap", "channel", r.item.ChannelName, "key", key)
}

// attemptUpload stores the files of a segment, the source first. It gives up on one only when that has expired.
func (r *recorder) attemptUpload(u *upload) {
	defer u.isQueued.Store(false)
	if err := r.uploadFiles(u); err != nil {
		r.options.Logger.Debug("storing a segment failed; retrying", "recording", r.item.ID.String(), "sequence", u.segment.Sequence, "error", err)
		if u.retryAt = monotonic.Now() + retryDelay; errors.Is(err, spool.ErrFull) {
			u.retryAt = monotonic.Now() + fullSpoolDelay
		}
	} else {
		u.finish()
	}
}

// isStored trusts only the bucket. A file in the spool may have a single copy, if its writer failed.
func (r *recorder) isStored(key string) bool { return !r.storage.mayLack(r.ctx, key) }

// uploadFiles leaves in u.remaining the tracks that an error has prevented. It removes the expired ones from u.entry.
func (r *recorder) uploadFiles(u *upload) error {
	segment, isEvidence := &u.segment, r.item.Kind == catalog.KindEvidence
	if err := r.ctx.Err(); err != nil {
		return err
	} else if !isEvidence && r.storage.isFull() && !r.isExpired(segment) {
		return errStorageFull
	}
	if u.remaining == nil {
		u.remaining = []int{}
		for index, track := range segment.Tracks {
			if track.HasFile() && (isEvidence || segment.Sequence >= r.inheritedSequence || !r.isStored(formatFileKey(&r.item, segment.Sequence, track.Name))) {
				u.remaining = append(u.remaining, index)
			}
		}
	}
	for ; len(u.remaining) > 0; u.remaining = u.remaining[1:] {
		mode, name := selectPutMode(&r.item, spool.ClassMedia), segment.Tracks[u.remaining[0]].Name
		mode.isLate = isEvidence || monotonic.Now()-u.queuedAt > timing.Session // Evidence starts with a segment that is about to expire.
		key := formatFileKey(&r.item, segment.Sequence, name)
		isFound, err := r.copyLiveFile(r.ctx, r.item.Channel, segment.LiveNames[u.remaining[0]], key, mode)
		if err != nil {
			return err
		} else if isFound || r.options.Spool.Check(r.ctx, key) == nil || r.isStored(key) { // Repair adds the second copy.
			continue
		}
		r.reportLoss(key)
		if u.entry.RemoveFile(name); u.entry.IsLost() {
			break
		}
	}
	return nil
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
