package timeline

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
	"github.com/pocket-arena/sparecast/internal/storage/object"
)

const commitInterval = 50 * time.Millisecond

var (
	testTiming   = Timing{ListingOffset: 3500 * time.Millisecond, ResultTimeout: 5500 * time.Millisecond}
	testSettings = &Settings{Ladder: media.NewDefaultLadder(), GetReconnectWindow: func() time.Duration { return 30 * time.Second }, Timing: testTiming}
	fullHD       = media.Format{Width: 1920, Height: 1080, FrameRate: 60, VideoCodec: "avc1.64002a", AudioCodec: "mp4a.40.2"}
)

// owner drives a channel as a shard does, and applies the encoded records to a follower.
type owner struct {
	*Channel
	t             require.TestingT
	follower      *Channel
	now           time.Duration
	revision      int64
	commitLatency time.Duration // The test advances the clock by it.
	onRecord      func(*Record)
	obstacle      job.StreamObstacle
}

func newOwner(t require.TestingT) *owner {
	settings := *testSettings
	return &owner{Channel: NewChannel(&settings, 1), follower: NewChannel(&settings, 1), t: t, now: time.Hour, obstacle: job.ObstacleOldWorkers}
}

func (o *owner) commit(records []Record) {
	o.revision++
	for _, record := range o.Propose(records, o.now) {
		commit := Commit{Revision: o.revision, SentAt: o.now, ConfirmedAt: o.now + o.commitLatency}
		require.NoError(o.t, o.Apply(&record, commit))
		var decoded Record
		require.NoError(o.t, wire.Decode(wire.Append(nil, o.settings.Format.GetVersion(), &record), wire.LatestVersion, &decoded))
		require.NoError(o.t, o.follower.Apply(&decoded, commit))
		if o.onRecord != nil {
			o.onRecord(&record)
		}
	}
}

func (o *owner) advance(duration time.Duration) {
	for end := o.now + duration; o.now < end; {
		o.now += commitInterval
		o.commit(nil)
	}
}

func (o *owner) newRef(checksum uint64) object.Ref {
	o.revision++
	return object.Ref{Key: object.Key{Channel: 1, Revision: o.revision}, Size: 3_000_000, Checksum: checksum}
}

// newSource returns a segment that replaces a live broadcast. session_test.go has the other publishers.
func (o *owner) newSource(broadcast string, index int64) Source {
	return Source{Broadcast: broadcast, Index: index, IsTakeover: true, Object: o.newRef(uint64(index)), Info: media.SegmentInfo{
		Format: fullHD, Duration: 4 * time.Second, FrameCount: 240, StartTicks: (tickModulus - 500_000 + index*360_000) % tickModulus,
	}}
}

func (o *owner) upload(source Source, selectedCount int) (Receipt, error) {
	receipt, records, err := o.ProposeSource(source, o.now, func([]media.Output, bool) job.Selection {
		return job.Selection{Count: selectedCount, Obstacle: o.obstacle}
	})
	o.commit(records)
	return receipt, err
}

func (o *owner) save(source Source, selectedCount int) {
	_, err := o.upload(source, selectedCount)
	require.NoError(o.t, err)
}

func (o *owner) deliver(sequence int64, rendition int) error {
	ref := o.newRef(100)
	ref.Size = 1000
	err := o.AcceptResult(job.Result{ID: job.ID{Channel: 1, Sequence: sequence, Rendition: rendition}, Object: ref}, o.now)
	o.commit(nil)
	return err
}

// summarize returns one segment's entries, lowest first: "ok", "-" or "reason>fallback".
func (o *owner) summarize(sequence int64) string {
	var words []string
	for _, e := range o.Describe().Segments[sequence-o.firstSequence].Renditions {
		words = append(words, map[string]string{"published": "ok", "pending": "-", "gap": e.Reason + ">" + e.Fallback, "not_applicable": "n/a>" + e.Fallback}[e.State])
	}
	return strings.Join(words, " ")
}

func TestUploadsAreIdempotentAndOrdered(t *testing.T) {
	o := newOwner(t)
	delayedStart := o.newSource("delayed", 0)
	first := o.newSource("a", 0)
	o.save(first, 4)

	receipt, err := o.upload(first, 4)
	require.NoError(t, err)
	require.Equal(t, Receipt{}, receipt, "a server's own retry is the original upload")
	receipt, err = o.upload(o.newSource("a", 0), 4)
	require.NoError(t, err)
	require.Equal(t, Receipt{IsDuplicate: true}, receipt)

	different := o.newSource("a", 0)
	different.Object.Checksum++
	_, err = o.upload(different, 4)
	require.Equal(t, &IndexConflictError{Index: 0, ExpectedIndex: 1}, err)
	_, err = o.upload(o.newSource("a", 2), 4)
	require.Equal(t, &IndexConflictError{Index: 2, ExpectedIndex: 1}, err)
	_, err = o.upload(o.newSource("b", 1), 4)
	require.Equal(t, &IndexConflictError{Index: 1, ExpectedIndex: 0}, err)
	_, err = o.upload(delayedStart, 4)
	require.ErrorIs(t, err, ErrStaleObject)

	o.save(o.newSource("b", 0), 4)
	_, err = o.upload(o.newSource("a", 0), 4)
	require.ErrorIs(t, err, ErrBroadcastClosed)
	for index := range int64(10) {
		o.advance(4 * time.Second)
		o.save(o.newSource("b", index+1), 4)
	}
	_, err = o.upload(o.newSource("b", 0), 4)
	require.ErrorIs(t, err, ErrIndexExpired)
	require.Contains(t, string(o.RenderMedia(0, ViewGaps)), "#EXT-X-DISCONTINUITY-SEQUENCE:1\n", "only the new broadcast counts, not the timestamp wrap")
	require.NotContains(t, string(o.RenderMedia(0, ViewGaps)), "#EXT-X-DISCONTINUITY\n")
}

