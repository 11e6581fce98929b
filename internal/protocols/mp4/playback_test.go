package mp4

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	boxes "github.com/Eyevinn/mp4ff/mp4"
	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/codec/aac"
	"github.com/pocket-arena/sparecast/internal/codec/h264"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts/mpegtstest"
	"github.com/pocket-arena/sparecast/internal/tools/knownbug"
)

const openGOPOptions = "open-gop=1:b-adapt=0:bframes=3:keyint=14:scenecut=0"

// encodeSegment returns 2 s whose sound is a tone from 1 s on.
func encodeSegment(t *testing.T, options string) Segment {
	stream, err := mpegts.Demux(mpegtstest.RunFFmpeg(t, nil,
		"-f lavfi -i testsrc2=r=30:s=160x90:d=2 -f lavfi -i aevalsrc=0.5*sin(t*6000)*gte(t\\,1):s=48000:d=2 -c:v libx264 -preset veryfast -c:a aac -aac_coder fast "+options+" -f mpegts -"))
	require.NoError(t, err)
	return Segment{stream, true}
}

func saveFile(t *testing.T, segments ...Segment) (path string, movie *boxes.MoovBox) {
	file, err := Join(segments)
	require.NoError(t, err)
	path = filepath.Join(t.TempDir(), "clip.mp4")
	require.NoError(t, os.WriteFile(path, file, 0o600))
	parsed, err := boxes.DecodeFile(bytes.NewReader(file))
	require.NoError(t, err)
	return path, parsed.Moov
}

// Like a browser, the test plays the first track's samples back to back.
func TestFirstAudioTrackHasAllSoundInSync(t *testing.T) {
	t.Parallel()
	segments := []Segment{encodeSegment(t, "-ac 2"), encodeSegment(t, ""), encodeSegment(t, "-an"), encodeSegment(t, "-ar 44100 -ac 2"), encodeSegment(t, "-ar 16000"), encodeSegment(t, "-ac 2")}
	for index, frame := range segments[5].Audio { // With CRCs, and jitter.
		data, err := aac.GetAudioConfig(frame.Data).AppendFrame(nil, slices.Concat([]byte{0, 0}, frame.Data[aac.ADTSHeaderSize:]))
		require.NoError(t, err)
		data[1] &^= 1
		segments[5].Audio[index] = media.Sample{PTS: frame.PTS + int64(index%2*2500), Data: data}
	}
	path, movie := saveFile(t, segments...)
	const rate = 8000
	samples, startPTS := mpegtstest.RunFFmpeg(t, nil, fmt.Sprint("-i ", path, " -map 0:a:0 -ac 1 -ar ", rate, " -f u8 -")), segments[0].Video[0].PTS
	isLoud := func(sample byte) bool { return sample > 150 }
	for index, segment := range segments {
		start := int((segment.Video[0].PTS - startPTS) * rate / media.TicksPerSecond)
		require.InDelta(t, index*2*rate, start, rate/5)
		if onset := slices.IndexFunc(samples[start+rate/2:][:rate], isLoud); len(segment.Audio) == 0 {
			require.Equal(t, -1, onset)
		} else {
			require.InDelta(t, rate/2, onset, rate/40, "segment %d", index)
			for window := range slices.Chunk(samples[start+rate*21/20:start+rate*39/20], rate/200) {
				require.True(t, slices.ContainsFunc(window, isLoud), "segment %d has a dropout", index)
			}
		}
	}
	require.Len(t, movie.Traks, 2)
}

