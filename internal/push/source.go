package push

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"math/bits"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
)

// endTimeout bounds the request that ends the broadcast after the context of Run has ended.
const endTimeout = 3 * time.Second

// maxClockDrift is the share by which a live input may be faster than real time, as 30 fps that are dated as 29.97.
const maxClockDrift = 0.002

// maxRepeatedDuration bounds the segments that are kept for publishLast. Only a series of intra refreshes
// that each span segments reaches it.
const maxRepeatedDuration = time.Minute

// Source yields the segments of a broadcast, each with its Duration, and then io.EOF. A segment's
// Data is valid until the next call.
type Source interface {
	ReadSegment() (Segment, error)
}

// Run publishes source in real time, the first segment at once, and ends the broadcast when source
// is exhausted or ctx ends. After a delay it catches up with back-to-back uploads.
func (p *Publisher) Run(ctx context.Context, source Source) error {
	paced := newPacedSource(ctx, source)
	err := p.publishAll(ctx, func() (Segment, error) {
		if p.nextIndex == 1 && !p.standbyTime.IsZero() {
			paced.dueTime = time.Now() // The wait for another publisher is no delay to catch up with.
		}
		segment, err := paced.ReadSegment()
		for err == nil && segment.IsOpen && !paced.isLive && time.Since(paced.dueTime) > media.PartTargetDuration { // The next one has its parts too.
			segment, err = paced.ReadSegment()
		}
		return segment, err
	})
	if ctx.Err() != nil && p.nextIndex > 0 && errors.Is(err, context.Cause(ctx)) {
		err = nil
	}
	return p.endAfter(ctx, err)
}

// endAfter ends the broadcast, if one has begun and err is no refusal, and returns both errors.
func (p *Publisher) endAfter(ctx context.Context, err error) error {
	if _, isRefused := errors.AsType[*RefusedError](err); isRefused || p.nextIndex == 0 {
		return err
	}
	if ctx.Err() != nil {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(context.WithoutCancel(ctx), endTimeout)
		defer cancel()
	}
	endErr := p.End(ctx)
	if refusal, isRefused := errors.AsType[*RefusedError](endErr); isRefused && strings.HasSuffix(refusal.Message, timeline.ErrBroadcastClosed.Error()) {
		return err // A successor has begun after its last segment.
	}
	return errors.Join(err, endErr)
}

// pacedSource yields copies of a source's segments in real time, and without delay once ctx has ended.
type pacedSource struct {
	ctx        context.Context
	source     Source
	dueTime    time.Time
	hasSegment bool
	// openDuration is that of the previous result if it was open, and isLive is set if the source took half as long as its new media.
	openDuration time.Duration
	isLive       bool
}

func newPacedSource(ctx context.Context, source Source) *pacedSource {
	return &pacedSource{ctx: ctx, source: source, dueTime: time.Now()}
}

func (s *pacedSource) ReadSegment() (Segment, error) {
	startTime := time.Now()
	segment, err := s.source.ReadSegment()
	if err != nil {
		return segment, err
	}
	duration := segment.Duration - s.openDuration
	if s.openDuration, s.isLive = 0, time.Since(startTime) > duration/2; segment.IsOpen {
		s.openDuration = segment.Duration
	}
	if s.hasSegment {
		s.dueTime = s.dueTime.Add(duration)
	}
	// A live input paces itself, and must not be blocked when its clock has gained on this one.
	if isLive := time.Since(startTime).Seconds() >= duration.Seconds()*(1-maxClockDrift); isLive && s.dueTime.After(startTime) {
		s.dueTime = startTime
	}
	monotonic.Sleep(s.ctx, time.Until(s.dueTime))
	s.hasSegment, segment.Data = true, slices.Clone(segment.Data)
	return segment, nil
}

// publishAll uploads the segments of readSegment, whose Data must stay valid.
func (p *Publisher) publishAll(ctx context.Context, readSegment func() (Segment, error)) error {
	var gop []Segment
	var gopDuration time.Duration
	var shiftTicks int64
	for {
		segment, err := readSegment()
		switch {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		case ctx.Err() != nil:
			return context.Cause(ctx)
		case shiftTicks != 0:
			mpegts.ShiftTimestamps(segment.Data, shiftTicks)
		}
		if segment.IsOpen {
			if err := p.PublishParts(ctx, segment); err != nil {
				return err
			}
			continue
		}
		if !segment.NeedsPreroll || gopDuration > maxRepeatedDuration {
			gop, gopDuration = nil, 0
		}
		gopDuration += segment.Duration
		if gop = append(gop, segment); segment.mustContinue {
			shiftTicks, err = p.publishFirstOrNewer(ctx, &gop[0])
		} else {
			err = p.publishLast(ctx, gop)
		}
		if err != nil {
			return err
		}
	}
}

