package timeline

import (
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/media"
)

func TestRenditionsAboveTheSourceAreNotApplicable(t *testing.T) {
	o := newOwner(t)
	reasons := map[int]GapReason{}
	o.onRecord = func(record *Record) {
		if record.Kind == KindEntry {
			reasons[record.Rendition] = record.GetGapReason()
		}
	}
	source := o.newSource("a", 0)
	source.Info.Width, source.Info.Height, source.Info.FrameRate = 1280, 720, 30
	o.save(source, 3)
	require.NoError(t, o.RejectInput(o.GetJobs(0)[2].ID, o.now))
	o.advance(8 * time.Second)
	require.Equal(t, map[int]GapReason{0: GapDeadline, 1: GapDeadline, 2: GapInput, 3: GapNotApplicable}, reasons)
	require.Equal(t, EntryDescription{Name: "720p60", State: "not_applicable", Fallback: "source"}, o.follower.Describe().Segments[0].Renditions[3])
}

func TestRenditionOfTheSourceSizeStartsWithTheFirstSegment(t *testing.T) {
	o := newOwner(t)
	source := o.newSource("a", 0)
	source.Info.Width, source.Info.Height, source.Info.FrameRate, source.Info.EndsInGOP = 1280, 720, 30, true
	o.save(source, 4)
	require.Len(t, o.GetJobs(0), 4)
	require.Regexp(t, `SEGMENTS\n.*RESOLUTION=1280x720,FRAME-RATE=30.000,.*NAME="720p30".*\n720p60/`, string(o.RenderMultivariant(ViewFilled)))
}

func TestPrerollOfAnOpenGOPIsOneSegment(t *testing.T) {
	o := newOwner(t)
	for index := range int64(20) {
		source := o.newSource("a", index)
		source.Info.Dependent, source.Info.Recovers = true, true
		o.save(source, 4)
		require.Len(t, o.GetJobs(index)[0].Preroll, int(min(index, 1)))
		o.advance(4 * time.Second)
		require.NotRegexp(t, "~.*~", string(o.RenderMedia(0, ViewFilled)))
	}
	require.Greater(t, o.firstSequence, int64(10))
}

func TestAudioChangeInsideAGOPKeepsThePreroll(t *testing.T) {
	o := newOwner(t)
	o.save(o.newSource("a", 0), 4)
	source := o.newSource("a", 1)
	source.Info.Dependent, source.Info.SampleRate = true, 44100
	o.save(source, 4)
	require.Contains(t, string(o.RenderMedia(SourceIndex, ViewGaps)), "#EXT-X-DISCONTINUITY\n")
	require.Len(t, o.GetJobs(1)[0].Preroll, 1)
}

func TestNoRenditionOutranksTheSource(t *testing.T) {
	const otherSize = 80_000 // 160 kbit/s of audio and MPEG-TS.
	for _, size := range []int{120_000, 250_000, 850_000, 1_900_000, 2_300_000, 3_000_000} {
		o := newOwner(t)
		source := o.newSource("a", 0)
		source.Object.Size, source.Info.VideoSize = size, size-otherSize
		o.save(source, 4)
		for _, j := range o.GetJobs(0) {
			require.Less(t, j.Output.Bitrate*5/4, 2*source.Info.VideoSize)
		}
		variants, _ := o.ListVariants(ViewFilled)
		require.Len(t, variants, 5)
		require.LessOrEqual(t, variants[0].Bandwidth, 6_000_000)
		for index, v := range variants[1:] {
			require.True(t, v.Bandwidth < variants[index].Bandwidth && v.AverageBandwidth < variants[index].AverageBandwidth && v.Bandwidth > 2*otherSize, "%+v", variants)
		}
	}
}

func TestBandwidthAfterAStillPictureCoversLaterMotion(t *testing.T) {
	const audioSize, motionSize = 48_000, 1_600_000
	for _, size := range [][2]int{{1920, 1080}, {640, 360}} {
		o := newOwner(t)
		var declared []Variant
		for index, videoSize := range []int{2_000, motionSize} {
			source := o.newSource("a", int64(index))
			source.Info.Width, source.Info.Height, source.Object.Size, source.Info.VideoSize = size[0], size[1], videoSize+audioSize, videoSize
			if o.save(source, 4); index == 0 {
				declared, _ = o.ListVariants(ViewFilled)
			}
		}
		require.GreaterOrEqual(t, declared[0].Bandwidth, 2*(motionSize+audioSize))
		for index, j := range o.GetJobs(1) {
			require.GreaterOrEqual(t, declared[len(declared)-1-index].AverageBandwidth, j.Output.Bitrate+2*audioSize)
		}
	}
}

func TestAverageBandwidthIncludesTheMeasuredAudio(t *testing.T) {
	const audioBitrate, videoSize = 320_000, 2_760_000
	o := newOwner(t)
	source := o.newSource("a", 0)
	source.Object.Size, source.Info.VideoSize = videoSize*188/184+audioBitrate/2, videoSize
	o.save(source, 4)
	variants, _ := o.ListVariants(ViewFilled)
	require.Equal(t, 230_000*188/184+audioBitrate, variants[4].AverageBandwidth)
}

func TestEveryVariantHasTheVideoRange(t *testing.T) {
	for transfer, expected := range map[uint8]string{media.TransferPQ: "PQ", media.TransferHLG: "HLG"} {
		o := newOwner(t)
		source := o.newSource("a", 0)
		source.Info.Transfer = transfer
		o.save(source, 4)
		require.Len(t, regexp.MustCompile(",VIDEO-RANGE="+expected+",").FindAll(o.RenderMultivariant(ViewFilled), -1), 5)
	}
}
