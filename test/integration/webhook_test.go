package integration

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/operations/admin"
	"github.com/pocket-arena/sparecast/internal/operations/config"
	"github.com/pocket-arena/sparecast/internal/tools/localcluster"
)

const webhookSecret = "webhook-secret-of-the-tests"

// receiver is the site's webhook endpoint. It verifies signatures as the documentation says.
type receiver struct {
	url, secretPath string
	// hangsOnSlowChannel leaves the requests for the channel "slow" unanswered.
	hangsOnSlowChannel atomic.Bool

	mutex  sync.Mutex
	events []channel.Event // One per request.
}

func startReceiver(t *testing.T) *receiver {
	r := &receiver{secretPath: filepath.Join(t.TempDir(), "webhook.secret")}
	require.NoError(t, os.WriteFile(r.secretPath, []byte(webhookSecret), 0o600))
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body) // An incomplete body fails the signature check.
		mac := hmac.New(sha256.New, []byte(webhookSecret))
		mac.Write([]byte(request.Header.Get("Sparecast-Event-Id") + "." + request.Header.Get("Sparecast-Timestamp") + "." + string(body)))
		assert.Equal(t, "v1="+hex.EncodeToString(mac.Sum(nil)), request.Header.Get("Sparecast-Signature"))
		var event channel.Event
		assert.NoError(t, json.Unmarshal(body, &event))
		hangs := event.Channel == "slow" && r.hangsOnSlowChannel.Load()
		r.mutex.Lock()
		r.events = append(r.events, event)
		r.mutex.Unlock()
		if hangs {
			<-request.Context().Done()
		}
	}))
	t.Cleanup(server.Close)
	r.url = server.URL
	return r
}

func (r *receiver) configureServer(configuration *config.Config) {
	configuration.Webhook.URL = r.url
	configuration.Secrets.WebhookSecretFile = r.secretPath
}

func (r *receiver) listEvents(channelName, eventType string) []channel.Event {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(r.events), func(e channel.Event) bool { return e.Channel != channelName || e.Type != eventType })
}

func (c *testCluster) waitForEvent(r *receiver, channelName, eventType string) channel.Event {
	c.t.Helper()
	c.waitUntil(eventType+" arrives for channel "+channelName, func() bool { return len(r.listEvents(channelName, eventType)) > 0 })
	return r.listEvents(channelName, eventType)[0]
}

func (c *testCluster) listLiveChannels() (names []string) {
	page, err := c.Admin.ListChannels(c.t.Context(), admin.ChannelQuery{Live: new(true)})
	require.NoError(c.t, err)
	for _, live := range page.Channels {
		names = append(names, live.Name)
	}
	return names
}

func TestWebhooksSurviveSlowReceiverAndCrash(t *testing.T) {
	t.Parallel()
	site := startReceiver(t)
	site.hangsOnSlowChannel.Store(true)
	c := startCluster(t, localcluster.Options{}, site.configureServer, func(configuration *config.Config) {
		configuration.ReconnectWindow = 15 * time.Second
	})
	baseURL, slowKey := c.GetURLs()[0], c.createChannel("slow")
	c.startWorkers(baseURL, 2, 1) // Otherwise each event waits 7.5 s for a gap, and a request hangs for only 10 s.
	c.uploadSegment(baseURL, "slow", slowKey, 0)
	pending := c.waitForEvent(site, "slow", channel.EventStarted)

	// While that request hangs, its channel and another channel's events go on.
	lastUploadTime := time.Now()
	c.uploadSegment(baseURL, "slow", slowKey, 1)
	c.waitForSegments(baseURL, "slow", 2)
	c.uploadSegment(baseURL, "other", c.createChannel("other"), 0)
	c.waitForEvent(site, "other", channel.EventStarted)
	require.Equal(t, []string{"other", "slow"}, c.listLiveChannels())
	require.Len(t, site.listEvents("slow", channel.EventStarted), 1, "the first request has not timed out yet")

	controllerName := c.getStatus().Controller
	c.findServer("is the controller", func(server *localcluster.Server) bool { return server.Name == controllerName }).Kill()
	site.hangsOnSlowChannel.Store(false)
	c.waitForEvent(site, "slow", channel.EventEnded)
	require.GreaterOrEqual(t, time.Since(lastUploadTime), 15*time.Second, "the reconnect window")
	deliveries := site.listEvents("slow", channel.EventStarted)
	require.Greater(t, len(deliveries), 1)
	require.Equal(t, pending, deliveries[len(deliveries)-1])
	c.waitForEvent(site, "other", channel.EventEnded)
	c.waitUntil("no channel is live", func() bool { return len(c.listLiveChannels()) == 0 })
}

func TestBanAndDeletionEndTheBroadcast(t *testing.T) {
	t.Parallel()
	site := startReceiver(t)
	c := startCluster(t, localcluster.Options{}, site.configureServer, func(configuration *config.Config) {
		configuration.ReconnectWindow = 15 * time.Second
	})
	for _, name := range []string{"banned", "deleted"} {
		c.uploadSegment(c.GetURLs()[0], name, c.createChannel(name), 0)
		c.waitForEvent(site, name, channel.EventStarted)
	}
	c.setDisabled("banned", true)
	require.NoError(t, c.Admin.DeleteChannel(t.Context(), "deleted"))
	c.waitForEvent(site, "banned", channel.EventEnded)
	c.waitForEvent(site, "deleted", channel.EventEnded)
}
