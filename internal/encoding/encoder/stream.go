package encoder

import (
	"context"

	"github.com/pocket-arena/sparecast/internal/media"
)

// StreamRequest is the input of an encode that runs while its source segment is still arriving.
type StreamRequest struct {
	// Format is the source's. Only FrameRate and Interlaced are read; the SPS gives the rest.
	Format media.Format
	// SourceBitrate is the expected video bitrate of the source, such as the previous segment's, or 0 if it is unknown.
	SourceBitrate int
	Outputs       []media.Output // At least one, lowest first.
	Threads       int            // As in Request.
	// IsLowDelay limits the lookahead to 4 frames and runs of B-frames to 1.
	IsLowDelay bool
	// OmitsLookahead, with IsLowDelay, allows neither of them. That costs 12 to 17% of the bitrate.
	OmitsLookahead bool
	// PeakFrameRate replaces a lower Format.FrameRate in the rate control. The H.264 level stays.
	PeakFrameRate float64
	// FollowsKeyframes gives the outputs an IDR picture at each of the source's. Without it, low delay has one a second. After a
	// switch, Chromium plays the old variant only up to its next keyframe, and freezes until the new one's.
	FollowsKeyframes bool

	// Frames that are presented before StartPTS are only decoded. The first other frame has index StartIndex in its
	// segment, in presentation order. Each output has the frames that media.Output.SelectFrames gives it from there on,
	// and the first is an IDR picture with its parameter sets.
	StartPTS   int64
	StartIndex int

	// Frames delivers the source's video in decode order, with increasing DTS that do not wrap. The first frame is a
	// keyframe or recovery point with its parameter sets. Closing the channel ends the encode. The encoder does not
	// modify a frame's Data, and may read it until EncodeStream returns.
	Frames <-chan media.Sample
	// FindPartEnd, if set, returns the first index after the part that holds the delivered frame with that index in presentation
	// order. No output then refers across such an end, so the frames before it are complete in decode order too.
	FindPartEnd func(index int) int
	// WriteFrame receives each output's frames in decode order as they are encoded, with the source's timestamps and
	// without SEI, and may retain them. Calls are serialized, and must not block once ctx has ended. An error ends the encode.
	WriteFrame func(outputIndex int, frame media.Sample) error
	// WriteThumbnail is nil unless a thumbnail is requested.
	WriteThumbnail ThumbnailWriter
}

// StreamEncoder encodes frames as they arrive. It is safe for concurrent use.
type StreamEncoder interface {
	// EncodeStream returns nil after it has written every frame of every output. It returns promptly once ctx is
	// cancelled, and then calls WriteFrame no more. It may return before request.Frames is closed.
	EncodeStream(ctx context.Context, request StreamRequest) error
}