func TestFileThatStartsAtARecoveryPointShowsOnlyCorrectPictures(t *testing.T) {
	t.Parallel()
	for _, options := range []string{openGOPOptions, "intra-refresh=1:bframes=0:keyint=14:scenecut=0"} {
		segment := encodeSegment(t, "-x264-params "+options)
		expected := mpegtstest.DecodePictures(t, mpegts.Mux(nil, segment.Stream), "-i -")
		var parser h264.PictureParser
		segment.Video = segment.Video[slices.IndexFunc(segment.Video, func(frame media.Sample) bool { return parser.Parse(frame.Data).IsRecoveryPoint }):]
		frameCount := len(segment.Video)
		path, movie := saveFile(t, segment)
		actual := mpegtstest.DecodePictures(t, nil, "-i "+path)
		require.GreaterOrEqual(t, len(actual), frameCount-14, options)
		for index, picture := range actual {
			original := expected[len(expected)-len(actual)+index]
			require.Equal(t, original.Hash, picture.Hash, "%s: picture %d", options, index)
			require.EqualValues(t, min(1, index)*(frameCount-len(actual)+index)*3000, picture.PTS, "%s: picture %d", options, index)
		}
		require.EqualValues(t, frameCount*3000, movie.Trak.Tkhd.Duration, options)
	}
}

// decodeStrictly fails at a missing reference frame, as Chromium does.
func decodeStrictly(t *testing.T, path string, startSeconds float64) []mpegtstest.Picture {
	return mpegtstest.DecodePictures(t, nil, fmt.Sprint("-err_detect explode -noaccurate_seek -ss ", startSeconds, " -i ", path))
}

func TestSeekStartsAtTheLastRecoveryPointThatDecodes(t *testing.T) {
	t.Parallel()
	const recoveryPoint = "\x00\x00\x01\x06\x06\x01\xc4\x80"
	segment := encodeSegment(t, "-vf negate=enable=gte(n\\,45) -x264-params bframes=0:ref=1:min-keyint=100:scenecut=90") // Frame 45 is an I-frame.
	segment.Video[45].Data = append([]byte(recoveryPoint), h264.TrimDelimiter(segment.Video[45].Data)...)
	path, _ := saveFile(t, segment)
	require.EqualValues(t, 45*3000, decodeStrictly(t, path, 1.9)[0].PTS)
	path, _ = saveFile(t, encodeSegment(t, "-x264-params "+openGOPOptions))
	require.NotEmpty(t, decodeStrictly(t, path, 1.9))
}

func TestSeekInAnOpenGOPWithBFramesStartsNearItsTarget(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "seek starts at tick 0", func(t *testing.T) {
		path, _ := saveFile(t, encodeSegment(t, "-x264-params "+openGOPOptions))
		pts := decodeStrictly(t, path, 1.9)[0].PTS
		require.Greater(t, pts, int64(media.TicksPerSecond), "seek starts at tick %d", pts)
	})
}

func TestDecodingRestartsAfterALoss(t *testing.T) {
	t.Parallel()
	segment := encodeSegment(t, "-x264-params "+openGOPOptions)
	expected := mpegtstest.DecodePictures(t, mpegts.Mux(nil, segment.Stream), "-i -")
	var parser h264.PictureParser
	segment.Video = slices.Delete(segment.Video, 5, slices.IndexFunc(segment.Video, func(frame media.Sample) bool { return parser.Parse(frame.Data).IsRecoveryPoint }))
	path, _ := saveFile(t, segment)
	actual := decodeStrictly(t, path, 0)
	for index := 15; index < len(expected); index++ {
		require.Equal(t, mpegtstest.Picture{PTS: int64(index) * 3000, Hash: expected[index].Hash}, actual[len(actual)-len(expected)+index])
	}
}

func TestTrackDeclaresItsDurationAndEachSPS(t *testing.T) {
	t.Parallel()
	truncated := encodeSegment(t, "-an -r 3 -bf 3 -s 320x180")
	sps := splitUnits(truncated.Video[0].Data)[0]
	truncated.Video[0].Data = bytes.Replace(truncated.Video[0].Data, sps, sps[:len(sps)-3], 1)
	anamorphic := encodeSegment(t, "-an -r 3 -bf 3 -vf setsar=2")
	frameCount := len(truncated.Video) + len(anamorphic.Video)
	_, movie := saveFile(t, truncated, anamorphic)
	for _, duration := range []uint64{movie.Mvhd.Duration, movie.Trak.Tkhd.Duration, movie.Trak.Mdia.Mdhd.Duration, movie.Trak.Edts.Elst[0].Entries[0].SegmentDuration} {
		require.EqualValues(t, frameCount*media.TicksPerSecond/3, duration)
	}
	descriptions := movie.Trak.Mdia.Minf.Stbl.Stsd.Children
	require.Len(t, descriptions, 2)
	second := descriptions[1].(*boxes.VisualSampleEntryBox)
	require.Equal(t, []any{uint16(160), &boxes.PaspBox{HSpacing: 2, VSpacing: 1}}, []any{second.Width, second.Pasp})
}

