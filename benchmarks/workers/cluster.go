package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/pocket-arena/sparecast/internal/operations/admin"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/tools/localcluster"
)

const (
	serverCount  = 3
	startTimeout = time.Minute
)

// cluster is three servers on this machine, with TLS. The program under test writes their configuration,
// so it may be an earlier release.
type cluster struct {
	directory  string
	servers    []*localcluster.Process
	join       WorkerStart
	tlsConfig  *tls.Config
	httpClient *http.Client
	admin      *admin.Client
}

func startCluster(ctx context.Context, o *options, settings []string) (*cluster, error) {
	directory, err := os.MkdirTemp(o.dataDirectory, "sparecast-workers")
	if err != nil {
		return nil, err
	}
	c := &cluster{directory: directory, join: WorkerStart{Arguments: o.workerArguments}}
	if err := c.start(ctx, o, settings); err != nil {
		c.stop()
		return nil, err
	}
	return c, nil
}

func (c *cluster) start(ctx context.Context, o *options, settings []string) error {
	configurations := filepath.Join(c.directory, "configurations")
	arguments := []string{"init", "--encoder", o.encoder.Kind, "--output-dir", configurations, "--data-dir", c.directory}
	for index := range serverCount {
		name, address := fmt.Sprintf("server-%d", index+1), fmt.Sprintf("%s:%d", o.address, o.basePort+10*(index+1))
		arguments, c.join.Servers = append(arguments, "--server", name+"="+address), append(c.join.Servers, "https://"+address)
		c.servers = append(c.servers, &localcluster.Process{
			Name: name, LogPath: filepath.Join(c.directory, name+".log"),
			Command: []string{o.program, "server", "--config", filepath.Join(configurations, name, "sparecast.yaml")},
		})
	}
	for _, setting := range settings {
		arguments = append(arguments, "--set", setting)
	}
	if output, err := exec.CommandContext(ctx, o.program, arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s %v: %w: %s", o.program, arguments, err, output)
	}
	var errs []error
	readFile := func(name string) string {
		data, err := os.ReadFile(filepath.Join(configurations, name))
		errs = append(errs, err)
		return strings.TrimSpace(string(data))
	}
	c.join.CACertificate, c.join.JoinToken = []byte(readFile("ca.crt")), readFile("join.token")
	c.tlsConfig = &tls.Config{RootCAs: x509.NewCertPool()}
	c.tlsConfig.RootCAs.AppendCertsFromPEM(c.join.CACertificate)
	c.httpClient = &http.Client{Transport: &http.Transport{TLSClientConfig: c.tlsConfig.Clone(), MaxIdleConnsPerHost: 100, ExpectContinueTimeout: time.Second}}
	var err error
	c.admin, err = admin.NewClient(admin.ClientOptions{Servers: c.join.Servers, Token: readFile("admin.token"), HTTPClient: c.httpClient})
	for _, server := range c.servers {
		errs = append(errs, server.Start())
	}
	if err := errors.Join(append(errs, err)...); err != nil {
		return err
	}
	return c.waitUntil(ctx, "every server has its shards", func(status admin.Status) bool {
		shardCount := 0
		for _, server := range status.Servers {
			shardCount += min(server.ShardCount, status.ShardCount/serverCount)
		}
		return shardCount == status.ShardCount/serverCount*serverCount && shardCount > 0
	})
}

func (c *cluster) waitUntil(ctx context.Context, description string, condition func(admin.Status) bool) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for monotonic.Sleep(ctx, 200*time.Millisecond) {
		if status, err := c.admin.GetStatus(ctx); err == nil && condition(status) {
			return nil
		}
	}
	return fmt.Errorf("wait until %s: %w; %s", description, ctx.Err(), c.servers[0].DescribeLog())
}

func (c *cluster) stop() {
	for _, server := range c.servers {
		server.Kill()
	}
	_ = os.RemoveAll(c.directory)
}
