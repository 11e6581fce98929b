package timeline

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
)

func TestEndedWindowOutlivesItsSuccessor(t *testing.T) {
	o := newOwner(t)
	first := o.newSource("a", 0)
	o.save(first, 4)
	o.save(o.newSource("b", 0), 4)
	id := o.GetWindowID()
	require.NoError(t, o.deliver(0, 0))
	for !o.hasEndTag() {
		o.advance(time.Second)
	}
	require.Equal(t, id, o.GetWindowID(), "a takeover continues the window")
	expected := o.RenderMedia(0, ViewFilled)
	o.save(o.newSource("c", 0), 4)
	require.Greater(t, o.GetWindowID(), id)

	restored := NewChannel(o.settings, 1)
	require.NoError(t, wire.Decode(wire.Append(nil, wire.LatestVersion, o.Channel), wire.LatestVersion, restored))
	o.advance(endedListingDuration - 2*time.Second)
	for _, c := range []*Channel{o.Channel, o.follower, restored} {
		require.Equal(t, string(expected), string(c.FindWindow(id).RenderMedia(0, ViewFilled)))
		require.Equal(t, first.Object.Revision, c.FindOldestRevision(o.revision), "its objects hold the floor")
	}
	o.advance(3 * time.Second)
	require.Nil(t, o.FindWindow(id))
	require.Nil(t, o.follower.FindWindow(id))
	require.Greater(t, o.FindOldestRevision(o.revision), first.Object.Revision)
}

// A part's URL names its window, unlike a segment's, so it ends with that window.
func TestLastPartsOfABroadcastAreReadableForAsLongAsOthers(t *testing.T) {
	for _, hasSuccessor := range []bool{false, true} {
		o := newOwner(t)
		o.openStream("a", channel.LatencyLow)
		o.save(o.newPartSource("a", 0, 8), 4)
		id := o.GetWindowID()
		o.endByPublisher("a")
		for !o.hasEndTag() {
			o.advance(commitInterval)
		}
		if hasSuccessor {
			o.save(o.newSource("b", 0), 4)
		}
		o.advance(minListingDuration)
		require.NotNil(t, o.FindWindow(id))
		_, err := o.FindWindow(id).FindPart(SourceIndex, PartPosition{Index: 7})
		require.NoError(t, err)
		o.advance(2 * minListingDuration)
		require.True(t, o.FindWindow(id) == nil || o.IsOffline())
	}
}
