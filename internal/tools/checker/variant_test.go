package checker

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/pocket-arena/sparecast/internal/tools/history"
)

// variantModel is a channel of three segments with parts of 1 s in every variant. Part n, from 1, is saved at n s.
type variantModel struct {
	// suppliers describes the parts of segment 1 by playlist: one digit each, the index of the playlist whose bytes it has.
	suppliers [4]string
	reasons   [4]string
	// listingDelay is the time from a part's save to its listing in the renditions.
	listingDelay time.Duration
}

type modelEdit = func(*variantModel)

// getPart returns the bytes and the claim of a part in one playlist.
func (m *variantModel) getPart(index, sequence, partIndex int) (content string, claim history.Claim) {
	supplier, firstIndex := index, 0
	if sequence == 1 && m.suppliers[index] != "" {
		supplier = int(m.suppliers[index][partIndex] - '0')
	}
	content = fmt.Sprintf("part %d.%d of %s;", sequence, partIndex, testNames[supplier])
	if supplier == sourceIndex {
		return content, claim
	}
	if own := m.suppliers[supplier]; sequence == 1 && own != "" {
		firstIndex = strings.LastIndexFunc(own[:partIndex], func(digit rune) bool { return int(digit-'0') != supplier }) + 1
	}
	source, _ := m.getPart(sourceIndex, sequence, partIndex)
	rendition := testLadder[supplier-1]
	return content, history.Claim{SourceHash: xxh3.HashString(source), Width: rendition.Width, Height: rendition.Height, Salt: 1, FirstIndex: firstIndex}
}

func (m *variantModel) renderPlaylist(index, partCount int) []byte {
	text := strings.Replace(renderPartPlaylist(partCount), "#EXT-X-PART-INF", "#EXT-X-SERVER-CONTROL:PART-HOLD-BACK=3.000\n#EXT-X-PART-INF", 1)
	if reason := m.reasons[index]; reason != "" {
		text = strings.Replace(text, "#EXTINF:4.000,\n1.ts", "#EXT-X-GAP\n#EXT-X-SPARECAST-GAP:REASON="+reason+"\n#EXTINF:4.000,\n1.ts", 1)
	}
	return []byte(text)
}

func (m *variantModel) recordEvents() []history.Event {
	const partCount = 3 * partsPerSegment
	var timed []timedEvent
	addFetch := func(at time.Duration, index int, name, content string, claim history.Claim) {
		timed = append(timed, timedEvent{at, history.ObjectFetch{
			Channel: "c", Path: "/hls/c/" + testNames[index] + "/" + name, Start: at, End: at, Status: 200,
			Hash: xxh3.HashString(content), CRC: crc32.Checksum([]byte(content), castagnoli), Size: len(content), Claim: claim,
		}})
	}
	for index, name := range testNames {
		delay, segment := min(time.Duration(index), 1)*m.listingDelay, ""
		var parts []history.UploadedPart
		for number := range partCount {
			savedAt, sequence, partIndex := time.Duration(number+1)*second, number/partsPerSegment, number%partsPerSegment
			content, claim := m.getPart(index, sequence, partIndex)
			if partIndex == 0 {
				segment, parts = "", nil
			}
			segment, parts = segment+content, append(parts, history.UploadedPart{Hash: xxh3.HashString(content), Size: len(content), Duration: second})
			addFetch(savedAt+delay+second, index, fmt.Sprintf("%d.%d.ts", sequence, partIndex), content, claim)
			if len(parts) == partsPerSegment {
				addFetch(savedAt+delay+second, index, fmt.Sprintf("%d.ts", sequence), segment, history.Claim{})
			}
			if index == sourceIndex {
				timed = append(timed, timedEvent{savedAt, history.Upload{
					Channel: "c", Broadcast: "b", Index: int64(sequence), Hash: xxh3.HashString(segment), Size: len(segment), Duration: time.Duration(len(parts)) * second,
					Pixels: []int64{2, 8, 32}, Start: savedAt, End: savedAt, Status: 201, Sequence: int64(sequence), Parts: parts, IsOpen: len(parts) < partsPerSegment,
				}})
			} else if claim.Width == testLadder[index-1].Width {
				timed = append(timed, timedEvent{savedAt, history.ResultUpload{
					Channel: "c", Rendition: name, Sequence: int64(sequence), Hash: xxh3.HashString(content), PartCount: len(parts), Start: savedAt, End: savedAt,
				}})
			}
		}
		for at := 100 * millisecond; at < 25*second; at += 250 * millisecond {
			body := m.renderPlaylist(index, min(max(0, int((at-delay)/second)), partCount))
			timed = append(timed, timedEvent{at, history.PlaylistResponse{Channel: "c", Rendition: name, Start: at, End: at, Status: 200, Body: body}})
		}
	}
	slices.SortStableFunc(timed, func(a, b timedEvent) int { return cmp.Compare(a.recordedAt, b.recordedAt) })
	var events []history.Event
	for _, event := range timed {
		events = append(events, event.event)
	}
	return events
}

