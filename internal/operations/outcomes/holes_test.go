package outcomes

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel/timeline"
)

func TestFindHoles(t *testing.T) {
	const source, lowest = timeline.SourceIndex, 0
	// Segment 100 is due now, and each takes 4 s.
	getAge := func(sequence int64) time.Duration { return time.Duration(100-sequence) * 4 * time.Second }
	newRun := func(rendition int, first, last int64) Run {
		return Run{Entry: Entry{Sequence: first, Rendition: rendition}, Count: int(last - first + 1), FirstAge: getAge(first), LastAge: getAge(last)}
	}
	live := timeline.Description{Segments: []timeline.SegmentDescription{
		{Sequence: 98, Renditions: []timeline.EntryDescription{{State: "gap"}}},
		{Sequence: 99, Renditions: []timeline.EntryDescription{{State: "pending"}}},
	}}
	for name, testCase := range map[string]struct {
		runs        []Run
		description timeline.Description
		expected    []Hole
	}{
		"no broadcast yet":                    {},
		"complete":                            {runs: []Run{newRun(source, 0, 99), newRun(lowest, 0, 98)}, description: live},
		"runs are newer than the description": {runs: []Run{newRun(source, 0, 100), newRun(lowest, 0, 99)}, description: live},
		"earlier entries have expired": {
			runs: []Run{{Entry: Entry{Sequence: 7, Rendition: source}, Count: 300, FirstAge: Retention + time.Minute}},
		},
		"first owner restarted": {
			runs: []Run{newRun(lowest, 49, 98), newRun(source, 50, 99)}, description: live,
			expected: []Hole{{Rendition: source, Count: 50, MaxAge: Retention, MinAge: getAge(50)}},
		},
		"second of three owners restarted": {
			runs: []Run{newRun(source, 0, 19), newRun(lowest, 0, 18), newRun(lowest, 49, 98), newRun(source, 50, 99)}, description: live,
			expected: []Hole{{Rendition: source, Sequence: 20, Count: 30, MaxAge: getAge(19), MinAge: getAge(50)}},
		},
		"last owner restarted after the end": {
			runs: []Run{newRun(source, 0, 19), newRun(lowest, 0, 18)}, description: timeline.Description{NextSequence: 30},
			expected: []Hole{{Rendition: source, Sequence: 20, Count: 10, MaxAge: getAge(19)}},
		},
		"all servers restarted": {
			description: live, expected: []Hole{{Rendition: source, Count: 100, MaxAge: Retention}},
		},
		"an owner that committed no source restarted": {
			runs: []Run{newRun(source, 0, 99), newRun(lowest, 0, 97)}, description: live,
			expected: []Hole{{Rendition: lowest, Sequence: 98, Count: 1, MaxAge: getAge(97)}},
		},
	} {
		require.Equal(t, testCase.expected, FindHoles(testCase.runs, testCase.description), name)
	}
}
