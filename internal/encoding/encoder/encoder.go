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

// Description identifies the output of one job.
type Description struct {
	SourceChecksum uint64 // See object.ComputeChecksum.
	SourceSize     int
	Info           media.SegmentInfo
	Output         media.Output
}

// Request is the input of one encode. Its byte slices are shared between jobs: an encoder must not
// modify them, or use them after Encode has returned.
type Request struct {
	Description
	// Preroll holds the earlier source segments, oldest first, that are decoded but not encoded.
	Preroll [][]byte
	Source  []byte
	// ReportProgress receives the completed fraction, in [0, 1]. It is never nil, does not block
	// and may be called from any goroutine.
	ReportProgress func(fraction float64)
}

// Encoder turns a source segment into one rendition. It is safe for concurrent use.
type Encoder interface {
	// Encode returns 1 to media.MaxSegmentSize bytes. It returns promptly once ctx is cancelled.
	Encode(ctx context.Context, request Request) ([]byte, error)
}

// Factory creates the encoder for a cluster's settings, or explains why this machine cannot run it.
type Factory func(Settings) (Encoder, error)

// Validator checks on a server, without decoding video, that result is complete and belongs to the
// described job.
type Validator func(description Description, result []byte) error
