// Package virtual runs whole servers, workers and clients in virtual time (testing/synctest), on a
// simulated network and simulated disks, under the load tool and its checker. docs/testing.md says
// what the simulation covers.
//
// A seed repeats the load and the faults, but not the order in which goroutines run at one instant.
package virtual

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/operations/admin"
	"github.com/pocket-arena/sparecast/internal/operations/config"
	"github.com/pocket-arena/sparecast/internal/platform/nettest"
	"github.com/pocket-arena/sparecast/internal/storage/vfs/vfstest"
)

const (
	adminToken = "virtual-admin-token" // Also the cluster secret.
	joinToken  = "virtual-join-token"
	// conditionTimeout bounds every wait for which the product promises no time.
	conditionTimeout = time.Minute
	pollInterval     = 100 * time.Millisecond
	// maxLogSize is the number of bytes of the log that a failed test prints.
	maxLogSize = 40_000
)

// Options describe a cluster.
type Options struct {
	Seed        uint64
	ServerCount int // Default: 3.
	MemberCount int // The first servers run etcd members. Default: 3.
	Configure   func(*config.Config)
	LogLevel    slog.Level
}

// Cluster is a set of simulated servers, and one host for all their clients.
type Cluster struct {
	Servers    []*Server
	Network    *nettest.Network
	Clients    *nettest.Process
	HTTPClient *http.Client
	Admin      *admin.Client
	Random     *rand.Rand // For the test's goroutine.
	Logger     *slog.Logger

	t          *testing.T
	seed       uint64
	group      *group
	clientHost *nettest.Host
	tasks      sync.WaitGroup
	logOrigin  atomic.Pointer[time.Time]
}

// Test calls test in virtual time, with a cluster whose servers are ready. A failure prints the servers' log.
func Test(t *testing.T, options Options, test func(*testing.T, *Cluster)) {
	writeSecret := func(secret string) (path string) {
		path = filepath.Join(t.TempDir(), "secret")
		require.NoError(t, os.WriteFile(path, []byte(secret), 0o600))
		return path
	}
	secrets := config.SecretFiles{ClusterSecretFile: writeSecret(adminToken), AdminTokenFile: writeSecret(adminToken), JoinTokenFile: writeSecret(joinToken)}
	nettest.Run(t, options.Seed, func(t *testing.T, network *nettest.Network) {
		c := &Cluster{
			Network: network, Random: rand.New(rand.NewPCG(options.Seed, 2)), t: t, seed: options.Seed,
		}
		c.logOrigin.Store(new(time.Now()))
		var log bytes.Buffer
		c.Logger = slog.New(slog.NewTextHandler(&log, &slog.HandlerOptions{Level: options.LogLevel, ReplaceAttr: c.formatLogTime}))
		ctx, cancel := context.WithCancel(context.Background())
		t.Cleanup(func() {
			cancel()
			c.close()
			if t.Failed() || os.Getenv("VIRTUAL_LOG") != "" {
				t.Logf("log of the cluster:\n%s", log.Bytes()[max(0, log.Len()-maxLogSize):])
			}
		})
		c.start(ctx, options, secrets)
		test(t, c)
	})
}

func (c *Cluster) formatLogTime(_ []string, attribute slog.Attr) slog.Attr {
	if attribute.Key == slog.TimeKey {
		return slog.String("t", fmt.Sprintf("%.3f", attribute.Value.Time().Sub(*c.logOrigin.Load()).Seconds()))
	}
	return attribute
}

func (c *Cluster) start(ctx context.Context, options Options, secrets config.SecretFiles) {
	template := config.NewDefault()
	template.ClusterID, template.Encoder.Kind, template.AllowPlaintext = "virtual", encoder.KindSynthetic, true
	template.Secrets, template.Storage.MemoryLimit = secrets, 128<<20
	var memberNames []string
	for index := range cmp.Or(options.ServerCount, 3) {
		name := fmt.Sprintf("s%d", index+1)
		s := &Server{Name: name, URL: "http://" + name + ":80", Host: c.Network.AddHost(name), Disk: vfstest.NewDisk(options.Seed), SpoolDisk: vfstest.NewDisk(options.Seed), cluster: c}
		c.Servers = append(c.Servers, s)
		if index < cmp.Or(options.MemberCount, 3) {
			memberNames = append(memberNames, name)
			template.Members = append(template.Members, config.Member{Name: name, PeerURL: "http://" + name + ":81"})
		}
	}
	c.group = newGroup(options.Seed, memberNames)
	c.tasks.Go(func() { c.group.runElections(ctx) })
	c.clientHost = c.Network.AddHost("clients")
	c.Clients = c.clientHost.StartProcess()
	c.HTTPClient = &http.Client{Transport: &http.Transport{DialContext: c.Clients.DialContext, DisableKeepAlives: true}}
	var err error
	c.Admin, err = admin.NewClient(admin.ClientOptions{Servers: c.ListURLs(), Token: adminToken, HTTPClient: c.HTTPClient})
	require.NoError(c.t, err)
	for _, s := range c.Servers {
		s.Config = template
		s.Config.Name, s.Config.Listen = s.Name, config.Listen{HTTP: s.Name + ":80", Peer: s.Name + ":81"}
		s.Config.Advertise = config.Advertise{PublicURL: s.URL, PeerURL: "http://" + s.Name + ":81"}
		if options.Configure != nil {
			options.Configure(&s.Config)
		}
		s.Start()
	}
	c.WaitUntilRepaired()
}

