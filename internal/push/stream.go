package push

import (
	"context"
	"errors"
	"io"
	"sync"

	"github.com/pocket-arena/sparecast/internal/ingest/segmenter"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
)

const readBufferSize = 64 << 10

// ErrStopped from the reader of a StreamSource ends the stream like io.EOF, but possibly inside a frame.
var ErrStopped = errors.New("reading was stopped")

// StreamSource is a Source that cuts MPEG-TS as a server would.
type StreamSource struct {
	reader     io.Reader
	rewind     func() error
	segmenter  *segmenter.Segmenter
	demuxer    *mpegts.Demuxer
	buffer     []byte
	ready      []Segment
	hasSegment bool
	endError   error // io.EOF or a failure, returned once ready is empty.
}

// NewStreamSource returns a source that reads reader to its end. If rewind is not nil, it is called
// there and reading starts again, after a discontinuity. The timestamps continue those in the
// channel's playlists, which the source asks for with ctx before its first segment.
func (p *Publisher) NewStreamSource(ctx context.Context, reader io.Reader, rewind func() error) (*StreamSource, error) {
	findPrevious := sync.OnceValues(func() (segmenter.Previous, bool) { return p.FetchTimeline(ctx) })
	return newStreamSource(reader, rewind, findPrevious, func() bool {
		findPrevious() // Its answer says whether the first segment has parts.
		return p.AcceptsParts()
	})
}

// NewStreamSource is Publisher.NewStreamSource without a channel. findPrevious may be nil.
func NewStreamSource(reader io.Reader, rewind func() error, findPrevious func() (segmenter.Previous, bool)) (*StreamSource, error) {
	return newStreamSource(reader, rewind, findPrevious, func() bool { return false })
}

func newStreamSource(reader io.Reader, rewind func() error, findPrevious func() (segmenter.Previous, bool), needsParts func() bool) (*StreamSource, error) {
	source := &StreamSource{reader: reader, rewind: rewind, buffer: make([]byte, readBufferSize)}
	addSegment := func(segment segmenter.Segment) {
		if segment.IsOpen && !source.hasSegment { // A broadcast's first segment is saved whole.
			return
		}
		source.ready = append(source.ready, Segment{
			Data: segment.Data, Duration: segment.Info.Duration, Discontinuity: segment.Discontinuity, KeyframeInterval: segment.KeyframeInterval,
			EndsInGOP: segment.Info.EndsInGOP, AudioTrackCount: segment.AudioTrackCount, Irregularities: segment.Irregularities,
			NeedsPreroll: !segment.Info.IsDecodingStart(), PrerollDuration: segment.PrerollDuration, mustContinue: findPrevious != nil && !source.hasSegment, startTicks: segment.Info.StartTicks,
			Parts: segment.Parts, IsOpen: segment.IsOpen,
		})
		source.hasSegment = true
	}
	var err error
	source.segmenter, err = segmenter.New(segmenter.Options{
		FindPrevious: findPrevious, GetTime: monotonic.Now, OnPart: addSegment, NeedsParts: needsParts,
		OnSegment: func(segment segmenter.Segment) error {
			addSegment(segment)
			return nil
		},
	})
	source.demuxer = mpegts.NewLiveDemuxer(source.segmenter)
	return source, err
}

// ReadSegment implements Source.
func (s *StreamSource) ReadSegment() (Segment, error) {
	for len(s.ready) == 0 && s.endError == nil {
		if s.endError = s.readMore(); s.endError != nil && s.hasSegment {
			_ = s.segmenter.FlushInterrupted() // The frames before a failure are published, and endError is the cause to report.
		}
	}
	if len(s.ready) == 0 {
		return Segment{}, s.endError
	}
	segment := s.ready[0]
	s.ready = s.ready[1:]
	return segment, nil
}

func (s *StreamSource) readMore() error {
	count, readErr := s.reader.Read(s.buffer)
	if _, err := s.demuxer.Write(s.buffer[:count]); err != nil {
		return err
	}
	if !errors.Is(readErr, io.EOF) && !errors.Is(readErr, ErrStopped) {
		return readErr
	}
	flush := s.demuxer.Flush
	if errors.Is(readErr, ErrStopped) {
		flush = s.demuxer.FlushCompleteFrames
	}
	// A recording that was interrupted ends inside a packet; its complete frames are still usable.
	if err := flush(); err != nil && !errors.Is(err, mpegts.ErrTruncated) {
		return err
	}
	if err := s.segmenter.Flush(); err != nil {
		return err
	}
	if s.rewind == nil {
		return io.EOF
	}
	s.demuxer = mpegts.NewLiveDemuxer(s.segmenter)
	return s.rewind()
}
