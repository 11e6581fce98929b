package audience

import (
	"context"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/pocket-arena/sparecast/internal/tools/history"
)

const (
	// maxPartViewerConnections carry the blocking reloads of the viewers of parts to one server, over HTTP/2.
	maxPartViewerConnections = 64
	// Before one segment in switchPeriod, a viewer of parts selects any variant that its link carries.
	switchPeriod = 4
)

// partPosition is that of the next part that a client needs.
type partPosition struct {
	sequence int64
	index    int
}

// getNextPart returns the position after the playlist's last part.
func (p mediaPlaylist) getNextPart() partPosition {
	return partPosition{p.getNextSequence(), len(p.openParts)}
}

// listPartsFrom returns the media from position on. A segment stands for itself if its parts are not listed.
func (p mediaPlaylist) listPartsFrom(position partPosition) (items []entry) {
	for _, e := range p.listFrom(position.sequence) {
		skippedCount := 0
		if e.sequence == position.sequence {
			skippedCount = position.index
		}
		if len(e.parts) == 0 && skippedCount == 0 {
			items = append(items, e)
		}
		items = append(items, e.parts[min(skippedCount, len(e.parts)):]...)
	}
	if position.sequence < p.getNextSequence() {
		position.index = 0
	}
	if position.sequence <= p.getNextSequence() {
		items = append(items, p.openParts[min(position.index, len(p.openParts)):]...)
	}
	return items
}

// awaitNext makes event the blocking reload for what follows the playlist.
func (p mediaPlaylist) awaitNext(event *history.PlaylistResponse) {
	event.IsBlocking, event.BlockingSequence, event.BlockingPartCount = true, p.getNextSequence(), 0
	if p.partHoldBack > 0 {
		event.BlockingPartCount = len(p.openParts) + 1
	}
}

// findStart returns the segment that holds the point PART-HOLD-BACK before the end, and the offset of that point in it.
func (p mediaPlaylist) findStart() (position partPosition, offset time.Duration) {
	position.sequence, offset = p.getNextSequence(), -p.partHoldBack
	for _, part := range p.openParts {
		offset += part.duration
	}
	for offset < 0 && position.sequence > p.firstSequence {
		position.sequence--
		offset += p.entries[position.sequence-p.firstSequence].duration
	}
	return position, max(0, offset)
}

func hasWindowEnded(playlist mediaPlaylist, status int) bool {
	return playlist.isEnded || status == http.StatusNotFound || status == http.StatusGone
}

// playParts continues Watch from a playlist with parts, by blocking reloads. It returns once its window has ended.
func (p *player) playParts(ctx context.Context, event history.PlaylistResponse, playlist mediaPlaylist) {
	a, position := p.audience, partPosition{sequence: p.nextSequence}
	if !p.isPlaying {
		position, p.startOffset = playlist.findStart()
	}
	r := request{transport: a.partReloads, timeout: reloadTimeout, window: p.variants[0].window}
	for status := http.StatusOK; ctx.Err() == nil; playlist, status = a.fetchPlaylist(ctx, r, event) {
		r.server = a.selectServer(r.server)
		items := playlist.listPartsFrom(position)
		if p.playItems(ctx, items, event.Rendition); len(items) > 0 {
			position = playlist.getNextPart()
			playlist.awaitNext(&event)
		}
		switch {
		case hasWindowEnded(playlist, status):
			p.nextSequence = position.sequence
			return
		case len(items) == 0:
			event.IsBlocking = event.IsBlocking && status/100 != 4
			a.sleep(ctx, retryDelay/4)
		case position.index == 0 && rand.IntN(switchPeriod) == 0: // Only a segment's first part is independent.
			event.Rendition = p.variants[rand.IntN(len(p.variants))].rendition
		}
	}
}
