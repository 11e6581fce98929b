package timeline

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/media"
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

func TestWindowKeepsItsLadderThroughAReconnectAndAChangeOfOwner(t *testing.T) {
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
	require.Equal(t, 160, o.GetJobs(2)[0].Output.Height, "job of the reconnect")

	o.endBroadcast()
	o.advance(6 * time.Second)
	o.save(o.newSource("c", 0), 1)
	require.Equal(t, 120, o.GetJobs(3)[0].Output.Height, "job of the next window")
}

var lowestAndAudio = &media.NamedLadder{Name: "small", Video: media.Ladder{{Name: "tiny", Width: 256, Height: 144, FrameRate: 15, Bitrate: 100_000}}, AudioName: "sound"}

func (o *owner) newSourceWithLadder(broadcast string, index int64, ladder *media.NamedLadder) Source {
	source := o.newSource(broadcast, index)
	source.NextLadder = ladder
	return source
}

func TestEachWindowHasItsOwnLadder(t *testing.T) {
	o := newOwner(t)
	o.save(o.newSource("a", 0), 4)
	o.save(o.newSourceWithLadder("reconnect", 0, lowestAndAudio), 4)
	require.Len(t, o.GetJobs(1), 4)
	firstWindow := o.GetWindowID()
	o.endBroadcast()

	next := o.newSourceWithLadder("next", 0, lowestAndAudio)
	_, err := o.upload(next, 4)
	require.ErrorIs(t, err, ErrSealing, "the ended window has open entries")
	o.advance(testTiming.ResultTimeout + commitInterval)
	o.save(next, 4)
	require.Equal(t, media.Output{Width: 256, Height: 144, FrameDivisor: 4, Bitrate: 100_000}, o.GetJobs(2)[0].Output)
	require.Len(t, o.GetJobs(2), 1)
	require.NoError(t, o.deliver(2, 0))

	for _, c := range []*Channel{o.follower, func() *Channel { o.changeOwner(120); return o.Channel }()} {
		require.Equal(t, lowestAndAudio, c.GetNamedLadder())
		require.Equal(t, []EntryDescription{{Name: "tiny", State: "published"}}, c.Describe().Segments[0].Renditions)
		audio, exists := c.DescribeAudio()
		require.True(t, exists)
		require.Equal(t, "sound", audio.Name)
		require.Equal(t, media.NewDefaultLadder(), c.FindWindow(firstWindow).GetLadder())
		require.Equal(t, GapDeadline, c.FindWindow(firstWindow).GetListedEntry(1, 3).Gap)
	}

	o.advance(o.settings.GetReconnectWindow() + time.Second)
	require.False(t, o.IsLive())
	o.save(o.newSource("next", 1), 4)
	require.Equal(t, &media.NamedLadder{Video: o.settings.Ladder}, o.GetNamedLadder(), "a broadcast that resumes in a new window")
}

func TestStandbyFromBeforeTheEndContinuesTheWindowWithItsLadder(t *testing.T) {
	o := newOwner(t)
	o.save(o.newSource("a", 0), 4)
	records, err := o.ProposeSession(Session{Broadcast: "backup"}, false, o.now)
	require.NoError(t, err)
	o.commit(records)
	window := o.GetWindowID()
	o.endBroadcast()
	backup := o.newSourceWithLadder("backup", 0, lowestAndAudio)
	backup.HasSession, backup.Epoch = true, o.GetEpoch("backup")
	o.save(backup, 4)
	require.Equal(t, window, o.GetWindowID())
	require.Len(t, o.GetJobs(1), 4)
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
	require.Equal(t, 144, o.GetJobs(3)[0].Output.Height, "a window of release 0.3 follows the configuration, as it did there")
	require.Equal(t, "b", o.sessions.incumbent.Broadcast)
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

func TestBroadcastAfterAnOutageDoesNotContinueAnEndedWindow(t *testing.T) {
	for _, absence := range []time.Duration{2 * time.Second, time.Minute} {
		o := newOwner(t)
		o.save(o.newSource("a", 0), 4)
		savedAt, firstWindow := o.now, o.GetWindowID()
		o.endByPublisher("a")
		o.now += absence
		o.Recover(o.now, true, func(int64) (time.Duration, bool) { return savedAt, absence < time.Minute })
		next := o.newSource("b", 0)
		if _, err := o.upload(next, 4); err != nil {
			require.ErrorIs(t, err, ErrSealing)
			o.save(next, 4)
		}
		require.Equal(t, absence < time.Minute, o.GetWindowID() == firstWindow, "absence %v", absence)
	}
}
