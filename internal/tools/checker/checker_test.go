package checker

import (
	"bytes"
	"encoding/json"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/tools/history"
)

type eventEdit = func([]history.Event) []history.Event

func checkEvents(t testing.TB, events []history.Event) *Part {
	c, err := New(Options{Ladder: testLadder})
	require.NoError(t, err)
	for _, event := range events {
		c.Record(event)
	}
	return c.Finish()
}

func requireKinds(t *testing.T, expected string, parts ...*Part) history.Verdict {
	t.Helper()
	verdict, err := Merge(parts...)
	require.NoError(t, err)
	require.Equal(t, expected, strings.Join(slices.Sorted(maps.Keys(verdict.KindCounts)), " "), "%v", verdict.Violations)
	return verdict
}

func editUpload(sequence int64, edit func(*history.Upload)) eventEdit {
	return editEvents(func(u *history.Upload) {
		if u.Sequence == sequence {
			edit(u)
		}
	})
}

func editFetch(name string, edit func(*history.ObjectFetch)) eventEdit {
	return editEvents(func(f *history.ObjectFetch) {
		if strings.HasSuffix(f.Path, "/"+name) {
			edit(f)
		}
	})
}

func editResult(edit func(*history.ResultUpload)) eventEdit {
	return editEvents(func(r *history.ResultUpload) {
		if r.Sequence == 5 && r.Rendition == "high" {
			edit(r)
		}
	})
}

func combineEdits(edits ...eventEdit) eventEdit {
	return func(events []history.Event) []history.Event {
		for _, edit := range edits {
			events = edit(events)
		}
		return events
	}
}

