package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pocket-arena/sparecast/benchmarks/internal/cputime"
	"github.com/pocket-arena/sparecast/internal/cluster/registry"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/operations/admin"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/tools/localcluster"
)

const (
	// startupDuration covers the creation of the channels and the first entry of every playlist.
	startupDuration = 20 * time.Second
	// settleDuration precedes the measurement at each rate.
	settleDuration = 3 * time.Second
	// minRateShare is how much of an offered rate has to be answered.
	minRateShare = 0.97
)

func runBenchmark(ctx context.Context, o options) error {
	directory, err := os.MkdirTemp(o.dataDirectory, "sparecast-viewers-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	serverCPUs := make([][]int, len(o.serverCPUs))
	for index, list := range o.serverCPUs {
		if serverCPUs[index], err = localcluster.ParseCPUList(list); err != nil {
			return err
		}
	}
	cluster, err := localcluster.Start(ctx, localcluster.Options{
		Binary: o.sparecastProgram, Directory: directory, GetServerCPUs: func(index int) []int { return serverCPUs[index] },
	})
	if err != nil {
		return err
	}
	defer cluster.Close()
	var addresses []string
	for _, server := range cluster.GetServers() {
		addresses = append(addresses, server.Config.Listen.Viewer)
	}
	if o.edgeCPUs != "" {
		address, stopEdge, err := startEdge(o, addresses)
		if err != nil {
			return err
		}
		defer stopEdge()
		addresses = []string{address}
	}

	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return runScenario(ctx, o, cluster) })
	group.Go(func() error { return measureRates(ctx, o, cluster, addresses) })
	return group.Wait()
}

// runScenario fails if the load tool has found a violation, a refused broadcast or an invalid run.
func runScenario(ctx context.Context, o options, cluster *localcluster.Cluster) error {
	duration := startupDuration + time.Duration(1+len(o.rates))*(settleDuration+o.duration) + settleDuration
	command := exec.CommandContext(ctx, o.sparecastProgram, "bench", "scenarios/steady.yaml", "--viewer-sample", "0",
		"--scale", fmt.Sprint(o.scale), "--payload-scale", fmt.Sprint(o.payloadScale), "--duration", duration.String(),
		"--server", strings.Join(cluster.GetURLs(), ","), "--join-token-file", cluster.JoinTokenFile,
		"--admin-token-file", cluster.GetServers()[0].Config.Secrets.AdminTokenFile)
	var progress bytes.Buffer
	command.Stdout, command.Stderr = os.Stdout, &progress
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) } // It has child processes to stop.
	if err := command.Run(); err != nil {
		return fmt.Errorf("%v: %w; its output ends with:\n%s", command, err, progress.Bytes()[max(0, progress.Len()-600):])
	}
	return nil
}

func measureRates(ctx context.Context, o options, cluster *localcluster.Cluster, addresses []string) error {
	monotonic.Sleep(ctx, startupDuration)
	channelNames, err := listChannelNames(ctx, cluster.Admin)
	if err != nil {
		return err
	}
	renditions := []string{media.SourceName}
	for _, rendition := range cluster.GetServers()[0].Config.Ladder {
		renditions = append(renditions, rendition.Name)
	}
	viewers := newAudience(channelNames, renditions)
	// The load tool's observers read playlists too, so the servers are measured without viewers first.
	background, err := measureUsage(ctx, o, cluster, viewers)
	if err != nil {
		return err
	}
	fmt.Printf("%d channels, %d playlists, %d connections. Without viewers the servers use %.2f cores.\n",
		len(channelNames), len(channelNames)*len(renditions), o.connectionCount, background.serverCores)
	fmt.Println("Requests/s: offered  answered  at the origin | server cores | origin requests/s per core: all  added")
	for _, rate := range o.rates {
		var measured usage
		if err := viewers.sendRequestsDuring(ctx, addresses, o.connectionCount, rate, func(ctx context.Context) (err error) {
			measured, err = measureUsage(ctx, o, cluster, viewers)
			return err
		}); err != nil {
			return err
		}
		offered, originRate := "max", measured.originRate-background.originRate
		if rate != maxRate {
			offered = fmt.Sprint(rate)
		}
		fmt.Printf("%19s %9.0f %14.0f | %12.2f | %31.0f %6.0f\n", offered, measured.responseRate, originRate,
			measured.serverCores, originRate/measured.serverCores, originRate/(measured.serverCores-background.serverCores))
		if rate != maxRate && measured.responseRate < minRateShare*rate {
			return fmt.Errorf("%.0f requests/s were answered, expected %.0f", measured.responseRate, rate)
		}
	}
	return nil
}

// listChannelNames returns the most watched channel first.
func listChannelNames(ctx context.Context, client *admin.Client) (names []string, err error) {
	for query := (admin.ChannelQuery{Order: registry.OrderByViewers}); ; {
		page, err := client.ListChannels(ctx, query)
		if err != nil {
			return nil, fmt.Errorf("list the channels: %w", err)
		}
		for _, listed := range page.Channels {
			names = append(names, listed.Name)
		}
		if len(names) == 0 {
			return nil, fmt.Errorf("no channel exists after %v", startupDuration)
		}
		if page.Next == "" {
			return names, nil
		}
		query.After = page.Next
	}
}

// usage holds means per second. Both rates count playlists.
type usage struct{ responseRate, originRate, serverCores float64 }

func measureUsage(ctx context.Context, o options, cluster *localcluster.Cluster, viewers *audience) (usage, error) {
	var processIDs []int
	for _, server := range cluster.GetServers() {
		processIDs = append(processIDs, server.GetPID())
	}
	monotonic.Sleep(ctx, settleDuration)
	firstOriginCount, firstErr := countOriginPlaylists(cluster)
	firstResponseCount, start := viewers.responseCount.Load(), time.Now()
	milliseconds, err := cputime.Measure(processIDs, func() error {
		monotonic.Sleep(ctx, o.duration)
		return context.Cause(ctx)
	})
	responseCount, seconds := viewers.responseCount.Load()-firstResponseCount, time.Since(start).Seconds()
	lastOriginCount, lastErr := countOriginPlaylists(cluster)
	return usage{float64(responseCount) / seconds, (lastOriginCount - firstOriginCount) / seconds, milliseconds / 1000 / seconds},
		errors.Join(firstErr, err, lastErr)
}

func countOriginPlaylists(cluster *localcluster.Cluster) (total float64, err error) {
	const series = `sparecast_origin_responses_total{kind="playlist"}`
	for _, serverURL := range cluster.GetURLs() {
		response, err := cluster.HTTPClient.Get(serverURL + "/metrics")
		if err != nil {
			return 0, err
		}
		text, err := io.ReadAll(response.Body)
		response.Body.Close()
		var count float64
		if _, value, _ := strings.Cut(string(text), series); err == nil {
			_, err = fmt.Sscan(value, &count)
		}
		if err != nil {
			return 0, fmt.Errorf("read %s of %s: %w", series, serverURL, err)
		}
		total += count
	}
	return total, nil
}
