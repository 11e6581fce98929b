package audit

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const segmentCount = 4

func getDate(sequence int) int64 { return 1e12 + 4000*int64(sequence) }

func newExchange(status int, seconds float64) exchange {
	start := time.Duration(seconds * float64(time.Second))
	return exchange{interval: interval{start, start + 100*time.Millisecond}, Status: status}
}

// newValidChannel saves a segment every 4 s and reads all playlists 3.7 s later. The renditions from
// renditionCount upward are shed.
func newValidChannel(viewers, renditionCount int) *channelHistory {
	c := &channelHistory{Name: fmt.Sprint("c", viewers), Viewers: viewers}
	var entries [sourceLevel + 1][]entry
	for sequence := range segmentCount {
		seconds, hash := 4*float64(sequence), uint64(sequence+1)
		c.Uploads = append(c.Uploads, upload{exchange: newExchange(201, seconds), Index: sequence, Hash: hash, Sequence: sequence})
		for level := range renditions {
			e, data := entry{Segment: fmt.Sprint(level, "-", sequence), Duration: "4.000,", Date: getDate(sequence)}, content{Hash: hash}
			if level < sourceLevel {
				data = content{Hash: hash + 100, SourceHash: hash, Width: ladderWidths[level]}
				if level >= renditionCount {
					e.Segment, e.GapReason = fmt.Sprint(renditionCount-1, "-", sequence), "shed"
				}
			}
			if e.GapReason == "" {
				c.SegmentReads = append(c.SegmentReads, segmentRead{newExchange(200, seconds+3.9), e.Segment, data})
			}
			entries[level] = append(entries[level], e)
			p := &playlist{TargetDuration: 4, Entries: slices.Clone(entries[level])}
			c.PlaylistReads = append(c.PlaylistReads, playlistRead{exchange: newExchange(200, seconds+3.7), Level: level, Playlist: p})
		}
	}
	return c
}

func getLastRead(c *channelHistory, level int) *playlistRead {
	return &c.PlaylistReads[(segmentCount-1)*len(renditions)+level]
}

func getLastEntry(c *channelHistory, level int) *entry {
	return &getLastRead(c, level).Playlist.Entries[segmentCount-1]
}

