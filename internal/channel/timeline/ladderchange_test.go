package timeline

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/protocols/wire"
)

// changeOwner continues from a snapshot, on a server whose lowest rendition has this height.
func (o *owner) changeOwner(height int) {
	settings := *o.settings
	settings.Ladder = slices.Clone(settings.Ladder)
	settings.Ladder[0].Height = height
	snapshot := wire.Append(nil, settings.Format.GetVersion(), o.Channel)
	o.Channel, o.follower = NewChannel(&settings, 1), NewChannel(&settings, 1)
	require.NoError(o.t, wire.Decode(snapshot, wire.LatestVersion, o.Channel))
	require.NoError(o.t, wire.Decode(snapshot, wire.LatestVersion, o.follower))
	o.Recover(o.now, true, func(int64) (time.Duration, bool) { return o.now, true })
}

func TestBroadcastKeepsItsLadderThroughAChangeOfOwner(t *testing.T) {
	o := newOwner(t)
	o.save(o.newSource("a", 0), 1)
	variants, _ := o.ListVariants(ViewFilled)
	o.changeOwner(144)
	o.save(o.newSource("a", 1), 1)
	require.Equal(t, 160, o.GetJobs(1)[0].Output.Height)
	laterVariants, _ := o.ListVariants(ViewFilled)
	require.Equal(t, variants, laterVariants)

	o.save(o.newSource("b", 0), 1)
	require.True(t, o.findSegment(2).Discontinuity)
	o.changeOwner(120)
	require.Equal(t, 160, o.GetJobs(1)[0].Output.Height, "open job of the previous broadcast")
	require.Equal(t, 144, o.GetJobs(2)[0].Output.Height)
}

func TestBroadcastFromBeforeTheUpgradeGetsASession(t *testing.T) {
	o := newOwner(t)
	o.settings.Format = new(wire.Format)
	o.settings.Format.Raise(SessionVersion - 1)
	o.onRecord = func(record *Record) { require.Less(t, record.Kind, KindOpenWindow) }
	o.save(o.newSource("a", 0), 1)
	plain := o.newSource("b", 0)
	plain.IsTakeover = false
	o.save(plain, 1) // Servers of release 0.3 report no stream, so a later broadcast still wins.
	epoch := o.GetEpoch("b")

	o.settings.Format.Raise(SessionVersion)
	o.onRecord = nil
	o.save(o.newSource("b", 1), 1)
	o.changeOwner(144)
	o.save(o.newSource("b", 2), 1)
	require.Equal(t, 160, o.GetJobs(3)[0].Output.Height)
	require.Equal(t, epoch, o.GetEpoch("b"))
}

func TestSessionWithUnknownFieldsIsRead(t *testing.T) {
	text := `{"broadcast":"a","epoch":7,"later_field":"low"}`
	var decoded session
	data := wire.Append(nil, SessionVersion, messageFunc(func(codec *wire.Codec) { wire.Bytes(codec, &text) }))
	require.NoError(t, wire.Decode(data, SessionVersion, messageFunc(decoded.codeFields)))
	require.Equal(t, Session{Broadcast: "a", Epoch: 7}, decoded.Session)
}

type messageFunc func(*wire.Codec)

func (f messageFunc) CodeFields(codec *wire.Codec) { f(codec) }
