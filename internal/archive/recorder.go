package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pocket-arena/sparecast/internal/archive/catalog"
	"github.com/pocket-arena/sparecast/internal/archive/recording"
	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/shard"
	"github.com/pocket-arena/sparecast/internal/storage/object"
)

const (
	pollInterval = timing.Report
	// checkpointInterval is the longest time from a segment's upload to the commit of its page. A successor must
	// find the uploads that no page has, or repeat them, so it is well below the 69 s for which any segment is stored.
	checkpointInterval = 3 * timing.Session
	retryDelay         = timing.Failure
	// maxYield is how long an upload leaves a saturated server to the live channels. After that, they shed renditions for it.
	maxYield = 3 * timing.Session / 2
)

var errStorageFull = errors.New("the archive fails, and the spool is full")

// recorderKey names a recording during one epoch of its shard.
type recorderKey struct {
	id    recording.ID
	epoch int64
}

// followShards gives each recording of the owned shards a recorder, and saves the evidence of their bans.
func (s *Service) followShards(ctx context.Context) {
	var group sync.WaitGroup
	defer group.Wait()
	recorders, savers := map[recorderKey]*recorder{}, new(sync.Map)
	monotonic.Repeat(ctx, pollInterval, func() {
		current := make(map[recorderKey]*recorder, len(recorders))
		for _, work := range s.options.Shards.ListArchiveWork(s.options.IsExpired) {
			if work.IsBanned {
				s.startEvidence(ctx, &group, savers, work)
			}
			for _, state := range work.Recordings {
				key := recorderKey{state.ID, work.Epoch}
				r := recorders[key]
				if r == nil {
					r = newRecorder(ctx, s, &group, work, state)
				}
				current[key] = r
				r.advance(state, work.IsBanned && work.BannedWindow == state.Window)
			}
		}
		for key, r := range recorders {
			if current[key] == nil {
				r.cancel()
			}
		}
		recorders = current
		s.recordingCount.Store(int64(len(recorders)))
	})
}

// recorder uploads one recording. Only followShards calls advance, which never waits.
type recorder struct {
	*Service
	ctx    context.Context
	cancel func()
	group  *sync.WaitGroup
	epoch  int64
	item   catalog.Item
	// inheritedSequence follows the segments that an earlier owner may have uploaded.
	inheritedSequence int64
	uploads           map[int64]*upload // By sequence number.
	mayUpload         bool              // Set once advance has seen isCreated.

	// isBusy is set while a step runs, which then owns the fields below.
	isBusy    atomic.Bool
	isCreated bool // The catalog has the item.
	isReady   bool
	// page is the newest one that this recorder has seen committed, and submitted the one that may follow it.
	page, submitted ownPage
}

// upload is the storing of one segment's files.
type upload struct {
	isDone atomic.Bool // The other fields are valid once it is set.
	entry  recording.Entry
	doneAt time.Duration
}

type ownPage struct {
	firstSequence int64
	ref           recording.PageRef
	entries       []recording.Entry
}

func (p *ownPage) isLastOf(state *recording.Recording) bool {
	return len(state.Pages) > 0 && state.Pages[len(state.Pages)-1] == p.ref && p.firstSequence+int64(p.ref.Count) == state.GetPendingSequence()
}

func newRecorder(ctx context.Context, s *Service, group *sync.WaitGroup, work shard.ArchiveWork, state recording.Recording) *recorder {
	r := &recorder{Service: s, group: group, epoch: work.Epoch, inheritedSequence: state.GetNextSequence(), uploads: map[int64]*upload{}}
	r.ctx, r.cancel = context.WithCancel(ctx)
	r.item = catalog.Item{
		ID: state.ID, Kind: catalog.KindRecording, ChannelName: work.ChannelName, Channel: work.Channel,
		Order: int64(state.Window), Window: state.Window, FirstSequence: state.FirstSequence, Date: state.Date,
	}
	r.startStep(r.createItem)
	return r
}

// startStep runs the one step that may be in progress. After an error, advance chooses it again.
func (r *recorder) startStep(step func() error) {
	r.isBusy.Store(true)
	r.group.Go(func() {
		defer r.isBusy.Store(false)
		if err := step(); err != nil && r.ctx.Err() == nil {
			r.options.Logger.Warn("writing a recording failed; retrying", "channel", r.item.ChannelName, "recording", r.item.ID.String(), "error", err)
			monotonic.Sleep(r.ctx, retryDelay)
		}
	})
}

