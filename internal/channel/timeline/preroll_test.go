package timeline

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
