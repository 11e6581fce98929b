package checker

import (
	"fmt"
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/tools/history"
)

const keptBroadcastCount = 16

// upload combines all attempts with the same broadcast, index and bytes.
type upload struct {
	broadcast   string
	index       int64
	hash        uint64
	size        int
	duration    time.Duration
	pixels      []int64
	isProtected bool
	partCount   int

	firstStart     time.Duration // Start of the first attempt. The save is later.
	uploadedAt     time.Duration // End of the first attempt's body, or of the attempt if it sent less.
	latestEnd      time.Duration
	acknowledgedAt time.Duration // 0 without an acknowledgement.
	isCreated      bool          // An attempt returned 201.
	hasSequence    bool
	sequence       int64
}

func newUpload(attempt *history.Upload, firstStart time.Duration) *upload {
	return &upload{
		broadcast: attempt.Broadcast, index: attempt.Index, hash: attempt.Hash, size: attempt.Size, duration: attempt.Duration,
		pixels: attempt.Pixels, isProtected: attempt.IsProtected, partCount: len(attempt.Parts), firstStart: firstStart,
	}
}

func (ch *channel) findUpload(matches func(*upload) bool) *upload {
	if index := slices.IndexFunc(ch.uploads, matches); index >= 0 {
		return ch.uploads[index]
	}
	return nil
}

func (ch *channel) addUpload(attempt *history.Upload) {
	ch.stripe.coverage.UploadCount++
	if len(attempt.Parts) > 0 {
		ch.addPartUpload(attempt)
	}
	if attempt.IsOpen {
		return
	}
	u := ch.findUpload(func(u *upload) bool {
		return u.index == attempt.Index && u.hash == attempt.Hash && u.broadcast == attempt.Broadcast
	})
	if u == nil {
		u = newUpload(attempt, endOfRun)
		ch.uploads = append(ch.uploads, u)
	}
	if attempt.Start < u.firstStart {
		u.firstStart, u.uploadedAt = attempt.Start, attempt.BodyEnd
		if attempt.BodyEnd == 0 {
			u.uploadedAt = attempt.End
		}
	}
	u.latestEnd = max(u.latestEnd, attempt.End)
	switch {
	case attempt.IsAcknowledged():
		ch.addAcknowledgement(u, attempt)
	case attempt.Status == 409:
		ch.checkConflict(u, attempt)
	}
}

func (ch *channel) addAcknowledgement(u *upload, attempt *history.Upload) {
	if u.hasSequence && (u.sequence != attempt.Sequence || (u.isCreated && attempt.Status == 201)) {
		ch.reportViolation(retryMismatch, sourceIndex, u.sequence, attempt.End,
			"%s answered a retry of %s/%d with status %d and sequence %d, expected 200 and %d",
			attempt.Server, u.broadcast, u.index, attempt.Status, attempt.Sequence, u.sequence)
		return
	}
	u.isCreated = u.isCreated || attempt.Status == 201
	if u.acknowledgedAt == 0 || attempt.End < u.acknowledgedAt {
		u.acknowledgedAt = attempt.End
	}
	u.hasSequence, u.sequence = true, attempt.Sequence
	ch.addRecordedUpload(attempt)
	switch s := ch.ensureSegment(attempt.Sequence, attempt.End); {
	case s == nil && attempt.Status == 200: // A retry from before the kept segments.
	case s == nil:
		ch.reportViolation(sourceOrder, sourceIndex, u.sequence, attempt.End,
			"%s saved %s/%d under a sequence number below %d, which was used earlier", attempt.Server, u.broadcast, u.index, ch.settledBelow)
	case s.upload == nil:
		s.upload = u
	case s.upload != u:
		ch.reportViolation(sourceLost, sourceIndex, u.sequence, attempt.End,
			"%s acknowledged %s/%d (hash %x) with the sequence number of %s/%d (hash %x)",
			attempt.Server, u.broadcast, u.index, u.hash, s.upload.broadcast, s.upload.index, s.upload.hash)
	}
}

// checkConflict tests a 409, which is right only for a skipped index or for different bytes.
func (ch *channel) checkConflict(u *upload, attempt *history.Upload) {
	isSaved := func(other *upload) bool { return other.acknowledgedAt != 0 && other.acknowledgedAt < attempt.Start }
	if isSaved(u) {
		ch.reportViolation(retryMismatch, sourceIndex, u.sequence, attempt.End,
			"%s answered 409 to an identical retry of %s/%d, acknowledged at %v", attempt.Server, u.broadcast, u.index, u.acknowledgedAt)
		return
	}
	conflicting := ch.findUpload(func(other *upload) bool {
		return other != u && other.index == u.index && other.broadcast == u.broadcast
	})
	previous := ch.findUpload(func(other *upload) bool {
		return other.index == u.index-1 && other.broadcast == u.broadcast && isSaved(other)
	})
	if conflicting == nil && previous != nil {
		ch.reportViolation(sourceLost, sourceIndex, previous.sequence, attempt.End,
			"%s answered 409 to %s/%d although the previous index was acknowledged at %v", attempt.Server, u.broadcast, u.index, previous.acknowledgedAt)
	}
}