func TestGapsNameTheirFallbacks(t *testing.T) {
	for _, test := range []struct {
		selectedCount int
		delivered     []int
		expected      string
	}{
		{4, []int{0, 1, 2, 3}, "ok ok ok ok"},
		{2, []int{0, 1}, "ok ok shed>360p30 shed>360p30"},
		{3, []int{0}, "ok deadline>160p30 deadline>160p30 shed>160p30"},
		{4, []int{2}, "deadline>480p30 deadline>480p30 ok deadline>480p30"},
		{1, nil, "deadline>source shed>source shed>source shed>source"},
	} {
		o := newOwner(t)
		o.save(o.newSource("a", 0), test.selectedCount)
		require.Len(t, o.GetJobs(0), test.selectedCount)
		o.advance(5 * time.Second)
		for _, rendition := range test.delivered {
			require.NoError(t, o.deliver(0, rendition))
		}
		o.advance(500 * time.Millisecond)
		require.Equal(t, test.expected, o.summarize(0))
		for rendition := range 4 {
			require.ErrorIs(t, o.deliver(0, rendition), job.ErrClosed)
		}
	}
}

func TestSmallerSourceAndBadInputLeaveInputGaps(t *testing.T) {
	o := newOwner(t)
	source := o.newSource("a", 0)
	source.Info.Width, source.Info.Height, source.Info.FrameRate = 640, 360, 30
	o.save(source, 4)
	o.advance(commitInterval)
	require.Equal(t, "- n/a>source n/a>source n/a>source", o.summarize(0))
	require.NoError(t, o.RejectInput(job.ID{Channel: 1}, o.now))
	o.commit(nil)
	require.Equal(t, "input>source n/a>source n/a>source n/a>source", o.summarize(0))
	o.advance(4 * time.Second)
	require.Contains(t, string(o.RenderMedia(3, ViewGaps)), "REASON=input")
	require.Equal(t, 2, strings.Count(string(o.RenderMultivariant(ViewFilled)), "filled.m3u8"))
}

func TestDependentSegmentHasPreroll(t *testing.T) {
	o := newOwner(t)
	var refs []object.Ref
	for index := range int64(4) {
		source := o.newSource("a", index)
		source.Info.Dependent = index > 1
		o.save(source, 1)
		refs = append(refs, source.Object)
	}
	require.Empty(t, o.GetJobs(1)[0].Preroll)
	require.Equal(t, refs[1:3], o.GetJobs(3)[0].Preroll)
}

func TestRendering(t *testing.T) {
	o := newOwner(t)
	o.save(o.newSource("a", 0), 1)
	require.NoError(t, o.deliver(0, 0))
	records, err := o.ProposeClose("a")
	require.NoError(t, err)
	o.commit(records)
	require.NotContains(t, string(o.RenderMedia(3, ViewGaps)), "#EXT-X-ENDLIST", "an entry is still to come")
	o.advance(4 * time.Second)

	expected := fmt.Sprintf(`#EXTM3U
#EXT-X-VERSION:3
#EXT-X-TARGETDURATION:4
#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES
#EXT-X-MEDIA-SEQUENCE:0
#EXT-X-DISCONTINUITY-SEQUENCE:0
#EXT-X-GAP
#EXT-X-SPARECAST-GAP:REASON=shed
#EXTINF:4.000,
../segments/%s.ts
#EXT-X-ENDLIST
`, o.segments[0].entries[0].object.AppendToken(nil))
	require.Equal(t, expected, string(o.RenderMedia(3, ViewGaps)))
	require.Equal(t, strings.Replace(expected, "#EXT-X-GAP\n", "", 1), string(o.RenderMedia(3, ViewFilled)))
	require.Contains(t, string(o.RenderMultivariant(ViewGaps)), `#EXT-X-STREAM-INF:BANDWIDTH=6000000,RESOLUTION=1920x1080,FRAME-RATE=60.000,CODECS="avc1.64002a,mp4a.40.2",AVERAGE-BANDWIDTH=6000000
source/b1-index.m3u8
#EXT-X-STREAM-INF:BANDWIDTH=4540000,RESOLUTION=1280x720,FRAME-RATE=60.000,CODECS="avc1.640020,mp4a.40.2",AVERAGE-BANDWIDTH=3592000
720p60/b1-index.m3u8
`)
	o.advance(endedListingDuration)
	require.True(t, o.IsOffline())
	o.save(o.newSource("b", 0), 1)
	require.Contains(t, string(o.RenderMedia(SourceIndex, ViewGaps)), "#EXT-X-MEDIA-SEQUENCE:1\n#EXT-X-DISCONTINUITY-SEQUENCE:0\n#EXT-X-DISCONTINUITY\n")
}

