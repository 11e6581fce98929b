package recording

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel"
)

// The fallback of a Dependent segment contains its preroll, which may have been saved while the channel was signed.
func TestPublicRecordingStartsAfterTheLastSignedGOP(t *testing.T) {
	o := newOwner(t)
	for index := range 6 {
		if index == 2 {
			o.channel.SignedMedia.Periods = []channel.SignedPeriod{{End: o.revision}}
		}
		o.isDependent = index%4 != 0
		o.saveSegment()
	}
	recordings := o.log.ListRecordings()
	require.Len(t, recordings, 2)
	require.Equal(t, recordings[0].FirstSequence+4, recordings[1].FirstSequence)
	require.False(t, o.channel.NeedsToken(recordings[1].FirstRevision, o.revision))
}

func TestFirstRevisionOfARecordingCoversItsPreroll(t *testing.T) {
	o := newOwner(t)
	o.saveSegment()
	keyframeRevision := o.log.FindRecording(0).FirstRevision
	o.commit(nil, Change{Kind: ChangeCut, Recording: o.log.FindRecording(0).ID})
	o.isDependent = true
	o.saveSegment()
	successor := o.log.FindRecording(0)
	require.Equal(t, o.timeline.GetNextSequence()-1, successor.FirstSequence)
	require.LessOrEqual(t, successor.FirstRevision, keyframeRevision)
}

// A FirstRevision of 0 marks an item of format version 4, which a ban covers by other rules.
func TestRecordingWhoseLeadNeedsAPrerollHasAFirstRevision(t *testing.T) {
	o := newOwner(t)
	o.isRecorded = false
	o.saveSegment()
	keyframeRevision := o.timeline.FindFirstRevision(0)
	o.isDependent = true
	o.saveSegments(2)
	lead := []Segment{describeSegment(o.timeline, 1)}
	started := o.log.startRecording(o.timeline, Change{Kind: changeStartWithHistory, Recording: 1, Sequence: 1, segments: lead})
	require.Positive(t, started.FirstRevision)
	require.LessOrEqual(t, started.FirstRevision, keyframeRevision)
}

func TestFindFirstRevision(t *testing.T) {
	keyframe, recovery, dependent := Entry{}, Entry{IsDependent: true}, Entry{IsDependent: true, NeedsPreroll: true}
	for expected, entries := range map[int64][]Entry{
		0: {recovery},
		1: {keyframe, dependent, recovery},
		2: {keyframe, recovery, recovery},
		3: {keyframe, dependent, keyframe},
	} {
		var segments []Segment
		for index, entry := range entries {
			segments = append(segments, Segment{Entry: entry, Revision: int64(index + 1)})
		}
		require.Equal(t, expected, FindFirstRevision(segments))
	}
}