// Each history has one channel of 20 segments. Segment 5 is saved at 22.1 s, and its renditions
// are listed 1, 2 and 3 s later.
func TestHistories(t *testing.T) {
	reference := newModel(1, 20)
	segments := reference.channels[0]
	insertRetry := func(status int, sequence int64) eventEdit {
		return insertEvents(24*second, history.Upload{
			Channel: "channel-0", Broadcast: "first", Index: 5, Hash: segments[5].hash, Start: 23 * second, End: 24 * second, Status: status, Sequence: sequence,
		})
	}
	insertResult := func(start time.Duration, hash uint64, status int) eventEdit {
		return insertEvents(start, history.ResultUpload{Channel: "channel-0", Rendition: "high", Sequence: 5, Hash: hash, Start: start, End: start + millisecond, Status: status})
	}
	saltHigh := editFetch("high-5.ts", func(f *history.ObjectFetch) { f.Claim.Salt = 1 })
	refuseSlice := editResult(func(r *history.ResultUpload) { r.Hash, r.Status = 0, 410 })
	killServer := insertEvents(23*second, history.ServerFault{Server: "a", Action: "kill", Time: 23 * second})
	rewind := func(r *history.PlaylistResponse) { r.Body = reference.renderPlaylist(segments, 0, 21*second) }
	refuse := editResponses("source", 22*second, 31*second, func(r *history.PlaylistResponse) { r.Status = 503 })
	missHigh := func(s []*modelSegment) { s[5].setGaps("deadline", 3) }
	delayHigh := func(s []*modelSegment) { s[5].entries[3].listedAt += 2 * second }
	listAllAt := func(s *modelSegment, offset time.Duration) {
		for index := 1; index < len(s.entries); index++ {
			s.entries[index].listedAt = s.savedAt + offset
		}
	}
	listHighGapAt := func(offset time.Duration) func([]*modelSegment) {
		return func(s []*modelSegment) { missHigh(s); s[5].entries[3].listedAt = s[5].savedAt + offset }
	}
	recordAt := func(at time.Duration, action string, isRecovery bool) eventEdit {
		return insertEvents(at, history.ServerFault{Server: "b", Action: action, Time: at, IsRecovery: isRecovery})
	}
	delaySource := func(s []*modelSegment) { s[5].entries[0].listedAt += 9 * second }

	tests := []struct {
		name, expectedKinds string
		editModel           func([]*modelSegment)
		editEvents          eventEdit
	}{
		{name: "valid"},
		{name: "valid gaps", editModel: func(s []*modelSegment) { s[3].setGaps("shed", 2, 3); s[4].setGaps("deadline", 1); missHigh(s) }},
		{name: "rendition that does not apply", editModel: func(s []*modelSegment) { s[5].pixels = s[5].pixels[:2]; s[5].setGaps("input", 3) }},
		{name: "idempotent retry", editEvents: insertRetry(200, 5)},
		{name: "lost acknowledgement", editEvents: editUpload(5, func(u *history.Upload) { u.Status, u.Sequence = 0, 0 })},
		{name: "refused zombie", editEvents: insertResult(80*second, 7, 410)},
		{name: "result listed at the offset", editModel: func(s []*modelSegment) {
			listAllAt(s[4], 3*second)
			s[5].entries[1].listedAt = s[5].savedAt + listingOffset
		}},
		{name: "results listed at the extended offset", editModel: func(s []*modelSegment) { listAllAt(s[4], 3*second); listAllAt(s[5], listingOffset+maxExtension) }},
		{name: "appends 6 s apart", editModel: listHighGapAt(5 * second)},
		{name: "append delayed by a fault", editModel: listHighGapAt(6 * second), editEvents: killServer},
		{name: "listing delayed by a fault", editModel: delayHigh, editEvents: killServer},
		{name: "failed server refuses", editEvents: combineEdits(refuse, insertEvents(21*second, history.ServerFault{Server: "a", Time: 21 * second}))},
		{name: "old response from a cache", editEvents: editResponses("source", 23*second, 24*second, func(r *history.PlaylistResponse) { rewind(r); r.IsCached = true })},
		{name: "old response to an old request", editEvents: editResponses("source", 23*second, 24*second, func(r *history.PlaylistResponse) { rewind(r); r.Start = 21 * second })},

		{name: "source listed after 9 s", expectedKinds: "source_late", editModel: delaySource},
		{name: "source listed after 9 s with a fault", expectedKinds: "source_late", editModel: delaySource, editEvents: killServer},
		{name: "healthy server refuses for 9 s", expectedKinds: "source_late", editEvents: refuse},
		{name: "blocking request held for 9 s", expectedKinds: "source_late", editEvents: func(events []history.Event) []history.Event {
			events = slices.DeleteFunc(events, func(event history.Event) bool {
				r, isResponse := event.(history.PlaylistResponse)
				return isResponse && r.Rendition == "source" && r.End > 22*second && r.End < 31*second
			})
			return editResponses("source", 31*second, 31400*millisecond, func(r *history.PlaylistResponse) {
				r.IsBlocking, r.BlockingSequence, r.Start = true, 5, 21600*millisecond
			})(events)
		}},
		{name: "slow acknowledgement", expectedKinds: "source_late", editEvents: insertEvents(14*second, history.Upload{
			Channel: "channel-0", Broadcast: "first", Index: 5, Hash: segments[5].hash, Size: 100, Duration: 4 * second, Pixels: segments[5].pixels,
			Start: 13 * second, BodyEnd: 13 * second, End: 14 * second, Status: 503,
		})},
		{name: "source never listed", expectedKinds: "source_lost", editModel: func(s []*modelSegment) { s[19].entries[0].listedAt = time.Hour }},
		{name: "healthy server refuses for longer than the window", expectedKinds: "source_late source_unread",
			editEvents: editResponses("source", 22*second, 56*second, func(r *history.PlaylistResponse) { r.Status = 503 })},
		{name: "saved index forgotten", expectedKinds: "source_lost", editEvents: editUpload(5, func(u *history.Upload) { u.Status = 409 })},
		{name: "indexes swapped", expectedKinds: "source_order", editModel: func(s []*modelSegment) { s[5].index, s[6].index = 6, 5 }},
		{name: "replaced broadcast revived", expectedKinds: "source_order", editModel: func(s []*modelSegment) { s[19].broadcast, s[19].index, s[19].discontinuity = "first", 0, 2 }},
		{name: "entry without upload", expectedKinds: "source_unknown", editEvents: editUpload(5, func(u *history.Upload) { u.Channel = "other"; u.Status = 0 })},
		{name: "wrong source bytes", expectedKinds: "source_bytes", editEvents: editFetch("source-5.ts", func(f *history.ObjectFetch) { f.Hash++ })},
		{name: "retry saved again", expectedKinds: "retry_mismatch", editEvents: insertRetry(201, 6)},
		{name: "retry refused", expectedKinds: "retry_mismatch", editEvents: insertRetry(409, 0)},

		{name: "gap tag without reason", expectedKinds: "playlist_syntax", editEvents: replaceText(30*second, "#EXTINF", "#EXT-X-GAP\n#EXTINF")},
		{name: "playlist goes backward", expectedKinds: "playlist_stale", editEvents: editResponses("source", 23*second, 24*second, rewind)},
		{name: "newer response recorded last", expectedKinds: "playlist_stale", editEvents: editResponses("source", 24*second, 24400*millisecond, func(r *history.PlaylistResponse) {
			r.Start, r.End = 21*second, 21100*millisecond
		})},
		{name: "live playlist not found", expectedKinds: "playlist_absent", editEvents: editResponses("low", 30*second, 31*second, func(r *history.PlaylistResponse) { r.Status = 404 })},
		{name: "live playlist ended", expectedKinds: "ended_appended playlist_absent playlist_stale", editEvents: replaceText(24*second, "low-5.ts\n", "low-5.ts\n#EXT-X-ENDLIST\n")},
		{name: "next broadcast continues an ended playlist", expectedKinds: "ended_appended", editEvents: replaceText(51*second, "low-11.ts\n", "low-11.ts\n#EXT-X-ENDLIST\n")},
		{name: "date changes", expectedKinds: "entry_changed", editEvents: replaceText(30*second, "#EXTINF", "#EXT-X-PROGRAM-DATE-TIME:2027-01-01T00:00:00.000Z\n#EXTINF")},
		{name: "date differs from the source's", expectedKinds: "entry_mismatch", editEvents: editResponses("low", 0, time.Hour, func(r *history.PlaylistResponse) {
			r.Body = bytes.ReplaceAll(r.Body, []byte("#EXTINF"), []byte("#EXT-X-PROGRAM-DATE-TIME:2027-01-01T00:00:00.000Z\n#EXTINF"))
		})},
		{name: "target duration changes", expectedKinds: "target_duration", editEvents: replaceText(30*second, "DURATION:4", "DURATION:5")},
		{name: "window of five", expectedKinds: "window_short"},
		{name: "URI changes", expectedKinds: "entry_changed", editEvents: replaceText(30*second, "low-5", "other-5")},
		{name: "duration changes", expectedKinds: "entry_changed", editEvents: replaceText(30*second, "4.000", "3.900")},
		{name: "discontinuity sequence changes", expectedKinds: "entry_changed", editEvents: replaceText(30*second, "DISCONTINUITY-SEQUENCE:0", "DISCONTINUITY-SEQUENCE:1")},
		{name: "broadcast without discontinuity", expectedKinds: "entry_mismatch", editModel: func(s []*modelSegment) {
			for _, segment := range s {
				segment.discontinuity = 0
			}
		}},
		{name: "URI reused", expectedKinds: "object_changed object_wrong uri_reused", editModel: func(s []*modelSegment) { s[13].entries[1].uri = s[1].entries[1].uri }},
		{name: "listed object not found", expectedKinds: "object_missing", editEvents: editFetch("low-5.ts", func(f *history.ObjectFetch) { f.Status = 404 })},
		{name: "listed object unavailable for 9 s", expectedKinds: "object_unread", editEvents: combineEdits(
			insertEvents(34*second, history.ObjectFetch{Channel: "channel-0", Path: "/hls/channel-0/low-5.ts", Server: "a", Start: 34 * second, End: 34 * second}),
			editFetch("low-5.ts", func(f *history.ObjectFetch) { f.Status = 503 }))},
		{name: "object overwritten", expectedKinds: "object_changed", editEvents: insertEvents(80*second, history.ObjectFetch{
			Channel: "channel-0", Path: "/hls/channel-0/low-5.ts", Start: 79 * second, End: 80 * second, Status: 200, Hash: 7, Size: 100,
		})},
		{name: "rendition of another source", expectedKinds: "object_wrong", editEvents: editFetch("low-5.ts", func(f *history.ObjectFetch) { f.Claim.SourceHash++ })},
		{name: "rendition of another size", expectedKinds: "object_wrong", editEvents: editFetch("low-5.ts", func(f *history.ObjectFetch) { f.Claim.Width++ })},
		{name: "refused result listed", expectedKinds: "object_wrong", editEvents: editResult(func(r *history.ResultUpload) { r.Status = 410 })},
		{name: "refused slice listed", expectedKinds: "object_wrong", editEvents: combineEdits(saltHigh, refuseSlice, insertResult(21*second, 0, 202))},
		{name: "refused slice beside one without a response", editEvents: combineEdits(saltHigh, refuseSlice, insertResult(21*second, 0, 0))},
		{name: "refused slice beside another program's worker", editEvents: refuseSlice},
		{name: "slice of a missed job", editModel: missHigh, editEvents: insertResult(21*second, 0, 202)},
		{name: "second result accepted", expectedKinds: "object_wrong", editEvents: insertResult(26*second, 7, 201)},

		{name: "gap listed after 8.5 s", expectedKinds: "append_late entry_late", editModel: func(s []*modelSegment) { s[19].setGaps("deadline", 3); s[19].entries[3].listedAt += 5500 * millisecond }},
		{name: "appends 7 s apart", expectedKinds: "append_late", editModel: listHighGapAt(6 * second)},
		{name: "appends 7 s apart in a drain", expectedKinds: "append_late", editModel: listHighGapAt(6 * second), editEvents: recordAt(23*second, "drain", false)},
		{name: "listing delayed by a graceful restart", expectedKinds: "result_delayed", editModel: delayHigh, editEvents: recordAt(23*second, "restart", false)},
		{name: "listing delayed by a recovery", expectedKinds: "result_delayed", editModel: delayHigh, editEvents: combineEdits(recordAt(second, "kill", false), recordAt(23*second, "kill", true))},
		{name: "listing delayed for over 8 s by a fault", expectedKinds: "result_delayed", editModel: delayHigh, editEvents: recordAt(18500*millisecond, "kill", false)},
		{name: "fallback skips a rendition", expectedKinds: "gap_fallback", editModel: func(s []*modelSegment) { missHigh(s); s[5].entries[3].uri = s[5].entries[1].uri }},
		{name: "fallback skips a higher rendition", expectedKinds: "gap_fallback", editModel: func(s []*modelSegment) { s[5].setGaps("deadline", 1); s[5].entries[1].uri = s[5].entries[0].uri }},
		{name: "fallback of another segment", expectedKinds: "gap_fallback", editModel: func(s []*modelSegment) { missHigh(s); s[5].entries[3].uri = s[4].entries[2].uri }},
		{name: "shed with a job", expectedKinds: "gap_reason", editModel: func(s []*modelSegment) { s[5].setGaps("shed", 3) }, editEvents: insertResult(25*second, 7, 410)},
		{name: "valid source called input error", expectedKinds: "gap_reason", editModel: func(s []*modelSegment) { s[5].setGaps("input", 3) }},
		{name: "result accepted after 8.1 s", expectedKinds: "result_late", editModel: missHigh, editEvents: insertResult(30200*millisecond, 7, 201)},
		{name: "other bytes confirmed", expectedKinds: "object_wrong", editEvents: insertResult(27*second, 7, 200)},
		{name: "other bytes confirmed late", expectedKinds: "result_late", editEvents: insertResult(31*second, 7, 200)},
		{name: "late first upload confirmed", expectedKinds: "result_late", editEvents: editResult(func(r *history.ResultUpload) {
			r.Start, r.End, r.Status = 31*second, 31*second, 200
		})},
		{name: "late repetition of a joined result confirmed", editEvents: combineEdits(
			editResult(func(r *history.ResultUpload) { r.Hash, r.Status = 0, 503 }),
			editFetch("high-5.ts", func(f *history.ObjectFetch) { f.Hash = 7 }), insertResult(31*second, 7, 200))},
		{name: "late result confirmed after a waiting slice", expectedKinds: "result_late", editEvents: combineEdits(
			editResult(func(r *history.ResultUpload) { r.Hash, r.Status = 0, 202 }),
			editFetch("high-5.ts", func(f *history.ObjectFetch) { f.Hash = 7 }), insertResult(31*second, 7, 200))},
		{name: "late repetition confirmed", editEvents: combineEdits(
			editResult(func(r *history.ResultUpload) { r.Hash, r.Status = 7, 0 }),
			editFetch("high-5.ts", func(f *history.ObjectFetch) { f.Hash = 7 }), insertResult(31*second, 7, 200))},
		{name: "late repetition of a refused upload confirmed", expectedKinds: "result_late", editEvents: combineEdits(
			editResult(func(r *history.ResultUpload) { r.Hash, r.Status = 7, 410 }),
			editFetch("high-5.ts", func(f *history.ObjectFetch) { f.Hash = 7 }), insertResult(31*second, 7, 200))},
		{name: "zombie accepted", expectedKinds: "result_late", editEvents: insertResult(88*second, 7, 201)},
		{name: "accepted result dropped", expectedKinds: "result_lost", editModel: missHigh, editEvents: insertResult(25*second, 7, 201)},
		{name: "accepted result delayed", expectedKinds: "result_delayed", editModel: delayHigh},
		{name: "middle shed before high", expectedKinds: "shed_segment", editModel: func(s []*modelSegment) { s[5].setGaps("shed", 2) }},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			m := newModel(1, 20)
			if test.expectedKinds == windowShort.name {
				m.windowLength = 5
			}
			if test.editModel != nil {
				test.editModel(m.channels[0])
			}
			events := m.recordEvents()
			if test.editEvents != nil {
				events = test.editEvents(events)
			}
			requireKinds(t, test.expectedKinds, checkEvents(t, events))
		})
	}
}