// advance starts what the committed state calls for.
func (r *recorder) advance(state recording.Recording, isBanned bool) {
	isIdle := !r.isBusy.Load()
	if isIdle && !r.isCreated {
		r.startStep(r.createItem)
		return
	}
	if r.mayUpload = r.mayUpload || isIdle; !r.mayUpload {
		return
	}
	pendingSequence := state.GetPendingSequence()
	for sequence := range r.uploads {
		if sequence < pendingSequence {
			delete(r.uploads, sequence)
		}
	}
	for _, segment := range state.Pending {
		if r.uploads[segment.Sequence] == nil {
			u := new(upload)
			r.uploads[segment.Sequence] = u
			r.group.Go(func() { r.uploadSegment(&segment, u) })
		}
	}
	switch item := r.catalog.FindItem(state.ID); {
	case !isIdle:
	case item != nil && item.DeletedAt != 0 && state.EndSequence == 0:
		r.submitChange(recording.Change{Kind: recording.ChangeCut})
		r.submitted = r.page // The change may have replaced that of a page.
	case r.isReady:
		r.submitChange(recording.Change{Kind: recording.ChangeFinish, IsAnnounced: item != nil && item.IsListed() && !item.IsWithdrawn})
	case state.IsIndexed():
		r.startStep(func() error { return r.markReady(state, isBanned) })
	default:
		r.advancePage(state)
	}
}

func (r *recorder) submitChange(change recording.Change) {
	change.Recording = r.item.ID
	r.options.Shards.SubmitRecordingChange(r.item.Channel, r.epoch, change)
}

func (r *recorder) createItem() (err error) {
	if r.catalog.FindItem(r.item.ID) == nil {
		item := r.item
		item.WrittenAt = r.readClock(r.ctx).latest
		err = r.catalog.CreateItem(r.ctx, item)
	}
	r.isCreated = err == nil
	return err
}

// advancePage writes the page with the uploaded segments once a checkpoint is due.
func (r *recorder) advancePage(state recording.Recording) {
	if r.submitted.isLastOf(&state) {
		r.page = r.submitted
	}
	page := r.page
	if !page.isLastOf(&state) || len(page.entries) >= recording.MaxPageLength {
		page = ownPage{firstSequence: state.GetPendingSequence()}
	}
	doneCount := 0
	for doneCount < len(state.Pending) && r.uploads[state.Pending[doneCount].Sequence].isDone.Load() {
		doneCount++
	}
	if doneCount == 0 || r.submitted.firstSequence == page.firstSequence && r.submitted.ref.Count >= len(page.entries)+doneCount {
		return
	}
	isLast := state.IsComplete() && doneCount == len(state.Pending)
	// Inherited segments have waited for an unknown time, and owners that change often must not postpone their page for ever.
	oldest := state.Pending[0].Sequence
	isOverdue := oldest < r.inheritedSequence || monotonic.Now()-r.uploads[oldest].doneAt >= checkpointInterval
	if !isLast && !isOverdue && state.EstimatePendingSize() < recording.MaxPendingSize/4 {
		return
	}
	page.entries = slices.Clip(page.entries)
	for _, segment := range state.Pending[:doneCount] {
		page.entries = append(page.entries, r.uploads[segment.Sequence].entry)
	}
	r.startStep(func() (err error) {
		if page.ref, err = r.putPage(r.ctx, &r.item, &recording.Page{Variants: state.Variants, Entries: page.entries}); err == nil {
			r.submitted = page
			r.submitChange(recording.Change{Kind: recording.ChangePage, Sequence: page.firstSequence, Page: page.ref})
		}
		return err
	})
}

// markReady writes only what the log has committed, so a deposed owner would write the same.
func (r *recorder) markReady(state recording.Recording, isBanned bool) error {
	now := r.readClock(r.ctx).latest
	err := r.catalog.EditItems(r.ctx, catalog.Modify(func(item *catalog.Item) bool {
		if item.State != catalog.StateWriting {
			return false
		}
		item.State, item.Pages, item.WrittenAt, item.IsWithdrawn = catalog.StateReady, state.Pages, now, item.IsWithdrawn || isBanned
		return true
	}), state.ID)
	if err == nil {
		err = r.catalog.Confirm(r.ctx)
	}
	if r.isReady = err == nil; r.isReady {
		r.metrics.completed[catalog.KindRecording].Inc()
	}
	return err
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
	for deadline := monotonic.Now() + maxYield; r.options.IsSaturated() && monotonic.Now() < deadline; {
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
	u.entry, u.doneAt = entry, monotonic.Now()
	u.isDone.Store(true)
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
		mode, name := putMedia, segment.Tracks[tracks[0]].Name
		if monotonic.Now()-queuedAt > timing.Session {
			mode = putLate
		}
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
