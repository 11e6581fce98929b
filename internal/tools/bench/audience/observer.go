package audience

import (
	"context"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/pocket-arena/sparecast/internal/platform/notify"
	"github.com/pocket-arena/sparecast/internal/tools/history"
)

const (
	// One listing in auditPeriod is followed at once by a plain read from another server.
	auditPeriod = 16
	// One object in refetchPeriod is fetched again, within maxRefetchDelay, from another server.
	refetchPeriod   = 32
	maxRefetchDelay = 20 * time.Second
	// faultRefetchWindow spreads the fetches that follow a server fault.
	faultRefetchWindow = 8 * time.Second
)

// Observer follows the playlists of one channel, and fetches every object that they list.
type Observer struct {
	audience   *Audience
	channel    string
	renditions []string
	reloads    *http.Transport
	faults     chan struct{}
	requests   sync.WaitGroup

	mutex            sync.Mutex
	latestSourcePath string
}

// NewObserver returns the observer of a channel's source and of the named renditions. It must not
// be called concurrently.
func (a *Audience) NewObserver(channel string, renditions []string) *Observer {
	if a.observerCount%CountChannelsPerConnection(len(a.servers)) == 0 {
		a.reloads = append(a.reloads, a.newTransport(2, true))
	}
	a.observerCount++
	return &Observer{
		audience: a, channel: channel, renditions: append([]string{history.SourceName}, renditions...),
		reloads: a.reloads[len(a.reloads)-1], faults: make(chan struct{}, 1),
	}
}

// NotifyFault makes the observer fetch its newest source segment again: the last objects written
// before a fault are the most likely to be lost by it.
func (o *Observer) NotifyFault() {
	notify.Send(o.faults)
}

// Run observes until ctx ends.
func (o *Observer) Run(ctx context.Context) {
	defer o.requests.Wait()
	for _, rendition := range o.renditions {
		o.requests.Go(func() { o.followPlaylist(ctx, rendition) })
	}
	for {
		select {
		case <-ctx.Done():
			return
		case <-o.faults:
			o.mutex.Lock()
			path := o.latestSourcePath
			o.mutex.Unlock()
			if path != "" {
				o.requests.Go(func() { o.refetchObject(ctx, path, nil, faultRefetchWindow) })
			}
		}
	}
}

// followPlaylist asks another server for each reload.
func (o *Observer) followPlaylist(ctx context.Context, rendition string) {
	a := o.audience
	event := history.PlaylistResponse{Channel: o.channel, Rendition: rendition}
	r := request{transport: o.reloads, timeout: reloadTimeout}
	var position partPosition
	for hasFailed := false; ctx.Err() == nil; {
		start := a.options.Clock.Now()
		r.server = a.selectServer(r.server)
		playlist, status := a.fetchPlaylist(ctx, r, event)
		if status == http.StatusOK || status/100 == 4 {
			event.IsBlocking = status == http.StatusOK
		}
		if items := playlist.listPartsFrom(position); len(items) > 0 || playlist.getNextSequence() > position.sequence {
			parts := slices.DeleteFunc(items, func(e entry) bool { return !e.isPart })
			o.processListing(ctx, rendition, append(parts, playlist.listFrom(position.sequence)...), r.server)
			position, hasFailed = playlist.getNextPart(), false
			playlist.awaitNext(&event)
			continue
		}
		if hasFailed { // The first retry is immediate, so that it adds nothing to the measured latency.
			a.options.Clock.SleepUntil(ctx, start+retryDelay)
		}
		hasFailed = true
	}
}

func (o *Observer) processListing(ctx context.Context, rendition string, newEntries []entry, listedBy *server) {
	a := o.audience
	if rand.IntN(auditPeriod) == 0 {
		// The audit also goes to servers that are not ready, and waits for them: a paused or
		// partitioned server is the one most likely to answer with an old playlist.
		audit := request{transport: o.reloads, server: a.selectAnyServer(listedBy), timeout: reloadTimeout, isPinned: true}
		o.requests.Go(func() {
			a.fetchPlaylist(ctx, audit, history.PlaylistResponse{Channel: o.channel, Rendition: rendition})
		})
	}
	for _, e := range newEntries {
		if e.isGap && !strings.Contains(e.uri, "/pieces.") { // Its fallback is an entry of another playlist.
			continue
		}
		path := e.resolvePath(o.channel, rendition)
		if rendition == history.SourceName {
			o.mutex.Lock()
			o.latestSourcePath = path
			o.mutex.Unlock()
		}
		o.requests.Go(func() {
			first := a.selectHolder(path)
			a.fetchObject(ctx, o.channel, path, first)
			if rand.IntN(refetchPeriod) == 0 {
				o.refetchObject(ctx, path, first, maxRefetchDelay)
			}
		})
	}
}

func (o *Observer) refetchObject(ctx context.Context, path string, previous *server, maxDelay time.Duration) {
	if a := o.audience; a.sleep(ctx, rand.N(maxDelay)) {
		a.fetchObject(ctx, o.channel, path, a.selectServer(previous))
	}
}