func TestDelayedAndReorderedObservationsAreValid(t *testing.T) {
	for seed := range uint64(20) {
		m := newModel(4, 30)
		m.random, m.maxDelay = rand.New(rand.NewPCG(seed, 2)), 900*millisecond
		for _, segments := range m.channels {
			for _, s := range segments {
				if m.random.IntN(4) == 0 {
					s.setGaps("deadline", 1+m.random.IntN(3))
				}
			}
		}
		verdict := requireKinds(t, "", checkEvents(t, m.recordEvents()))
		require.EqualValues(t, 120, verdict.Coverage.SegmentCount)
		require.Zero(t, verdict.Coverage.InconclusiveCount)
	}
}

func TestRarePollingIsInconclusive(t *testing.T) {
	m := newModel(1, 20)
	m.pollInterval = 12 * second
	require.Positive(t, requireKinds(t, "", checkEvents(t, m.recordEvents())).Coverage.InconclusiveCount)
}

// splitEvents gives even and odd channels to two parts, and passes the results through JSON.
func splitEvents(t *testing.T, events []history.Event) []*Part {
	var eventsByPart [2][]history.Event
	for _, event := range events {
		name := reflect.ValueOf(event).FieldByName("Channel").String()
		index := name[len(name)-1] % 2
		eventsByPart[index] = append(eventsByPart[index], event)
	}
	parts := make([]*Part, len(eventsByPart))
	for index, events := range eventsByPart {
		data, err := json.Marshal(checkEvents(t, events))
		require.NoError(t, err)
		require.NoError(t, json.Unmarshal(data, &parts[index]))
	}
	return parts
}

