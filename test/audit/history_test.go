package audit

import (
	"fmt"
	"time"
)

// interval is a span on the audit's monotonic clock, from before a request until after its response.
type interval struct{ Start, End time.Duration }

func (i interval) overlaps(other interval) bool { return i.Start <= other.End && other.Start <= i.End }

func (i interval) String() string {
	return fmt.Sprintf("%.3f-%.3f s", i.Start.Seconds(), i.End.Seconds())
}

// exchange is one request and its response. Status 0 means that no response arrived.
type exchange struct {
	interval
	Server int
	Status int
}

func (e exchange) String() string {
	return fmt.Sprintf("status %d from server-%d at %v", e.Status, e.Server+1, e.interval)
}

type upload struct {
	exchange
	Broadcast, Index int
	Hash             uint64
	Sequence         int // With status 200 or 201.
	ExpectedIndex    int // With status 409.
}

type playlistRead struct {
	exchange
	Level    int       // Index in renditions.
	Playlist *playlist // With status 200, unless it is malformed.
	Error    string    `json:",omitempty"` // Why it is malformed.
}

// nativeRead is a request with the headers of Chromium's native player.
type nativeRead struct {
	playlistRead
	IsStart bool // It asks for the content of start.m3u8, and otherwise of aligned.m3u8.
}

type segmentRead struct {
	exchange
	Segment string
	Content content
}

// ban lasts for certain during Certain, and possibly during Possible, which includes the requests.
type ban struct{ Certain, Possible interval }

type channelHistory struct {
	Name          string
	Viewers       int
	IsProtected   bool
	Shard         int
	Uploads       []upload
	PlaylistReads []playlistRead
	NativeReads   []nativeRead
	SegmentReads  []segmentRead
	Bans          []ban
	Ends          map[int]time.Duration // By broadcast: when its DELETE was first sent.
}

type scope int

const (
	scopeChannels scope = iota // Other channels misbehave.
	scopeWorkers
	scopeServer // A server stopped gracefully.
	scopeServerFailure
	scopeCluster // Several servers failed at once, so no time limit is promised.
)

// fault lasts until the cluster has recovered.
type fault struct {
	interval
	Name          string
	Scope         scope
	FailedServers []string // With scopeServerFailure.
}

type history struct {
	Channels  []*channelHistory
	Faults    []fault
	Ownership []ownershipSample
}

func (h *history) hasFault(span interval, minScope scope) bool {
	for _, f := range h.Faults {
		if f.Scope >= minScope && f.overlaps(span) {
			return true
		}
	}
	return false
}

// mayBeBanned allows for the time that the end of a ban takes to reach every server.
func (c *channelHistory) mayBeBanned(span interval) bool {
	for _, b := range c.Bans {
		if span.overlaps(interval{b.Possible.Start, b.Possible.End + banLimit}) {
			return true
		}
	}
	return false
}
