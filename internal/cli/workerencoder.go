package cli

import (
	"context"
	"errors"
	"log/slog"

	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/encoding/ffmpeg"
	"github.com/pocket-arena/sparecast/internal/encoding/resident"
)

const residentEncoderOff = "off"

// findResidentEncoder returns the program that a value of --resident-encoder selects, or "".
func findResidentEncoder(flagValue string) string {
	switch flagValue {
	case residentEncoderOff:
		return ""
	case "":
		return resident.FindProgram()
	}
	return flagValue
}

func (f *workerFlags) newVideoEncoder(ctx context.Context, settings encoder.Settings, logger *slog.Logger) (encoder.Encoder, error) {
	if err := f.checkSandbox(logger); err != nil {
		return nil, err
	}
	options := f.ffmpeg
	options.Logger = logger
	created, err := ffmpeg.NewFromSettings(ctx, settings, options)
	if err != nil {
		return nil, adviseOnSandbox(err)
	}
	f.videoEncoder.Store(created)
	f.logVideoEncoder(logger)
	return created, nil
}

// logVideoEncoder warns if the FFmpeg program encodes although no flag asks for it.
func (f *workerFlags) logVideoEncoder(logger *slog.Logger) {
	e := f.videoEncoder.Load()
	if e == nil {
		return
	}
	const message = "encoding with the FFmpeg program"
	switch reason := e.GetFallbackReason(); {
	case reason == nil:
		logger.Info("encoding with the resident encoder", "program", e.GetProgram())
	case f.residentEncoder == residentEncoderOff:
		logger.Info(message, "program", e.GetProgram(), "reason", "--resident-encoder is "+residentEncoderOff)
	case errors.Is(reason, ffmpeg.ErrCustomOptions):
		logger.Info(message, "program", e.GetProgram(), "reason", reason)
	default:
		logger.Warn(message+", which needs more CPU time than "+resident.ProgramName, "program", e.GetProgram(), "reason", reason)
	}
}
