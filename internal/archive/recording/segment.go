package recording

import (
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/delivery/hls"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
)

// GapArchive marks a rendition that was published, but expired before it could be archived.
const GapArchive timeline.GapReason = 100

// Track is the source or one rendition of a segment.
type Track struct {
	Name string
	// Supplier names the track whose file the playlist lists: this one, or the fallback of a gap.
	Supplier string
	Gap      timeline.GapReason
}

// HasFile reports whether the track is stored under its own name.
func (t Track) HasFile() bool { return t.Supplier == t.Name }

func (t *Track) codeFields(c *wire.Codec) {
	wire.Bytes(c, &t.Name)
	wire.Bytes(c, &t.Supplier)
	wire.Int(c, &t.Gap)
}

// Entry is what an index says about one segment.
type Entry struct {
	Duration      time.Duration
	SourceSize    int
	Discontinuity bool
	// IsDependent, NeedsPreroll and IsOpaque are Dependent, the inverse of IsDecodingStart, and Opaque of media.SegmentInfo.
	IsDependent, NeedsPreroll, IsOpaque bool
	// Tracks starts with the source. It is empty if the segment is lost, and may be shared with other entries.
	Tracks []Track
}

// IsLost reports whether the source expired before it could be archived.
func (e *Entry) IsLost() bool { return len(e.Tracks) == 0 }

// FindTrack returns the index of a track, or -1.
func (e *Entry) FindTrack(name string) int {
	return slices.IndexFunc(e.Tracks, func(t Track) bool { return t.Name == name })
}

// RemoveFile records that a track's file is lost. The source stands in for a rendition's.
func (e *Entry) RemoveFile(name string) {
	if name == media.SourceName {
		e.Tracks = nil
		return
	}
	e.Tracks = slices.Clone(e.Tracks)
	for index, track := range e.Tracks {
		if track.Supplier == name {
			e.Tracks[index] = Track{Name: track.Name, Supplier: media.SourceName, Gap: GapArchive}
		}
	}
}

// codeFields omits Tracks if they equal previousTracks.
func (e *Entry) codeFields(c *wire.Codec, previousTracks []Track) {
	wire.Int(c, &e.Duration)
	wire.Int(c, &e.SourceSize)
	repeatsTracks := slices.Equal(e.Tracks, previousTracks)
	for _, flag := range [...]*bool{&e.Discontinuity, &e.IsDependent, &e.NeedsPreroll, &e.IsOpaque, &repeatsTracks} {
		wire.Bool(c, flag)
	}
	if !repeatsTracks {
		wire.Slice(c, &e.Tracks, (*Track).codeFields)
	} else if c.IsDecoding() {
		e.Tracks = previousTracks
	}
}

// Segment is an entry whose bytes are in the live store. It is immutable.
type Segment struct {
	Entry
	Sequence int64
	Window   timeline.WindowID
	Date     int64 // Unix nanoseconds, or 0.
	Revision int64 // The source's Key.Revision, by which it expires.
	// LiveNames has, for each track with a file, the last path element of its URI in the live playlist.
	LiveNames []string

	firstWindow timeline.WindowID // As in Log. Only segments of the history have it.
}

// CodeFields implements wire.Message.
func (s *Segment) CodeFields(c *wire.Codec) {
	s.codeFields(c, nil)
	wire.Int(c, &s.Sequence)
	wire.Int(c, &s.Window)
	wire.Int(c, &s.Date)
	wire.Int(c, &s.Revision)
	wire.Slice(c, &s.LiveNames, func(name *string, c *wire.Codec) { wire.Bytes(c, name) })
	if len(s.LiveNames) != len(s.Tracks) {
		c.Fail("segment %d has %d live names for %d tracks", s.Sequence, len(s.LiveNames), len(s.Tracks))
	}
}

// sourceTracks are those of a segment without its renditions.
var sourceTracks = []Track{{Name: media.SourceName, Supplier: media.SourceName}}

// codeSources codes consecutive segments without their renditions, each as its difference from the previous one.
func codeSources(c *wire.Codec, segments *[]Segment) {
	var previous Segment
	wire.Slice(c, segments, func(segment *Segment, c *wire.Codec) {
		s, name := *segment, ""
		if s.Tracks = sourceTracks; !c.IsDecoding() {
			name = s.LiveNames[0]
		}
		s.codeFields(c, sourceTracks)
		codeDifference(c, &s.Sequence, previous.Sequence)
		codeDifference(c, &s.Window, previous.Window)
		codeDifference(c, &s.firstWindow, s.Window)
		codeDifference(c, &s.Date, previous.Date+int64(previous.Duration))
		codeDifference(c, &s.Revision, previous.Revision)
		wire.Bytes(c, &name)
		if previous = s; c.IsDecoding() {
			s.LiveNames = []string{name}
			*segment = s
		}
	})
}

func codeDifference[T ~int64](c *wire.Codec, value *T, base T) {
	difference := *value - base
	wire.Int(c, &difference)
	*value = base + difference
}

// estimateSourceSize returns about the size that codeSources gives the segment.
func (s *Segment) estimateSourceSize() int { return 24 + len(s.LiveNames[0]) }

// estimateSize returns at least the size of the encoded segment.
func (s *Segment) estimateSize() int {
	size := 48
	for index, track := range s.Tracks {
		size += len(track.Name) + len(track.Supplier) + len(s.LiveNames[index]) + 6
	}
	return size
}

// describeSegment reads a segment of the window.
func describeSegment(c *timeline.Channel, sequence int64) Segment {
	source, info, ladder := c.GetListedEntry(sequence, timeline.SourceIndex), c.GetSourceInfo(sequence), c.GetLadder()
	s := Segment{
		Entry: Entry{
			Duration: source.Duration, SourceSize: source.Object.Size, Discontinuity: source.Discontinuity,
			IsDependent: info.Dependent, NeedsPreroll: !info.IsDecodingStart(), IsOpaque: info.Opaque, Tracks: make([]Track, 1+len(ladder)),
		},
		Sequence: sequence, Window: c.GetWindowID(), Date: source.Date, Revision: source.Object.Revision, LiveNames: make([]string, 1+len(ladder)),
	}
	s.Tracks[0], s.LiveNames[0] = Track{Name: media.SourceName, Supplier: media.SourceName}, hls.FormatSegmentName(&source)
	for rendition := range ladder {
		name := ladder[rendition].Name
		listed := c.GetCurrentEntry(sequence, rendition)
		s.Tracks[1+rendition], s.LiveNames[1+rendition] = Track{Name: name, Supplier: name, Gap: listed.Gap}, hls.FormatSegmentName(&listed)
	}
	for index := range s.Tracks {
		for other, supplier := range s.Tracks {
			if s.Tracks[index].Gap != timeline.NoGap && s.LiveNames[other] == s.LiveNames[index] && (supplier.Gap == timeline.NoGap || other < index) {
				s.Tracks[index].Supplier, s.LiveNames[index] = supplier.Name, ""
				break
			}
		}
	}
	return s
}
