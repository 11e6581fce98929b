package timeline

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/tools/knownbug"
)

// nativePlayer models the buffering of Chromium's native player, which downloads in no time.
type nativePlayer struct {
	buffer, checkAt, reloadedAt time.Duration
	queue                       []time.Duration
	nextSequence                int64
	isReloading                 bool
	lostCount                   int
	stallDuration               time.Duration
}

// newNativePlayer starts at the last three entries of ViewStart, and continues with ViewAligned.
func newNativePlayer(o *owner) *nativePlayer {
	p := &nativePlayer{nextSequence: o.GetPosition(0, ViewStart).NextSequence - startEntryCount, reloadedAt: o.now}
	p.readPlaylist(o)
	return p
}

func (p *nativePlayer) readPlaylist(o *owner) {
	o.RecordRead(ViewAligned, o.now)
	for end := o.GetPosition(0, ViewAligned).NextSequence; p.nextSequence < end; p.nextSequence++ {
		p.queue = append(p.queue, o.findSegment(p.nextSequence).Info.Duration)
	}
}

// play advances the player by commitInterval. A reload waits unless isServed is set.
func (p *nativePlayer) play(o *owner, isServed bool) {
	const fullBuffer = 10 * time.Second
	if !p.isReloading && o.now >= p.checkAt {
		for ; p.buffer < fullBuffer && len(p.queue) > 0; p.queue = p.queue[1:] {
			p.buffer += p.queue[0]
		}
		if p.buffer >= fullBuffer {
			p.checkAt = o.now + p.buffer - fullBuffer/2
		}
		if p.isReloading = o.now-p.reloadedAt > time.Duration(len(p.queue))*media.TargetDuration; p.isReloading {
			p.reloadedAt = o.now
		}
	}
	if p.isReloading && isServed && o.IsReady(0, ViewAligned) {
		wasEmpty := len(p.queue) == 0
		if p.readPlaylist(o); wasEmpty && len(p.queue) > startEntryCount {
			p.lostCount, p.queue = p.lostCount+len(p.queue)-startEntryCount, p.queue[len(p.queue)-startEntryCount:]
		}
		p.isReloading = false
	}
	p.stallDuration, p.buffer = p.stallDuration+max(0, commitInterval-p.buffer), max(0, p.buffer-commitInterval)
}

// nativeViewerCount viewers cover each phase of the player's reloads.
const nativeViewerCount = int(8 * time.Second / commitInterval)

// nativeAudience has viewers that join from the fifth segment on.
type nativeAudience struct {
	*owner
	players []*nativePlayer
}

func (a *nativeAudience) advance(duration time.Duration) {
	for range duration / commitInterval {
		if a.owner.advance(commitInterval); a.GetNextSequence() >= 5 && len(a.players) < nativeViewerCount && a.IsReady(0, ViewStart) {
			a.players = append(a.players, newNativePlayer(a.owner))
		}
		for _, p := range a.players {
			p.play(a.owner, true)
		}
	}
}

// saveAfter saves a segment with a prompt result after a delay.
func (a *nativeAudience) saveAfter(delay time.Duration, broadcast string, index int64, duration time.Duration) {
	a.advance(delay)
	source := a.newSource(broadcast, index)
	if source.Info.Duration = duration; index > 0 {
		source.Info.StartTicks = getEndTicks(&a.broadcast.lastInfo) % tickModulus
	}
	a.save(source, 1)
	require.NoError(a.t, a.deliver(a.GetNextSequence()-1, 0))
}

// takeover describes the change from one publisher to its standby.
type takeover struct {
	listingOffset time.Duration
	lastDuration  time.Duration // Of the first publisher's last segment.
	delay         time.Duration // From that segment's end to the save of the standby's first.
	// The standby has cut shortCount segments of 2 s. It had finished its first firstAge before the save.
	shortCount int64
	firstAge   time.Duration
	// replacesOwner is set if the publisher's server was also the owner. No playlist is served during delay then.
	replacesOwner bool
}