func TestSilentBroadcastEndsAndMayResume(t *testing.T) {
	o := newOwner(t)
	o.save(o.newSource("a", 0), 1)
	o.advance(29 * time.Second)
	require.True(t, o.IsLive())
	o.advance(time.Second)
	require.True(t, o.GetPosition(0, ViewGaps).IsEnded)
	o.save(o.newSource("a", 1), 1)
	require.Equal(t, Position{FirstSequence: 1, NextSequence: 2}, o.GetPosition(SourceIndex, ViewGaps))
}

func TestBurstIsLimitedAndStaysListed(t *testing.T) {
	o := newOwner(t)
	for index := range int64(maxWindowLength) {
		o.save(o.newShortSource(index), 1)
	}
	o.advance(minListingDuration - time.Second)
	_, err := o.upload(o.newShortSource(maxWindowLength), 1)
	require.ErrorIs(t, err, ErrRateExceeded)
	require.Zero(t, o.GetPosition(0, ViewGaps).FirstSequence)
	o.advance(time.Second)
	_, _ = o.upload(o.newShortSource(maxWindowLength), 1) // This refusal trims the window.
	o.save(o.newShortSource(maxWindowLength), 1)
}

func TestSourceWithDependentSegmentsGetsARenditionOfItsOwnSize(t *testing.T) {
	o := newOwner(t)
	for index, expectedJobCount := range []int{3, 4, 4} {
		source := o.newSource("a", int64(index))
		source.Info.Width, source.Info.Height, source.Info.FrameRate, source.Info.Dependent = 1280, 720, 30, index == 1
		o.save(source, 4)
		require.Len(t, o.GetJobs(int64(index)), expectedJobCount)
	}
	master := string(o.RenderMultivariant(ViewFilled))
	require.Contains(t, master, "RESOLUTION=1280x720,FRAME-RATE=30.000,CODECS=\"avc1.64001f,mp4a.40.2\",NAME=\"720p30\",AVERAGE-BANDWIDTH=3592000\n720p60/b1-filled.m3u8")
	require.NotContains(t, master, "source/")
}

func TestWindowCountsFromTheEndOfASlowCommit(t *testing.T) {
	o := newOwner(t)
	_, records, err := o.ProposeSource(o.newSource("a", 0), o.now, func([]media.Output, bool) job.Selection { return job.Selection{Count: 1} })
	require.NoError(t, err)
	for _, record := range records {
		require.NoError(t, o.Apply(&record, Commit{SentAt: o.now - 25*time.Second, ConfirmedAt: o.now}))
		require.NoError(t, o.follower.Apply(&record, Commit{}))
	}
	for index := range int64(8) {
		o.save(o.newSource("a", 1+index), 1)
	}
	o.advance(minListingDuration - time.Second)
	require.Zero(t, o.GetPosition(SourceIndex, ViewGaps).FirstSequence)
}

func TestRetryInAnotherFormatVersionIsADuplicate(t *testing.T) {
	o := newOwner(t)
	first := o.newSource("a", 0)
	first.Object.Checksum, first.AlternateChecksum = 4, 5
	o.save(first, 4)
	retry := o.newSource("a", 0)
	retry.Object.Checksum, retry.AlternateChecksum, retry.Object.Size = 5, 4, first.Object.Size+1
	receipt, err := o.upload(retry, 4)
	require.NoError(t, err)
	require.Equal(t, Receipt{IsDuplicate: true}, receipt)
	retry.AlternateChecksum += 2
	_, err = o.upload(retry, 4)
	require.Equal(t, &IndexConflictError{Index: 0, ExpectedIndex: 1}, err)
}

func TestDescriptionHasTheLeastPTSDelayOfTheNewestBroadcast(t *testing.T) {
	o := newOwner(t)
	for broadcastIndex, delays := range [][]int64{{7200}, {16200, 13200, 0, 19200}} {
		for index, delay := range delays {
			source := o.newSource(string(rune('a'+broadcastIndex)), int64(index))
			source.PTSDelay, source.IsTakeover = delay, true
			o.save(source, 4)
		}
	}
	require.EqualValues(t, 13200, o.Describe().PTSDelay)
	require.EqualValues(t, 13200, o.follower.Describe().PTSDelay)
}
