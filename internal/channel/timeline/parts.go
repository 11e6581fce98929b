package timeline

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
	"github.com/pocket-arena/sparecast/internal/storage/object"
)

// In a broadcast with channel.LatencyLow, a source segment passes through two committed states:
//
//	open      KindPart has committed its first parts, and each further KindPart appends some. It has the next sequence
//	          number and no entries. There is at most one, it belongs to the live incumbent, and it is never index 0.
//	complete  KindSource has committed it with all parts of the open state, and possibly more.
//
// If its publisher cannot complete it, the owner seals it: it commits the open state as the complete segment. That precedes
// the next broadcast's first segment and the end of this one, and bounds its age. Only a ban discards it, with its window.

var (
	// ErrPartRefused refuses an open source. The segment may still be saved once it is complete.
	ErrPartRefused = errors.New("segment can be saved only when it is complete")
	// ErrSealing makes the caller of ProposeSource repeat the call after the next commit.
	ErrSealing = errors.New("previous broadcast's last segments must be completed first")
)

// openSegment is the committed part of the next segment.
type openSegment struct {
	sourceRecord
	openedAt, savedAt time.Duration // Of its first and of its newest part. They are not stored.
}

// partRecord appends parts to the open segment.
type partRecord struct {
	// first is set if the record opens the segment, and then replaces the other fields.
	first                 *sourceRecord
	object                object.Ref // Of the whole segment so far, as are frameCount, videoSize and keyframes.
	frameCount, videoSize int
	keyframes             media.Keyframes
	addedParts            []media.Part
}

func (p *partRecord) codeFields(codec *wire.Codec) {
	if codeOptional(codec, &p.first, (*sourceRecord).codeFields); p.first == nil {
		p.object.CodeFields(codec)
		wire.Int(codec, &p.frameCount)
		wire.Int(codec, &p.videoSize)
		p.keyframes.CodeFields(codec)
		wire.Slice(codec, &p.addedParts, (*media.Part).CodeFields)
	}
}

func codeOptional[T any](codec *wire.Codec, value **T, codeValue func(*T, *wire.Codec)) {
	isPresent := *value != nil
	if wire.Bool(codec, &isPresent); !isPresent {
		return
	}
	if codec.IsDecoding() {
		*value = new(T)
	}
	codeValue(*value, codec)
}

// CanNameParts reports whether the window of the next source has an ID, which the URL of a part needs.
func (c *Channel) CanNameParts() bool {
	return c.hasSessions() && (c.windowID != 0 || c.hasEndTag())
}

// needsParts reports whether a new broadcast would continue playlists with parts. It has low latency then, whatever
// the channel's mode, because the viewers' buffers are too short for whole segments.
func (c *Channel) needsParts() bool {
	return !c.isEnded && c.GetPartPlaylist(SourceIndex, 0).HasParts()
}

// overlapsNewestPart reports whether next starts before the end of playlists with parts. A part that was saved
// after its sender read that end can be shorter than maxTimestampError.
func (c *Channel) overlapsNewestPart(next *media.SegmentInfo) bool {
	const maxOverlapTicks = ticksPerSecond / 100
	return c.needsParts() && !next.Opaque && media.UnwrapTimestamp(getEndTicks(new(c.GetNewestInfo()))-next.StartTicks, 0) > maxOverlapTicks
}

// findSession returns the session of source, or the one that it would open.
func (c *Channel) findSession(source *Source) *Session {
	if standby := c.findStandby(source.Broadcast); standby != nil {
		return &standby.Session
	} else if source.Broadcast == c.broadcast.name {
		return &c.sessions.incumbent.Session
	}
	return c.newOpenRecord(Session{LatencyMode: source.LatencyMode}).session
}

// acceptsParts reports whether the broadcast of source has low latency.
func (c *Channel) acceptsParts(source *Source) bool {
	return c.findSession(source).LatencyMode == channel.LatencyLow && c.CanNameParts()
}

// SavedSource is what the log has of one index of the newest broadcast. Its Source is zero if that is nothing.
type SavedSource struct {
	Source
	Sequence  int64
	NextIndex int64 // That of the first segment that is not complete.
}

// FindSource returns an open or complete segment of the newest broadcast.
func (c *Channel) FindSource(broadcast string, index int64) (SavedSource, error) {
	saved := SavedSource{Sequence: c.GetNextSequence() - (c.broadcast.nextIndex - index), NextIndex: c.broadcast.nextIndex}
	switch s := c.findSegment(saved.Sequence); {
	case c.isClosed(broadcast):
		return saved, fmt.Errorf("broadcast %q: %w", broadcast, ErrBroadcastClosed)
	case broadcast != c.broadcast.name:
		return SavedSource{}, nil
	case s != nil:
		saved.Source = s.Source
	case index < saved.NextIndex:
		return saved, fmt.Errorf("index %d: %w", index, ErrIndexExpired)
	case c.open != nil && c.open.Index == index:
		saved.Source, saved.IsOpen = c.open.Source, true
	}
	return saved, nil
}

