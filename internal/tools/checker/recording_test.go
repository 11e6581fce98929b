package checker

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/tools/history"
)

func TestRecordings(t *testing.T) {
	type recordings = []history.Recording
	for name, test := range map[string]struct {
		edit          func(recordings) recordings
		expectedKinds []string
	}{
		"complete": {func(r recordings) recordings { return r }, nil},
		"unfetched entry": {func(r recordings) recordings {
			r[0].Entries[1] = history.RecordedEntry{Duration: 4 * time.Second}
			return r
		}, nil},
		"no recording": {func(recordings) recordings { return nil }, []string{"recording_lost"}},
		"missing end":  {func(r recordings) recordings { r[0].Entries = r[0].Entries[:1]; return r }, []string{"recording_lost"}},
		"gap":          {func(r recordings) recordings { r[1].Entries[0].IsGap = true; return r }, []string{"recording_lost"}},
		"missing file": {func(r recordings) recordings { r[1].Entries[0].Status = 404; return r }, []string{"recording_lost"}},
		"other bytes":  {func(r recordings) recordings { r[0].Entries[0].Hash++; return r }, []string{"recording_bytes"}},
		"overlap":      {func(r recordings) recordings { r[0].Entries = append(r[0].Entries, r[1].Entries[0]); return r }, []string{"recording_repeated"}},
	} {
		t.Run(name, func(t *testing.T) {
			checker, err := New(Options{Ladder: []history.Rendition{{Name: "160p30"}}})
			require.NoError(t, err)
			listed := recordings{{FirstSequence: 0}, {FirstSequence: 2}}
			for sequence := range int64(4) {
				hash, end := uint64(100+sequence), time.Duration(1+sequence)*time.Second
				checker.Record(history.Upload{Channel: "news", Index: sequence, Sequence: sequence, Hash: hash, Duration: 4 * time.Second, Status: 201, End: end, IsRecorded: true})
				entries := &listed[sequence/2].Entries
				*entries = append(*entries, history.RecordedEntry{Duration: 4 * time.Second, IsFetched: true, Status: 200, Hash: hash})
			}
			checker.Record(history.RecordingList{Channel: "news", Start: time.Minute, Recordings: test.edit(listed)})
			require.EqualValues(t, 4, checker.GetProgress().RecordedCount)
			require.Equal(t, test.expectedKinds, slices.Sorted(maps.Keys(checker.violations.kindCounts)))
		})
	}
}