func TestShedOrderAcrossChannels(t *testing.T) {
	tests := []struct {
		name, expectedKinds string
		channelCount        int
		isShed              func(channelIndex int, savedAt time.Duration) bool // Sheds middle and high.
	}{
		{"half of the channels learn of each change 2 s late", "", 32, func(channelIndex int, at time.Duration) bool {
			at -= time.Duration(channelIndex%2) * 2 * second
			return at > 10*second && at < 16*second
		}},
		{"half of the channels learn of a change 6 s late", "shed_channels", 32, func(channelIndex int, at time.Duration) bool {
			return at > time.Duration(10+6*(channelIndex%2))*second
		}},
		{"one channel stays shed", "shed_channels", 2, func(channelIndex int, _ time.Duration) bool { return channelIndex == 0 }},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			m := newModel(test.channelCount, 8)
			for channelIndex, segments := range m.channels {
				for _, s := range segments {
					if test.isShed(channelIndex, s.savedAt) {
						s.setGaps("shed", 2, 3)
					}
				}
			}
			events := m.recordEvents()
			requireKinds(t, test.expectedKinds, checkEvents(t, events))
			requireKinds(t, test.expectedKinds, splitEvents(t, events)...)
		})
	}
}

func TestMergeKeepsTheViolationsOfAllParts(t *testing.T) {
	events := editResult(func(r *history.ResultUpload) { r.Start += 6 * second; r.End += 6 * second })(newModel(2, 10).recordEvents())
	verdict := requireKinds(t, "result_late", splitEvents(t, events)...)
	require.EqualValues(t, 2, verdict.Coverage.ViolationCount)
}

