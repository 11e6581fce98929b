package timeline

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
)

type listedPart struct {
	rendition int
	PartPosition
}

// partViewer reloads the playlists of the source and the lowest rendition after each step, and fetches each part that must be readable.
type partViewer struct {
	*owner
	readableUntil map[listedPart]time.Duration
	instants      map[int64]time.Duration // By revision.
}

func newPartViewer(t *testing.T, obstacle job.StreamObstacle) *partViewer {
	v := &partViewer{owner: newOwner(t), readableUntil: map[listedPart]time.Duration{}, instants: map[int64]time.Duration{}}
	v.obstacle, v.onRecord = obstacle, func(*Record) { v.instants[v.revision] = v.now }
	v.openStream("a", channel.LatencyLow)
	return v
}

func (v *partViewer) playFor(duration time.Duration) {
	for end := v.now + duration; v.now < end; {
		v.advance(commitInterval)
		for _, rendition := range []int{SourceIndex, 0} {
			p := v.GetPartPlaylist(rendition, 0)
			for sequence := p.FindFirstPartSequence(); p.HasParts() && sequence <= p.GetPosition().NextSequence; sequence++ {
				for index := range p.ListParts(sequence) {
					part := listedPart{rendition, PartPosition{sequence, index}}
					if _, isKnown := v.readableUntil[part]; !isKnown {
						v.readableUntil[part] = v.now - commitInterval + 24*time.Second
					}
					if !p.GetPosition().IsEnded {
						v.readableUntil[part] = max(v.readableUntil[part], v.now+3*media.TargetDuration)
					}
				}
			}
		}
		for part, readableUntil := range v.readableUntil {
			if _, err := v.FindPart(part.rendition, part.PartPosition); err != nil && v.now < readableUntil {
				require.NoError(v.t, err, "part %v is gone %v early", part, readableUntil-v.now)
			}
		}
	}
}

func (v *partViewer) publishSegments(count int, interval time.Duration) {
	for range count {
		v.save(v.newPartSource("a", v.GetNextSequence(), 8), 4)
		v.playFor(interval)
	}
}

// takeOver loads a snapshot. A successor's dates are up to maxSavedAtError early, and one that has just started has none.
func (v *partViewer) takeOver(successorKind string) {
	if successorKind == "none" {
		return
	}
	successor := NewChannel(v.settings, 1)
	require.NoError(v.t, wire.Decode(wire.Append(nil, wire.LatestVersion, v.Channel), wire.LatestVersion, successor))
	successor.Recover(v.now, true, func(revision int64) (time.Duration, bool) {
		instant, isKnown := v.instants[revision]
		return instant - maxSavedAtError, isKnown && successorKind == "running"
	})
	v.Channel = successor
}

func TestListedPartsStayReadableAfterABacklogOrALateListing(t *testing.T) {
	for _, successorKind := range []string{"none", "running", "started"} {
		for name, delayListing := range map[string]func(*partViewer){
			"stalled publisher": func(v *partViewer) { v.playFor(22 * time.Second); v.publishSegments(7, commitInterval) },
			"starved owner": func(v *partViewer) {
				v.publishSegments(8, 0)
				v.now += 20 * time.Second // Nothing is committed.
				v.playFor(time.Second)
			},
		} {
			t.Run(fmt.Sprintf("%s, successor %s", name, successorKind), func(t *testing.T) {
				v := newPartViewer(t, job.NoObstacle)
				v.publishSegments(3, media.TargetDuration)
				delayListing(v)
				v.takeOver(successorKind)
				v.publishSegments(10, media.TargetDuration)
				require.Contains(t, v.readableUntil, listedPart{0, PartPosition{Sequence: 9}})
				require.LessOrEqual(t, len(v.segments), minWindowLength+2, "the window is still long")
			})
		}
	}
}

func TestLastPartsStayReadableAfterALateListing(t *testing.T) {
	v := newPartViewer(t, job.NoObstacle)
	v.publishSegments(1, 0)
	v.endByPublisher("a")
	v.now += 20 * time.Second // Nothing is committed.
	v.playFor(time.Minute)
	require.Contains(t, v.readableUntil, listedPart{0, PartPosition{}})
	require.True(t, v.IsOffline())
}

// The playlists of this publisher list the parts of more segments than a window may have.
func TestPartsKeepTheWindowWithinItsMaximumLength(t *testing.T) {
	o := newOwner(t)
	o.openStream("a", channel.LatencyLow)
	for index := range int64(3 * maxWindowLength) {
		source := o.newPartSource("a", index, 1)
		source.IsOpen, source.Info.Duration, source.Parts[0].Duration = false, 100*time.Millisecond, 100*time.Millisecond
		o.save(source, 0)
		o.advance(200 * time.Millisecond)
		require.LessOrEqual(t, len(o.segments), maxWindowLength)
	}
	require.True(t, o.HadParts())
}