func (test takeover) play(t *testing.T) *nativeAudience {
	a := &nativeAudience{owner: newOwner(t)}
	a.settings.Timing.ListingOffset = test.listingOffset
	for index := range int64(10) {
		a.saveAfter(media.TargetDuration, "a", index, media.TargetDuration)
	}
	if test.replacesOwner { // The successor seals the last segment.
		a.advance(test.lastDuration)
		for range test.delay / commitInterval {
			a.now += commitInterval
			for _, p := range a.players {
				p.play(a.owner, false)
			}
		}
		a.owner = a.restoreSnapshot()
		a.settings.Timing.ListingOffset, test.delay = test.listingOffset, 0
		a.saveAfter(0, "a", 10, test.lastDuration)
	} else {
		a.saveAfter(test.lastDuration, "a", 10, test.lastDuration)
	}
	for index := range int64(14) {
		duration := media.TargetDuration
		if index < test.shortCount {
			duration /= 2
		}
		switch index {
		case 0:
			a.saveAfter(test.delay, "b", index, duration)
		case 1:
			a.saveAfter(duration-test.firstAge, "b", index, duration)
		default:
			a.saveAfter(duration, "b", index, duration)
		}
	}
	return a
}

func TestNativePlayerLosesNoEntryAtATakeover(t *testing.T) {
	const millisecond = time.Millisecond
	const partsOffset = 500 * millisecond // A segment with parts is complete about this long after its save.
	standbys := []takeover{
		{listingOffset: testTiming.ListingOffset},
		{listingOffset: testTiming.ListingOffset, firstAge: 2000 * millisecond},
		{listingOffset: testTiming.ListingOffset, firstAge: 3900 * millisecond},
		{listingOffset: partsOffset, shortCount: 1},
		{listingOffset: partsOffset, shortCount: 1, firstAge: 1900 * millisecond},
		{listingOffset: partsOffset, shortCount: 2, firstAge: 1900 * millisecond},
	}
	failures := []takeover{{delay: 100 * millisecond}, {delay: 2500 * millisecond}, {delay: 6000 * millisecond}, {delay: 1500 * millisecond, replacesOwner: true}}
	for _, test := range standbys {
		for _, failure := range failures {
			for _, lastDuration := range []time.Duration{50 * millisecond, 400 * millisecond, 1500 * millisecond, 3500 * millisecond} {
				test.delay, test.replacesOwner, test.lastDuration = failure.delay, failure.replacesOwner, lastDuration
				a := test.play(t)
				require.Len(t, a.players, nativeViewerCount)
				for index, p := range a.players {
					require.Zero(t, p.lostCount, "dropped entries of viewer %d with %+v", index, test)
					require.Zero(t, p.stallDuration, "stall of viewer %d with %+v", index, test)
				}
				require.Equal(t, a.GetPosition(0, ViewFilled), a.GetPosition(0, ViewAligned), "the delay has ended with %+v", test)
			}
		}
	}
}

// A stall leaves the player so far behind that its queue lasts for more than three entries.
func TestNativePlayerLosesNoShortSegmentAfterALongStall(t *testing.T) {
	knownbug.ExpectFailure(t, "entries that a reload with an empty queue has dropped", func(t *testing.T) {
		const segmentDuration, stallSegmentCount = 2300 * time.Millisecond, 8
		a := &nativeAudience{owner: newOwner(t)}
		for index := range int64(80) {
			delay := segmentDuration
			if index == 13 {
				delay *= stallSegmentCount
			} else if index > 13 && index < 13+stallSegmentCount {
				delay = 0
			}
			a.saveAfter(delay, "a", index, segmentDuration)
		}
		for _, p := range a.players {
			require.Zero(t, p.lostCount, "entries that a reload with an empty queue has dropped")
		}
	})
}
