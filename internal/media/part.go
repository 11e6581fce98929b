package media

import (
	"time"

	"github.com/pocket-arena/sparecast/internal/protocols/wire"
)

const (
	// PartTargetDuration is the PART-TARGET of every playlist with parts. HLS wants all parts but a segment's last
	// to have 85% of it, which 0.5 s has; the range between them holds a frame boundary at every rate from MinPartFrameRate.
	PartTargetDuration = 580 * time.Millisecond
	// MinPartFrameRate is the lowest frame rate of a source with parts.
	MinPartFrameRate = 10
	// MaxPartCount bounds the parts of a segment.
	MaxPartCount = 32
)

// Part is a run of a segment's frames, and the range of its bytes that holds them. The parts of a segment follow
// one another without a gap, in time and in bytes.
type Part struct {
	Duration time.Duration
	Size     int
}

// CodeFields implements wire.Message.
func (p *Part) CodeFields(c *wire.Codec) {
	wire.Int(c, &p.Duration)
	wire.Int(c, &p.Size)
}

// SumParts returns the duration and the size of parts.
func SumParts(parts []Part) (sum Part) {
	for _, part := range parts {
		sum = Part{Duration: sum.Duration + part.Duration, Size: sum.Size + part.Size}
	}
	return sum
}
