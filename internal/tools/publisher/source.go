package publisher

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"math/bits"
	"net/http"
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
)

// endTimeout bounds the request that ends the broadcast after the context of Run has ended.
const endTimeout = 3 * time.Second

// Source yields the segments of a broadcast, each with its Duration, and then io.EOF. A segment's
// Data is valid until the next call.
type Source interface {
	ReadSegment() (Segment, error)
}

// Run publishes source in real time, the first segment at once, and ends the broadcast when source
// is exhausted or ctx ends. After a delay it catches up with back-to-back uploads.
func (p *Publisher) Run(ctx context.Context, source Source) error {
	err := p.publishPaced(ctx, ctx, source)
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
	return errors.Join(err, p.End(ctx))
}

// publishPaced uploads without pacing once pacingContext has ended.
func (p *Publisher) publishPaced(pacingContext, ctx context.Context, source Source) error {
	dueTime := time.Now()
	var gop []Segment
	for isFirst := true; ; isFirst = false {
		segment, err := source.ReadSegment()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if !isFirst {
			dueTime = dueTime.Add(segment.Duration)
		}
		if monotonic.Sleep(pacingContext, time.Until(dueTime)); ctx.Err() != nil {
			return context.Cause(ctx)
		}
		if !segment.NeedsPreroll {
			gop = nil
		}
		segment.Data = slices.Clone(segment.Data)
		gop = append(gop, segment)
		if err := p.publishLast(ctx, gop); err != nil {
			return err
		}
	}
}

// publishLast uploads the last segment of gop. If the playlists have ended since the others were saved, it
// repeats them first, under new indexes, so that the new playlists can be decoded.
func (p *Publisher) publishLast(ctx context.Context, gop []Segment) error {
	refusedIndex := int64(-1)
	for remaining := gop[len(gop)-1:]; len(remaining) > 0; {
		_, err := p.Publish(ctx, remaining[0])
		switch refusal, isRefused := errors.AsType[*RefusedError](err); {
		case isRefused && refusal.Status == http.StatusPreconditionFailed && len(remaining) < len(gop):
			remaining, refusedIndex = gop, p.nextIndex
		case isRefused && refusal.Status == http.StatusConflict && p.nextIndex == refusedIndex && refusal.ExpectedIndex == refusedIndex+1:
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

// SyntheticSource is an endless Source of opaque 4-second segments. Their bytes are a function of
// Seed and the segment's index, and do not compress.
type SyntheticSource struct {
	Source      string // Such as 1080p60.
	SegmentSize int    // Bytes.
	Seed        uint64

	nextIndex int64
	buffer    []byte
}

// ReadSegment implements Source.
func (s *SyntheticSource) ReadSegment() (Segment, error) {
	segment := s.GenerateSegment(s.buffer, s.nextIndex)
	s.buffer = segment.Data
	s.nextIndex++
	return segment, nil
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
	return Segment{Data: buffer[:s.SegmentSize], OpaqueSource: s.Source, Duration: media.TargetDuration}
}

// mixBits folds a 128-bit product, so that every input bit affects every output bit.
func mixBits(value uint64) uint64 {
	high, low := bits.Mul64(value^0x2d358dccaa6c78a5, value^0xe7037ed1a0b428db)
	return high ^ low
}
