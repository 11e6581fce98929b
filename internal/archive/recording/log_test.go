package recording

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
	"github.com/pocket-arena/sparecast/internal/storage/object"
	"github.com/pocket-arena/sparecast/internal/tools/knownbug"
)

// owner commits as a shard does, for one channel without workers.
type owner struct {
	t           require.TestingT
	settings    *timeline.Settings
	timeline    *timeline.Channel
	log         Log
	channel     channel.Channel
	now         time.Duration
	revision    int64
	version     byte
	duration    time.Duration // Of a segment.
	broadcast   int
	index       int64
	isRecorded  bool
	isDependent bool
	// expected has, by sequence number, the segments that were saved while isRecorded was set.
	expected       map[int64]bool
	finished       []Recording
	encodedRecords [][]byte
}

func newOwner(t require.TestingT) *owner {
	settings := &timeline.Settings{Ladder: media.NewDefaultLadder(), GetReconnectWindow: func() time.Duration { return 30 * time.Second }}
	return &owner{t: t, settings: settings, timeline: timeline.NewChannel(settings, 1), version: wire.LatestVersion, duration: 4 * time.Second, isRecorded: true, expected: map[int64]bool{}}
}

func (o *owner) CodeFields(c *wire.Codec) {
	o.timeline.CodeFields(c)
	o.log.CodeFields(c)
}

func (o *owner) commit(records []timeline.Record, changes ...Change) {
	records = o.timeline.Propose(records, o.now)
	for _, record := range records {
		if record.Kind == timeline.KindSource {
			o.expected[record.Sequence] = o.isRecorded
			createID := func() ID { return ID(o.revision + 1) }
			changes = append(changes, o.log.ProposeBoundaries(o.timeline, record.Sequence, o.isRecorded, o.version, createID)...)
			changes = append(changes, o.log.ProposePublicStart(o.timeline, &record, &o.channel, createID)...)
		}
	}
	for _, change := range changes {
		records = append(records, change.NewRecord(1))
	}
	o.revision++
	for _, record := range records {
		o.encodedRecords = append(o.encodedRecords, wire.Append(nil, wire.LatestVersion, &record))
		require.NoError(o.t, o.log.Apply(o.timeline, &record, timeline.Commit{Revision: o.revision, SentAt: o.now, ConfirmedAt: o.now}))
	}
}

func (o *owner) wait(duration time.Duration) {
	for end := o.now + duration; o.now < end; o.now += min(duration, time.Second) {
		o.commit(nil)
	}
}

func (o *owner) saveSegment() {
	source := timeline.Source{
		Broadcast: fmt.Sprint("b", o.broadcast), Index: o.index, IsTakeover: true,
		Object: object.Ref{Key: object.Key{Channel: 1, Revision: o.revision + 1, Nonce: uint64(o.revision)}, Size: 1000},
		Info:   media.SegmentInfo{Format: media.Format{Width: 1920, Height: 1080, FrameRate: 60}, Duration: o.duration, Dependent: o.isDependent, Opaque: true},
	}
	selectAll := func(outputs []media.Output, _ bool) job.Selection { return job.Selection{Count: len(outputs)} }
	_, records, err := o.timeline.ProposeSource(source, o.now, selectAll)
	for deadline := o.now + timeline.MaxResultTimeout; errors.Is(err, timeline.ErrSealing) && o.now < deadline; { // A shard keeps the request for its next commit.
		o.wait(100 * time.Millisecond)
		_, records, err = o.timeline.ProposeSource(source, o.now, selectAll)
	}
	require.NoError(o.t, err)
	o.index++
	o.commit(records)
	o.wait(o.duration)
}

func (o *owner) endBroadcast() {
	if name := fmt.Sprint("b", o.broadcast); o.index > 0 {
		for !o.timeline.PrepareClose(name) {
			o.commit(nil)
		}
		records, err := o.timeline.ProposeClose(name)
		require.NoError(o.t, err)
		o.commit(records)
	}
	o.broadcast, o.index = o.broadcast+1, 0
}

// takeOver continues from a snapshot.
func (o *owner) takeOver() {
	snapshot := wire.Append(nil, o.version, o)
	o.timeline, o.log = timeline.NewChannel(o.settings, 1), Log{}
	require.NoError(o.t, wire.Decode(snapshot, wire.LatestVersion, o))
	o.timeline.Recover(o.now, true, func(int64) (time.Duration, bool) { return 0, false })
}

