package playlist

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
	"github.com/pocket-arena/sparecast/internal/tools/knownbug"
)

// See journal/bug-append-interval-in-old-upgrade.md.
func TestAppendsOfFormatVersion1AreAtMost6SecondsApart(t *testing.T) {
	knownbug.ExpectFailure(t, "appends are too far apart", func(t *testing.T) {
		o := newOwner(t)
		o.settings.Format = new(wire.Format)
		o.save(o.newSource("a", 0), 1)
		require.NoError(t, o.deliver(0, 0))
		firstWait := o.measureWait(0, 0)
		firstListedAt := o.now
		o.advance(media.TargetDuration - firstWait)
		o.save(o.newSource("a", 1), 1)
		o.measureWait(0, 1)
		require.LessOrEqual(t, o.now-firstListedAt, 6*time.Second, "appends are too far apart")
	})
}
