package checker

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/pocket-arena/sparecast/internal/tools/history"
)

const (
	second      = time.Second
	millisecond = time.Millisecond
)

var (
	testLadder = []history.Rendition{{Name: "low", Width: 2, Height: 1}, {Name: "middle", Width: 4, Height: 2}, {Name: "high", Width: 8, Height: 4}}
	testNames  = []string{"source", "low", "middle", "high"}
)

// model is the true behavior of a correct cluster. A test alters it, or the events recorded from it.
type model struct {
	channels     [][]*modelSegment
	pollInterval time.Duration
	windowLength int
	// maxDelay bounds the random time that each request, response and Record call takes.
	maxDelay time.Duration
	random   *rand.Rand
}

type modelSegment struct {
	broadcast     string
	index         int64
	discontinuity int
	hash          uint64
	savedAt       time.Duration
	pixels        []int64
	isProtected   bool
	entries       [4]modelEntry
}

type modelEntry struct {
	reason   string // Empty if published.
	uri      string
	listedAt time.Duration
}

// newModel returns channels with evenly spread phases, whose second broadcast starts at sequence 12.
func newModel(channelCount, segmentCount int) *model {
	m := &model{pollInterval: 500 * millisecond, windowLength: 6, maxDelay: 2 * millisecond, random: rand.New(rand.NewPCG(1, 1))}
	for channelIndex := range channelCount {
		var segments []*modelSegment
		for sequence := range segmentCount {
			s := &modelSegment{broadcast: "first", index: int64(sequence), hash: m.random.Uint64(), pixels: []int64{2, 8, 32}}
			if sequence >= 12 {
				s.broadcast, s.index, s.discontinuity = "second", s.index-12, 1
			}
			s.savedAt = 2100*millisecond + time.Duration(sequence)*4*second + 4*second*time.Duration(channelIndex)/time.Duration(channelCount)
			for index, name := range testNames {
				s.entries[index] = modelEntry{uri: fmt.Sprintf("../%s-%d.ts", name, sequence), listedAt: s.savedAt + time.Duration(index)*second}
			}
			segments = append(segments, s)
		}
		m.channels = append(m.channels, segments)
	}
	return m
}

// setGaps turns entries into gaps, from the lowest upward, with valid fallbacks.
func (s *modelSegment) setGaps(reason string, indexes ...int) {
	for _, index := range indexes {
		s.entries[index] = modelEntry{reason: reason, uri: s.entries[index-1].uri, listedAt: s.savedAt + 3*second}
		if index == 1 && !slices.Contains(indexes, 2) {
			s.entries[index].uri = s.entries[2].uri
		}
	}
}

type timedEvent struct {
	recordedAt time.Duration
	event      history.Event
}

func (m *model) drawDelay() time.Duration {
	return 1 + time.Duration(m.random.Int64N(int64(m.maxDelay)))
}

func (m *model) recordEvents() []history.Event {
	var timed []timedEvent
	for channelIndex, segments := range m.channels {
		name := fmt.Sprintf("channel-%d", channelIndex)
		add := func(end time.Duration, event history.Event) {
			timed = append(timed, timedEvent{end + m.drawDelay(), event})
		}
		for sequence, s := range segments {
			m.recordSegment(name, int64(sequence), s, add)
		}
		for at := second; at < segments[len(segments)-1].savedAt+11*second; at += m.pollInterval {
			for index, rendition := range testNames {
				end := at + m.drawDelay()
				add(end, history.PlaylistResponse{
					Channel: name, Rendition: rendition, Server: "a", Start: at - m.drawDelay(), End: end, Status: 200, Body: m.renderPlaylist(segments, index, at),
				})
			}
		}
	}
	slices.SortStableFunc(timed, func(a, b timedEvent) int { return cmp.Compare(a.recordedAt, b.recordedAt) })
	events := make([]history.Event, len(timed))
	for index := range timed {
		events[index] = timed[index].event
	}
	return events
}

