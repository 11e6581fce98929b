package audit

import (
	"fmt"
	"slices"
	"sort"
	"testing"

	"github.com/stretchr/testify/require"
)

// stalenessCase describes a broadcast. All times are in seconds.
type stalenessCase struct {
	completeTimes []float64       // By sequence: when all ordinary playlists list the entry.
	expectedTimes []float64       // By sequence: when aligned.m3u8 must. The default is completeTimes.
	durations     map[int]float64 // By sequence. The default is 4.
	alignedReads  map[float64]int // The next sequences of other reads of aligned.m3u8, by time.
	firstReadAt   float64         // The native player's first request.
	takeoverAt    int             // The sequence that follows a discontinuity, or 0.
	endedCount    int             // The playlists end after this many entries.
}

// listViolatedRules checks the broadcast with one more read, which ends at nextSequence.
func (s stalenessCase) listViolatedRules(seconds float64, nextSequence int, isStart, isEnded bool) (rules []string) {
	var entries []entry
	newRead := func(seconds float64, level, entryCount int, isEnded bool) playlistRead {
		e := newExchange(200, seconds)
		e.End = e.Start
		return playlistRead{exchange: e, Level: level, Playlist: &playlist{Entries: entries[:entryCount], IsEnded: isEnded}}
	}
	c := &channelChecker{channelHistory: &channelHistory{}}
	c.listings[sourceLevel] = map[int]listing{}
	for sequence, completeAt := range s.completeTimes {
		duration, ok := s.durations[sequence]
		if !ok {
			duration = 4
		}
		entries = append(entries, entry{Duration: fmt.Sprintf("%.3f,", duration)})
		if s.takeoverAt > 0 && sequence >= s.takeoverAt {
			entries[sequence].DiscontinuitySequence = 1
		}
		c.listings[sourceLevel][sequence] = listing{entry: entries[sequence]}
		for level := range renditions {
			c.PlaylistReads = append(c.PlaylistReads, newRead(completeAt, level, len(entries), len(entries) == s.endedCount))
		}
	}
	c.NativeReads = []nativeRead{{playlistRead: playlistRead{exchange: newExchange(503, s.firstReadAt)}}, {newRead(seconds, 0, nextSequence, isEnded), isStart}}
	for readAt, entryCount := range s.alignedReads {
		if readAt < seconds && entryCount <= nextSequence {
			c.NativeReads = append(c.NativeReads, nativeRead{playlistRead: newRead(readAt, 0, entryCount, false)})
		}
	}
	c.checkNativePlaylists()
	for _, v := range c.violations {
		rules = append(rules, v.rule)
	}
	return rules
}

// Each entry may be missing 20 ms before its expected time, and not 20 ms after it.
func TestCheckerRequiresEachAlignedEntryAtItsExactTime(t *testing.T) {
	const margin = 0.02
	for name, test := range map[string]stalenessCase{
		"real time":                   {completeTimes: []float64{4, 8, 12, 16, 20, 24}},
		"late entry":                  {completeTimes: []float64{4, 8, 13.8, 16, 20, 24}},
		"three entries at once":       {completeTimes: []float64{4, 8, 20, 20, 20}},
		"short segments after a long": {completeTimes: []float64{4, 6, 8, 10, 12, 14}, durations: map[int]float64{0: 4.4, 1: 2, 2: 2, 3: 2, 4: 2, 5: 2}},
		"backlog without a viewer":    {completeTimes: []float64{4, 8, 30, 30, 30, 30, 30}, firstReadAt: 31},
		"new window":                  {completeTimes: []float64{4, 8, 12, 13, 13, 13}, endedCount: 3},
		"late ordinary reads":         {completeTimes: []float64{4, 8, 24, 24, 24, 24}, alignedReads: map[float64]int{12: 3}},
		"backlog": {
			completeTimes: []float64{4, 8, 24, 24, 24, 24, 28, 32, 36, 40, 44, 48, 52, 56},
			expectedTimes: []float64{4, 8, 24, 24, 24, 33, 33, 33, 42, 42, 44, 51, 52, 56},
		},
		"backlog of short segments": {
			completeTimes: []float64{4, 8, 20, 20, 20, 20, 20}, durations: map[int]float64{0: 4.4, 3: 2, 4: 2, 5: 4, 6: 1},
			expectedTimes: []float64{4, 8, 20, 20, 20, 26, 26},
		},
		"short segments beside a discontinuity": {
			completeTimes: []float64{4, 8, 12, 12.5, 13, 14, 16, 18, 20, 22}, durations: map[int]float64{3: 0.5, 4: 2, 6: 2, 7: 2, 8: 2, 9: 2}, takeoverAt: 4,
			expectedTimes: []float64{4, 8, 12, 12.5, 17, 21, 21.5, 26, 26, 26},
		},
		"backlog above 18 s": {
			completeTimes: append([]float64{4, 8}, slices.Repeat([]float64{50}, 10)...),
			expectedTimes: []float64{4, 8, 50, 50, 50, 59, 59, 59, 68, 68, 68, 68},
		},
	} {
		t.Run(name, func(t *testing.T) {
			if test.expectedTimes == nil {
				test.expectedTimes = test.completeTimes
			}
			for sequence := 2; sequence < len(test.expectedTimes); sequence++ { // An empty playlist is always stale.
				expectedAt := test.expectedTimes[sequence]
				for isStart, omittedCount := range map[bool]int{false: 0, true: 1} {
					description := fmt.Sprintf("sequence %d, isStart %t", sequence, isStart)
					require.Empty(t, test.listViolatedRules(expectedAt-margin, slices.Index(test.expectedTimes, expectedAt)-omittedCount, isStart, false), description)
					require.Empty(t, test.listViolatedRules(expectedAt+margin, countUpTo(test.expectedTimes, expectedAt)-omittedCount, isStart, false), description)
					require.Equal(t, []string{"native-stale"}, test.listViolatedRules(expectedAt+margin, sequence-omittedCount, isStart, false), description)
				}
			}
		})
	}
}

// countUpTo returns how many of the sorted times are at most limit.
func countUpTo(times []float64, limit float64) int {
	return sort.Search(len(times), func(index int) bool { return times[index] > limit })
}

func TestCheckerAllowsNoBacklogInAnEndedAlignedPlaylist(t *testing.T) {
	test := stalenessCase{completeTimes: []float64{4, 8, 24, 24, 24, 24}, endedCount: 6}
	require.Empty(t, test.listViolatedRules(25, 6, false, true))
	for _, isEnded := range []bool{false, true} {
		require.Equal(t, []string{"native-stale"}, test.listViolatedRules(25, 5, false, isEnded), "isEnded %t", isEnded)
	}
}
