// Package encoder defines what a worker needs from a transcoder, and how a server checks its output.
package encoder

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/pocket-arena/sparecast/internal/media"
)

// Encoder kinds. All servers and workers of a cluster use the same one.
const (
	KindSynthetic = "synthetic"
	KindFFmpeg    = "ffmpeg"
)

// ErrInput is wrapped by Encode if the source is at fault, so that no other worker would succeed.
var ErrInput = errors.New("source segment cannot be encoded")

// ErrOversized is wrapped by a Validator, and by Encode, if a result is far above its output's bitrate.
var ErrOversized = errors.New("result exceeds its bitrate")

// ErrTimeout is wrapped by an encoder or its Factory if an encode did not end in time. It hangs, or lacked CPU time.
var ErrTimeout = errors.New("timeout")

// Settings select a cluster's encoder. A server sends them to each worker that joins.
type Settings struct {
	Kind    string
	Options string // The kind's options as a JSON object; "" selects its defaults.
}

// DecodeOptions decodes Options over target. It fails unless Kind is expectedKind.
func (s Settings) DecodeOptions(expectedKind string, target any) error {
	if s.Kind != expectedKind {
		return fmt.Errorf("encoder kind is %q, expected %q", s.Kind, expectedKind)
	}
	if err := json.Unmarshal([]byte(cmp.Or(s.Options, "{}")), target); err != nil {
		return fmt.Errorf("%s encoder options %q: %w", s.Kind, s.Options, err)
	}
	return nil
}

// Description identifies the result of one job, or the part of it that one time slice yields.
type Description struct {
	SourceChecksum uint64 // See object.ComputeChecksum.
	SourceSize     int
	Info           media.SegmentInfo
	Output         media.Output
	Slice          media.Slice
}

// Request is the input of one encode: a bundle of outputs that share one decode of the same slice.
// Its byte slices are shared between jobs: an encoder must not modify them, or use them after Encode
// has returned.
type Request struct {
	SourceChecksum uint64
	SourceSize     int
	Info           media.SegmentInfo
	Outputs        []media.Output // At least one, lowest first.
	Slice          media.Slice
	// Threads is the number of cores that the call may use. With 0 or 1 it starts no extra thread.
	Threads int

	// Preroll holds the earlier source segments, oldest first, that are decoded but not encoded.
	Preroll [][]byte
	Source  []byte
	// ReportProgress receives the completed fraction, in [0, 1]. It is never nil, does not block
	// and may be called from any goroutine.
	ReportProgress func(fraction float64)
	// WriteThumbnail is nil unless a thumbnail is requested.
	WriteThumbnail ThumbnailWriter
}

// NewRequest returns a single-threaded request for one description. The caller adds the input bytes.
func NewRequest(description Description) Request {
	return Request{
		SourceChecksum: description.SourceChecksum, SourceSize: description.SourceSize, Info: description.Info,
		Outputs: []media.Output{description.Output}, Slice: description.Slice, Threads: 1, ReportProgress: func(float64) {},
	}
}

// Describe returns the description of the result for Outputs[outputIndex].
func (r *Request) Describe(outputIndex int) Description {
	return Description{SourceChecksum: r.SourceChecksum, SourceSize: r.SourceSize, Info: r.Info, Output: r.Outputs[outputIndex], Slice: r.Slice}
}

// Encoder turns a source segment into renditions. It is safe for concurrent use.
type Encoder interface {
	// Encode returns 1 to media.MaxSegmentSize bytes for each output: a rendition segment, or a
	// part for a Joiner if request.Slice is not whole. It returns promptly once ctx is cancelled.
	Encode(ctx context.Context, request Request) ([][]byte, error)
}

// Factory creates the encoder for a cluster's settings, or explains why this machine cannot run it.
type Factory func(Settings) (Encoder, error)

// Validator checks on a server, without decoding video, that result is complete and belongs to the
// described job and slice.
type Validator func(description Description, result []byte) error

// Joiner makes a rendition segment on a server, without decoding video, from the results of slices
// that tile the segment, in order, and that the kind's Validator has accepted. It ignores description.Slice.
// It is safe for concurrent use.
//
// The result uses the capacity of buffer, which may be nil. The size of all parts plus JoinMargin is enough,
// unless they lack some of the source's audio.
type Joiner func(buffer []byte, description Description, parts [][]byte) ([]byte, error)

// JoinMargin is the room that a Joiner may need for tables and padding.
const JoinMargin = 32 << 10

// SourceOpener returns a Joiner that takes only the pictures from the results, and all else from source, which it does
// not retain. That Joiner also takes the one result of a whole segment.
type SourceOpener func(info media.SegmentInfo, source []byte) (Joiner, error)

// InputSelector returns the subslice of source that a worker needs as Request.Source for a slice.
type InputSelector func(info media.SegmentInfo, source []byte, slice media.Slice) []byte

// Format is what a server needs of one kind of encoder.
type Format struct {
	SelectInput InputSelector
	Validate    Validator
	// One of these is set. With Join, the result of a whole segment is published as it is.
	Join       Joiner
	OpenSource SourceOpener
	OpenPart   PartOpener
}

// ValidateParts checks the arguments of a Joiner. readSlice returns the slice that a part names.
func ValidateParts(description Description, parts [][]byte, readSlice func(part []byte) media.Slice, validate Validator) error {
	end := 0
	for index, part := range parts {
		description.Slice = readSlice(part)
		if slice := description.Slice; slice.Validate() != nil || slice.IsWhole() || slice.Start != end {
			return fmt.Errorf("part %d has slice %+v, expected a partial slice with start %d", index, slice, end)
		}
		if err := validate(description, part); err != nil {
			return fmt.Errorf("part %d: %w", index, err)
		}
		end = description.Slice.End
	}
	if end != media.SliceUnitCount {
		return fmt.Errorf("last slice has end %d, expected %d", end, media.SliceUnitCount)
	}
	return nil
}
