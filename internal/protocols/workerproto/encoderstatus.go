package workerproto

import "github.com/pocket-arena/sparecast/internal/protocols/wire"

// MaxStatusLength bounds each text of an EncoderStatus, in bytes.
const MaxStatusLength = 300

// EncoderStatus is a worker's own description of what encodes for it.
type EncoderStatus struct {
	Program string
	// FallbackReason, if set, says why a faster program is not in use.
	FallbackReason string
}

// CodeFields implements wire.Message.
func (s *EncoderStatus) CodeFields(c *wire.Codec) {
	wire.Bytes(c, &s.Program)
	wire.Bytes(c, &s.FallbackReason)
	if c.IsDecoding() && max(len(s.Program), len(s.FallbackReason)) > MaxStatusLength {
		c.Fail("encoder status has texts of %d and %d bytes, expected at most %d", len(s.Program), len(s.FallbackReason), MaxStatusLength)
	}
}
