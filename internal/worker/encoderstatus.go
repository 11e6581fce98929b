package worker

import (
	"path/filepath"

	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/protocols/workerproto"
)

// programEncoder is an encoder that runs one of several programs.
type programEncoder interface {
	GetProgram() string
	GetFallbackReason() error
}

// describeEncoder returns the zero value for an encoder without a program.
func describeEncoder(e encoder.Encoder) (status workerproto.EncoderStatus) {
	truncateText := func(text string) string { return text[:min(len(text), workerproto.MaxStatusLength)] }
	if described, hasProgram := e.(programEncoder); hasProgram {
		status.Program = truncateText(filepath.Base(described.GetProgram()))
		if reason := described.GetFallbackReason(); reason != nil {
			status.FallbackReason = truncateText(reason.Error())
		}
	}
	return status
}
