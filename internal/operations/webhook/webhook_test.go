package webhook

import (
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/cluster/kv"
	"github.com/pocket-arena/sparecast/internal/cluster/kv/kvtest"
)

const testSecret, testURL = "webhook-secret-for-tests", "http://receiver.test/hook"

// fixture is a cluster of two servers and their receiver.
type fixture struct {
	t     *testing.T
	store *kvtest.Store

	mutex       sync.Mutex
	controller  cluster.ServerID
	viewChanged chan struct{}
	statusByID  map[string]int // 0 is 200; -1 never answers.
	accepted    []string
	attemptIDs  []string
}

type membership struct {
	*fixture
	self cluster.ServerID
}

func (m membership) GetView() (*cluster.View, <-chan struct{}) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return &cluster.View{Self: m.self, HasQuorum: true, Servers: []cluster.Server{{ID: m.controller, State: cluster.StateServing}}}, m.viewChanged
}

func (f *fixture) RoundTrip(request *http.Request) (*http.Response, error) {
	body, err := io.ReadAll(request.Body)
	id := request.Header.Get(IDHeader)
	assert.Equal(f.t, testURL, request.URL.String())
	assert.Contains(f.t, string(body), id)
	assert.Equal(f.t, ComputeSignature(testSecret, id, fmt.Sprint(time.Now().Unix()), body), request.Header.Get(SignatureHeader))
	f.mutex.Lock()
	status := f.statusByID[id]
	if f.attemptIDs = append(f.attemptIDs, id); status == 0 {
		status, f.accepted = http.StatusOK, append(f.accepted, id)
	}
	f.mutex.Unlock()
	if status < 0 {
		<-request.Context().Done()
		return nil, request.Context().Err()
	}
	return &http.Response{StatusCode: status, Body: http.NoBody, Header: http.Header{"Location": {"/other"}}}, err
}

func runWithFixture(t *testing.T, statusByID map[string]int, test func(*testing.T, *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{t: t, store: kvtest.NewStore(), viewChanged: make(chan struct{}), statusByID: statusByID}
		var group sync.WaitGroup
		t.Cleanup(group.Wait)
		for _, id := range []cluster.ServerID{1, 2} {
			sender, err := New(Options{
				GetSettings: getTestSettings, Secret: testSecret, Store: f.store.NewClient(),
				Membership: membership{f, id}, Logger: slog.New(slog.DiscardHandler), Transport: f, PeerClient: failingClient,
			})
			require.NoError(t, err)
			group.Go(func() { sender.Run(t.Context()) })
		}
		test(t, f)
	})
}

func (f *fixture) setController(id cluster.ServerID) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	close(f.viewChanged)
	f.controller, f.viewChanged = id, make(chan struct{})
}

func (f *fixture) acceptAll() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	clear(f.statusByID)
}

func (f *fixture) commitEvents(channelName string, ids ...string) {
	for _, id := range ids {
		eventType, _, _ := strings.Cut(id, "#") // An ID may start with a type.
		value, err := json.Marshal(channel.Event{ID: id, Type: eventType, Channel: channelName})
		require.NoError(f.t, err)
		_, _, err = f.store.NewClient().Commit(f.t.Context(), kv.Transaction{Puts: []kv.Entry{{Key: channel.EventKeyPrefix + id, Value: value}}})
		require.NoError(f.t, err)
	}
}

func (f *fixture) requireAfter(duration time.Duration, expectedStoredCount int, expectedAccepted ...string) {
	f.t.Helper()
	time.Sleep(duration)
	entries, _, err := f.store.NewClient().List(f.t.Context(), channel.EventKeyPrefix)
	require.NoError(f.t, err)
	require.Len(f.t, entries, expectedStoredCount)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	require.Equal(f.t, expectedAccepted, slices.Clone(f.accepted))
}

func TestSignatureMatchesOpenSSL(t *testing.T) {
	// printf 'id.1700000000.{}' | openssl dgst -sha256 -hmac secret
	require.Equal(t, "v1=1817a60734e06caa151062b272ac98dfad792db7496e114b135a1093ecd9fa5a", ComputeSignature("secret", "id", "1700000000", []byte("{}")))
}

// A receiver that was written for release 0.3 may reject these types, and anybody can cause a refusal.
func TestFailingPublisherEventDelaysNoBroadcastEvent(t *testing.T) {
	ids := []string{"publisher.refused#1", "publisher.refused#2", "publisher.starving#1", "publisher.recovered#1", "publisher.refused#3"}
	statusByID := map[string]int{}
	for _, id := range ids {
		statusByID[id] = http.StatusBadRequest
	}
	runWithFixture(t, statusByID, func(_ *testing.T, f *fixture) {
		f.setController(1)
		f.commitEvents("news", ids[:2]...)
		f.requireAfter(time.Second, 1)
		f.commitEvents("news", ids[2:]...)
		f.requireAfter(10*time.Minute, 2) // A refusal says nothing about the pace.
		f.commitEvents("news", "broadcast.ended")
		f.requireAfter(time.Millisecond, 0, "broadcast.ended")
	})
}