func TestHistoriesWithPartsInEveryVariant(t *testing.T) {
	const low, middle, high = 1, 2, 3
	setGap := func(index int, reason, suppliers string) modelEdit {
		return func(m *variantModel) { m.reasons[index], m.suppliers[index] = reason, suppliers }
	}
	delayListings := func(m *variantModel) { m.listingDelay = 3500 * millisecond }
	replaceInLow := func(from, to time.Duration, old, replacement string) eventEdit {
		return editResponses("low", from, to, func(r *history.PlaylistResponse) {
			r.Body = []byte(strings.Replace(string(r.Body), old, replacement, 1))
		})
	}
	insertSourceVariant := func(at time.Duration, partCount int) eventEdit {
		return insertEvents(at, history.PlaylistResponse{Channel: "c", Rendition: "source", IsVariant: true, Start: at, End: at, Status: 200, Body: []byte(renderPartPlaylist(partCount))})
	}
	for _, test := range []struct {
		name, expectedKinds string
		editModel           []modelEdit
		editEvents          eventEdit
	}{
		{name: "valid"},
		{name: "gap to the segment's end", editModel: []modelEdit{setGap(high, "deadline", "3322")}},
		{name: "resumed attempt", editModel: []modelEdit{setGap(high, "deadline", "3233")}},
		{name: "shed from the top", editModel: []modelEdit{setGap(high, "shed", "1111"), setGap(middle, "shed", "1111")}},
		{name: "fallback stays after a nearer one has resumed", editModel: []modelEdit{setGap(high, "deadline", "3111"), setGap(middle, "deadline", "2122")}},
		{name: "source as the last fallback", editModel: []modelEdit{setGap(high, "shed", "1100"), setGap(middle, "shed", "1100"), setGap(low, "deadline", "1100")}},
		{name: "source's variant behind its own playlist", editEvents: insertSourceVariant(7200*millisecond, 6)},
		{name: "listings delayed by a fault", editModel: []modelEdit{delayListings}, editEvents: insertEvents(6*second, history.ServerFault{Server: "b", Action: "kill", Time: 7 * second})},

		{name: "source's variant goes backward", expectedKinds: "playlist_stale", editEvents: combineEdits(insertSourceVariant(7200*millisecond, 6), insertSourceVariant(7400*millisecond, 5))},
		{name: "listed part is withdrawn", expectedKinds: "playlist_stale", editEvents: replaceInLow(7*second, 7200*millisecond, "#EXT-X-PART:DURATION=1.000,URI=\"1.1.ts\"\n", "")},
		{name: "other URI", expectedKinds: "part_changed", editEvents: replaceInLow(7*second, 8*second, "1.0.ts", "1.9.ts")},
		{name: "other durations than the source's", expectedKinds: "entry_mismatch", editEvents: combineEdits(
			replaceInLow(0, time.Hour, "PART-TARGET=1.000", "PART-TARGET=1.100"),
			replaceInLow(0, time.Hour, `1.000,URI="1.0`, `0.900,URI="1.0`), replaceInLow(0, time.Hour, `1.000,URI="1.1`, `1.100,URI="1.1`))},
		{name: "listed before it is stored", expectedKinds: "object_missing", editEvents: editFetch("low/1.2.ts", func(f *history.ObjectFetch) { f.Status = 404 })},
		{name: "bytes change", expectedKinds: "object_changed", editEvents: insertEvents(20*second, history.ObjectFetch{Channel: "c", Path: "/hls/c/low/1.2.ts", Status: 200, Hash: 7})},
		{name: "encode of another part", expectedKinds: "object_wrong", editEvents: editFetch("low/1.2.ts", func(f *history.ObjectFetch) { f.Claim.SourceHash++ })},
		{name: "part that no worker has sent", expectedKinds: "object_wrong", editEvents: editFetch("high/1.2.ts", func(f *history.ObjectFetch) { f.Hash++ })},
		{name: "segment is not its parts", expectedKinds: "parts_differ", editEvents: editFetch("low/1.ts", func(f *history.ObjectFetch) { f.CRC++ })},
		{name: "part of another worker inside a GOP", expectedKinds: "part_spliced", editEvents: editFetch("low/1.3.ts", func(f *history.ObjectFetch) { f.Claim.Salt++ })},
		{name: "late attempt continues after its gap", expectedKinds: "part_spliced", editModel: []modelEdit{setGap(high, "deadline", "3223")},
			editEvents: editFetch("high/1.3.ts", func(f *history.ObjectFetch) { f.Claim.FirstIndex = 0 })},
		{name: "listed after the hold-back", expectedKinds: "part_late",
			editEvents: editResponses("low", 6*second, 9500*millisecond, func(r *history.PlaylistResponse) { r.Body = new(variantModel).renderPlaylist(low, 5) })},
		{name: "published with a gap", expectedKinds: "gap_reason", editModel: []modelEdit{setGap(high, "", "3322")}},
		{name: "shed with a part of its own", expectedKinds: "gap_reason", editModel: []modelEdit{setGap(high, "shed", "2223")}},
		{name: "gap without a missed part", expectedKinds: "result_lost", editModel: []modelEdit{setGap(high, "deadline", "3333")}},
		{name: "fallback skips a rendition", expectedKinds: "gap_fallback", editModel: []modelEdit{setGap(high, "deadline", "3311")}},
		{name: "source instead of a rendition", expectedKinds: "gap_fallback", editModel: []modelEdit{setGap(low, "deadline", "1100")}},
		{name: "fallback that its own playlist lacks", expectedKinds: "gap_fallback", editModel: []modelEdit{setGap(high, "deadline", "3332"), setGap(middle, "deadline", "2221")}},
		{name: "middle shed before high", expectedKinds: "shed_segment", editModel: []modelEdit{setGap(middle, "shed", "1111")}},
	} {
		t.Run(test.name, func(t *testing.T) {
			m := &variantModel{listingDelay: 500 * millisecond}
			for _, edit := range test.editModel {
				edit(m)
			}
			events := m.recordEvents()
			if test.editEvents != nil {
				events = test.editEvents(events)
			}
			verdict := requireKinds(t, test.expectedKinds, checkEvents(t, events))
			require.GreaterOrEqual(t, verdict.Coverage.RenditionPartCount, int64(len(testLadder)*3*partsPerSegment-1))
		})
	}
}

