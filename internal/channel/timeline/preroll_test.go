package timeline

import (
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/protocols/wire"
	"github.com/pocket-arena/sparecast/internal/storage/object"
)

func TestDependentFallbackNamesItsPrerollForAsLongAsItIsListed(t *testing.T) {
	for _, gopLength := range []int64{3, MaxListedPreroll + 3} {
		o, uris := newOwner(t), map[int64]string{}
		for index := range int64(40) {
			source := o.newSource("a", index)
			source.Info.Dependent = index%gopLength > 0
			source.Info.Duration = min(4*time.Second, maxPrerollDuration/time.Duration(gopLength))
			source.Info.StartTicks = getEndTicks(&o.broadcast.lastInfo)
			o.save(source, 4)
			o.advance(4 * time.Second)
			sequence := o.firstSequence
			for line := range strings.Lines(string(o.RenderMedia(0, ViewFilled))) {
				if !strings.HasPrefix(line, "#") {
					if _, isListed := uris[sequence]; !isListed {
						uris[sequence] = line
					}
					require.Equal(t, uris[sequence], line)
					sequence++
				}
			}
			require.NotContains(t, string(o.RenderMedia(SourceIndex, ViewFilled)), "~")
		}
		require.Greater(t, o.firstSequence, int64(15))
		for sequence, uri := range uris {
			expectedCount := int(sequence % gopLength)
			if expectedCount > MaxListedPreroll {
				expectedCount = 0
			}
			require.Equal(t, expectedCount, strings.Count(uri, "~"), "sequence %d", sequence)
		}
	}
}

func TestViewersAreNotOfferedASourceWithDependentSegments(t *testing.T) {
	o := newOwner(t)
	o.save(o.newSource("a", 0), 4)
	dependent := o.newSource("a", 1)
	dependent.Info.Dependent = true
	o.save(dependent, 4)
	require.NotContains(t, string(o.RenderMultivariant(ViewFilled)), "source/")
	require.Contains(t, string(o.RenderMultivariant(ViewGaps)), "source/")
	o.save(o.newSource("b", 0), 4)
	require.Contains(t, string(o.RenderMultivariant(ViewFilled)), "source/")
}

func TestFallbackAtARecoveryPointNamesThePreviousSegmentForAsLongAsItIsListed(t *testing.T) {
	o, uris := newOwner(t), []string{}
	var previous object.Ref
	for index := range int64(20) {
		source := o.newSource("a", index)
		source.Info.Dependent, source.Info.Recovers = index > 0, index > 0
		uri := string(source.Object.AppendToken(nil)) + ".ts\n"
		if index > 0 {
			uri = "idr." + string(previous.AppendToken(nil)) + "~" + uri
		}
		uris, previous = append(uris, "../segments/"+uri), source.Object
		o.save(source, 0)
		o.advance(4 * time.Second)

		restored := NewChannel(o.settings, 1)
		require.NoError(t, wire.Decode(wire.Append(nil, wire.LatestVersion, o.Channel), wire.LatestVersion, restored))
		for _, c := range []*Channel{o.Channel, o.follower, restored} {
			require.Equal(t, uris[c.firstSequence:], regexp.MustCompile(`\.\./.*\n`).FindAllString(string(c.RenderMedia(0, ViewFilled)), -1))
			require.Equal(t, c.firstSequence > 0, c.FindOldestRevision(o.revision) < c.segments[0].Object.Revision, "the preroll holds the floor")
		}
	}
	require.Greater(t, o.firstSequence, int64(10))
}