// archivePendingSegments commits a page for the pending segments of each recording, twice, and finishes the indexed ones.
func (o *owner) archivePendingSegments() {
	for _, r := range append([]Recording{}, o.log.ListRecordings()...) {
		for position, segment := range r.Pending {
			require.Equal(o.t, r.GetPendingSequence()+int64(position), segment.Sequence)
		}
		page := Change{Kind: ChangePage, Recording: r.ID, Sequence: r.GetPendingSequence(), Page: PageRef{Count: len(r.Pending), Checksum: 1}}
		o.commit(nil, page, page)
		if current := *o.log.FindRecording(r.ID); current.IsIndexed() {
			o.finished = append(o.finished, current)
			o.commit(nil, Change{Kind: ChangeFinish, Recording: r.ID})
		}
	}
}

func TestEachRecordedSegmentIsInOneRecording(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		o, isSplit := newOwner(t), map[ID]bool{}
		t.Repeat(map[string]func(*rapid.T){
			"save":      func(*rapid.T) { o.saveSegment() },
			"reconnect": func(*rapid.T) { o.broadcast, o.index = o.broadcast+1, 0 },
			"end":       func(*rapid.T) { o.endBroadcast() },
			"wait":      func(t *rapid.T) { o.wait(time.Duration(rapid.IntRange(1, 50).Draw(t, "seconds")) * time.Second) },
			"switch":    func(*rapid.T) { o.isRecorded = !o.isRecorded },
			"cut": func(*rapid.T) {
				if open := o.log.FindRecording(0); open != nil {
					o.commit(nil, Change{Kind: ChangeCut, Recording: open.ID})
				}
			},
			"recover": func(*rapid.T) {
				nextID := ID(o.revision+1) << 32
				splits := o.log.ProposeSplits(func() ID { nextID++; return nextID })
				for _, split := range splits {
					isSplit[split.Recording] = true
				}
				o.commit(nil, splits...)
			},
			"take over": func(*rapid.T) { o.takeOver() },
			"archive":   func(*rapid.T) { o.archivePendingSegments() },
		})
		o.wait(2 * time.Minute)
		o.archivePendingSegments()
		require.Empty(t, o.log.ListRecordings())
		counts := map[int64]int{}
		for _, r := range o.finished {
			require.Greater(t, r.EndSequence, r.FirstSequence)
			// A recovery may split a recording inside its lead.
			isContinued := isSplit[r.ID] && slices.ContainsFunc(o.finished, func(next Recording) bool { return next.FirstSequence == r.EndSequence })
			require.True(t, o.expected[r.EndSequence-1] || isContinued, "recording has a segment from after its stop")
			for sequence := r.FirstSequence; sequence < r.EndSequence; sequence++ {
				counts[sequence]++
			}
		}
		for sequence, isRecorded := range o.expected {
			require.True(t, counts[sequence] == 1 || !isRecorded && counts[sequence] == 0, "sequence %d is in %d recordings", sequence, counts[sequence])
		}
	})
}

// newOwnerAfterAnEnd has a recording whose last two segments are incomplete. With isDependent, the fallback of a gap has a file of its own.
func newOwnerAfterAnEnd(t *testing.T, isDependent bool) *owner {
	o := newOwner(t)
	o.saveSegment()
	o.isDependent = isDependent
	o.wait(10 * time.Second)
	o.duration = time.Second
	o.saveSegment()
	o.saveSegment()
	o.endBroadcast()
	require.EqualValues(t, 1, o.log.FindRecording(0).GetNextSequence(), "the last two segments must be incomplete")
	return o
}

func TestRecoveryKeepsThePrerollOfAnEndedBroadcast(t *testing.T) {
	o := newOwnerAfterAnEnd(t, true)
	o.commit(nil, o.log.ProposeSplits(func() ID { return 1 << 32 })...)
	o.takeOver()
	o.wait(time.Minute)
	var segments []Segment
	for _, r := range o.log.ListRecordings() {
		segments = append(segments, r.Pending...)
	}
	require.Len(t, segments, 3)
	for _, segment := range segments[1:] {
		for _, track := range segment.Tracks[1:] {
			require.NotEqual(t, media.SourceName, track.Supplier, "the source cannot be decoded without its preroll")
		}
	}
}

func TestCompletedRecordingHasNoFileOfAnUnfinishedRendition(t *testing.T) {
	o := newOwnerAfterAnEnd(t, true)
	r := o.log.FindRecording(0)
	completeRecording(o.timeline, r)
	require.Len(t, r.Pending, 3)
	for _, segment := range r.Pending[1:] {
		for _, track := range segment.Tracks {
			require.Equal(t, media.SourceName, track.Supplier, "the archive may have other bytes under the key of %s", track.Name)
		}
	}
}