func TestBlocksBeyondTheDurationAreNotConverted(t *testing.T) {
	segment := encodeSegment(t, "-ar 8000")
	frame, frames := segment.Audio[len(segment.Audio)-2], make([]media.Sample, 400) // 51 s of samples.
	for index := range frames {
		frames[index] = media.Sample{PTS: int64(index) * 450, Data: frame.Data}
	}
	frames[0].Data = encodeSegment(t, "").Audio[60].Data
	buildTracks := func() { require.InDelta(t, 2*48_000, buildAudioTracks(frames, 0)[0].end, 48_000/4) }
	// Each of the 2,400 blocks of a whole conversion would take several allocations.
	require.Less(t, testing.AllocsPerRun(1, buildTracks), 4000.0)
}

// requireCopiedSound returns the number of samples of the first audio track.
func requireCopiedSound(t *testing.T, expected []media.Sample, segments ...Segment) (sampleCount uint32) {
	path, movie := saveFile(t, segments...)
	payloads := mpegtstest.RunFFmpeg(t, nil, "-i "+path+" -map 0:a:0 -c copy -f data -")
	for index, frame := range expected[4:] { // The first may overlap their predecessors.
		require.True(t, bytes.Contains(payloads, frame.Data[aac.ADTSHeaderSize:]), "first audio track lacks frame %d", 4+index)
	}
	return movie.Traks[1].Mdia.Minf.Stbl.Stsz.SampleNumber
}

// Ingest fills a stream that has no audio yet with silence in aac.DefaultAudioConfig.
func TestGeneratedSilenceConvertsNoSound(t *testing.T) {
	t.Parallel()
	newSilence := func() Segment {
		segment := encodeSegment(t, "-an")
		segment.Audio = aac.FillAudio(nil, aac.DefaultAudioConfig, segment.Video[0].PTS, segment.Video[0].PTS+2*media.TicksPerSecond).Frames
		return segment
	}
	sound := encodeSegment(t, "-ar 24000")
	require.InDelta(t, 6*24_000/aac.BlockSize, requireCopiedSound(t, sound.Audio, newSilence(), sound, newSilence()), 3)
}

func TestFirstAudioTrackHasTheLongestSoundThatCannotBeConverted(t *testing.T) {
	t.Parallel()
	const options = "-profile:a aac_main -aac_pred 1 -aac_coder twoloop"
	first, second := encodeSegment(t, options), encodeSegment(t, options)
	requireCopiedSound(t, first.Audio, first, encodeSegment(t, ""), second)
}

// Like Chromium, an accurate seek shows the first picture from its target on.
func TestSeekIntoLostTimeShowsAPictureOfTheSource(t *testing.T) {
	t.Parallel()
	segment := encodeSegment(t, "-x264-params "+openGOPOptions)
	originals := mpegtstest.DecodePictures(t, mpegts.Mux(nil, segment.Stream), "-i -")
	var parser h264.PictureParser
	segment.Video = slices.Delete(segment.Video, 5, slices.IndexFunc(segment.Video, func(frame media.Sample) bool { return parser.Parse(frame.Data).IsRecoveryPoint }))
	path, _ := saveFile(t, segment)
	require.Equal(t, originals[4].Hash, mpegtstest.DecodePictures(t, nil, "-ss 0.3 -i "+path)[0].Hash, "seek shows the last picture before the loss")
}
