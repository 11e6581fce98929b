package timeline

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/tools/knownbug"
)

func TestLadderChangeKeepsTheSizeOrMarksADiscontinuity(t *testing.T) {
	const message = "the size changed without a discontinuity"
	knownbug.ExpectFailure(t, message, func(t *testing.T) {
		o := newOwner(t)
		o.save(o.newSource("broadcast", 0), 1)
		firstHeight := o.GetJobs(0)[0].Output.Height
		o.advance(media.TargetDuration)
		o.settings.Ladder = slices.Clone(o.settings.Ladder) // As a successor with a new configuration has it.
		o.settings.Ladder[0].Width, o.settings.Ladder[0].Height = 256, 144
		o.save(o.newSource("broadcast", 1), 1)
		require.True(t, o.GetJobs(1)[0].Output.Height == firstHeight || o.findSegment(1).Discontinuity, message)
	})
}
