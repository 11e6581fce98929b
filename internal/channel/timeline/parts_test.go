package timeline

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
)

var testPart = media.Part{Duration: time.Second / 2, Size: 1000}

// newPartSource returns the first partCount of the 8 parts of a stream's segment.
func (o *owner) newPartSource(broadcast string, index int64, partCount int) Source {
	source := o.newSource(broadcast, index)
	source.Epoch, source.HasSession = o.GetEpoch(broadcast), true
	source.Parts, source.IsOpen = slices.Repeat([]media.Part{testPart}, partCount), partCount < 8
	sum := media.SumParts(source.Parts)
	source.Info.Duration, source.Info.FrameCount, source.Object.Size, source.Object.Checksum = sum.Duration, 30*partCount, sum.Size, uint64(partCount)
	if o.open != nil {
		source.BaseChecksum = o.open.Object.Checksum
	}
	return source
}

func (o *owner) openStream(broadcast string, mode channel.LatencyMode) {
	records, err := o.ProposeSession(Session{Broadcast: broadcast, LatencyMode: mode}, true, o.now)
	require.NoError(o.t, err)
	o.commit(records)
}

// newOwnerWithOpenSegment has one complete segment, and three parts of the next.
func newOwnerWithOpenSegment(t *testing.T) *owner {
	o := newOwner(t)
	o.openStream("a", channel.LatencyLow)
	o.save(o.newPartSource("a", 0, 8), 4)
	o.save(o.newPartSource("a", 1, 1), 4)
	o.save(o.newPartSource("a", 1, 3), 4)
	return o
}

// advanceAndSeal is advance for a channel with parts.
func (o *owner) advanceAndSeal(duration time.Duration) {
	for end := o.now + duration; o.now < end; o.advance(commitInterval) {
		if o.IsSealing() {
			o.commit([]Record{o.ProposeSeal(o.now, func([]media.Output, bool) job.Selection {
				return job.Selection{Count: 4, Obstacle: o.obstacle}
			})})
		}
	}
}

func TestPartsAreListedByEverySuccessor(t *testing.T) {
	o := newOwnerWithOpenSegment(t)
	restored := NewChannel(o.settings, 1)
	require.NoError(t, wire.Decode(wire.Append(nil, wire.LatestVersion, o.Channel), wire.LatestVersion, restored))
	text := string(RenderParts(o.GetPartPlaylist(SourceIndex, 0), ViewGaps))
	require.Contains(t, text, "#EXT-X-PART:DURATION=0.500,URI=\"b2-1.0.ts\",INDEPENDENT=YES\n#EXT-X-PART:DURATION=0.500,URI=\"b2-1.1.ts\"\n"+
		"#EXT-X-PART:DURATION=0.500,URI=\"b2-1.2.ts\"\n#EXT-X-PRELOAD-HINT:TYPE=PART,URI=\"b2-1.3.ts\"\n")
	require.False(t, o.GetPartPlaylist(SourceIndex, o.windowID).HasParts(), "a variant of master.m3u8 has no parts")
	for _, successor := range []*Channel{o.follower, restored} {
		require.Equal(t, text, string(RenderParts(successor.GetPartPlaylist(SourceIndex, 0), ViewGaps)))
		location, err := successor.FindPart(SourceIndex, PartPosition{Sequence: 1, Index: 2})
		require.NoError(t, err)
		require.Equal(t, Piece{Object: o.open.Object, Offset: 2000, Size: 1000}, location)
	}
}

func TestCommittedPartsNeverChange(t *testing.T) {
	o := newOwnerWithOpenSegment(t)
	expected := RenderParts(o.GetPartPlaylist(SourceIndex, 0), ViewGaps)
	for _, partCount := range []int{1, 3} {
		o.save(o.newPartSource("a", 1, partCount), 4)
	}
	otherBytes, otherParts, whole := o.newPartSource("a", 1, 3), o.newPartSource("a", 1, 4), o.newPartSource("a", 1, 8)
	otherBytes.Object.Checksum++
	otherParts.Parts[0].Size++
	otherParts.Parts[1].Size--
	whole.Parts = nil
	otherBase := o.newPartSource("a", 1, 4)
	otherBase.BaseChecksum++
	shorter := o.newPartSource("a", 1, 2)
	shorter.IsOpen = false
	for _, source := range []Source{otherBytes, otherBase, otherParts, whole, shorter, o.newPartSource("a", 2, 1)} {
		_, err := o.upload(source, 4)
		require.ErrorAs(t, err, new(*IndexConflictError))
	}
	inconsistent := o.newPartSource("a", 1, 4)
	inconsistent.Object.Size++
	_, err := o.upload(inconsistent, 4)
	require.ErrorContains(t, err, "4 parts")
	require.Equal(t, expected, RenderParts(o.GetPartPlaylist(SourceIndex, 0), ViewGaps))
}

func TestPartsNeedTheLiveIncumbentInLowLatencyMode(t *testing.T) {
	o := newOwner(t)
	o.openStream("a", channel.LatencyStandard)
	for index := range int64(2) {
		_, err := o.upload(o.newPartSource("a", index, 1), 4)
		require.ErrorIs(t, err, ErrPartRefused)
		o.save(o.newPartSource("a", index, 8), 4)
	}
}

