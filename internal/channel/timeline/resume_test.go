package timeline

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/tools/knownbug"
)

func TestBroadcastThatResumesInsideAGOPKeepsItsPreroll(t *testing.T) {
	knownbug.ExpectFailure(t, "the preroll is gone", func(t *testing.T) {
		o := newOwner(t)
		o.save(o.newSource("a", 0), 4)
		o.advance(o.settings.ReconnectWindow + 10*time.Second)
		dependent := o.newSource("a", 1)
		dependent.Info.Dependent = true
		o.save(dependent, 4)
		require.NotEmpty(t, o.findPreroll(o.findSegment(1)), "the preroll is gone")
	})
}