func (m *model) recordSegment(name string, sequence int64, s *modelSegment, add func(time.Duration, history.Event)) {
	start, end := s.savedAt-m.drawDelay(), s.savedAt+m.drawDelay()
	add(end, history.Upload{
		Channel: name, Broadcast: s.broadcast, Index: s.index, Hash: s.hash, Size: 100, Duration: 4 * second, Pixels: s.pixels, IsProtected: s.isProtected,
		Server: "a", Start: start, BodyEnd: start, End: end, Status: 201, Sequence: sequence,
	})
	for index, e := range s.entries {
		if e.reason != "" {
			continue
		}
		fetch := history.ObjectFetch{
			Channel: name, Path: "/hls/" + name + e.uri[2:], Server: "a", Start: e.listedAt + second, End: e.listedAt + 2*second,
			Status: 200, Hash: s.hash + uint64(index), Size: 100,
		}
		if index > 0 {
			fetch.Claim = history.Claim{SourceHash: s.hash, Width: testLadder[index-1].Width, Height: testLadder[index-1].Height}
			acceptedAt := s.savedAt + time.Duration(index)*second - 20*millisecond
			end := acceptedAt + m.drawDelay()
			add(s.savedAt, history.JobStart{Channel: name, Rendition: testNames[index], Sequence: sequence, Time: s.savedAt})
			add(end, history.ResultUpload{
				Channel: name, Rendition: testNames[index], Sequence: sequence, Hash: fetch.Hash, Start: acceptedAt - m.drawDelay(), End: end, Status: 201,
			})
		}
		add(fetch.End, fetch)
	}
}

func (m *model) renderPlaylist(segments []*modelSegment, index int, at time.Duration) []byte {
	next := 0
	for next < len(segments) && segments[next].entries[index].listedAt <= at {
		next++
	}
	first := max(0, next-m.windowLength)
	discontinuity := segments[max(0, first-1)].discontinuity
	var body strings.Builder
	fmt.Fprintf(&body, "#EXTM3U\n#EXT-X-VERSION:8\n#EXT-X-TARGETDURATION:4\n#EXT-X-MEDIA-SEQUENCE:%d\n#EXT-X-DISCONTINUITY-SEQUENCE:%d\n", first, discontinuity)
	for _, s := range segments[first:next] {
		if s.discontinuity != discontinuity {
			body.WriteString("#EXT-X-DISCONTINUITY\n")
			discontinuity = s.discontinuity
		}
		if reason := s.entries[index].reason; reason != "" {
			fmt.Fprintf(&body, "#EXT-X-GAP\n#EXT-X-SPARECAST-GAP:REASON=%s\n", reason)
		}
		fmt.Fprintf(&body, "#EXTINF:4.000,\n%s\n", s.entries[index].uri)
	}
	return []byte(body.String())
}

// editEvents returns a function that applies edit to every event of type T.
func editEvents[T history.Event](edit func(*T)) func([]history.Event) []history.Event {
	return func(events []history.Event) []history.Event {
		for index, event := range events {
			if typed, isMatch := event.(T); isMatch {
				edit(&typed)
				events[index] = typed
			}
		}
		return events
	}
}

// insertEvents returns a function that inserts events before the first playlist response after at.
func insertEvents(at time.Duration, inserted ...history.Event) func([]history.Event) []history.Event {
	return func(events []history.Event) []history.Event {
		index := slices.IndexFunc(events, func(event history.Event) bool {
			response, isResponse := event.(history.PlaylistResponse)
			return isResponse && response.End > at
		})
		return slices.Insert(events, index, inserted...)
	}
}

// editResponses edits the responses for one playlist that ended in [from, to).
func editResponses(rendition string, from, to time.Duration, edit func(*history.PlaylistResponse)) func([]history.Event) []history.Event {
	return editEvents(func(r *history.PlaylistResponse) {
		if r.Rendition == rendition && r.End >= from && r.End < to {
			edit(r)
		}
	})
}

// replaceText edits the responses for the lowest rendition in the 500 ms from at.
func replaceText(at time.Duration, before, after string) func([]history.Event) []history.Event {
	return editResponses("low", at, at+500*millisecond, func(r *history.PlaylistResponse) {
		r.Body = []byte(strings.Replace(string(r.Body), before, after, 1))
	})
}