func TestCheckerFindsEachViolation(t *testing.T) {
	addUpload := func(status, index, sequence int, hash uint64) func(*channelHistory) {
		return func(c *channelHistory) {
			c.Uploads = append(c.Uploads, upload{newExchange(status, 12.5), 0, index, hash, sequence, segmentCount})
		}
	}
	addRead := func(status int, p *playlist) func(*channelHistory) {
		return func(c *channelHistory) {
			c.PlaylistReads = append(c.PlaylistReads, playlistRead{exchange: newExchange(status, 17), Playlist: p})
		}
	}
	// addNativeRead adds the lowest rendition's first entryCount entries.
	addNativeRead := func(c *channelHistory, seconds float64, entryCount int, isStart bool) *playlist {
		p := &playlist{Entries: slices.Clone(getLastRead(c, 0).Playlist.Entries[:entryCount])}
		for index := range p.Entries {
			p.Entries[index].Date = 0
		}
		c.NativeReads = append(c.NativeReads, nativeRead{playlistRead{exchange: newExchange(200, seconds), Playlist: p}, isStart})
		return p
	}
	for _, test := range []struct {
		name, expectedRule string
		corrupt            func(c *channelHistory)
	}{
		{"valid", "", func(*channelHistory) {}},
		{"retry", "", addUpload(200, 3, 3, 4)},
		{"retry with another sequence", "idempotency", addUpload(200, 3, 4, 4)},
		{"other bytes accepted", "idempotency", addUpload(200, 3, 3, 99)},
		{"skipped index accepted", "order", addUpload(201, 5, 4, 99)},
		{"identical retry refused", "refusal", addUpload(409, 3, 0, 4)},
		{"live broadcast gone", "refusal", addUpload(410, 4, 0, 99)},
		{"acknowledged but not listed", "saved", addUpload(201, 4, 4, 99)},
		{"older playlist", "monotonic", addRead(200, &playlist{TargetDuration: 4})},
		{"live playlist not found", "monotonic", addRead(404, nil)},
		{"internal error", "format", addRead(500, nil)},
		{"replaced entry", "append-only", func(c *channelHistory) { getLastRead(c, 0).Playlist.Entries[0].Segment = "0-1" }},
		{"changed bytes", "immutable", func(c *channelHistory) {
			c.SegmentReads = append(c.SegmentReads, segmentRead{newExchange(200, 20), "4-0", content{Hash: 99}})
		}},
		{"lost bytes", "durable", func(c *channelHistory) { c.SegmentReads[0].Status = 404 }},
		{"unreadable bytes", "durable", func(c *channelHistory) { c.SegmentReads[0].Status = 503 }},
		{"wrong source", "content", func(c *channelHistory) { c.Uploads[0].Hash = 99 }},
		{"result of another job", "content", func(c *channelHistory) { getLastEntry(c, 1).Segment = "1-0" }},
		{"discontinuity in one playlist", "alignment", func(c *channelHistory) { getLastEntry(c, 1).DiscontinuitySequence++ }},
		{"distant fallback", "fallback", func(c *channelHistory) { getLastEntry(c, 3).Segment = "0-3" }},
		{"lower rendition shed", "shed-order", func(c *channelHistory) { *getLastEntry(c, 1) = entry{"0-3", "4.000,", 0, "shed", getDate(3)} }},
		{"less popular channel preferred", "shed-order", func(c *channelHistory) { *c = *newValidChannel(1, 4) }},
		{"late source", "source-late", func(c *channelHistory) { getLastRead(c, sourceLevel).exchange = newExchange(200, 20) }},
		{"late rendition", "rendition-late", func(c *channelHistory) { getLastRead(c, 0).exchange = newExchange(200, 18.2) }},
		{"early rendition", "rendition-early", func(c *channelHistory) { getLastRead(c, 0).exchange = newExchange(200, 15) }},
		{"date of one playlist", "alignment", func(c *channelHistory) { getLastEntry(c, 1).Date++ }},
		{"dates that do not add up", "date", func(c *channelHistory) { getLastEntry(c, 0).Date += 100 }},
		{"no date", "date", func(c *channelHistory) { c.PlaylistReads[0].Playlist.Entries[0].Date = 0 }},
		{"ended broadcast", "", func(c *channelHistory) {
			c.Ends, getLastRead(c, 0).Playlist.IsEnded = map[int]time.Duration{0: 13 * time.Second}, true
		}},
		{"live playlist ended", "end-tag", func(c *channelHistory) { getLastRead(c, 0).Playlist.IsEnded = true }},
		{"ended playlist continues", "end-tag", func(c *channelHistory) {
			c.Ends, c.PlaylistReads[0].Playlist.IsEnded = map[int]time.Duration{0: 0}, true
		}},
		{"one playlist has not ended", "end-tag", func(c *channelHistory) {
			c.Ends, getLastRead(c, 1).Playlist.IsEnded = map[int]time.Duration{0: 13 * time.Second}, true
			addRead(200, getLastRead(c, 0).Playlist)(c)
		}},
		{"deferred end", "", func(c *channelHistory) {
			c.Ends, getLastRead(c, sourceLevel).Playlist.IsEnded = map[int]time.Duration{0: 13 * time.Second}, true
			addRead(200, getLastRead(c, 0).Playlist)(c)
		}},
		{"end deferred too long", "end-tag", func(c *channelHistory) {
			c.Ends, getLastRead(c, sourceLevel).Playlist.IsEnded = map[int]time.Duration{0: 13 * time.Second}, true
			c.PlaylistReads = append(c.PlaylistReads, playlistRead{exchange: newExchange(200, 24), Playlist: getLastRead(c, 0).Playlist})
		}},
		{"slices joined wrongly", "determinism", func(c *channelHistory) { c.SegmentReads[0].Content.Hash++ }},
		{"protected channel shed first", "shed-order", func(c *channelHistory) { c.IsProtected = true }},
		{"protected channel kept", "", func(c *channelHistory) { *c = *newValidChannel(1, 4); c.IsProtected = true }},
		{"gap without a fault", "unprovoked-gap", func(c *channelHistory) { *getLastEntry(c, 0) = entry{"1-3", "4.000,", 0, "deadline", getDate(3)} }},
		{"frozen playlist", "freeze", func(c *channelHistory) { getLastRead(c, 0).exchange = newExchange(200, 18.3) }},
		{"short window", "window", addRead(200, &playlist{FirstSequence: segmentCount, TargetDuration: 4})},
		{"entry removed early", "window-early", addRead(200, &playlist{FirstSequence: 1, TargetDuration: 4})},
		{"native player's start", "", func(c *channelHistory) { addNativeRead(c, 17, 3, true); addNativeRead(c, 18, 4, false) }},
		{"older aligned playlist", "native-monotonic", func(c *channelHistory) { addNativeRead(c, 17, 4, false); addNativeRead(c, 18, 3, false) }},
		{"older start playlist", "native-monotonic", func(c *channelHistory) { addNativeRead(c, 17, 3, true); addNativeRead(c, 18, 2, true) }},
		{"aligned playlist too short", "native-stale", func(c *channelHistory) { addNativeRead(c, 17, 3, false) }},
		{"aligned playlist ahead of a rendition", "native-alignment", func(c *channelHistory) { addNativeRead(c, 8, 4, false) }},
		{"other entry in an aligned playlist", "native-append-only", func(c *channelHistory) { addNativeRead(c, 17, 3, false).Entries[0].Segment = "0-1" }},
		{"date in an aligned playlist", "native-append-only", func(c *channelHistory) { addNativeRead(c, 18, 4, false).Entries[0].Date = getDate(0) }},
		{"aligned playlist not found", "native-format", func(c *channelHistory) {
			c.NativeReads = []nativeRead{{playlistRead: playlistRead{exchange: newExchange(404, 14)}}}
		}},
		{"segment that returns after a ban", "ban", func(c *channelHistory) {
			c.Bans = []ban{{interval{17 * time.Second, 22 * time.Second}, interval{17 * time.Second, 22 * time.Second}}}
			c.SegmentReads = append(c.SegmentReads, segmentRead{newExchange(200, 30), c.SegmentReads[0].Segment, c.SegmentReads[0].Content})
		}},
		{"segment that stays hidden after a ban", "", func(c *channelHistory) {
			c.Bans = []ban{{interval{17 * time.Second, 22 * time.Second}, interval{17 * time.Second, 22 * time.Second}}}
			c.SegmentReads[0].exchange = newExchange(410, 30)
		}},
		{"hidden segment of a later broadcast", "ban", func(c *channelHistory) {
			c.Bans = []ban{{interval{0, time.Second}, interval{0, time.Second}}}
			c.SegmentReads[len(c.SegmentReads)-1].Status = 410
		}},
		{"ignored ban", "ban", func(c *channelHistory) { c.Bans = []ban{{Certain: interval{0, 5 * time.Second}}} }},
	} {
		t.Run(test.name, func(t *testing.T) {
			channel := newValidChannel(100, 3)
			test.corrupt(channel)
			violations, _ := checkHistory(&history{Channels: []*channelHistory{channel, newValidChannel(10, 3)}})
			if test.expectedRule == "" {
				require.Empty(t, violations)
				return
			}
			require.True(t, slices.ContainsFunc(violations, func(v violation) bool { return v.rule == test.expectedRule }), "%v", violations)
		})
	}
}

