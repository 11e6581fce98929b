package mpegts

import (
	"errors"
	"fmt"
	"slices"

	"github.com/pocket-arena/sparecast/internal/codec/aac"
	"github.com/pocket-arena/sparecast/internal/codec/h264"
	"github.com/pocket-arena/sparecast/internal/media"
)

// frameCollector is the SampleWriter that reads one whole segment.
type frameCollector struct {
	// keepsOnlyHeaders keeps only the start of the first video frame, and the header of each audio frame.
	keepsOnlyHeaders bool
	// isUpload is set for a segment that is not stored yet; see Demuxer.ignoresLosses.
	isUpload bool

	demuxer   *Demuxer
	parser    h264.PictureParser
	stream    Stream
	pictures  []h264.Picture // One for each video frame.
	storage   []byte
	reference int64 // The first frame's DTS.

	// videoCounts holds, for each audio frame, the number of video frames that were complete before it.
	videoCounts     []int
	videoSize       int
	hasIrregularPTS bool // A frame had no PTS, or a part of one had its own.
}

var errNoVideoFrame = errors.New("segment has no video frame")

func (c *frameCollector) collect(data []byte) error {
	c.demuxer = NewDemuxer(c)
	c.demuxer.ignoresLosses = !c.isUpload
	if _, err := c.demuxer.Write(data); err != nil {
		return err
	}
	if err := c.demuxer.Flush(); err != nil {
		return err
	}
	if len(c.stream.Video) == 0 {
		return errNoVideoFrame
	}
	c.stream.Layout = c.demuxer.layout
	return nil
}

func (c *frameCollector) WriteVideo(frame media.Sample) error {
	picture := c.parser.Parse(frame.Data)
	c.videoSize += len(frame.Data)
	c.hasIrregularPTS = c.hasIrregularPTS || picture.IsContinuation || picture.IsSecondField != c.demuxer.video.clock.isEstimating()
	switch {
	case picture.ExtendsFrame():
		if last := &c.stream.Video[len(c.stream.Video)-1]; !c.keepsOnlyHeaders {
			last.Data = slices.Concat(last.Data, h264.TrimDelimiter(frame.Data))
		}
		return nil
	case len(c.stream.Video) == MaxFrameCount:
		return fmt.Errorf("segment has more than %d video frames", MaxFrameCount)
	case c.keepsOnlyHeaders && len(c.stream.Video) == 0:
		frame.Data = frame.Data[:min(len(frame.Data), maxHeadersSize)]
	case c.keepsOnlyHeaders:
		frame.Data = nil
	}
	c.stream.Video, c.pictures = append(c.stream.Video, c.copyFrame(frame)), append(c.pictures, picture)
	return nil
}

func (c *frameCollector) WriteAudio(frame media.Sample) error {
	if len(c.stream.Audio) == maxAudioFrameCount {
		return fmt.Errorf("segment has more than %d audio frames", maxAudioFrameCount)
	}
	if c.keepsOnlyHeaders {
		frame.Data = frame.Data[:aac.ADTSHeaderSize]
	}
	c.stream.Audio, c.videoCounts = append(c.stream.Audio, c.copyFrame(frame)), append(c.videoCounts, len(c.stream.Video))
	return nil
}

func (c *frameCollector) copyFrame(frame media.Sample) media.Sample {
	if len(c.stream.Video)+len(c.stream.Audio) == 0 {
		c.reference = frame.DTS
	}
	frame.PTS, frame.DTS = media.UnwrapTimestamp(frame.PTS, c.reference), media.UnwrapTimestamp(frame.DTS, c.reference)
	c.storage = append(c.storage, frame.Data...)
	frame.Data = slices.Clip(c.storage[len(c.storage)-len(frame.Data):])
	return frame
}