// matchUnacknowledgedUpload finds the upload of a listed segment whose acknowledgement was lost.
func (ch *channel) matchUnacknowledgedUpload(s *segment, isEndOfRun bool) {
	source := &s.entries[sourceIndex]
	if source.state == history.Unobserved {
		return
	}
	fetched := ch.objects[source.pathHash]
	mayMatch := func(u *upload) bool {
		return !u.hasSequence && u.firstStart < source.listedAt && ch.isInOrder(u, s.sequence) &&
			(fetched == nil || !fetched.isRead || fetched.hash == u.hash)
	}
	if s.upload = ch.findSealedUpload(s, mayMatch); s.upload == nil {
		s.upload = ch.findUpload(mayMatch)
	}
	if s.upload != nil {
		s.upload.hasSequence, s.upload.sequence = true, s.sequence
		return
	}
	// Entries before the first upload may come from an earlier run or a stream protocol, and the
	// attempt that saved the last entry may have outlasted the run.
	isFollowed := ch.findUpload(func(u *upload) bool { return u.hasSequence && u.sequence > s.sequence }) != nil
	if ch.previous != nil && (isFollowed || !isEndOfRun) {
		ch.reportViolation(sourceUnknown, sourceIndex, s.sequence, source.listedAt, "the entry is listed, but no upload can have saved it")
	}
}

// isInOrder reports whether u may have the sequence number, given the previous settled segment.
func (ch *channel) isInOrder(u *upload, sequence int64) bool {
	if ch.previous == nil {
		return u.index <= sequence
	}
	distance := sequence - ch.previous.sequence
	if u.broadcast == ch.previous.upload.broadcast {
		return u.index == ch.previous.upload.index+distance
	}
	return u.index < distance && !slices.Contains(ch.earlierBroadcasts, u.broadcast)
}

func (ch *channel) checkSource(s *segment) {
	u, source := s.upload, &s.entries[sourceIndex]
	if !ch.isInOrder(u, s.sequence) {
		after := "no other segment"
		if ch.previous != nil {
			after = ch.previous.describeUpload()
		}
		ch.reportViolation(sourceOrder, sourceIndex, s.sequence, s.getSavedBy(), "%s follows %s", s.describeUpload(), after)
	}
	if previous := ch.previous; previous != nil && previous.upload.broadcast != u.broadcast {
		ch.earlierBroadcasts = appendBroadcast(ch.earlierBroadcasts, previous.upload.broadcast)
		if before := &previous.entries[sourceIndex]; before.state != history.Unobserved && source.state != history.Unobserved &&
			before.discontinuitySequence >= source.discontinuitySequence {
			ch.reportViolation(entryMismatch, sourceIndex, s.sequence, source.listedAt, "broadcast %s starts without a discontinuity", u.broadcast)
		}
	}
	if source.state != history.Unobserved && source.state != history.Published {
		ch.reportViolation(sourceLost, sourceIndex, s.sequence, source.listedAt, "%s is listed as a gap (%v)", s.describeUpload(), source.state)
	}
	switch absentAt, isConclusive := source.findLateness(u.uploadedAt + promiseLimit); {
	case !isConclusive:
		ch.stripe.coverage.InconclusiveCount++
	case absentAt > 0 && source.state == history.Unobserved && source.absentAt > u.acknowledgedAt:
		ch.reportViolation(sourceLost, sourceIndex, s.sequence, source.absentAt,
			"%s was acknowledged at %v, not listed at %v, and never seen", s.describeUpload(), u.acknowledgedAt, source.absentAt)
	case absentAt > 0 && source.state == history.Unobserved:
		ch.reportViolation(sourceUnread, sourceIndex, s.sequence, absentAt,
			"%s was not available at %v, and no playlist that could have it was read within %v of its acknowledgement at %v",
			s.describeUpload(), absentAt, settleDelay, u.acknowledgedAt)
	case absentAt > 0:
		ch.reportViolation(sourceLate, sourceIndex, s.sequence, absentAt,
			"the first upload attempt ended at %v; the entry was not listed at %v, and first seen at %v", u.uploadedAt, absentAt, source.listedAt)
	}
}

func (s *segment) describeUpload() string {
	return fmt.Sprintf("%s/%d (sequence %d)", s.upload.broadcast, s.upload.index, s.sequence)
}

func appendBroadcast(names []string, name string) []string {
	return append(names[max(0, len(names)-keptBroadcastCount+1):], name)
}
