package part

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/cluster/registry"
	"github.com/pocket-arena/sparecast/internal/operations/admin"
	"github.com/pocket-arena/sparecast/internal/tools/bench/audience"
	"github.com/pocket-arena/sparecast/internal/tools/history"
	"github.com/pocket-arena/sparecast/internal/tools/scenario"
)

const (
	// adminConcurrency lets the registry commit many channels per transaction.
	adminConcurrency     = 200
	viewerUpdateInterval = 2 * time.Second
	deleteTimeout        = time.Minute
)

// liveChannel is a planned channel that exists in the cluster.
type liveChannel struct {
	planned         *scenario.Channel
	name, streamKey string
	id              channel.ID // 0 until the cluster has confirmed the channel.
	viewerCount     int        // As last told to the cluster.
	observer        *audience.Observer
}

// callAdmin gives call an admin client whose connections are closed afterwards.
func (p *Part) callAdmin(call func(*admin.Client) error) error {
	transport := &http.Transport{DialContext: p.options.Dial, TLSClientConfig: p.options.TLSConfig.Clone(), MaxIdleConnsPerHost: adminConcurrency}
	defer transport.CloseIdleConnections()
	first := p.assignment.Index % len(p.options.Servers) // Otherwise one server would get the calls of all parts.
	servers := slices.Concat(p.options.Servers[first:], p.options.Servers[:first])
	client, err := admin.NewClient(admin.ClientOptions{Servers: servers, Token: p.options.AdminToken, HTTPClient: &http.Client{Transport: transport}})
	if err != nil {
		return err
	}
	return call(client)
}

// fetchReconnectWindow returns 0 if the cluster does not state it, as releases before 0.4.0 do not.
func (p *Part) fetchReconnectWindow() (window time.Duration) {
	_ = p.callAdmin(func(client *admin.Client) error { // Any other cause also fails createChannels.
		settings, err := client.GetSettings(p.ctx)
		if err == nil {
			window, err = time.ParseDuration(fmt.Sprint(settings["reconnect_window"]))
		}
		return err
	})
	return window
}

func (p *Part) visitChannels(ctx context.Context, visit func(context.Context, *admin.Client, *liveChannel) error) error {
	return p.callAdmin(func(client *admin.Client) error {
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(adminConcurrency)
		for _, c := range p.channels {
			group.Go(func() error { return visit(ctx, client, c) })
		}
		return group.Wait()
	})
}

// createChannels creates all of the part's channels, also those that start later in the run.
func (p *Part) createChannels() (ChannelDirectory, error) {
	for index := range p.plan.Channels {
		if planned := &p.plan.Channels[index]; planned.Rank%p.assignment.Count == p.assignment.Index {
			p.channels = append(p.channels, &liveChannel{
				planned: planned, name: p.assignment.NamePrefix + planned.Name, streamKey: registry.NewStreamKey(),
				viewerCount: p.plan.CountViewers(planned.Rank, planned.Broadcasts[0].Start),
			})
		}
	}
	err := p.visitChannels(p.ctx, func(ctx context.Context, client *admin.Client, c *liveChannel) error {
		created, err := client.PutChannel(ctx, c.name, registry.ChannelUpdate{Viewers: &c.viewerCount, StreamKey: &c.streamKey})
		if err == nil && created.Protected != c.planned.IsProtected { // Only then, so that an earlier release can be loaded too.
			_, err = client.PutChannel(ctx, c.name, registry.ChannelUpdate{Protected: &c.planned.IsProtected})
		}
		mode := channel.LatencyStandard
		if c.planned.HasLowLatency {
			mode = channel.LatencyLow
		}
		if err == nil && cmp.Or(created.LatencyMode, channel.LatencyStandard) != mode {
			_, err = client.PutChannel(ctx, c.name, registry.ChannelUpdate{LatencyMode: &mode})
		}
		if err == nil && created.Record != c.planned.IsRecorded {
			_, err = client.PutChannel(ctx, c.name, registry.ChannelUpdate{Record: &c.planned.IsRecorded})
		}
		if err != nil {
			return fmt.Errorf("create channel %q: %w", c.name, err)
		}
		c.id, err = channel.ParseID(created.ID)
		return err
	})
	directory := ChannelDirectory{}
	for _, c := range p.channels {
		directory[c.id] = ChannelLocation{Name: c.name, PartIndex: p.assignment.Index}
	}
	return directory, err
}

func (p *Part) deleteChannels(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, deleteTimeout)
	defer cancel()
	return p.visitChannels(ctx, func(ctx context.Context, client *admin.Client, c *liveChannel) error {
		if c.id == 0 {
			return nil
		}
		if err := client.DeleteChannel(ctx, c.name); err != nil {
			return fmt.Errorf("delete channel %q: %w", c.name, err)
		}
		return nil
	})
}

// markOwnedChannels tells the report which channels are about to lose their owner, and which low-latency ones the
// server that has the workers for their owner.
func (p *Part) markOwnedChannels(faults []history.ServerFault) error {
	if !slices.ContainsFunc(faults, history.ServerFault.IsFailure) {
		return nil
	}
	isFailing := func(server admin.ServerStatus) bool {
		return slices.ContainsFunc(faults, func(fault history.ServerFault) bool {
			return fault.IsFailure() && (fault.Server == "" || fault.Server == server.URL)
		})
	}
	return p.callAdmin(func(client *admin.Client) error {
		status, err := client.GetStatus(p.ctx)
		if err != nil {
			return fmt.Errorf("find the shards of the failing servers: %w", err)
		}
		hasWorkers := slices.ContainsFunc(status.Servers, func(server admin.ServerStatus) bool { return isFailing(server) && server.WorkerCount > 0 })
		for _, server := range status.Servers {
			for _, c := range p.channels {
				switch {
				case !slices.Contains(server.Shards, c.id.GetShard(status.ShardCount)):
				case isFailing(server):
					p.accumulator.AddOwnerFailure(c.name, p.clock.Now())
				case c.planned.HasLowLatency && hasWorkers && server.WorkerCount == 0:
					p.accumulator.AddDelegateFailure(c.name, p.clock.Now())
				}
			}
		}
		return nil
	})
}

// updateViewerCounts reports the changes of the audience, as the site would.
func (p *Part) updateViewerCounts() {
	for p.clock.SleepUntil(p.ctx, p.clock.Now()+viewerUpdateInterval) {
		now, counts := p.clock.Now(), map[string]int{}
		for _, c := range p.channels {
			broadcasts := c.planned.Broadcasts
			if count := p.plan.CountViewers(c.planned.Rank, now); count != c.viewerCount && broadcasts[0].Start <= now && now < broadcasts[len(broadcasts)-1].End {
				c.viewerCount, counts[c.name] = count, count
			}
		}
		if len(counts) == 0 {
			continue
		}
		err := p.callAdmin(func(client *admin.Client) error {
			_, err := client.UpdateViewers(p.ctx, counts)
			return err
		})
		if err != nil && p.ctx.Err() == nil {
			p.health.addError(fmt.Errorf("update viewer counts: %w", err))
		}
	}
}
