package audience

import (
	"context"
	"net/http"
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/tools/history"
)

const (
	// startSegmentCount is how far behind the live edge a viewer starts, if the playlist is that long.
	startSegmentCount = 3
	// usableLinkShare is the part of its link that a viewer's variant may need.
	usableLinkShare = 0.8
	// decoderStartTime is the time from the first segment's arrival to its first picture, as hls.js has it.
	decoderStartTime = 200 * time.Millisecond
	// StartTimeout is how long a viewer may wait for its first segment before that counts as a stall.
	StartTimeout = 20 * time.Second
)

// Viewer describes one modelled player.
type Viewer struct {
	Channel  string
	LinkRate float64 // Bits per second, scaled as the payloads are.
	Weight   float64 // The number of viewers that it represents.
	// IsCapped keeps the viewer on a transcoded rendition, as a small screen or a quality menu does.
	IsCapped bool
}

// player is the state of a Viewer that is watching.
type player struct {
	Viewer
	audience     *Audience
	variants     []variant // The last is the highest that the link carries.
	rendition    string    // Of the latest download.
	isPlaying    bool
	nextSequence int64         // Of the next segment to download.
	bufferEnd    time.Duration // When the buffer will be empty.
	startOffset  time.Duration // The media that is still to be downloaded before the first picture.
}

// Watch waits for a channel, plays it until ctx ends, and records each stall. The wait for a
// broadcaster who reconnects is none, but the viewer resumes with only the buffer that it has then.
func (a *Audience) Watch(ctx context.Context, viewer Viewer) {
	clock := a.options.Clock
	p := &player{Viewer: viewer, audience: a, bufferEnd: clock.Now() + StartTimeout}
	defer p.recordStall()
	if !p.loadVariants(ctx) {
		return
	}
	selected := p.variants[len(p.variants)-1]
	event := history.PlaylistResponse{Channel: viewer.Channel, Rendition: selected.rendition, IsFilled: selected.isFilled}
	r := request{transport: a.transfers, timeout: transferTimeout}
	for reloadTime := time.Duration(0); clock.SleepUntil(ctx, reloadTime); {
		loadTime := clock.Now()
		r.server = a.selectServer(r.server)
		playlist, status := a.fetchPlaylist(ctx, r, event)
		// RFC 8216, 6.3.4: reload after a target duration, or half of one if nothing has changed.
		switch {
		case r.window != "" && hasWindowEnded(playlist, status):
			r.window, reloadTime = "", loadTime+time.Second
			p.loadVariants(ctx)
		case status != http.StatusOK:
			reloadTime = loadTime + retryDelay
		case playlist.partHoldBack > 0 && r.window != p.variants[0].window: // Only the playlists that master.m3u8 names advance together.
			r.window = p.variants[0].window
		case playlist.partHoldBack > 0:
			p.playParts(ctx, event, playlist)
			reloadTime = a.options.Clock.Now() + retryDelay
		case p.playEntries(ctx, playlist, selected.rendition):
			reloadTime = loadTime + media.TargetDuration
		default:
			reloadTime = loadTime + media.TargetDuration/2
		}
	}
}

// loadVariants retries until it has read master.m3u8 or ctx ends.
func (p *player) loadVariants(ctx context.Context) bool {
	a := p.audience
	r := request{transport: a.transfers, path: "/hls/" + p.Channel + "/master.m3u8", timeout: transferTimeout}
	for {
		r.server = a.selectServer(r.server)
		if text, status := fetchText(ctx, r); status == http.StatusOK {
			if p.variants = listUsableVariants(string(text), usableLinkShare*p.LinkRate, p.IsCapped); len(p.variants) > 0 {
				return true
			}
		}
		if !a.sleep(ctx, time.Second) {
			return false
		}
	}
}

// playEntries downloads the entries that are new to the player, and reports whether there were any.
func (p *player) playEntries(ctx context.Context, playlist mediaPlaylist, rendition string) bool {
	if !p.isPlaying {
		p.nextSequence = playlist.getNextSequence() - startSegmentCount
	}
	entries := playlist.listFrom(p.nextSequence)
	p.playItems(ctx, entries, rendition)
	p.nextSequence = max(p.nextSequence, playlist.getNextSequence())
	return len(entries) > 0
}

// playItems downloads segments or parts into the buffer.
func (p *player) playItems(ctx context.Context, items []entry, rendition string) {
	a := p.audience
	for _, e := range items {
		start := a.options.Clock.Now()
		p.rendition = rendition
		fetch := a.fetchObject(ctx, p.Channel, e.resolvePath(p.Channel, rendition), a.selectServer(nil))
		if fetch.Status != http.StatusOK { // The player skips it, and its buffer drains.
			continue
		}
		// The download is real, but completes no sooner than the link allows.
		linkTime := time.Duration(float64(fetch.Size) * 8 / p.LinkRate * float64(time.Second))
		if !a.options.Clock.SleepUntil(ctx, start+linkTime) {
			break
		}
		skipped := min(p.startOffset, e.duration)
		if p.startOffset -= skipped; skipped == e.duration {
			continue
		}
		if e.isDiscontinuity && p.isPlaying {
			p.bufferEnd = max(p.bufferEnd, a.options.Clock.Now()+decoderStartTime)
		} else {
			p.recordStall()
		}
		if !p.isPlaying {
			p.isPlaying, p.bufferEnd = true, a.options.Clock.Now()+decoderStartTime
		}
		if !e.isLaterPart && skipped == 0 {
			a.options.Recorder.Record(history.ViewerPlayback{Channel: p.Channel, Sequence: e.sequence, Time: p.bufferEnd})
		}
		p.bufferEnd += e.duration - skipped
	}
}

// recordStall records the time since the buffer became empty, if it is.
func (p *player) recordStall() {
	options := &p.audience.options
	if now := options.Clock.Now(); now > p.bufferEnd {
		options.Recorder.Record(history.ViewerStall{Channel: p.Channel, Rendition: p.rendition, Start: p.bufferEnd, End: now, Weight: p.Weight})
		p.bufferEnd = now
	}
}