func TestOpenSegmentIsSealedBeforeItsBroadcastEnds(t *testing.T) {
	for name, endBroadcast := range map[string]func(*testing.T, *owner){
		"timeout": func(t *testing.T, o *owner) {
			o.advanceAndSeal(testSettings.GetReconnectWindow() + MaxResultTimeout)
			require.True(t, o.hasEndTag())
		},
		"close": func(t *testing.T, o *owner) {
			require.False(t, o.PrepareClose("a"))
			o.advanceAndSeal(commitInterval)
		},
		"reconnect": func(t *testing.T, o *owner) {
			o.advanceAndSeal(3 * time.Second)
			o.openStream("b", channel.LatencyLow)
			first := o.newPartSource("b", 0, 8)
			first.MustContinue, first.Info.StartTicks = true, o.Describe().EndTicks
			_, err := o.upload(first, 4)
			require.ErrorIs(t, err, ErrSealing)
			o.advanceAndSeal(commitInterval)
			o.save(first, 4)
			require.True(t, o.findSegment(2).Discontinuity)
			_, err = o.upload(o.newPartSource("a", 1, 4), 4)
			require.ErrorIs(t, err, ErrBroadcastClosed)
		},
	} {
		t.Run(name, func(t *testing.T) {
			o := newOwnerWithOpenSegment(t)
			expected := o.open.Object
			endBroadcast(t, o)
			for _, c := range []*Channel{o.Channel, o.follower} {
				entry := c.GetListedEntry(1, SourceIndex)
				require.Equal(t, []any{expected, 3, 1500 * time.Millisecond}, []any{*entry.Object, len(c.findSegment(1).Parts), entry.Duration})
				require.Equal(t, []int{4, 90}, []int{c.findSegment(1).selectedCount, c.findSegment(1).Info.FrameCount})
				hinted, hintedErr := c.FindPart(SourceIndex, PartPosition{Sequence: 1, Index: 3})
				next, nextErr := c.FindPart(SourceIndex, PartPosition{Sequence: 2})
				require.Equal(t, []any{next, nextErr}, []any{hinted, hintedErr})
				_, err := c.FindPart(SourceIndex, PartPosition{Sequence: 1, Index: 4})
				require.ErrorIs(t, err, ErrPartNotFound)
			}
		})
	}
}

func TestOpenSegmentHoldsTheFloorUntilABanWithdrawsIt(t *testing.T) {
	o := newOwnerWithOpenSegment(t)
	source := o.newPartSource("a", 1, 4)
	source.Object.Revision = 1
	o.save(source, 4)
	require.Equal(t, int64(1), o.FindOldestRevision(100))
	require.True(t, o.PrepareWithdrawal(o.revision))
	o.advanceAndSeal(time.Second)
	require.Equal(t, int64(100), o.FindOldestRevision(100))
	_, err := o.follower.FindPart(SourceIndex, PartPosition{Sequence: 1})
	require.ErrorIs(t, err, ErrPartNotFound)
	require.EqualValues(t, 2, o.follower.GetNextSequence(), "the open segment's number is used again")
}

func TestBlockingReloadByPart(t *testing.T) {
	o := newOwnerWithOpenSegment(t)
	for _, test := range []struct {
		sequence           int64
		index              int
		isListed, isTooFar bool
	}{
		{sequence: 0, index: 7, isListed: true},
		{sequence: 0, index: 100, isListed: true},
		{sequence: 1, index: 2, isListed: true},
		{sequence: 1, index: 3},
		{sequence: 1, index: 8},
		{sequence: 1, index: 9, isTooFar: true},
		{sequence: 2, index: 0},
		{sequence: 3, index: 0, isTooFar: true},
	} {
		isListed, isTooFar := o.GetPartPlaylist(SourceIndex, 0).ComparePart(PartPosition{Sequence: test.sequence, Index: test.index})
		require.Equal(t, []bool{test.isListed, test.isTooFar}, []bool{isListed, isTooFar}, "%+v", test)
	}
	o.save(o.newPartSource("a", 1, 8), 4)
	isListed, _ := o.GetPartPlaylist(SourceIndex, 0).ComparePart(PartPosition{Sequence: 1, Index: 8})
	require.False(t, isListed, "an index past the segment's end waits for the next segment's first part")
	_, err := o.FindPart(SourceIndex, PartPosition{Sequence: 2})
	require.ErrorIs(t, err, ErrPartPending)
}

// See journal/bugs/standby-seals-without-taking-over.md.
func TestFirstSegmentThatHasSealedAnotherKeepsItsTurn(t *testing.T) {
	for name, hasIncumbentSaved := range map[string]bool{"the incumbent only reports": false, "the incumbent saves first": true} {
		t.Run(name, func(t *testing.T) {
			o := newOwnerWithOpenSegment(t)
			o.advanceAndSeal(3 * time.Second)
			o.openStream("b", channel.LatencyLow)
			first := o.newPartSource("b", 0, 8)
			_, err := o.upload(first, 4)
			require.ErrorIs(t, err, ErrSealing)
			o.advanceAndSeal(commitInterval)
			require.Nil(t, o.open)

			o.ReportSession(Report{Broadcast: "a", Epoch: o.GetEpoch("a"), HasSession: true, Activity: ActivitySending}, o.now)
			if hasIncumbentSaved {
				o.save(o.newPartSource("a", 2, 8), 4)
			}
			if _, err = o.upload(first, 4); hasIncumbentSaved {
				require.ErrorIs(t, err, ErrChannelBusy)
				return
			}
			require.NoError(t, err)
			_, err = o.upload(o.newPartSource("a", 2, 8), 4)
			require.ErrorIs(t, err, ErrBroadcastClosed, "a repetition of the sealed segment")
		})
	}
}
