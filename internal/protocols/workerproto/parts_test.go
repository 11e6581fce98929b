package workerproto

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
)

func TestStreamInputSurvivesCoding(t *testing.T) {
	lease := &StreamLease{
		Bundle: job.NewBundle(job.ID{Channel: 7, Sequence: 9, Rendition: 1}), Info: media.SegmentInfo{Duration: time.Second, FrameCount: 30, Dependent: true},
		Outputs: []media.Output{{Width: 64, Height: 36, FrameDivisor: 2, Bitrate: 1000}}, FirstIndex: 3, Threads: 2, ThumbnailCapability: "capability",
	}
	for _, input := range []StreamInput{
		{ID: 1, Lease: lease, Part: encoder.SourcePart{Index: encoder.PrerollIndex, Data: []byte("segment")}},
		{ID: 2, Part: encoder.SourcePart{Index: 4, Duration: time.Second / 2, Frames: media.FrameRange{Start: 60, End: 75}, Data: []byte("part")}, IsLast: true},
		{ID: 3, Part: encoder.SourcePart{Data: []byte("part")}, IsCancelled: true},
	} {
		var decoded StreamInput
		require.NoError(t, wire.Decode(wire.Append(nil, wire.LatestVersion, &input), wire.LatestVersion, &decoded))
		require.Equal(t, input, decoded)
	}
}

func TestStreamOutputIsValidated(t *testing.T) {
	valid := StreamOutput{ID: 1, State: StateEncoding, Results: [][]byte{[]byte("low"), []byte("high")}, BusyTime: time.Second}
	encoded := wire.Append(nil, wire.LatestVersion, &valid)
	var decoded StreamOutput
	require.NoError(t, wire.Decode(encoded, wire.LatestVersion, &decoded))
	require.Equal(t, valid, decoded)

	for size := range encoded {
		require.Error(t, wire.Decode(encoded[:size], wire.LatestVersion, new(StreamOutput)), "%d bytes", size)
	}
	for expected, data := range map[string][]byte{
		"have checksum": bytes.Replace(encoded, []byte("high"), []byte("High"), 1),
		"busy time -1s": wire.Append(nil, wire.LatestVersion, &StreamOutput{ID: 1, BusyTime: -time.Second}),
		"and at most":   wire.Append(nil, wire.LatestVersion, &StreamOutput{ID: 1, Results: make([][]byte, media.MaxRenditionCount+1)}),
	} {
		require.ErrorContains(t, wire.Decode(data, wire.LatestVersion, new(StreamOutput)), expected)
	}
}