func TestLongRunKeepsBoundedStateAndEvidence(t *testing.T) {
	var outcomes []history.SegmentOutcome
	c, err := New(Options{Ladder: testLadder, OnOutcome: func(outcome history.SegmentOutcome) { outcomes = append(outcomes, outcome) }})
	require.NoError(t, err)
	m := newModel(1, 450)
	for _, s := range m.channels[0] {
		s.setGaps("shed", 2)
	}
	for _, event := range m.recordEvents() {
		c.Record(event)
	}
	ch := c.stripes[hashName("channel-0")%stripeCount].channels["channel-0"]
	require.Less(t, len(ch.segments), 20)
	require.Less(t, len(ch.uploads), 20)
	require.Less(t, len(ch.objects), 200)
	verdict := requireKinds(t, "shed_segment", c.Finish())
	require.EqualValues(t, 450, verdict.Coverage.ViolationCount)
	require.Len(t, verdict.Violations, maxViolationsPerKind)
	require.Len(t, outcomes, 450)
	require.EqualValues(t, 449, outcomes[449].Sequence)
	require.Equal(t, history.Shed, outcomes[5].Entries[1].State)
	require.EqualValues(t, 32, outcomes[5].Entries[2].Pixels)
	require.InDelta(t, 25.5, outcomes[5].Entries[2].ListedAt.Seconds(), 0.01)
}

