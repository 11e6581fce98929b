package history

import "time"

// RecordingList is what a channel's recordings hold after the run.
type RecordingList struct {
	Channel    string
	Start      time.Duration
	Recordings []Recording // Oldest first.
}

// Recording is the source playlist of one recording.
type Recording struct {
	ID            string
	FirstSequence int64
	Entries       []RecordedEntry
}

// RecordedEntry is one entry of a Recording.
type RecordedEntry struct {
	Duration time.Duration
	IsGap    bool
	// IsFetched is set if Status and Hash are those of a request for the segment.
	IsFetched bool
	Status    int
	Hash      uint64
}

func (RecordingList) getKind() byte { return kindRecordingList }