func TestSettlementWaitsForWorkerEventsInTransit(t *testing.T) {
	var ownEvents, workerEvents []history.Event
	for _, event := range new(variantModel).recordEvents() {
		if _, isResult := event.(history.ResultUpload); isResult {
			workerEvents = append(workerEvents, event)
		} else {
			ownEvents = append(ownEvents, event)
		}
	}
	ownEvents = append(ownEvents, history.BroadcastEnd{Channel: "c", Broadcast: "other", Time: 2 * settleDelay})
	requireKinds(t, "object_wrong", checkEvents(t, slices.Concat(ownEvents, workerEvents)))
	ownEvents = slices.Insert(ownEvents, 0, history.Event(history.Watermark{}))
	requireKinds(t, "", checkEvents(t, slices.Concat(ownEvents, workerEvents)))
	requireKinds(t, "object_wrong", checkEvents(t, ownEvents))
}

func TestRenditionHasNoPartsOfASourceWithoutThem(t *testing.T) {
	removeSourceParts := combineEdits(
		editEvents(func(u *history.Upload) { u.Parts = nil }),
		editResponses("source", 0, time.Hour, func(r *history.PlaylistResponse) {
			r.Body = regexp.MustCompile(`#EXT-X-PART:.*\n`).ReplaceAll(r.Body, nil)
		}))
	events := slices.DeleteFunc(new(variantModel).recordEvents(), func(event history.Event) bool {
		upload, isUpload := event.(history.Upload)
		fetch, isFetch := event.(history.ObjectFetch)
		_, isResult := event.(history.ResultUpload)
		return isResult || isUpload && upload.IsOpen || isFetch && !strings.Contains(fetch.Path, "/source/")
	})
	requireKinds(t, "entry_mismatch", checkEvents(t, removeSourceParts(events)))
}

func TestOutcomeHasTheShareOfAPartlyPublishedSegment(t *testing.T) {
	var outcomes []history.SegmentOutcome
	c, err := New(Options{Ladder: testLadder, OnOutcome: func(outcome history.SegmentOutcome) { outcomes = append(outcomes, outcome) }})
	require.NoError(t, err)
	for _, event := range (&variantModel{suppliers: [4]string{3: "3233"}, reasons: [4]string{3: "deadline"}}).recordEvents() {
		c.Record(event)
	}
	require.EqualValues(t, 1, c.Finish().Verdict.Coverage.GapPartCount)
	require.Equal(t, history.Missed, outcomes[1].Entries[2].State)
	require.InDelta(t, 0.75, outcomes[1].Entries[2].PublishedShare, 1e-9)
}

func TestShiftCRCJoinsLongTexts(t *testing.T) {
	text := []byte(strings.Repeat("sparecast", len(zeros)))
	for _, cut := range []int{0, 1, len(text) - len(zeros), len(text)} {
		joined := shiftCRC(crc32.Checksum(text[:cut], castagnoli), len(text)-cut) ^ crc32.Checksum(text[cut:], castagnoli)
		require.Equal(t, crc32.Checksum(text, castagnoli), joined)
	}
}