// The gap's segment is uploaded at second 12 and listed at second 15.8.
func TestCheckerForbidsLowestRenditionGapsAroundAGracefulRestart(t *testing.T) {
	newFault := func(s scope, startSecond, endSecond time.Duration) fault {
		return fault{interval: interval{startSecond * time.Second, endSecond * time.Second}, Scope: s}
	}
	for _, test := range []struct {
		name        string
		faults      []fault
		isViolation bool
	}{
		{"during the restart", []fault{newFault(scopeServer, 11, 14)}, true},
		{"while the shards return", []fault{newFault(scopeServer, 1, 3)}, true},
		{"before the restart", []fault{newFault(scopeServer, 17, 19)}, false},
		{"during a crash", []fault{newFault(scopeServerFailure, 11, 14)}, false},
		{"during a later loss of workers", []fault{newFault(scopeServer, 1, 3), newFault(scopeWorkers, 12, 40)}, false},
	} {
		channel := newValidChannel(100, 3)
		*getLastEntry(channel, 0) = entry{"1-3", "4.000,", 0, "deadline", getDate(3)}
		violations, _ := checkHistory(&history{Channels: []*channelHistory{channel}, Faults: test.faults})
		require.Equal(t, test.isViolation, slices.ContainsFunc(violations, func(v violation) bool { return v.rule == "restart-gap" }), test.name)
	}
}