// isSavedWithOtherBytes reports whether err says that the latest saved index is the one that Publish has sent.
func (p *Publisher) isSavedWithOtherBytes(err error) bool {
	refusal, isRefused := errors.AsType[*RefusedError](err)
	return isRefused && refusal.Status == http.StatusConflict && refusal.ExpectedIndex == p.nextIndex+1
}

// saveSegment is Publish, but also succeeds if a receipt was lost, and the segment has since left the playlists.
func (p *Publisher) saveSegment(ctx context.Context, segment Segment) error {
	_, err := p.Publish(ctx, segment)
	if refusal, isRefused := errors.AsType[*RefusedError](err); isRefused && strings.HasSuffix(refusal.Message, timeline.ErrIndexExpired.Error()) {
		p.nextIndex++
		return nil
	}
	return err
}

// publishLast uploads the last segment of gop. If the playlists have ended since the others were saved, it
// repeats them first, under new indexes, so that the new playlists can be decoded.
func (p *Publisher) publishLast(ctx context.Context, gop []Segment) error {
	refusedIndex := int64(-1)
	for remaining := gop[len(gop)-1:]; len(remaining) > 0; {
		err := p.saveSegment(ctx, remaining[0])
		switch refusal, isRefused := errors.AsType[*RefusedError](err); {
		case isRefused && refusal.Status == http.StatusPreconditionFailed && len(remaining) < len(gop):
			remaining, refusedIndex = gop, p.nextIndex
		case p.nextIndex == refusedIndex && p.isSavedWithOtherBytes(err):
			// A server of an earlier release ignores needs_preroll, and has saved another attempt of the refused upload.
			p.nextIndex++
		case err != nil:
			return err
		default:
			remaining = remaining[1:]
		}
	}
	return nil
}

// syntheticPartCount parts make a segment of a SyntheticSource.
const syntheticPartCount = 8

// SyntheticSource is an endless Source of opaque 4-second segments. Their bytes are a function of
// Seed and the segment's index, and do not compress.
type SyntheticSource struct {
	Source      string // Such as 1080p60.
	SegmentSize int    // Bytes.
	Seed        uint64
	// NeedsParts, if set, is asked for each segment whether it has parts.
	NeedsParts func() bool

	nextIndex int64
	segment   Segment
	partCount int // Of segment, that ReadSegment has returned.
}

// ReadSegment implements Source.
func (s *SyntheticSource) ReadSegment() (Segment, error) {
	if s.partCount >= len(s.segment.Parts) {
		s.segment, s.partCount = s.GenerateSegment(s.segment.Data, s.nextIndex), 0
		if s.nextIndex++; s.nextIndex == 1 { // A broadcast's first segment is saved whole.
			s.partCount = syntheticPartCount
		}
	}
	s.partCount++
	return s.segment.TakeParts(s.partCount), nil
}

// GenerateSegment returns the segment at index. It overwrites buffer if that is large enough.
func (s *SyntheticSource) GenerateSegment(buffer []byte, index int64) Segment {
	const wordSize = 8
	paddedSize := (s.SegmentSize + wordSize - 1) &^ (wordSize - 1)
	buffer = slices.Grow(buffer[:0], paddedSize)[:paddedSize]
	state := mixBits(mixBits(s.Seed) + uint64(index))
	for offset := 0; offset < paddedSize; offset += wordSize {
		state += 0xa0761d6478bd642f
		binary.LittleEndian.PutUint64(buffer[offset:], mixBits(state))
	}
	segment := Segment{Data: buffer[:s.SegmentSize], OpaqueSource: s.Source, Duration: media.TargetDuration}
	if s.NeedsParts != nil && s.NeedsParts() && s.SegmentSize >= syntheticPartCount {
		for partIndex := range syntheticPartCount {
			segment.Parts = append(segment.Parts, media.Part{Duration: media.TargetDuration / syntheticPartCount, Size: (s.SegmentSize + partIndex) / syntheticPartCount})
		}
	}
	return segment
}

// mixBits folds a 128-bit product, so that every input bit affects every output bit.
func mixBits(value uint64) uint64 {
	high, low := bits.Mul64(value^0x2d358dccaa6c78a5, value^0xe7037ed1a0b428db)
	return high ^ low
}
