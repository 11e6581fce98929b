package mp4

import (
	"errors"
	"math"

	"github.com/Eyevinn/mp4ff/avc"
	boxes "github.com/Eyevinn/mp4ff/mp4"

	"github.com/pocket-arena/sparecast/internal/codec/h264"
	"github.com/pocket-arena/sparecast/internal/media"
)

// maxDescriptionCount is below the 1,024 that FFmpeg reads. The parameter sets also stay in the frames.
const maxDescriptionCount = 1000

func buildVideoTrack(frames []media.Sample, startPTS, endPTS int64, describePayload payloadFunc) (*track, error) {
	frameTicks := max(1, h264.EstimateFrameTicks(frames))
	frames, sourceIndexes := restartDecoding(frames, frameTicks)
	if len(frames) == 0 {
		return nil, errors.New("segments have only damaged video frames")
	}
	for index := len(frames) - 1; index >= 0; index-- {
		if frames[index].DTS = min(frames[index].DTS, frames[index].PTS); index+1 < len(frames) {
			frames[index].DTS = min(frames[index].DTS, frames[index+1].DTS-1)
		}
	}
	result := &track{timeScale: media.TicksPerSecond, start: frames[0].DTS - startPTS, end: endPTS - startPTS}
	var parser h264.PictureParser
	descriptionIDs, descriptionID := map[string]uint32{}, uint32(1)
	for index, frame := range frames {
		picture := parser.Parse(frame.Data)
		// Chromium ends playback with an error if a seek meets a missing reference frame. FFmpeg would skip the IDR picture for a sync sample at startPTS.
		isSync := index == 0 || frame.IsKeyframe || picture.IsRecoveryPoint && !picture.StartsRefresh() && frame.PTS > startPTS &&
			parser.Parameters.IsComplete() && !h264.NeedsEarlierFrames(frames[index:], &parser.Parameters)
		if format, err := parser.Parameters.GetFormat(); err == nil && (isSync || len(descriptionIDs) == 0) {
			parameterSets := parser.Parameters.AppendActive(nil)
			if descriptionIDs[string(parameterSets)] == 0 && len(descriptionIDs) < maxDescriptionCount {
				result.addVideoDescription(&parser.Parameters, format)
				descriptionIDs[string(parameterSets)] = uint32(len(result.descriptions))
			}
			if id := descriptionIDs[string(parameterSets)]; id != 0 {
				descriptionID = id
			}
		}
		// Some programs take the sum of the samples' durations for the track's.
		duration := max(min(frameTicks, endPTS-frame.PTS), result.end-(frame.DTS-frames[0].DTS))
		if index+1 < len(frames) {
			duration = frames[index+1].DTS - frame.DTS
		}
		size, getPayload := describePayload(frame, sourceIndexes[index])
		result.samples = append(result.samples, sample{
			duration: uint32(duration), ptsOffset: int32(frame.PTS - frame.DTS), isSync: isSync, descriptionID: descriptionID, size: size, getPayload: getPayload,
		})
	}
	if len(descriptionIDs) == 0 {
		return nil, errors.New("segments have no valid H.264 parameter sets")
	}
	return result, nil
}

// addVideoDescription describes the active parameter sets. The first description gives the track its display size.
func (t *track) addVideoDescription(parameters *h264.ParameterSets, format media.Format) {
	units := splitUnits(parameters.AppendActive(nil))
	sps, pps := units[0], units[1:]
	chromaFormat, lumaDepth, chromaDepth := parameters.GetSampleFormat()
	description := boxes.CreateVisualSampleEntryBox("avc1", uint16(format.Width), uint16(format.Height), &boxes.AvcCBox{DecConfRec: avc.DecConfRec{
		AVCProfileIndication: sps[1], ProfileCompatibility: sps[2], AVCLevelIndication: sps[3], SPSnalus: [][]byte{sps}, PPSnalus: pps[:min(len(pps), math.MaxUint8)],
		ChromaFormat: byte(chromaFormat), BitDepthLumaMinus1: byte(lumaDepth - 8), BitDepthChromaMinus1: byte(chromaDepth - 8),
	}})
	description.CompressorName = ""
	pixelWidth, pixelHeight := parameters.GetSampleAspectRatio()
	if pixelWidth != pixelHeight {
		description.AddChild(&boxes.PaspBox{HSpacing: uint32(pixelWidth), VSpacing: uint32(pixelHeight)})
	}
	if t.descriptions = append(t.descriptions, description); len(t.descriptions) == 1 {
		t.width, t.height = min(format.Width*pixelWidth/pixelHeight, math.MaxUint16), format.Height
	}
}
