package synthetic

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"time"

	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
	"github.com/pocket-arena/sparecast/internal/storage/object"
)

// The result of a part is that of a segment which consists of the source's part. The upper half of its format version
// is replaced by the attempt's first part index and the part's own, so that a splice of two attempts shows.
const partIndexesOffset = 6

// GeneratePart is Generate for a part.
func GeneratePart(description encoder.PartDescription, salt uint64) []byte {
	return MarkPart(Generate(description.Description, salt), description)
}

// MarkPart turns a result for description.Description into one for description.
func MarkPart(result []byte, description encoder.PartDescription) []byte {
	result[partIndexesOffset], result[partIndexesOffset+1] = byte(description.FirstIndex), byte(description.Index)
	return appendChecksum(result[:len(result)-trailerSize])
}

// OpenPart implements encoder.PartOpener. A result is published as it is.
func OpenPart(info media.SegmentInfo, part encoder.SourcePart) (encoder.PartMuxer, int, error) {
	return muxPart, max(1, int(math.Round(part.Duration.Seconds()*info.FrameRate))), nil
}

func muxPart(buffer []byte, description encoder.PartDescription, result []byte) ([]byte, error) {
	header := appendJobHeader(make([]byte, 0, saltOffset), description.Description)
	header[partIndexesOffset], header[partIndexesOffset+1] = byte(description.FirstIndex), byte(description.Index)
	switch size := computeSize(description.Description); {
	case len(result) != size:
		return nil, fmt.Errorf("part has %d bytes, expected %d", len(result), size)
	case !bytes.HasPrefix(result, header):
		return nil, fmt.Errorf("part header is %x, expected %x for this source part and rendition", result[:saltOffset], header)
	case binary.LittleEndian.Uint64(result[size-trailerSize:]) != object.ComputeChecksum(result[:size-trailerSize]):
		return nil, fmt.Errorf("part embeds checksum %x, which is not that of its bytes", result[size-trailerSize:])
	}
	return append(buffer, result...), nil
}

func verifyParts(sample encoder.Sample) error {
	for _, size := range sample.PartSizes {
		part := encoder.Sample{Description: sample.Description}
		part.SourceChecksum, part.SourceSize, sample.Source = object.ComputeChecksum(sample.Source[:size]), size, sample.Source[size:]
		part.Result = sample.Result[:min(computeSize(part.Description), len(sample.Result))]
		if err := Verify(part); err != nil {
			return err
		}
		sample.Result = sample.Result[len(part.Result):]
	}
	return nil
}

// PartModel encodes parts with the timing of a real encoder, which holds back the end of each part until it has the next.
type PartModel struct {
	DecodeCost float64
	// Compute returns once request.Threads have done the work, which is counted as by CountWork.
	Compute  func(ctx context.Context, work int64) error
	Generate func(encoder.PartDescription) []byte
}

// EncodeParts implements encoder.PartEncoder.
func (m PartModel) EncodeParts(ctx context.Context, request encoder.PartRequest) error {
	var held *encoder.SourcePart
	var heldWork int64
	var busyTime time.Duration
	compute := func(work int64) error {
		start := time.Now()
		defer func() { busyTime += time.Since(start) }()
		return m.Compute(ctx, work)
	}
	for {
		var part encoder.SourcePart
		var isOpen bool
		select {
		case part, isOpen = <-request.Parts:
		case <-ctx.Done():
			return ctx.Err()
		}
		if held != nil {
			if err := compute(heldWork); err != nil {
				return err
			}
			if err := request.WritePart(m.generateResults(&request, held), busyTime); err != nil {
				return err
			}
			busyTime = 0
		}
		if !isOpen {
			return nil
		}
		if part.Index == request.FirstIndex {
			WriteThumbnail(request.WriteThumbnail, request.Info.Format, object.ComputeChecksum(part.Data))
		}
		work := m.countWork(&request, part)
		if part.Index >= request.FirstIndex {
			held, heldWork = &part, int64(job.LookaheadShare*float64(work))
		}
		if err := compute(work - heldWork); err != nil {
			return err
		}
	}
}

func (m PartModel) countWork(request *encoder.PartRequest, part encoder.SourcePart) int64 {
	work := int64(m.DecodeCost * float64(request.Info.Width*request.Info.Height*part.Frames.Count()))
	for _, output := range request.Outputs {
		if part.Index >= request.FirstIndex {
			work += int64(output.Width * output.Height * output.SelectFrames(part.Frames).Count())
		}
	}
	return work
}

func (m PartModel) generateResults(request *encoder.PartRequest, part *encoder.SourcePart) (results [][]byte) {
	description := encoder.PartDescription{FirstIndex: request.FirstIndex, Index: part.Index}
	description.SourceChecksum, description.SourceSize, description.Info = object.ComputeChecksum(part.Data), len(part.Data), request.Info
	for _, description.Output = range request.Outputs {
		results = append(results, m.Generate(description))
	}
	return results
}

// EncodeParts implements encoder.PartEncoder.
func (e *Encoder) EncodeParts(ctx context.Context, request encoder.PartRequest) error {
	return PartModel{
		DecodeCost: e.decodeCost,
		Compute: func(ctx context.Context, work int64) error {
			return e.computeWork(ctx, work, int64(max(request.Threads, 1)), func(float64) {})
		},
		Generate: func(description encoder.PartDescription) []byte { return GeneratePart(description, 0) },
	}.EncodeParts(ctx, request)
}