func TestRefusalsDoNotAccumulateInAnOutage(t *testing.T) {
	runWithFixture(t, map[string]int{"broadcast.started": http.StatusServiceUnavailable}, func(_ *testing.T, f *fixture) {
		f.setController(1)
		f.commitEvents("news", "broadcast.started", "broadcast.ended", "publisher.refused#1", "publisher.refused#2", "publisher.refused#3")
		f.requireAfter(time.Minute, 3)
		f.acceptAll()
		f.requireAfter(time.Minute, 0, "broadcast.started", "broadcast.ended", "publisher.refused#3")
	})
}

func TestPublisherEventsAreRetriedUntilTheyAreSuperseded(t *testing.T) {
	runWithFixture(t, map[string]int{"publisher.starving": http.StatusServiceUnavailable}, func(_ *testing.T, f *fixture) {
		f.setController(1)
		f.commitEvents("news", "publisher.refused#1", "publisher.refused#2", "publisher.starving")
		f.requireAfter(time.Minute, 1, "publisher.refused#1", "publisher.refused#2")
		f.acceptAll()
		f.requireAfter(time.Minute, 0, "publisher.refused#1", "publisher.refused#2", "publisher.starving")
	})
}

func TestFailingEventBlocksOnlyItsChannel(t *testing.T) {
	for _, status := range []int{-1, http.StatusTemporaryRedirect, http.StatusNotFound, http.StatusInternalServerError} {
		runWithFixture(t, map[string]int{"a1": status}, func(t *testing.T, f *fixture) {
			f.setController(1)
			f.commitEvents("a", "a1", "a2")
			f.commitEvents("b", "b1", "b2")
			f.requireAfter(time.Millisecond, 2, "b1", "b2")
			f.requireAfter(10*time.Minute, 2, "b1", "b2")
			f.acceptAll()
			f.requireAfter(2*time.Minute, 0, "b1", "b2", "a1", "a2")
			require.Less(t, len(f.attemptIDs), 35, "retries must back off")
		})
	}
}

func TestNextControllerContinuesInCommitOrder(t *testing.T) {
	runWithFixture(t, map[string]int{"z2": -1}, func(_ *testing.T, f *fixture) {
		f.commitEvents("a", "z1", "z2", "a1") // The channel was recreated with a lower ID.
		f.requireAfter(time.Minute, 3)
		f.setController(1)
		f.requireAfter(time.Second, 2, "z1")
		f.acceptAll()
		f.setController(2)
		f.requireAfter(time.Minute, 0, "z1", "z2", "a1")
	})
}

func TestEventIsDiscardedAfterMaxAge(t *testing.T) {
	runWithFixture(t, map[string]int{"a1": http.StatusBadRequest}, func(_ *testing.T, f *fixture) {
		f.setController(1)
		f.commitEvents("a", "a1")
		f.requireAfter(59*time.Minute, 1)
		f.commitEvents("a", "a2")
		f.requireAfter(3*time.Minute, 0, "a2")
	})
}

func TestMaxAgeContinuesAcrossControllers(t *testing.T) {
	runWithFixture(t, map[string]int{"a1": http.StatusBadRequest, "b1": http.StatusBadRequest}, func(_ *testing.T, f *fixture) {
		f.setController(1)
		f.commitEvents("a", "a1")
		f.requireAfter(20*time.Minute+time.Second, 1)
		f.commitEvents("a", "a2")
		f.commitEvents("b", "b1")
		for index := range 13 {
			f.setController(cluster.ServerID(2 - index%2))
			f.requireAfter(3*time.Minute+time.Second, 3)
		}
		f.requireAfter(3*time.Minute, 1, "a2")
		f.requireAfter(17*time.Minute, 1, "a2")
		f.requireAfter(3*time.Minute, 0, "a2")
	})
}

func getTestSettings() Settings { return Settings{URL: testURL, MaxAge: time.Hour} }

func TestOutageWithManyChannelsHasBoundedGoroutinesAndRequests(t *testing.T) {
	const channelCount, duration = 3000, 10 * time.Second
	statusByID := map[string]int{}
	for index := range channelCount {
		statusByID[fmt.Sprint("event-", index)] = http.StatusServiceUnavailable
	}
	runWithFixture(t, statusByID, func(t *testing.T, f *fixture) {
		for index := range channelCount {
			f.commitEvents(fmt.Sprint("channel-", index), fmt.Sprint("event-", index))
		}
		goroutineCount := runtime.NumGoroutine()
		f.setController(1)
		f.requireAfter(duration, channelCount)
		require.Less(t, runtime.NumGoroutine()-goroutineCount, 2*maxConcurrentRequests)
		f.mutex.Lock()
		attemptCount := len(f.attemptIDs)
		f.mutex.Unlock()
		require.LessOrEqual(t, attemptCount, maxConcurrentRequests*int(1+duration/failurePause))
		f.commitEvents("other", "new")
		f.requireAfter(2*failurePause, channelCount, "new")
		f.acceptAll()
		time.Sleep(maxRetryDelay)
		f.mutex.Lock()
		defer f.mutex.Unlock()
		require.Len(t, f.accepted, channelCount+1)
	})
}