func TestRecoveryDoesNotSplitTheRecordingOfAnEndedBroadcast(t *testing.T) {
	o := newOwnerAfterAnEnd(t, false)
	before := *o.log.FindRecording(0)
	o.commit(nil, o.log.ProposeSplits(func() ID { return 1 << 32 })...)
	o.takeOver()
	o.wait(time.Minute)
	require.Len(t, o.log.ListRecordings(), 1)
	after := o.log.ListRecordings()[0]
	require.Equal(t, before.ID, after.ID)
	require.True(t, after.IsComplete())
	require.Len(t, after.Pending, 3)
	for _, segment := range after.Pending[1:] {
		for _, track := range segment.Tracks {
			require.Equal(t, media.SourceName, track.Supplier, "the archive may have other bytes under the key of %s", track.Name)
		}
	}
}

// The archive's catalog stands in, unless the broadcast has neither a recording nor a recent clip.
func TestBanAfterASnapshotOfVersion4CoversAnEndedBroadcast(t *testing.T) {
	knownbug.ExpectFailure(t, "the ban covers no window", func(t *testing.T) {
		o := newOwner(t)
		o.version, o.isRecorded = MinVersion, false
		o.saveSegment()
		o.endBroadcast()
		o.wait(time.Minute)
		banned := &channel.Channel{Disabled: true}
		require.NotEmpty(t, o.log.listBans(o.timeline, banned))
		o.takeOver()
		require.NotEmpty(t, o.log.listBans(o.timeline, banned), "the ban covers no window")
	})
}

func TestRecordingWithoutPagesStaysBoundedInVersion4(t *testing.T) {
	o := newOwner(t)
	o.version = MinVersion
	for range 1000 {
		o.saveSegment()
	}
	r := *o.log.FindRecording(0)
	require.Len(t, r.Pages, 1)
	require.Equal(t, PageRef{Count: r.Pages[0].Count, Duration: time.Duration(r.Pages[0].Count) * 4 * time.Second, LostDuration: r.Pages[0].Duration}, r.Pages[0])
	require.EqualValues(t, 999, r.GetNextSequence())
	require.Less(t, len(wire.Append(nil, o.version, &o.log)), MaxPendingSize)

	// A page that was prepared before the drops changes nothing.
	o.commit(nil, Change{Kind: ChangePage, Recording: r.ID, Sequence: 1, Page: PageRef{Count: 990, Checksum: 1}})
	require.Equal(t, r.Pages, o.log.FindRecording(0).Pages)
}

func TestListedSegmentsNeverChangeWithoutPages(t *testing.T) {
	for version, limit := range map[byte]int{MinVersion: MaxPendingSize, HistoryVersion: maxChannelPendingSize} {
		t.Run(fmt.Sprint(version), func(t *testing.T) { testListedSegmentsWithoutPages(t, version, limit) })
	}
}

func testListedSegmentsWithoutPages(t *testing.T, version byte, limit int) {
	o := newOwner(t)
	o.version = version
	listSegments := func(id ID) (pages []PageRef, pending []Segment) {
		listed := o.log.FindRecording(id).SelectListed()
		return listed.Pages, listed.Pending
	}
	for range 4 {
		o.saveSegment()
	}
	first := *o.log.FindRecording(0)
	require.Empty(t, first.SelectListed().Pending)
	o.commit(nil, Change{Kind: ChangeStored, Recording: first.ID, Sequence: 2})
	o.takeOver()
	for len(o.log.FindRecording(0).Pages) == 0 {
		o.saveSegment()
	}
	for range 100 {
		o.saveSegment()
	}
	pages, pending := listSegments(first.ID)
	require.Empty(t, pages)
	require.Equal(t, first.Pending[:2], pending)
	require.Len(t, o.log.ListRecordings(), 2)
	require.Less(t, len(wire.Append(nil, version, &o.log)), 2*limit)

	second := *o.log.FindRecording(0)
	require.Equal(t, o.log.FindRecording(first.ID).EndSequence, second.FirstSequence)
	pages, _ = listSegments(second.ID)
	require.Empty(t, pages, "the run of lost segments still grows")
	o.commit(nil, Change{Kind: ChangeStored, Recording: second.ID, Sequence: second.GetPendingSequence() + 1})
	stalePage := PageRef{Count: second.Pages[0].Count + 1, Checksum: 1}
	o.commit(nil, Change{Kind: ChangePage, Recording: second.ID, Sequence: second.FirstSequence, Page: stalePage})
	o.saveSegment()
	pages, pending = listSegments(second.ID)
	require.Equal(t, second.Pages, pages)
	require.Equal(t, second.Pending[:1], pending)
}