// close returns once the servers and the load have ended.
func (c *Cluster) close() {
	c.Clients.Kill()
	for _, s := range c.Servers {
		s.Kill()
	}
	c.tasks.Wait()
}

// ListURLs returns the public URLs of all servers that accept clients.
func (c *Cluster) ListURLs() (urls []string) {
	for _, s := range c.Servers {
		if !s.Config.MetadataOnly {
			urls = append(urls, s.URL)
		}
	}
	return urls
}

// FetchURL returns status 0 if no response arrives within timeout.
func (c *Cluster) FetchURL(url string, timeout time.Duration) (status int, body string) {
	ctx, cancel := context.WithTimeout(c.t.Context(), timeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	require.NoError(c.t, err)
	response, err := c.HTTPClient.Do(request)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	if err != nil {
		return 0, err.Error()
	}
	return response.StatusCode, string(data)
}

// IsReady reports whether s passes /readyz.
func (c *Cluster) IsReady(s *Server) bool {
	status, _ := c.FetchURL(s.URL+"/readyz", time.Second)
	return status == http.StatusOK
}

// WaitUntil polls condition, and fails the test after conditionTimeout.
func (c *Cluster) WaitUntil(description string, condition func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(conditionTimeout); !condition(); time.Sleep(pollInterval) {
		require.True(c.t, time.Now().Before(deadline), "timeout after %v waiting until %s", conditionTimeout, description)
	}
}

// GetStatus returns the answer of any server.
func (c *Cluster) GetStatus() admin.Status {
	status, err := c.Admin.GetStatus(c.t.Context())
	require.NoError(c.t, err)
	return status
}

// IsRepaired reports whether the cluster tolerates another failure: every server is ready, and every object has two copies.
func (c *Cluster) IsRepaired() bool {
	isDegraded := func(s admin.ServerStatus) bool {
		return !s.Live || s.Draining || s.Error != "" || s.DiskFailing || s.UnderReplicated > 0
	}
	return !slices.ContainsFunc(c.Servers, func(s *Server) bool { return !c.IsReady(s) }) && !slices.ContainsFunc(c.GetStatus().Servers, isDegraded)
}

// WaitUntilRepaired returns once IsRepaired holds.
func (c *Cluster) WaitUntilRepaired() {
	c.t.Helper()
	// The effects of a short fault can begin after its end, so the cluster must stay healthy for a second.
	healthyCount := 0
	c.WaitUntil("the cluster is repaired", func() bool {
		healthyCount++
		if !c.IsRepaired() {
			healthyCount = 0
		}
		return healthyCount > int(time.Second/pollInterval)
	})
}

// FindServer returns the server with the given name, or nil.
func (c *Cluster) FindServer(name string) *Server {
	if index := slices.IndexFunc(c.Servers, func(s *Server) bool { return s.Name == name }); index >= 0 {
		return c.Servers[index]
	}
	return nil
}

// FindLeader returns the server whose etcd member leads.
func (c *Cluster) FindLeader() *Server { return c.FindServer(c.group.getLeader().name) }

// FindController returns the server that draws the cut line.
func (c *Cluster) FindController() (controller *Server) {
	c.WaitUntil("there is a controller", func() bool {
		controller = c.FindServer(c.GetStatus().Controller)
		return controller != nil
	})
	return controller
}

// FindBusiest returns the server with the most workers.
func (c *Cluster) FindBusiest() *Server {
	return c.FindServer(slices.MaxFunc(c.GetStatus().Servers, func(a, b admin.ServerStatus) int { return a.WorkerCount - b.WorkerCount }).Name)
}

// SelectAny returns a random server.
func (c *Cluster) SelectAny() *Server { return c.Servers[c.Random.IntN(len(c.Servers))] }
