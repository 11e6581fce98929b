package ingest

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/pocket-arena/sparecast/internal/codec/aac"

	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
	"github.com/pocket-arena/sparecast/internal/storage/object"
	"github.com/pocket-arena/sparecast/internal/storage/replica"
)

// writeUpload stores the body of request and completes u from it. A segment that players could not
// play as it is gets repaired first. The repair is deterministic, so a retry still has the same bytes.
func (s *Service) writeUpload(ctx context.Context, u *upload, request replica.WriteRequest, onReceipt func()) (err error) {
	var repaired []byte
	request.Validate = func(data []byte, _ uint64) error {
		onReceipt()
		if u.source.Info.Opaque {
			return cmp.Or(newInputError(u.checkWholeParts(data)), s.checkLimits(len(data), u.source.Info, u.maxBitrate))
		}
		inspection, err := mpegts.InspectUpload(data, u.exactDuration)
		listedGap, findErr := s.findListedGap(ctx, request.Channel, u, inspection.LeadingGap)
		if findErr != nil {
			return &statusError{getHTTPStatus(findErr), findErr}
		} else if listedGap.FrameCount > 0 {
			err = mpegts.ErrIrregular
		}
		var previousAudio aac.AudioConfig
		if errors.Is(err, mpegts.ErrIrregular) || err == nil && inspection.Info.AudioCodec == "" {
			var findErr error
			if previousAudio, findErr = s.findAudioToContinue(ctx, request.Channel, u.source); findErr != nil {
				return &statusError{getHTTPStatus(findErr), findErr}
			}
		}
		u.HasTrackGap = u.HasTrackGap || inspection.HasTrackGap && u.exactDuration == 0 // push has filled the audio, and says it.
		u.hasExtraAudio = u.hasExtraAudio || inspection.AudioTrackCount > 1
		switch {
		case errors.Is(err, mpegts.ErrIrregular) || previousAudio != (aac.AudioConfig{}):
			if repaired, err = mpegts.Repair(data, previousAudio, listedGap, u.exactDuration); err != nil {
				return newInputError(err)
			}
			u.isRepaired = true
		case inspection.HasLostAudioFrames && len(u.source.Parts) == 0: // Parts may have been listed.
			repaired = bytes.Clone(data)
		default:
			return newInputError(cmp.Or(s.acceptInspection(u, len(data), inspection, err), u.checkWholeParts(data)))
		}
		return mpegts.ErrIrregular
	}
	if u.source.Object, err = s.options.Objects.Write(ctx, request); repaired == nil {
		return err
	}
	inspection, err := mpegts.Inspect(repaired, u.exactDuration)
	if err == nil && inspection.HasLostAudioFrames {
		if repaired, err = s.fillLostAudioFrames(u, repaired); err == nil {
			inspection, err = mpegts.Inspect(repaired, u.exactDuration)
		}
	}
	if err := s.acceptInspection(u, len(repaired), inspection, err); err != nil {
		return newInputError(err)
	}
	u.source.Parts = nil
	request.Body, request.Size, request.Validate = bytes.NewReader(repaired), len(repaired), nil
	u.source.Object, err = s.options.Objects.Write(ctx, request)
	return err
}

// fillLostAudioFrames returns the bytes to store for a segment with lost audio frames. Servers of format version 4 leave the gaps.
// A retry may arrive on the other side of the version's rise, so the owner also gets the checksum of the other bytes.
func (s *Service) fillLostAudioFrames(u *upload, data []byte) ([]byte, error) {
	filled, err := mpegts.FillLostAudioFrames(data)
	if s.options.Format.GetVersion() < 5 {
		u.source.AlternateChecksum = object.ComputeChecksum(filled)
		return data, err
	}
	u.source.AlternateChecksum, u.isRepaired = object.ComputeChecksum(data), true
	return filled, err
}

// acceptInspection completes u from the result of an inspection, and checks the limits.
func (s *Service) acceptInspection(u *upload, size int, inspection mpegts.Inspection, err error) error {
	if err != nil {
		return err
	}
	if !inspection.Info.IsDecodingStart() && (u.source.Index == 0 || u.source.Discontinuity) {
		return fmt.Errorf("segment %d starts the broadcast or follows a discontinuity, so it must start with a keyframe", u.source.Index)
	}
	inspection.Info.EndsInGOP = u.source.Info.EndsInGOP
	u.source.Info, u.source.PTSDelay, u.keyframes = inspection.Info, inspection.PTSDelay, inspection.Keyframes
	return s.checkLimits(size, inspection.Info, u.maxBitrate)
}