func TestReplayReachesTheSameVerdict(t *testing.T) {
	var file bytes.Buffer
	writer, events := history.NewWriter(&file), editFetch("low-5.ts", func(f *history.ObjectFetch) { f.Status = 404 })(newModel(3, 20).recordEvents())
	for _, event := range events {
		writer.Record(event)
	}
	require.NoError(t, writer.Flush())
	c, err := New(Options{Ladder: testLadder})
	require.NoError(t, err)
	require.NoError(t, history.Replay(&file, c))
	require.Equal(t, requireKinds(t, "object_missing", checkEvents(t, events)), requireKinds(t, "object_missing", c.Finish()))
}

func TestConcurrentRecording(t *testing.T) {
	c, err := New(Options{Ladder: testLadder})
	require.NoError(t, err)
	for batch := range slices.Chunk(newModel(8, 16).recordEvents(), 128) {
		var group sync.WaitGroup
		for _, event := range batch {
			group.Go(func() { c.Record(event) })
		}
		require.Zero(t, c.GetProgress().ViolationCount)
		group.Wait()
	}
	require.EqualValues(t, 8*16*4, requireKinds(t, "", c.Finish()).Coverage.ObjectCount)
}

func BenchmarkRecord(b *testing.B) {
	m := newModel(3000, 20)
	m.pollInterval = 4 * second
	events := m.recordEvents()
	for b.Loop() {
		require.Zero(b, checkEvents(b, events).Verdict.Coverage.ViolationCount)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(events)), "ns/event")
}

func TestShortWindowOfASlowPublisher(t *testing.T) {
	for interval, expectedKinds := range map[time.Duration]string{15 * second: "window_short", 16 * second: ""} { // Five take 78 s at 15.6 s.
		m := newModel(1, 12)
		m.windowLength = 5
		for sequence, s := range m.channels[0] {
			s.savedAt += time.Duration(sequence) * (interval - 4*second)
			for index := range s.entries {
				s.entries[index].listedAt = s.savedAt + time.Duration(index)*second
			}
		}
		requireKinds(t, expectedKinds, checkEvents(t, m.recordEvents()))
	}
}
