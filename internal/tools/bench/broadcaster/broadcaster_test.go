package broadcaster

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/tools/bench/link"
	"github.com/pocket-arena/sparecast/internal/tools/bench/runclock"
	"github.com/pocket-arena/sparecast/internal/tools/history"
	"github.com/pocket-arena/sparecast/internal/tools/scenario"
)

// fakeIngest notes what it receives and what the broadcaster records.
type fakeIngest struct {
	mutex                          sync.Mutex
	requests                       []string
	receivedHashes, recordedHashes []uint64
}

func (f *fakeIngest) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.requests = append(f.requests, fmt.Sprint(r.Method, " ", r.URL.Path, " ", len(body)))
	if r.Method == http.MethodPut {
		f.receivedHashes = append(f.receivedHashes, xxh3.Hash(body))
	}
	fmt.Fprint(w, `{"sequence": 0}`)
}

func (f *fakeIngest) Record(event history.Event) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if upload, isUpload := event.(history.Upload); isUpload {
		f.recordedHashes = append(f.recordedHashes, upload.Hash)
	}
}

func TestRestartEndsTheBroadcastAndSendsNewContent(t *testing.T) {
	ingest := &fakeIngest{}
	server := httptest.NewServer(ingest)
	defer server.Close()
	planned := &scenario.Channel{Source: "1080p60", Bitrate: 2e6, Broadcasts: []scenario.Broadcast{
		{Interval: scenario.Interval{End: time.Millisecond}, Exit: scenario.ExitNotice},
		{Interval: scenario.Interval{Start: 2 * time.Second, End: scenario.Never}, FirstSegment: 2 * time.Second},
	}}
	clock := runclock.New()
	b, err := New(Options{Plan: &scenario.Plan{Duration: 2100 * time.Millisecond}, PayloadScale: 0.01, Servers: []string{server.URL}, Clock: clock, Recorder: ingest})
	require.NoError(t, err)
	clock.Start()
	firstAttemptCount := 0
	require.NoError(t, b.Publish(t.Context(), Channel{Planned: planned, Name: "c", StreamKey: "key", OnFirstAttempt: func() { firstAttemptCount++ }}))

	require.Equal(t, []string{
		"PUT /v1/ingest/c/broadcast-0/0 10000", "DELETE /v1/ingest/c/broadcast-0 0", "PUT /v1/ingest/c/broadcast-1/0 10000",
	}, ingest.requests)
	require.Equal(t, ingest.receivedHashes, ingest.recordedHashes)
	require.NotEqual(t, ingest.receivedHashes[0], ingest.receivedHashes[1])
	require.Equal(t, 1, firstAttemptCount)
}

type statusLog []int

func (l *statusLog) Record(event history.Event) { *l = append(*l, event.(history.Upload).Status) }

func TestOnlyTheAttemptsOfADroppedSegmentAreNotRecorded(t *testing.T) {
	responses := make(chan string, 4)
	for _, text := range []string{"no quorum", channel.ErrOverloaded.Error(), "no quorum", ""} {
		responses <- text
	}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		text := <-responses
		if text != "" {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		fmt.Fprintf(w, `{"sequence": 0, "error": %q}`, text)
	}))
	defer server.Close()
	var statuses statusLog
	options := &Options{Servers: []string{server.URL}, Clock: runclock.New(), Recorder: &statuses, OnOverload: func() {}}
	options.Clock.Start()
	target := Channel{Planned: &scenario.Channel{Source: "1080p60"}, Name: "c", StreamKey: "key", OnFirstAttempt: func() {}}
	sender, err := newSegmentSender(options, target, "first", link.New(link.Options{}))
	require.NoError(t, err)
	require.NoError(t, sender.sendSegment(t.Context(), 0))
	require.Empty(t, statuses)
	require.NoError(t, sender.sendSegment(t.Context(), 0))
	require.Equal(t, statusLog{http.StatusServiceUnavailable, http.StatusOK}, statuses)
}
