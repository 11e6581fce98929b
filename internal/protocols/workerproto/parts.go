package workerproto

import (
	"time"

	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
	"github.com/pocket-arena/sparecast/internal/storage/object"
)

// The parts and the results of a job.Stream travel on the control stream: two requests for each part would cost a server
// more than storing it. So a stream needs no capability, and ends with its session.

// StreamVersion is the first protocol version with streams.
const StreamVersion = 4

// MaxPartMessageSize is the size limit, in bytes, of a message with a part or with its results.
const MaxPartMessageSize = media.MaxSegmentSize + MaxHeartbeatSize

// StreamLease starts a stream.
type StreamLease struct {
	Bundle              job.Bundle
	Info                media.SegmentInfo
	Outputs             []media.Output // Of Bundle.Renditions.
	FirstIndex, Threads int
	// ThumbnailCapability, unless it is empty, asks for a thumbnail; see ThumbnailPath.
	ThumbnailCapability string
}

// StreamInput is a server's message about one stream. A worker applies the fields in their order.
type StreamInput struct {
	ID    job.StreamID
	Lease *StreamLease
	Part  encoder.SourcePart // It has no Data if the message has none.
	// IsLast says that no further part follows.
	IsLast, IsCancelled bool
}

// CodeFields implements wire.Message.
func (i *StreamInput) CodeFields(c *wire.Codec) {
	if wire.Int(c, &i.ID); i.ID == 0 {
		return
	}
	hasLease := i.Lease != nil
	if wire.Bool(c, &hasLease); hasLease {
		if c.IsDecoding() {
			i.Lease = new(StreamLease)
		}
		i.Lease.Bundle.CodeFields(c)
		i.Lease.Info.CodeFields(c)
		wire.Slice(c, &i.Lease.Outputs, (*media.Output).CodeFields)
		wire.Int(c, &i.Lease.FirstIndex)
		wire.Int(c, &i.Lease.Threads)
		wire.Bytes(c, &i.Lease.ThumbnailCapability)
	}
	wire.Int(c, &i.Part.Index)
	wire.Int(c, &i.Part.Duration)
	wire.Int(c, &i.Part.Frames.Start)
	wire.Int(c, &i.Part.Frames.End)
	codeWithChecksum(&i.Part.Data, c)
	wire.Bool(c, &i.IsLast)
	wire.Bool(c, &i.IsCancelled)
}

// StreamOutput is a worker's message about one stream: its next part, or its failure.
type StreamOutput struct {
	ID job.StreamID
	// State is StateEncoding with Results, and otherwise StateFailed or StateInvalidInput.
	State    State
	Results  [][]byte      // One for each of StreamLease.Outputs.
	BusyTime time.Duration // See encoder.PartRequest.WritePart.
}

// CodeFields implements wire.Message.
func (o *StreamOutput) CodeFields(c *wire.Codec) {
	if wire.Int(c, &o.ID); o.ID == 0 {
		return
	}
	wire.Int(c, &o.State)
	wire.Slice(c, &o.Results, codeWithChecksum)
	wire.Int(c, &o.BusyTime)
	if c.IsDecoding() && (o.BusyTime < 0 || len(o.Results) > media.MaxRenditionCount) {
		c.Fail("part has busy time %v and %d results, expected at least 0 and at most %d", o.BusyTime, len(o.Results), media.MaxRenditionCount)
	}
}

// CheckedParts locates, in a check's source, the parts that its result has. Grant.Info describes only those.
type CheckedParts struct {
	Offset int
	Sizes  []int
}

// CodeFields implements wire.Message.
func (p *CheckedParts) CodeFields(c *wire.Codec) {
	wire.Int(c, &p.Offset)
	wire.Slice(c, &p.Sizes, func(size *int, c *wire.Codec) { wire.Int(c, size) })
}

// NarrowSample makes the parts the sample's source, and the bytes before them its preroll.
func (p *CheckedParts) NarrowSample(sample *encoder.Sample) {
	if len(p.Sizes) == 0 {
		return
	}
	if p.Offset > 0 {
		sample.Preroll = [][]byte{sample.Source[:p.Offset]}
	}
	sample.PartSizes, sample.SourceSize = p.Sizes, 0
	for _, size := range p.Sizes {
		sample.SourceSize += size
	}
	sample.Source = sample.Source[p.Offset:][:sample.SourceSize]
}

func codeWithChecksum(data *[]byte, c *wire.Codec) {
	wire.Bytes(c, data)
	computed := object.ComputeChecksum(*data)
	declared := computed
	if wire.Fixed(c, &declared); declared != computed {
		c.Fail("%d bytes have checksum %016x, expected %016x", len(*data), computed, declared)
	}
}
