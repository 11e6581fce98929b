package audit

import (
	"context"
	"crypto/rand"
	"fmt"
	mathrand "math/rand/v2"
	"net/http"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"
)

type pattern int

const (
	patternSteady   pattern = iota
	patternBusy             // Four times the segments, fifty times the size, and viewers that poll without blocking.
	patternBurst            // Sends three segments at once.
	patternTakeover         // Starts a new broadcast without ending the old one, which keeps sending.
	patternRestart          // Ends its broadcast, and returns before, as or after its playlists end, or after they have gone.
	patternConflict         // Sends duplicates, other bytes for the same index, and skipped indexes.
	patternBanned           // Is banned again and again.
	patternCount
)

// traffic holds what the clients of all channels share.
type traffic struct {
	cluster     *testCluster
	http2Client *client
	startTime   time.Time
	ctx         context.Context // Ends all requests.
	requests    sync.WaitGroup
}

func startTraffic(t *testing.T, cluster *testCluster) (shared *traffic, stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	shared = &traffic{cluster: cluster, http2Client: newClient(cluster.TLSConfig, true), startTime: time.Now(), ctx: ctx}
	var maxStall time.Duration
	shared.requests.Go(func() { maxStall = measureMaxStall(ctx) })
	return shared, func() {
		cancel()
		shared.requests.Wait()
		t.Logf("seed %d, time 0 is %s; the clients themselves were stalled for at most %v", *seed, shared.startTime.UTC().Format(time.StampMilli), maxStall)
	}
}

func (t *traffic) getTime() time.Duration { return time.Since(t.startTime) }

// sendTo sends r, whose url is a path, to one server.
func (t *traffic) sendTo(c *client, server int, r request) (exchange, response) {
	r.url = t.cluster.servers[server].URL + r.url
	start := t.getTime()
	result := c.send(t.ctx, r)
	return exchange{interval{start, t.getTime()}, server, result.status}, result
}

// retry calls attempt on one server after another, until a status is not retryable. After 1 s it
// starts the next attempt but leaves the previous one running, so paused servers get stale requests.
func (t *traffic) retry(attempt func(server int) (status int)) int {
	statuses, done := make(chan int), make(chan struct{})
	defer close(done)
	for server := mathrand.IntN(len(t.cluster.servers)); t.ctx.Err() == nil; server = (server + 1) % len(t.cluster.servers) {
		t.requests.Go(func() {
			select {
			case statuses <- attempt(server):
			case <-done:
			}
		})
		select {
		case status := <-statuses:
			if !isRetryable(status) {
				return status
			}
			sleep(t.ctx, 100*time.Millisecond)
		case <-time.After(time.Second):
		}
	}
	return 0
}

// channelClients are the publisher, the viewers and the moderator of one channel.
type channelClients struct {
	*traffic
	pattern   pattern
	streamKey string
	phase     time.Duration  // The delay of the first segment.
	random    *mathrand.Rand // Only for the publisher.

	mutex     sync.Mutex
	history   channelHistory
	playlists map[string]*playlist     // By text, so that equal responses share memory.
	segments  map[string]time.Duration // When each was first listed.
	bodies    map[string][]byte        // By segment. If it is nil, only their hashes are kept.
}

func newChannelClients(shared *traffic, name string, viewers int) *channelClients {
	return &channelClients{
		traffic: shared, streamKey: rand.Text(), playlists: map[string]*playlist{}, segments: map[string]time.Duration{},
		history: channelHistory{Name: name, Viewers: viewers, Ends: map[int]time.Duration{}},
	}
}

func (c *channelClients) createChannel(t *testing.T, server int) {
	body := fmt.Sprintf(`{"viewers": %d, "protected": %t, "stream_key": %q}`, c.history.Viewers, c.history.IsProtected, c.streamKey)
	result := c.cluster.sendAdmin(server, http.MethodPut, "/v1/channels/"+c.history.Name, body)
	require.Equal(t, http.StatusCreated, result.status, "%s", result.body)
	id, err := strconv.ParseUint(decodeJSON[struct{ ID string }](result).ID, 16, 64)
	require.NoError(t, err)
	c.history.Shard = int(id % uint64(c.cluster.getStatus(server).ShardCount))
}

func (c *channelClients) getSegmentDuration() time.Duration {
	if c.pattern == patternBusy {
		return time.Second
	}
	return 4 * time.Second
}

func (c *channelClients) generatePayload() []byte {
	size := 2000 + c.random.IntN(8000)
	if c.pattern == patternBusy {
		size *= 50
	}
	payload := make([]byte, size)
	for index := range payload {
		payload[index] = byte(c.random.Uint32())
	}
	return payload
}