// checkParts refuses a source whose parts do not add up to it, or that contradicts the open segment.
// isRetry is set if those of an open source are all committed.
func (c *Channel) checkParts(source *Source) (isRetry bool, err error) {
	if sum := media.SumParts(source.Parts); len(source.Parts) > media.MaxPartCount ||
		(source.IsOpen || len(source.Parts) > 0) && sum != (media.Part{Duration: source.Info.Duration, Size: source.Object.Size}) {
		return false, fmt.Errorf("index %d has %d parts with %v and %d bytes, expected at most %d with %v and %d bytes",
			source.Index, len(source.Parts), sum.Duration, sum.Size, media.MaxPartCount, source.Info.Duration, source.Object.Size)
	}
	isCurrent := source.Broadcast == c.broadcast.name
	switch {
	case source.IsOpen && (!isCurrent || c.isEnded || !c.acceptsParts(source)):
		return false, ErrPartRefused
	case c.open == nil:
		return false, nil
	case !isCurrent:
		c.isSealing, c.sealingKey = true, source.Object.Key
		return false, ErrSealing
	}
	commonCount := min(len(source.Parts), len(c.open.Parts))
	isRetry = source.IsOpen && commonCount == len(source.Parts)
	if source.Index != c.open.Index || commonCount < len(c.open.Parts) && !isRetry || !slices.Equal(source.Parts[:commonCount], c.open.Parts[:commonCount]) ||
		len(source.Parts) == len(c.open.Parts) && source.Object.Checksum != c.open.Object.Checksum ||
		len(source.Parts) > len(c.open.Parts) && source.BaseChecksum != c.open.Object.Checksum {
		return false, &IndexConflictError{Index: source.Index, ExpectedIndex: c.open.Index}
	}
	return isRetry, nil
}

// newPartRecord returns the record that makes source the open segment.
func (c *Channel) newPartRecord(source *sourceRecord, selectJobs SelectFunc) Record {
	part := &partRecord{first: source}
	if c.open == nil && source.variants != nil {
		c.selectOutputs(source, c.GetLadder(), selectJobs)
	} else if c.open != nil {
		part = &partRecord{
			object: source.Object, frameCount: source.Info.FrameCount, videoSize: source.Info.VideoSize,
			keyframes: source.Info.Keyframes, addedParts: source.Parts[len(c.open.Parts):],
		}
	}
	return Record{Kind: KindPart, Channel: c.id, Sequence: c.GetNextSequence(), part: part}
}

func (c *Channel) applyPart(record *Record, commit Commit) error {
	part := record.part
	if record.Sequence != c.GetNextSequence() || (part.first == nil) == (c.open == nil) {
		return fmt.Errorf("channel %s: part of sequence %d does not continue sequence %d", c.id, record.Sequence, c.GetNextSequence())
	}
	if part.first != nil {
		opened := &openSegment{sourceRecord: *part.first, openedAt: commit.ConfirmedAt}
		c.applyVariants(&opened.sourceRecord, commit)
		c.open, c.hadParts = opened, true
	} else {
		c.open.Object, c.open.Parts, c.open.Info.Keyframes = part.object, slices.Concat(c.open.Parts, part.addedParts), part.keyframes
		c.open.Info.Duration, c.open.Info.FrameCount, c.open.Info.VideoSize = media.SumParts(c.open.Parts).Duration, part.frameCount, part.videoSize
		c.applyVariants(&c.open.sourceRecord, commit)
	}
	c.open.savedAt = commit.ConfirmedAt
	c.recordSave(commit)
	return nil
}

// applyVariants gives the next segment the state of its renditions' parts, if they have any, with a deadline for each new part.
func (c *Channel) applyVariants(next *sourceRecord, commit Commit) {
	switch {
	case next.variants == nil:
		return
	case c.open != nil:
		next.variants = c.open.variants
	default:
		next.variants = &variantParts{extension: next.variants.extension, renditions: make([]renditionParts, len(c.GetLadder()))}
	}
	next.variants.addDeadlines(next.Parts, commit.ConfirmedAt)
	next.variants.newestDueAt = commit.ConfirmedAt + minPartDelay
}

// sealOutdatedSegment bounds the age of the open segment, which keeps the objects of its whole shard on disk. A real-time
// publisher completes it earlier, even if it is silent for the reconnect window. The publisher then repeats the saved
// frames, so a short window does not lower the bound to what a few stalls add up to.
func (c *Channel) sealOutdatedSegment(now time.Duration) {
	if c.open != nil && c.hasReached(max(c.open.openedAt, c.trimmableAt)+max(c.settings.GetReconnectWindow(), minListingDuration)+media.MaxSegmentDuration, now) {
		c.isSealing = true
	}
}

// IsSealing reports whether ProposeSeal must precede the next Propose.
// It also precedes a withdrawal, since streams and their results name a segment only by its sequence number.
func (c *Channel) IsSealing() bool {
	return (c.isSealing || c.isWithdrawing && c.open != nil) && !c.hasRequestRecord
}

// ProposeSeal completes the open segment as it is, and calls selectJobs for it.
func (c *Channel) ProposeSeal(now time.Duration, selectJobs SelectFunc) Record {
	record := c.open.sourceRecord
	c.hasRequestRecord, c.wakeAt = true, 0
	return c.newSourceRecord(&record, c.GetLadder(), now, selectJobs)
}

// GetNewestInfo describes the open segment, or else the newest complete one.
func (c *Channel) GetNewestInfo() media.SegmentInfo {
	if c.open != nil {
		return c.open.Info
	}
	return c.broadcast.lastInfo
}
