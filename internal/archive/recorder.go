package archive

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/pocket-arena/sparecast/internal/archive/catalog"
	"github.com/pocket-arena/sparecast/internal/archive/recording"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/shard"
)

const (
	pollInterval = timing.Report
	// checkpointInterval is the longest time from a segment's upload to the commit of its page. It bounds the
	// segments in the shard's state.
	checkpointInterval = 3 * timing.Session
	retryDelay         = timing.Failure
)

// recorderKey names a recording during one epoch of its shard.
type recorderKey struct {
	id    recording.ID
	epoch int64
}

// followShards gives each recording and evidence of the owned shards a recorder.
func (s *Service) followShards(ctx context.Context) {
	var group sync.WaitGroup // A deferred Wait would block a panic until ctx ends.
	queues := uploadQueues{recordings: newUploadQueue(s.options.MaxUploadBytes), evidence: newUploadQueue(s.options.MaxUploadBytes)}
	group.Go(func() { queues.recordings.runUploads(ctx) })
	group.Go(func() { queues.evidence.runUploads(ctx) })
	recorders := map[recorderKey]*recorder{}
	monotonic.Repeat(ctx, pollInterval, func() {
		current, recordingCount := make(map[recorderKey]*recorder, len(recorders)), int64(0)
		for _, work := range s.options.Shards.ListArchiveWork(ctx, s.options.GetLiveRetention(), s.options.IsExpired, s.findEvidence) {
			for _, state := range work.Recordings {
				key := recorderKey{state.ID, work.Epoch}
				r := recorders[key]
				if r == nil {
					r = newRecorder(ctx, s, &group, queues, work, state)
				}
				if current[key] = r; !state.IsEvidence {
					recordingCount++
				}
				r.startDueSteps(state)
			}
		}
		for key, r := range recorders {
			if current[key] == nil {
				r.cancel()
			}
		}
		recorders = current
		s.recordingCount.Store(recordingCount)
	})
	group.Wait()
}

// recorder uploads one recording, or the evidence of one ban. Only followShards calls startDueSteps, which never waits.
type recorder struct {
	*Service
	ctx    context.Context
	cancel func()
	group  *sync.WaitGroup
	queue  *uploadQueue
	epoch  int64
	item   catalog.Item
	// formerIDs is as in recording.Recording.
	formerIDs []recording.ID
	// inheritedSequence follows the segments that an earlier owner may have uploaded.
	inheritedSequence int64
	uploads           map[int64]*upload // By sequence number.
	pendingSequence   int64             // As of the previous startDueSteps.
	mayUpload         bool              // Set once startDueSteps has seen isCreated.
	storedSequence    int64             // That of the newest ChangeStored.

	// isBusy is set while a step runs, which then owns the fields below.
	isBusy    atomic.Bool
	isCreated bool // The catalog has the item.
	isReady   bool
	// areBansMarked is set once the catalog has the items of the evidence's ban as withdrawn.
	areBansMarked bool
	isPageRefused bool // The last attempt to store a page has failed.
	pageCopies    pageCopies
	// page is the newest one that this recorder has seen committed, and submitted the one that may follow it.
	page, submitted ownPage
}

type ownPage struct {
	firstSequence int64
	ref           recording.PageRef
	entries       []recording.Entry
}

func (p *ownPage) isLastOf(state *recording.Recording) bool {
	return len(state.Pages) > 0 && state.Pages[len(state.Pages)-1] == p.ref && p.firstSequence+int64(p.ref.Count) == state.GetPendingSequence()
}

func newRecorder(ctx context.Context, s *Service, group *sync.WaitGroup, queues uploadQueues, work shard.ArchiveWork, state recording.Recording) *recorder {
	r := &recorder{
		Service: s, group: group, queue: queues.recordings, epoch: work.Epoch, formerIDs: state.FormerIDs,
		inheritedSequence: state.GetNextSequence(), pendingSequence: state.GetPendingSequence(), uploads: map[int64]*upload{},
	}
	r.pageCopies.pages = map[uint64]*pageCopy{}
	r.ctx, r.cancel = context.WithCancel(ctx)
	r.item = catalog.Item{
		ID: state.ID, Kind: catalog.KindRecording, ChannelName: work.ChannelName, Channel: work.Channel,
		Order: int64(state.Window), Window: state.Window, FirstSequence: state.FirstSequence, Date: state.Date, FirstRevision: state.FirstRevision,
	}
	if state.IsEvidence {
		r.item.Kind, r.queue = catalog.KindEvidence, queues.evidence
	}
	r.startStep(r.createItem)
	return r
}

// startStep runs the one step that may be in progress. After an error, startDueSteps chooses it again.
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

