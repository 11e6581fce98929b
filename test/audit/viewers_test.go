package audit

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"time"
)

// startViewers follows every playlist on every server until ctx ends.
func (c *channelClients) startViewers(ctx context.Context) {
	for server := range c.cluster.servers {
		for level := range renditions {
			c.requests.Go(func() { c.followPlaylist(ctx, server, level) })
		}
		c.requests.Go(func() { c.pollAsNativePlayer(ctx, server) })
		if c.pattern == patternBusy || c.pattern == patternBanned {
			c.requests.Go(func() { c.poll(ctx, server) })
		}
	}
}

// followPlaylist uses blocking reloads, so that it sees each entry as soon as the server lists it.
func (c *channelClients) followPlaylist(ctx context.Context, server, level int) {
	for query := ""; ctx.Err() == nil; {
		p := c.readPlaylist(c.http2Client, server, level, query)
		if p == nil || p.IsEnded {
			query = ""
			sleep(ctx, 250*time.Millisecond)
			continue
		}
		query = fmt.Sprintf("?_HLS_msn=%d", p.getNextSequence())
	}
}

// poll does not wait for responses, so a paused server finds requests of every age when it resumes.
func (c *channelClients) poll(ctx context.Context, server int) {
	pending := make(chan struct{}, 200)
	for count := 0; sleep(ctx, 50*time.Millisecond+time.Duration(len(pending))*2*time.Millisecond); count++ {
		pending <- struct{}{}
		c.requests.Go(func() {
			defer func() { <-pending }()
			c.readPlaylist(c.http2Client, server, []int{sourceLevel, 0, sourceLevel, 3}[count%4], "")
			if segments := c.listSegments(c.getTime() - 20*time.Second); count%8 == 0 && len(segments) > 0 {
				c.readSegment(server, segments[0])
			}
		})
	}
}

// readPlaylist returns nil after an error. Server 0 is asked for the filled view.
func (c *channelClients) readPlaylist(client *client, server, level int, query string) *playlist {
	view := "index"
	if server == 0 {
		view = "filled"
	}
	e, result := c.sendTo(client, server, request{url: fmt.Sprintf("/hls/%s/%s/%s.m3u8%s", c.history.Name, renditions[level], view, query), timeout: time.Minute})
	read := playlistRead{exchange: e, Level: level}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if e.Status == http.StatusOK {
		key := view + string(result.body)
		if read.Playlist = c.playlists[key]; read.Playlist == nil {
			p, err := parsePlaylist(string(result.body), view == "filled")
			if err != nil {
				read.Error = err.Error()
			} else {
				read.Playlist, c.playlists[key] = p, p
				c.readNewSegments(p)
			}
		}
	} else if e.Status/100 == 4 {
		read.Error = string(result.body)
	}
	c.history.PlaylistReads = append(c.history.PlaylistReads, read)
	return read.Playlist
}

// readNewSegments reads each segment when it is first listed, and again after any fault that follows.
// The caller holds the mutex.
func (c *channelClients) readNewSegments(p *playlist) {
	for _, e := range p.Entries {
		if _, ok := c.segments[e.Segment]; ok {
			continue
		}
		c.segments[e.Segment] = c.getTime()
		c.requests.Go(func() {
			// Half of the channels leave the first read out, so that no cache hides a missing copy.
			if c.history.Viewers%2 == 0 || c.pattern == patternBanned { // A ban would hide the segment from the second read.
				c.readSegmentAnywhere(e.Segment)
			}
			if sleep(c.ctx, 12*time.Second) {
				c.readSegmentAnywhere(e.Segment)
			}
		})
	}
}

func (c *channelClients) readSegment(server int, segment string) (status int) {
	e, result := c.sendTo(c.http2Client, server, request{url: "/hls/" + c.history.Name + "/segments/" + segment})
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.history.SegmentReads = append(c.history.SegmentReads, segmentRead{e, segment, describeContent(result.body)})
	if c.bodies != nil && e.Status == http.StatusOK {
		c.bodies[segment] = result.body
	}
	return e.Status
}

// readSegmentAnywhere also asks again after the end of a ban, which lasts 5 s.
func (c *channelClients) readSegmentAnywhere(segment string) {
	for range 10 {
		if c.retry(func(server int) int { return c.readSegment(server, segment) }) != http.StatusGone || !sleep(c.ctx, time.Second) {
			return
		}
	}
}

// listSegments returns the segments that were first listed after a time, in random order.
func (c *channelClients) listSegments(after time.Duration) (segments []string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for segment, listedAt := range c.segments {
		if listedAt > after {
			segments = append(segments, segment)
		}
	}
	return segments
}

// readAllSegments returns once each segment that must still be stored has had a final answer.
func readAllSegments(channels []*channelClients) {
	var reads sync.WaitGroup
	for _, c := range channels {
		reads.Go(func() {
			for _, segment := range c.listSegments(c.getTime() - retention + listingLimit) {
				if c.pattern == patternBanned { // Each hidden segment takes 10 s.
					reads.Go(func() { c.readSegmentAnywhere(segment) })
				} else {
					c.readSegmentAnywhere(segment)
				}
			}
		})
	}
	reads.Wait()
}