// The gap's segment is uploaded at second 12 and listed at second 15.8. Server a fails.
func TestCheckerForbidsLowestRenditionGapsUnlessTheOwnerFails(t *testing.T) {
	failure := fault{interval: interval{8 * time.Second, 20 * time.Second}, Scope: scopeServerFailure, FailedServers: []string{"a"}}
	workerLoss := fault{interval: failure.interval, Scope: scopeWorkers}
	newSample := func(seconds float64, owner string) ownershipSample {
		return ownershipSample{newExchange(200, seconds).interval, map[string][]int{owner: {0}}}
	}
	for _, test := range []struct {
		name        string
		faults      []fault
		ownership   []ownershipSample
		isViolation bool
	}{
		{"another server fails", []fault{failure}, []ownershipSample{newSample(7.8, "b")}, true},
		{"the owner fails", []fault{failure}, []ownershipSample{newSample(7.8, "a"), newSample(10, "b")}, false},
		{"an earlier owner fails", []fault{failure}, []ownershipSample{newSample(5, "a"), newSample(7.8, "b")}, true},
		{"a later owner fails", []fault{failure}, []ownershipSample{newSample(7.8, "b"), newSample(19, "a")}, true},
		{"workers fail too", []fault{failure, workerLoss}, []ownershipSample{newSample(7.8, "b")}, false},
	} {
		channel := newValidChannel(100, 3)
		*getLastEntry(channel, 0) = entry{"1-3", "4.000,", 0, "deadline", getDate(3)}
		violations, _ := checkHistory(&history{Channels: []*channelHistory{channel}, Faults: test.faults, Ownership: test.ownership})
		require.Equal(t, test.isViolation, slices.ContainsFunc(violations, func(v violation) bool { return v.rule == "failure-gap" }), test.name)
	}
}

func TestCheckerJudgesFallbacksWithAPrerollOrBesideAHiddenEntry(t *testing.T) {
	const noLevel = -1
	for _, test := range []struct {
		gapLevel, hiddenLevel int
		fallback              string
		isViolation           bool
	}{
		{0, noLevel, "idr.4-1~4-2~4-3", false},
		{0, noLevel, "4-1~4-2~4-3", true},
		{0, noLevel, "idr.4-3", true},
		{0, noLevel, "idr.4-1~4-3", true},
		{3, noLevel, "idr.4-2~2-3", true},
		{3, 2, "2-3", false},
		{3, 2, "1-3", false},
		{0, 1, "1-3", false},
		{3, 2, "0-3", true},
		{3, 0, "0-3", true},
	} {
		channel := newValidChannel(100, 3)
		*getLastEntry(channel, test.gapLevel) = entry{test.fallback, "4.000,", 0, "deadline", getDate(3)}
		if test.hiddenLevel != noLevel {
			p := getLastRead(channel, test.hiddenLevel).Playlist
			p.Entries = p.Entries[:segmentCount-1]
		}
		violations, _ := checkHistory(&history{Channels: []*channelHistory{channel}})
		if slices.ContainsFunc(violations, func(v violation) bool { return v.rule == "fallback" }) != test.isViolation {
			t.Errorf("case %+v has the violations %v", test, violations)
		}
	}
}

func TestCheckerExemptsALateRenditionOnlyDuringAServerFailure(t *testing.T) {
	for faultScope, isViolation := range map[scope]bool{scopeWorkers: true, scopeServer: true, scopeServerFailure: false} {
		channel := newValidChannel(100, 3)
		getLastRead(channel, 0).exchange = newExchange(200, 20.1)
		faults := []fault{{interval: interval{11 * time.Second, 14 * time.Second}, Scope: faultScope}}
		violations, _ := checkHistory(&history{Channels: []*channelHistory{channel}, Faults: faults})
		require.Equal(t, isViolation, slices.ContainsFunc(violations, func(v violation) bool { return v.rule == "rendition-late" }), "scope %d", faultScope)
	}
}

func TestCheckerLimitsTheDelayOfAServerFailureToItsTakeover(t *testing.T) {
	channel := newValidChannel(100, 3)
	getLastRead(channel, 0).exchange = newExchange(200, 21.3)
	faults := []fault{{interval: interval{11 * time.Second, 14 * time.Second}, Scope: scopeServerFailure}}
	violations, _ := checkHistory(&history{Channels: []*channelHistory{channel}, Faults: faults})
	for _, rule := range []string{"rendition-late", "freeze"} {
		require.True(t, slices.ContainsFunc(violations, func(v violation) bool { return v.rule == rule }), rule)
	}
}