func TestLongRecordingContinuesInANewOne(t *testing.T) {
	o := newOwner(t)
	for range maxPageCount + 10 {
		o.saveSegment()
		o.archivePendingSegments()
	}
	require.Len(t, o.finished, 1)
	require.Equal(t, o.finished[0].EndSequence, o.log.FindRecording(0).FirstSequence)
}

func TestPageAndPlaylists(t *testing.T) {
	tracks := []Track{{Name: "source", Supplier: "source"}, {Name: "low", Supplier: "low"}, {Name: "high", Supplier: "low", Gap: timeline.GapShed}}
	entry := Entry{Duration: 4 * time.Second, Tracks: tracks}
	page := Page{Entries: []Entry{entry, entry, entry, entry}, Variants: []timeline.Variant{
		{Name: "source", Label: "source", Format: media.Format{Width: 4, Height: 2}}, {Name: "high", Label: "high", Format: media.Format{Width: 2, Height: 1}},
		{Name: "sound", Label: "sound", Format: media.Format{AudioCodec: "mp4a.40.2"}},
	}}
	page.Entries[0].Discontinuity = true
	page.Entries[1].RemoveFile("low")
	page.Entries[2].RemoveFile("source")
	var decoded Page
	require.NoError(t, wire.Decode(wire.Append(nil, MinVersion, &page), MinVersion, &decoded))
	require.Equal(t, page, decoded)
	require.Equal(t, PageRef{Count: 4, Duration: 16 * time.Second, LostDuration: 4 * time.Second, Checksum: 9}, page.BuildRef(9))

	playlist := Playlist{FirstSequence: 7, Entries: page.Entries, Variants: page.Variants, IsEnded: true}
	require.Equal(t, strings.Fields(`#EXTM3U #EXT-X-VERSION:3 #EXT-X-TARGETDURATION:4 #EXT-X-PLAYLIST-TYPE:EVENT #EXT-X-MEDIA-SEQUENCE:7
		#EXT-X-PROGRAM-DATE-TIME:1970-01-01T00:00:00.000Z #EXT-X-SPARECAST-GAP:REASON=shed #EXTINF:4.000, ../segments/7-low.ts
		#EXT-X-SPARECAST-GAP:REASON=archive #EXTINF:4.000, ../segments/8-source.ts
		#EXT-X-GAP #EXT-X-SPARECAST-GAP:REASON=archive #EXTINF:4.000, ../segments/9-source.ts
		#EXT-X-DISCONTINUITY #EXT-X-SPARECAST-GAP:REASON=shed #EXTINF:4.000, ../segments/10-low.ts #EXT-X-ENDLIST`),
		strings.Fields(string(playlist.RenderMedia("high", timeline.ViewFilled))))
	require.Equal(t, 4, strings.Count(string(playlist.RenderMedia("high", timeline.ViewGaps)), "#EXT-X-GAP\n"))
	require.Contains(t, string(playlist.RenderMedia("sound", timeline.ViewFilled)), "\n../segments/audio.7-source.ts\n")

	require.Regexp(t, `\nr/source/filled.m3u8\n.*\nr/high/filled.m3u8\n.*CODECS="mp4a.40.2".*\nr/sound/filled.m3u8\n$`, string(playlist.RenderMultivariant("r/", false)))
	playlist.Entries[3].IsDependent = true
	require.NotRegexp(t, "source|sound", string(playlist.RenderMultivariant("", true)))
}

// BenchmarkReplay shows what following an unrecorded channel adds to a takeover, which replays about ten segments of each.
func BenchmarkReplay(b *testing.B) {
	o := newOwner(b)
	o.isRecorded = false
	for range 10 {
		o.saveSegment()
	}
	for name, follows := range map[string]bool{"timeline": false, "with log": true} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				c, log := timeline.NewChannel(o.settings, 1), new(Log)
				for _, encoded := range o.encodedRecords {
					var record timeline.Record
					err := wire.Decode(encoded, wire.LatestVersion, &record)
					if follows {
						err = errors.Join(err, log.Apply(c, &record, timeline.Commit{}))
					} else {
						err = errors.Join(err, c.Apply(&record, timeline.Commit{}))
					}
					if err != nil {
						b.Fatal(err)
					}
				}
			}
		})
	}
}
