package ffmpeg

import (
	"math"

	"github.com/pocket-arena/sparecast/internal/media"
)

// contentKind is a class of pictures that share their best settings.
type contentKind int

const (
	// contentMotion changes so much between frames that runs of B-frames gain nothing, as gameplay does.
	contentMotion contentKind = iota
	// contentDetail moves slowly: the source has a share of B-frames above detailBFrameShare.
	contentDetail
	// contentStill has a keyframe of more than stillKeyframeSeconds, as a desktop does.
	contentStill
)

const stillKeyframeSeconds, detailBFrameShare = 0.25, 0.73

// contentHints are what the source's own encoding says about its pictures. They replace a first pass.
type contentHints struct {
	// keyframeSeconds is how many seconds of the bitrate the first frame is expected to need.
	keyframeSeconds float64
	// keyframeShare is that as a share of the slice.
	keyframeShare float64
	bFrameShare   float64
	// motionBitrate is the video bitrate of the source segment without one keyframe, or math.MaxInt32 if it is unknown.
	motionBitrate int
	decoderMemory int // In bytes.
}

func (h contentHints) classify() contentKind {
	switch {
	case h.keyframeSeconds > stillKeyframeSeconds:
		return contentStill
	case h.bFrameShare > detailBFrameShare:
		return contentDetail
	}
	return contentMotion
}

func (t *track) measureContent(info media.SegmentInfo, frames media.FrameRange) contentHints {
	keyframeSize, otherSize := measurePictureSize(t.frames[t.findKeyframe(frames.Start)]), 0
	for _, frame := range t.listPresented(frames)[1:] {
		if !frame.IsKeyframe {
			otherSize += measurePictureSize(frame)
		}
	}
	bFrameCount, latestPTS := 0, t.stream.Video[0].PTS
	for _, frame := range t.stream.Video {
		if latestPTS = max(latestPTS, frame.PTS); frame.PTS < latestPTS {
			bFrameCount++
		}
	}
	keyframeShare := float64(keyframeSize) / float64(max(1, keyframeSize+otherSize))
	motionBitrate := math.MaxInt32
	if info.VideoSize > 0 {
		motionBitrate = int(8 * float64(max(0, info.VideoSize-keyframeSize)) / info.Duration.Seconds())
	}
	return contentHints{
		motionBitrate:   motionBitrate,
		decoderMemory:   estimateDecoderMemory(t.stream.Video[0]),
		keyframeSeconds: keyframeShare * media.ConvertToDuration(t.stepTicks*int64(frames.Count())).Seconds(),
		keyframeShare:   keyframeShare,
		bFrameShare:     float64(bFrameCount) / float64(len(t.stream.Video)),
	}
}

// estimateContent returns the hints for a segment of which only the first frame has arrived. sourceBitrate may be 0.
func estimateContent(first media.Sample, sourceBitrate int) contentHints {
	if sourceBitrate <= 0 {
		return contentHints{motionBitrate: math.MaxInt32, decoderMemory: estimateDecoderMemory(first)}
	}
	keyframeShare := min(1, 8*float64(measurePictureSize(first))/float64(sourceBitrate)/media.TargetDuration.Seconds())
	return contentHints{
		keyframeShare: keyframeShare, keyframeSeconds: keyframeShare * media.TargetDuration.Seconds(), motionBitrate: int((1 - keyframeShare) * float64(sourceBitrate)),
		decoderMemory: estimateDecoderMemory(first),
	}
}
