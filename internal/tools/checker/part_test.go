package checker

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/tools/history"
)

const partsPerSegment = 4

// renderPartPlaylist returns the source's playlist after partCount parts of 1 s.
func renderPartPlaylist(partCount int) string {
	text := "#EXTM3U\n#EXT-X-TARGETDURATION:4\n#EXT-X-PART-INF:PART-TARGET=1.000\n#EXT-X-MEDIA-SEQUENCE:0\n"
	for number := range partCount {
		sequence, index := number/partsPerSegment, number%partsPerSegment
		if text += fmt.Sprintf("#EXT-X-PART:DURATION=1.000,URI=\"%d.%d.ts\"\n", sequence, index); index == partsPerSegment-1 {
			text += fmt.Sprintf("#EXTINF:4.000,\n%d.ts\n", sequence)
		}
	}
	return text
}

// listPartEvents returns the history of partCount parts. Part n, from 1, is uploaded at n s, and then listed and fetched.
func listPartEvents(partCount int) (events []history.Event) {
	var parts []history.UploadedPart
	for number := 1; number <= partCount; number++ {
		at, sequence, index := time.Duration(number)*second, int64((number-1)/partsPerSegment), (number-1)%partsPerSegment
		parts = append(slices.Clip(parts[:index]), history.UploadedPart{Hash: uint64(number), Size: 10, Duration: second})
		events = append(events,
			history.Upload{
				Channel: "c", Broadcast: "b", Index: sequence, Hash: uint64(100 + number), Size: 10 * len(parts), Duration: time.Duration(len(parts)) * second,
				Start: at, End: at + 100*millisecond, Status: 201, Sequence: sequence, Parts: parts, IsOpen: len(parts) < partsPerSegment,
			},
			history.PlaylistResponse{Channel: "c", Rendition: "source", Start: at + 200*millisecond, End: at + 300*millisecond, Status: 200, Body: []byte(renderPartPlaylist(number))},
			history.ObjectFetch{
				Channel: "c", Path: fmt.Sprintf("/hls/c/source/%d.%d.ts", sequence, index), Start: at + 300*millisecond, End: at + 400*millisecond,
				Status: 200, Hash: uint64(number), Size: 10,
			})
	}
	return events
}

func TestHistoriesWithParts(t *testing.T) {
	editResponse := func(number int, edit func(*history.PlaylistResponse)) eventEdit {
		return editResponses("source", time.Duration(number)*second, time.Duration(number+1)*second, edit)
	}
	replaceText := func(number int, old, replacement string) eventEdit {
		return editResponse(number, func(r *history.PlaylistResponse) {
			r.Body = []byte(strings.Replace(string(r.Body), old, replacement, 1))
		})
	}
	rewindTo := func(partCount int) func(*history.PlaylistResponse) {
		return func(r *history.PlaylistResponse) { r.Body = []byte(renderPartPlaylist(partCount)) }
	}
	insertFilled := func(at time.Duration, partCount int) eventEdit {
		return insertEvents(at, history.PlaylistResponse{Channel: "c", Rendition: "source", IsFilled: true, Start: at, End: at, Status: 200, Body: []byte(renderPartPlaylist(partCount))})
	}
	sealAfter := func(partCount int) eventEdit {
		text := fmt.Sprintf("%s#EXTINF:%d.000,\n2.ts\n", renderPartPlaylist(2*partsPerSegment+partCount), partCount)
		return func([]history.Event) []history.Event {
			return append(listPartEvents(10), history.PlaylistResponse{Channel: "c", Rendition: "source", Start: 20 * second, End: 21 * second, Status: 200, Body: []byte(text)})
		}
	}
	for _, test := range []struct {
		name, expectedKinds string
		edit                eventEdit
	}{
		{name: "valid", edit: combineEdits()},
		{name: "valid seal", edit: sealAfter(2)},
		{name: "seal without a saved part", expectedKinds: "part_changed source_lost source_unknown", edit: sealAfter(1)},
		{name: "older than a listed part", expectedKinds: "playlist_stale", edit: editResponse(7, rewindTo(5))},
		{name: "acknowledged part is absent", expectedKinds: "source_lost", edit: editResponse(7, rewindTo(6))},
		{name: "filled without the newest part", edit: insertFilled(7500*millisecond, 6)},
		{name: "filled without two parts", expectedKinds: "playlist_stale", edit: insertFilled(7500*millisecond, 5)},
		{name: "filled goes backward", expectedKinds: "playlist_stale", edit: combineEdits(insertFilled(7500*millisecond, 7), insertFilled(7600*millisecond, 6))},
		{name: "blocking reload returns early", expectedKinds: "playlist_stale", edit: editResponse(6, func(r *history.PlaylistResponse) {
			r.IsBlocking, r.BlockingSequence, r.BlockingPartCount = true, 1, 3
		})},
		{name: "other URI", expectedKinds: "part_changed", edit: replaceText(7, "1.0.ts", "1.9.ts")},
		{name: "other duration", expectedKinds: "part_changed", edit: replaceText(7, `1.000,URI="1.0`, `0.900,URI="1.0`)},
		{name: "discontinuity after the first part", expectedKinds: "entry_changed", edit: replaceText(7, "0.ts\n", "0.ts\n#EXT-X-DISCONTINUITY\n")},
		{name: "above the part target", expectedKinds: "target_duration", edit: replaceText(7, "PART-TARGET=1.000", "PART-TARGET=0.500")},
		{name: "no part target", expectedKinds: "playlist_syntax", edit: replaceText(7, "#EXT-X-PART-INF", "#OTHER")},
		{name: "other bytes", expectedKinds: "source_bytes", edit: editFetch("1.2.ts", func(f *history.ObjectFetch) { f.Hash++ })},
		{name: "listed part is not found", expectedKinds: "object_missing", edit: editFetch("1.2.ts", func(f *history.ObjectFetch) { f.Status = 404 })},
		{name: "listed part is gone just before 24 s", expectedKinds: "object_missing", edit: editFetch("1.2.ts", func(f *history.ObjectFetch) { f.Status, f.End = 404, 31200*millisecond })},
		{name: "listed after 8 s", expectedKinds: "source_late", edit: editEvents(func(u *history.Upload) {
			if u.Hash == 111 {
				u.Start, u.BodyEnd = second, second
			}
		})},
	} {
		t.Run(test.name, func(t *testing.T) {
			verdict := requireKinds(t, test.expectedKinds, checkEvents(t, test.edit(listPartEvents(3*partsPerSegment))))
			require.GreaterOrEqual(t, verdict.Coverage.PartCount, int64(2*partsPerSegment))
		})
	}
}
