package timeline

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
	"github.com/pocket-arena/sparecast/internal/tools/knownbug"
)

// See journal/bugs/append-interval-in-old-upgrade.md.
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

// The listing offset rises in two steps after format version 1, but both segments have the whole ResultTimeout.
func TestAppendsRightAfterFormatVersion1AreAtMost6SecondsApart(t *testing.T) {
	knownbug.ExpectFailure(t, "appends are too far apart", func(t *testing.T) {
		require.LessOrEqual(t, max(measureIntervalAfterUpgrade(t, 1), measureIntervalAfterUpgrade(t, 2)), 6*time.Second, "appends are too far apart")
	})
}

func TestThirdAppendAfterFormatVersion1IsInTime(t *testing.T) {
	require.LessOrEqual(t, measureIntervalAfterUpgrade(t, 3), 6*time.Second)
}

// measureIntervalAfterUpgrade returns the append interval before lateSequence, the only segment without a
// prompt result. Only segment 0 has format version 1.
func measureIntervalAfterUpgrade(t *testing.T, lateSequence int64) time.Duration {
	o := newOwner(t)
	o.settings.Format = new(wire.Format)
	var listedAt time.Duration
	for sequence := range lateSequence {
		o.save(o.newSource("a", sequence), 1)
		require.NoError(t, o.deliver(sequence, 0))
		wait := o.measureWait(0, sequence)
		listedAt = o.now
		o.advance(media.TargetDuration - wait)
		o.settings.Format.Raise(2)
	}
	o.save(o.newSource("a", lateSequence), 1)
	o.measureWait(0, lateSequence)
	t.Logf("interval before segment %d: %v", lateSequence, o.now-listedAt)
	return o.now - listedAt
}