// startDueSteps starts what the committed state calls for.
func (r *recorder) startDueSteps(state recording.Recording) {
	isIdle := !r.isBusy.Load()
	if isIdle && !r.isCreated {
		r.startStep(r.createItem)
		return
	}
	if r.mayUpload = r.mayUpload || isIdle; !r.mayUpload {
		return
	}
	r.queueUploads(&state)
	r.submitStoredSequence(&state)
	switch item := r.catalog.FindItem(state.ID); {
	case !isIdle:
	case item != nil && item.DeletedAt != 0 && state.EndSequence == 0: // DeleteItem cuts it only from recording.HistoryVersion on.
		r.submitChange(recording.Change{Kind: recording.ChangeCut})
	case state.IsEvidence && !r.areBansMarked:
		r.startStep(func() error { return r.markBannedItems(state.Ban) })
	case r.isReady && state.IsIndexed():
		isAnnounced := !state.IsEvidence && state.Ban.End == 0 && item != nil && item.IsListed() && !item.IsWithdrawn
		r.submitChange(recording.Change{Kind: recording.ChangeFinish, IsAnnounced: isAnnounced})
	case state.IsIndexed():
		r.startStep(func() error { return r.markReady(state) })
	case r.isPageRefused && r.submitLostSequence(&state):
	default:
		if r.advancePage(state); !r.isBusy.Load() && r.needsPageCopies(&state) {
			r.startStep(func() error { return r.updatePageCopies(state.Pages) })
		}
	}
}

func (r *recorder) submitChange(change recording.Change) {
	change.Recording = r.item.ID
	r.options.Shards.SubmitRecordingChange(r.item.Channel, r.epoch, change)
}

// submitStoredSequence lets playlists list the pending segments up to the first that lacks a file. Only its page lists that one.
func (r *recorder) submitStoredSequence(state *recording.Recording) {
	var sequence int64
	for _, segment := range state.Pending {
		if u := r.uploads[segment.Sequence]; !u.isDone.Load() || !slices.Equal(u.entry.Tracks, segment.Tracks) {
			break
		}
		sequence = segment.Sequence + 1
	}
	if sequence > max(r.storedSequence, state.StoredSequence) {
		r.storedSequence = sequence
		r.submitChange(recording.Change{Kind: recording.ChangeStored, Sequence: sequence})
	}
}

// submitLostSequence removes the oldest pending segments from the log if they are lost, which needs no page.
// Otherwise a shard's state would grow for as long as the archive fails.
func (r *recorder) submitLostSequence(state *recording.Recording) (isSubmitted bool) {
	var sequence int64
	for _, segment := range state.Pending {
		if u := r.uploads[segment.Sequence]; !u.isDone.Load() || !u.entry.IsLost() {
			break
		}
		sequence = segment.Sequence + 1
	}
	if isSubmitted = sequence > 0 && r.options.Format.GetVersion() >= recording.HistoryVersion; isSubmitted {
		r.submitChange(recording.Change{Kind: recording.ChangeLost, Sequence: sequence})
	}
	return isSubmitted
}

func (r *recorder) createItem() error {
	formerItems, err := r.listFormerItems()
	if err == nil && r.catalog.FindItem(r.item.ID) == nil {
		item := r.item
		if item.WrittenAt = r.options.Clock.Read(r.ctx).Latest; len(formerItems) > 0 {
			item.DeletedAt = formerItems[len(formerItems)-1].DeletedAt
		}
		err = r.catalog.CreateItem(r.ctx, item)
	}
	if err == nil {
		err = r.replaceEmptyItems(formerItems)
	}
	if err == nil {
		err = r.storage.pinMarker(r.ctx)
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
	isOverdue := oldest < r.inheritedSequence && !state.IsEvidence || monotonic.Now()-r.uploads[oldest].doneAt >= checkpointInterval
	if !isLast && !isOverdue && state.EstimatePendingSize() < recording.MaxPendingSize/4 {
		return
	}
	page.entries = slices.Clip(page.entries)
	for _, segment := range state.Pending[:doneCount] {
		page.entries = append(page.entries, r.uploads[segment.Sequence].entry)
	}
	r.startStep(func() (err error) {
		content := &recording.Page{Variants: state.Variants, Entries: page.entries}
		page.ref, err = r.putPage(r.ctx, &r.item, content)
		if r.isPageRefused = err != nil; err == nil {
			r.submitted = page
			r.addPageCopy(page.ref, content, state.Pages)
			r.submitChange(recording.Change{Kind: recording.ChangePage, Sequence: page.firstSequence, Page: page.ref})
		}
		return err
	})
}

// markReady writes only what follows from the log, so a deposed owner would write the same.
func (r *recorder) markReady(state recording.Recording) (err error) {
	ready := r.item
	ready.Pages = state.Pages
	if state.IsEvidence {
		if err := r.saveEvidenceMP4(r.ctx, &ready); err != nil {
			return err
		}
	}
	now := r.options.Clock.Read(r.ctx).Latest
	err = r.catalog.EditItems(r.ctx, catalog.NewItemEdit(func(item *catalog.Item) bool {
		if item.State != catalog.StateWriting {
			return false
		}
		item.State, item.Pages, item.FirstSequence, item.Date, item.WrittenAt = catalog.StateReady, ready.Pages, ready.FirstSequence, ready.Date, now
		item.HasMP4, item.MP4Tag, item.MP4ChunkedSize = ready.HasMP4, ready.MP4Tag, ready.MP4ChunkedSize
		item.IsWithdrawn = item.IsWithdrawn || !state.IsEvidence && state.Ban.End != 0
		return true
	}), state.ID)
	if err == nil {
		err = r.catalog.Confirm(r.ctx)
	}
	if r.isReady = err == nil; r.isReady {
		r.metrics.completed[r.item.Kind].Inc()
	}
	return err
}
