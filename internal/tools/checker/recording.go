package checker

import (
	"maps"
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/tools/history"
)

// recordingLimit is how long after its acknowledgement a segment is in a recording.
const recordingLimit = 10 * time.Second

var (
	recordingLost     = kind{"saved", "recording_lost"}
	recordingRepeated = kind{"saved", "recording_repeated"}
	recordingBytes    = kind{"saved", "recording_bytes"}
)

// recordedUpload is kept until the end of the run, unlike a segment.
type recordedUpload struct {
	hash                     uint64
	duration, acknowledgedAt time.Duration
}

func (ch *channel) addRecordedUpload(attempt *history.Upload) {
	if _, isKnown := ch.recordedUploads[attempt.Sequence]; isKnown || !attempt.IsRecorded {
		return
	} else if ch.recordedUploads == nil {
		ch.recordedUploads = map[int64]recordedUpload{}
	}
	ch.recordedUploads[attempt.Sequence] = recordedUpload{attempt.Hash, attempt.Duration, attempt.End}
}

// checkRecordings requires each acknowledged segment once and in order. Entries without an acknowledgement were saved by an attempt that got no answer.
func (ch *channel) checkRecordings(list *history.RecordingList) {
	entries, nextSequence := map[int64]history.RecordedEntry{}, int64(0)
	for _, recording := range list.Recordings {
		if recording.FirstSequence < nextSequence {
			ch.reportViolation(recordingRepeated, sourceIndex, recording.FirstSequence, list.Start,
				"recording %s starts before sequence %d, at which an older one ends", recording.ID, nextSequence)
		}
		for index, entry := range recording.Entries {
			entries[recording.FirstSequence+int64(index)] = entry
		}
		nextSequence = recording.FirstSequence + int64(len(recording.Entries))
	}
	for _, sequence := range slices.Sorted(maps.Keys(ch.recordedUploads)) {
		saved := ch.recordedUploads[sequence]
		entry, isListed := entries[sequence]
		if !isListed && sequence >= nextSequence && saved.acknowledgedAt+recordingLimit > list.Start {
			continue
		}
		switch ch.stripe.coverage.RecordedCount++; {
		case !isListed || entry.IsGap:
			ch.reportViolation(recordingLost, sourceIndex, sequence, list.Start, "the segment was acknowledged at %v, and is a gap or in no recording", saved.acknowledgedAt)
		case entry.IsFetched && entry.Status != 200:
			ch.reportViolation(recordingLost, sourceIndex, sequence, list.Start, "the recorded segment has status %d", entry.Status)
		case entry.IsFetched && entry.Hash != saved.hash, (entry.Duration - saved.duration).Abs() > time.Millisecond:
			ch.reportViolation(recordingBytes, sourceIndex, sequence, list.Start,
				"the recorded segment has hash %x and duration %v, expected %x and %v", entry.Hash, entry.Duration, saved.hash, saved.duration)
		}
	}
}
