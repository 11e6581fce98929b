package timeline

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
	"github.com/pocket-arena/sparecast/internal/tools/knownbug"
)

func (o *owner) endByPublisher(name string) {
	for !o.PrepareClose(name) {
		o.advance(commitInterval)
	}
	records, err := o.ProposeClose(name)
	require.NoError(o.t, err)
	o.commit(records)
}

func getNewestPlaylist(c *Channel) PartPlaylist {
	p := c.GetPartPlaylist(0, 0)
	p.View = ViewFilled
	return p
}

// requireEveryEntryForAPollingViewer publishes broadcasts of two segments, each absence after the previous one. A viewer
// at any phase must find every entry, or an end tag, and no entry may be listed beside new ones after an end tag.
func requireEveryEntryForAPollingViewer(t *testing.T, o *owner, absence time.Duration, newSource func(name string, index int64) Source) {
	listedDurations, endSequence := map[int64]time.Duration{}, int64(0)
	var previous Position
	advance := func(duration time.Duration) {
		for range duration / commitInterval {
			o.advance(commitInterval)
			p := getNewestPlaylist(o.Channel)
			position := p.GetPosition()
			require.Equal(t, string(RenderPlaylist(p)), string(RenderPlaylist(getNewestPlaylist(o.follower))))
			require.True(t, position.FirstSequence >= previous.FirstSequence && position.NextSequence >= previous.NextSequence, "%+v follows %+v", position, previous)
			require.True(t, position.FirstSequence >= endSequence || position.IsEnded && position.NextSequence == endSequence, "%+v continues an ended playlist", position)
			if previous = position; position.IsEnded {
				endSequence = position.NextSequence
			}
			for sequence := position.FirstSequence; sequence < position.NextSequence && (p.HasParts() || p.IsReady()); sequence++ {
				listedDurations[sequence] += commitInterval
			}
		}
	}
	for _, name := range []string{"a", "b", "c"} {
		for index := range int64(2) {
			o.save(newSource(name, index), 1)
			if index == 0 {
				advance(media.TargetDuration)
			}
		}
		o.endByPublisher(name)
		advance(absence + media.TargetDuration)
	}
	advance(endedListingDuration)
	for sequence := range int64(6) {
		require.GreaterOrEqual(t, listedDurations[sequence], media.TargetDuration-commitInterval, "entry %d leaves before a reload, with an absence of %v", sequence, absence)
	}
}

func TestNewestRenditionListsEveryEntryForATargetDuration(t *testing.T) {
	for absence := time.Duration(0); absence < 10*time.Second; absence += 250 * time.Millisecond {
		o := newOwner(t)
		requireEveryEntryForAPollingViewer(t, o, absence, o.newSource)
	}
}

// See journal/bugs/newest-playlist-skips-last-entry.md.
func TestNewestRenditionWithPartsListsEveryEntryForATargetDuration(t *testing.T) {
	knownbug.ExpectFailure(t, "leaves before a reload", func(t *testing.T) {
		o := newOwner(t)
		o.obstacle = job.NoObstacle
		requireEveryEntryForAPollingViewer(t, o, 1500*time.Millisecond, func(name string, index int64) Source {
			source := o.newPartSource(name, index, 8)
			source.HasSession, source.LatencyMode = false, channel.LatencyLow
			return source
		})
	})
}

func TestNewestRenditionContinuesAWindowWithoutAnEndTag(t *testing.T) {
	o := newOwner(t)
	o.save(o.newSource("a", 0), 1)
	o.endByPublisher("a")
	o.advance(testTiming.ResultTimeout)
	id := o.GetWindowID()
	require.True(t, o.GetPartPlaylist(0, id).GetPosition().IsEnded, "a window's own playlist ends at once")
	require.True(t, o.GetPartPlaylist(SourceIndex, 0).GetPosition().IsEnded)
	before := string(RenderPlaylist(getNewestPlaylist(o.Channel)))

	next := o.newSource("b", 0)
	next.NextLadder = &media.NamedLadder{Name: "short", Video: testSettings.Ladder[:2]}
	o.save(next, 1)
	o.advance(testTiming.ResultTimeout)
	restored := NewChannel(o.settings, 1)
	require.NoError(t, wire.Decode(wire.Append(nil, wire.LatestVersion, o.Channel), wire.LatestVersion, restored))
	after := string(RenderPlaylist(getNewestPlaylist(restored)))
	require.True(t, strings.HasPrefix(after, before+"#EXT-X-DISCONTINUITY\n"), "%s does not continue %s", after, before)
	require.Contains(t, string(RenderPlaylist(o.GetPartPlaylist(0, o.GetWindowID()))), "#EXT-X-MEDIA-SEQUENCE:1\n")

	for index := int64(1); len(o.endedWindows) > 0; index++ {
		o.save(o.newSource("b", index), 1)
		o.advance(media.TargetDuration)
	}
	position := getNewestPlaylist(o.Channel).GetPosition()
	require.GreaterOrEqual(t, position.NextSequence-position.FirstSequence, int64(minWindowLength))
}
