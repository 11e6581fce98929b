package encoder

import (
	"context"
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
)

// PrerollIndex is the Index of a SourcePart that holds a whole segment of a Dependent segment's preroll.
const PrerollIndex = -1

// SourcePart is one part of a source segment.
type SourcePart struct {
	Index    int
	Duration time.Duration
	Frames   media.FrameRange // Within the segment.
	Data     []byte           // It must not be modified.
}

// PartRequest is the input of an encode that is fed a segment's parts as they are saved.
type PartRequest struct {
	Info    media.SegmentInfo // Of the parts that were saved when the encode was leased.
	Outputs []media.Output    // At least one, lowest first.
	Threads int               // As in Request.
	// FirstIndex is the first part that is encoded. Earlier ones begin with the part that has its keyframe, and are only decoded.
	FirstIndex int
	// Parts delivers the preroll, oldest first, and then consecutive parts. Closing it ends the encode.
	Parts <-chan SourcePart
	// WritePart receives each encoded part in order, with a result for each output. busyTime is the time since the previous
	// call in which the encoder did not wait for Parts. Calls are serialized, and an error ends the encode.
	WritePart func(results [][]byte, busyTime time.Duration) error
	// WriteThumbnail is nil unless a thumbnail is requested.
	WriteThumbnail ThumbnailWriter
}

// PartEncoder encodes parts as they arrive. It is safe for concurrent use.
type PartEncoder interface {
	// EncodeParts returns nil after it has written every part. It returns promptly once ctx is cancelled.
	EncodeParts(ctx context.Context, request PartRequest) error
}

// PartDescription identifies the result of one output for one part.
type PartDescription struct {
	// Description has the checksum and the size of the source's part, and PartRequest.Info.
	Description
	FirstIndex, Index int
	// FirstFrame is the first source frame of part FirstIndex.
	FirstFrame int
}

// PartMuxer checks a worker's result for a part as a Validator does, and appends the bytes to publish to buffer.
// It is safe for concurrent use.
type PartMuxer func(buffer []byte, description PartDescription, result []byte) ([]byte, error)

// PartOpener returns the muxer for a source's part, whose Data it does not retain, and the part's number of frames.
// It does not read part.Frames.End.
type PartOpener func(info media.SegmentInfo, part SourcePart) (mux PartMuxer, frameCount int, err error)
