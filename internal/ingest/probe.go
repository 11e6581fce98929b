package ingest

import (
	"github.com/pocket-arena/sparecast/internal/codec/h264"
	"github.com/pocket-arena/sparecast/internal/ingest/segmenter"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
)

// maxProbedPackets SRT packets are 2.7 MB. A first frame that ends later counts only once it is read.
const maxProbedPackets = 2048

// inputProbe parses a copy of the packets that wait for their latency, so that a stream whose
// format will be refused makes no predecessor yield.
type inputProbe struct {
	service     *Service
	peekPackets func(maxCount int) []byte
	hasFrame    bool
}

// findFrame reports whether a video frame has arrived, and was parsed without an error.
func (p *inputProbe) findFrame() bool {
	if !p.hasFrame {
		hasSlice, err := p.parsePackets() // An error is not final, because a lost packet may still be retransmitted.
		p.hasFrame = hasSlice && err == nil
	}
	return p.hasFrame
}

func (p *inputProbe) parsePackets() (hasSlice bool, err error) {
	defer p.service.recoverPanic(&err)
	var detector sliceDetector
	if detector.Segmenter, err = segmenter.New(segmenter.Options{OnSegment: func(segmenter.Segment) error { return nil }}); err != nil {
		return false, err
	}
	_, err = mpegts.NewDemuxer(&detector).Write(p.peekPackets(maxProbedPackets))
	return detector.hasSlice, err
}

type sliceDetector struct {
	*segmenter.Segmenter
	hasSlice bool
}

func (d *sliceDetector) WriteVideo(frame media.Sample) error {
	for unitType := range h264.IterateHeaders(frame.Data) {
		d.hasSlice = d.hasSlice || h264.IsSlice(unitType)
	}
	return d.Segmenter.WriteVideo(frame)
}