func (c *channelClients) uploadSegment(broadcast, index int, payload []byte) (status int) {
	r := request{
		method: http.MethodPut, token: c.streamKey, body: payload, headers: opaqueHeaders, timeout: time.Minute,
		url: fmt.Sprintf("/v1/ingest/%s/b%d/%d?duration=%g&source=1080p60", c.history.Name, broadcast, index, c.getSegmentDuration().Seconds()),
	}
	if c.pattern == patternTakeover {
		r.url += "&takeover=true"
	}
	return c.retry(func(server int) int {
		e, result := c.sendTo(c.cluster.client, server, r)
		body := decodeJSON[struct {
			Sequence      int
			ExpectedIndex int `json:"expected_index"`
		}](result)
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.history.Uploads = append(c.history.Uploads, upload{e, broadcast, index, xxh3.Hash(payload), body.Sequence, body.ExpectedIndex})
		return e.Status
	})
}

// uploadWithConflicts races two payloads for one index, repeats both, and skips an index.
func (c *channelClients) uploadWithConflicts(broadcast, index int) (status int) {
	payloads := [2][]byte{c.generatePayload(), c.generatePayload()}
	var statuses [2]int
	var race sync.WaitGroup
	for i, payload := range payloads {
		race.Go(func() { statuses[i] = c.uploadSegment(broadcast, index, payload) })
	}
	race.Wait()
	for _, payload := range payloads {
		c.requests.Go(func() { c.uploadSegment(broadcast, index, payload) })
	}
	c.requests.Go(func() { c.uploadSegment(broadcast, index+1000, payloads[0]) })
	return min(statuses[0], statuses[1])
}

func (c *channelClients) endBroadcast(broadcast int) {
	c.mutex.Lock()
	c.history.Ends[broadcast] = c.getTime()
	c.mutex.Unlock()
	c.retry(func(server int) int {
		e, _ := c.sendTo(c.cluster.client, server, request{method: http.MethodDelete, token: c.streamKey, url: fmt.Sprintf("/v1/ingest/%s/b%d", c.history.Name, broadcast)})
		return e.Status
	})
}

// publish sends segments in real time until ctx ends. After a refusal it starts a new broadcast.
func (c *channelClients) publish(ctx context.Context) {
	due := c.getTime() + c.phase
	var firstPayload []byte
	for broadcast, index := 0, 0; sleep(ctx, due-c.getTime()); {
		payload := c.generatePayload()
		var status int
		if c.pattern == patternConflict {
			status = c.uploadWithConflicts(broadcast, index)
		} else {
			status = c.uploadSegment(broadcast, index, payload)
		}
		if index == 0 && isSuccess(status) {
			if replaced, replacedPayload := broadcast-1, firstPayload; c.pattern == patternTakeover && replaced >= 0 {
				c.requests.Go(func() { c.uploadSegment(replaced, 0, replacedPayload) })
				c.requests.Go(func() { c.uploadSegment(replaced, 3, replacedPayload) })
			}
			firstPayload = payload
		}
		index++
		switch {
		case c.pattern != patternBurst:
			due += c.getSegmentDuration()
		case index%3 == 0:
			due += 3 * c.getSegmentDuration()
		}
		if c.pattern == patternRestart && index == 3 {
			c.endBroadcast(broadcast)
			due += []time.Duration{-2 * time.Second, 0, 0, 6 * time.Second, 25 * time.Second}[c.random.IntN(5)]
		}
		if !isSuccess(status) || index == 3 && (c.pattern == patternTakeover || c.pattern == patternRestart) {
			broadcast, index = broadcast+1, 0
		}
	}
}

// moderate bans the channel for 5 s at a time. It sends a change to one server at a time and only
// after that server has answered a probe, because a delayed duplicate would undo a later change.
func (c *channelClients) moderate(ctx context.Context) {
	setDisabled := func(isDisabled bool) (span interval) {
		span.Start = c.getTime()
		for server := mathrand.IntN(len(c.cluster.servers)); c.ctx.Err() == nil; server = (server + 1) % len(c.cluster.servers) {
			if e, _ := c.sendTo(c.cluster.client, server, request{url: "/readyz", timeout: time.Second}); e.Status != http.StatusOK {
				sleep(c.ctx, 100*time.Millisecond)
				continue
			}
			r := request{method: http.MethodPut, url: "/v1/channels/" + c.history.Name, token: c.cluster.AdminToken, body: fmt.Appendf(nil, `{"disabled": %t}`, isDisabled), timeout: time.Minute}
			r.headers = map[string]string{"If-Match": "*"}
			if e, _ := c.sendTo(c.cluster.client, server, r); e.Status == http.StatusOK {
				break
			}
		}
		span.End = c.getTime()
		return span
	}
	for sleep(ctx, 5*time.Second+mathrand.N(10*time.Second)) {
		begin := setDisabled(true)
		sleep(ctx, 5*time.Second)
		end := setDisabled(false)
		c.mutex.Lock()
		c.history.Bans = append(c.history.Bans, ban{Certain: interval{begin.End, end.Start}, Possible: interval{begin.Start, end.End}})
		c.mutex.Unlock()
	}
}
