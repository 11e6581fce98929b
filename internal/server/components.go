package server

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/cluster/etcd"
	"github.com/pocket-arena/sparecast/internal/cluster/membership"
	"github.com/pocket-arena/sparecast/internal/cluster/peer"
	"github.com/pocket-arena/sparecast/internal/cluster/registry"
	"github.com/pocket-arena/sparecast/internal/cluster/wallclock"
	"github.com/pocket-arena/sparecast/internal/delivery/origin"
	"github.com/pocket-arena/sparecast/internal/delivery/thumbnail"
	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/encoding/ffmpeg"
	"github.com/pocket-arena/sparecast/internal/encoding/synthetic"
	"github.com/pocket-arena/sparecast/internal/operations/admin"
	"github.com/pocket-arena/sparecast/internal/operations/usage"
	"github.com/pocket-arena/sparecast/internal/operations/webhook"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/scheduling/controller"
	"github.com/pocket-arena/sparecast/internal/scheduling/dispatch"
	"github.com/pocket-arena/sparecast/internal/scheduling/shedding"
	"github.com/pocket-arena/sparecast/internal/shard"
	"github.com/pocket-arena/sparecast/internal/shard/routing"
	"github.com/pocket-arena/sparecast/internal/storage/object"
	"github.com/pocket-arena/sparecast/internal/storage/replica"
)

// build constructs the components, each after those that it uses. It starts none.
func (s *server) build() error {
	for _, step := range []func() error{s.loadCredentials, s.buildAdmission, s.buildHealth, s.buildMetadata, s.buildDialer, s.buildStorage, s.buildScheduling, s.buildShards, s.buildHandlers, s.buildArchive, s.buildIngest, s.buildWebhooks, s.registerMetrics} {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

func (s *server) loadCredentials() (err error) {
	if s.secrets, err = s.config.ReadSecrets(); err != nil {
		return err
	}
	if err = s.tls.loadFiles(s.config.TLS); err != nil {
		return err
	}
	s.credentials = peer.NewCredentials(s.secrets.ClusterSecret, s.tls.peer).WithDialer(s.environment.DialContext)
	s.peerClient = s.credentials.NewCallClient()
	s.metrics = prometheus.NewRegistry()
	s.metrics.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	s.reloadCounts = prometheus.NewCounterVec(prometheus.CounterOpts{Name: "sparecast_reloads_total", Help: "Reloads on SIGHUP, by result."}, []string{"result"})
	s.metrics.MustRegister(s.reloadCounts)
	return nil
}

func (s *server) buildMetadata() (err error) {
	options := etcd.Options{
		Name: s.config.Name, Zone: s.config.Zone, ClusterID: s.config.ClusterID, Directory: filepath.Join(s.config.DataDirectory, "metadata"),
		PeerListenAddress: s.config.Listen.EtcdPeer, ClientListenAddress: s.config.Listen.EtcdClient,
		PeerClient: s.peerClient, IsSlow: s.isMemberSlow, CheckAddress: s.checkAddress, OnCommitsLost: s.abort, Logger: s.logger, Registerer: s.metrics,
	}
	for _, member := range s.config.Members {
		options.Members = append(options.Members, etcd.Member{
			Name: member.Name, EtcdPeerURL: member.EtcdPeerURL, EtcdClientURL: member.EtcdClientURL, PeerURL: member.PeerURL,
		})
	}
	if files := s.config.TLS; files.IsEnabled() {
		options.TLS = &etcd.TLSFiles{CAFile: files.CA, CertFile: files.Certificate, KeyFile: files.Key, GetTime: s.tls.peer.Time}
	}
	if s.metadata, err = s.environment.OpenMetadata(options); err != nil {
		return err
	}
	s.membership, err = membership.New(membership.Options{
		Store: s.metadata, Name: s.config.Name, Zone: s.config.Zone, BootID: s.environment.BootID, Logger: s.logger,
		PeerURL: s.config.Advertise.PeerURL, PublicURL: s.config.Advertise.PublicURL, History: s.config.Retention + 2*timing.Housekeeping,
		Format: &s.format,
	})
	if err != nil {
		return err
	}
	s.addresses.Store = s.metadata
	s.clock = &wallclock.Clock{Membership: s.membership, PeerClient: s.peerClient, ReadLocal: s.environment.ReadWallClock}
	var seedTrust registry.SeedTrust
	s.revocations, seedTrust = s.loadRevocations()
	s.registry, err = registry.New(registry.Options{
		ServerName: s.config.Name, Store: s.metadata, Logger: s.logger, ClusterSecret: s.secrets.ClusterSecret, GetTime: s.clock.GetTime,
		Seed: registry.Seed{AdminToken: s.secrets.AdminToken, JoinToken: s.secrets.JoinToken, Revocations: s.revocations}, SeedTrust: seedTrust,
		DefaultLadder: s.config.Ladder, IsStoreFull: s.metadata.IsFull, HasArchive: s.config.Archive.URL != "", Format: &s.format,
		ValidateSettings: func(update registry.Settings) error {
			return cmp.Or(s.validateSettings(update), s.checkStorageTime(update))
		},
		ResolveSettings: s.describeSettings,
		CountServers: func() int {
			view, _ := s.membership.GetView()
			return len(view.Servers)
		},
	})
	return err
}

func (s *server) buildStorage() (err error) {
	directory := filepath.Join(s.config.DataDirectory, "objects")
	disk, err := s.environment.OpenDirectory(directory)
	if err != nil {
		return fmt.Errorf("open the object store: %w", err)
	}
	s.replica, err = replica.Open(replica.Options{
		Directory: directory, Disk: disk,
		MaxDiskBytes: int64(s.config.Storage.DiskLimit), MaxMemoryBytes: s.capacity.bufferBytes,
		Membership: s.membership, Health: s.health, IsCPUBusy: s.admission.IsCPUBusy, AreLinksBusy: s.health.AreLinksBusy, HasLongQueues: s.health.HasLongQueues,
		GetRevision: s.membership.GetRevision, Client: s.credentials.NewDataClient(), AddSpoolCounts: s.addSpoolCounts,
		Format: &s.format, Logger: s.logger, Registerer: s.metrics,
	})
	if err != nil {
		return fmt.Errorf("open the object store: %w", err)
	}
	return nil
}

var resultFormats = map[string]encoder.Format{
	encoder.KindFFmpeg:    {SelectInput: ffmpeg.SelectInput, Validate: ffmpeg.Validate, OpenSource: ffmpeg.OpenSource, OpenPart: ffmpeg.OpenPart},
	encoder.KindSynthetic: {SelectInput: synthetic.SelectInput, Validate: synthetic.Validate, Join: synthetic.Join, OpenPart: synthetic.OpenPart},
}

func (s *server) buildScheduling() (err error) {
	s.thumbnails = thumbnail.NewStore(thumbnail.Options{
		Membership: s.membership, Calls: peer.NewStreamClient(s.credentials.NewDataClient()), Format: &s.format, GetLiveState: s.registry.GetLiveState,
		MaxBytes: int(s.capacity.heapBytes / 8), Registerer: s.metrics,
	})
	s.dispatcher, err = dispatch.New(dispatch.Options{
		Thumbnails: s.thumbnails,
		PeerClient: s.peerClient,
		Secret:     []byte(s.secrets.ClusterSecret), Encoder: s.config.Encoder.GetSettings(), Results: resultFormats[s.config.Encoder.Kind],
		Membership: s.membership, Clock: s.membership, Pools: s.registry, Objects: s.replica, MaxWorkers: s.config.Limits.Workers,
		BufferBytes: int(s.capacity.bufferBytes), MaxSpooledBytes: int(min(s.capacity.heapBytes/8, s.capacity.bufferBytes)),
		GetEncoder: func() encoder.Settings { return s.getSettings().Encoder.GetSettings() },
		GetEfforts: s.getEfforts, HasClusterStatus: func() bool { return s.controller.HasStatus() },
		GetSaturation: s.getSaturation, HasLongQueues: s.hasLongQueues, Logger: s.logger, Registerer: s.metrics,
	})
	if err != nil {
		return err
	}
	s.controller, err = controller.New(controller.Options{
		Membership: s.membership, Client: s.peerClient, Dispatcher: s.dispatcher, Ladder: s.config.Ladder,
		Logger: s.logger, Registerer: s.metrics,
	})
	return err
}

// minShardsPerServer lets placement even out the load, and divides a failed server's channels among as many
// successors. More would cost etcd a transaction each in every commit (journal/shard-splits.md).
const minShardsPerServer = 4

func (s *server) buildShards() (err error) {
	s.shards, err = shard.NewManager(shard.Options{
		ShardCount: s.config.ShardCount, MinShardsPerServer: minShardsPerServer, EmitsEvents: s.hasWebhook,
		GetCommitInterval: func() time.Duration { return s.getSettings().CommitInterval },
		Settings: timeline.Settings{
			Ladder: s.config.Ladder, GetReconnectWindow: func() time.Duration { return s.getSettings().ReconnectWindow },
			ListFailureInstants: s.membership.ListFailureInstants, Format: &s.format,
		},
		Store: s.metadata, Membership: s.membership, Registry: s.registry, GetLadder: s.registry.GetLadder, Dispatcher: s.dispatcher, Admission: s.admission,
		IsDeletedDuringBan: s.registry.IsDeletedDuringBan, IsOverloaded: s.admission.IsOverloaded, OnRecord: s.observeRecord, Now: monotonic.Now, Logger: s.logger, Registerer: s.metrics,
	})
	if err != nil {
		return err
	}
	calls := peer.NewStreamClient(s.credentials.NewDataClient())
	calls.ReplacesStalledStreams = true
	s.router = routing.NewRouter(s.shards, s.membership, s.peerClient, calls)
	s.dispatcher.SetJobOwner(s.router)
	return nil
}

func (s *server) getEfforts() shedding.Efforts {
	settings, isFFmpeg := &s.getSettings().Encoder, s.config.Encoder.Kind == encoder.KindFFmpeg
	return shedding.Efforts{
		HasEconomy: isFFmpeg && settings.Economy,
		HasSlow:    isFFmpeg && settings.Slow && settings.FFmpeg.Preset == ffmpeg.DefaultPreset && s.format.GetVersion() >= 4,
	}
}

func (s *server) buildHandlers() (err error) {
	s.origin, err = origin.New(origin.Options{
		Ladder: s.config.Ladder, Format: &s.format, MasterListsGaps: func() bool { return s.getSettings().MasterListsGaps },
		Pacer:          viewerPacer{s.pacer, s.steering},
		MaxConnections: s.capacity.viewerConnections, MaxRequests: int(s.capacity.heapBytes / heapPerViewerRequest),
		MaxSegmentBytes: int(s.capacity.bufferBytes / 4), MaxHeapBytes: int(s.capacity.heapBytes / 4),
		// A read before the wait would escape the pacing. Without a wait, it saves a round trip.
		IsStored: func(ctx context.Context, ref object.Ref) bool {
			return (s.pacer.IsActive() || s.steering.RefusesViewers()) && s.replica.IsStored(ctx, ref)
		},
		Registry: s.registry, Playlists: s.router, Objects: s.replica, Thumbnails: s.thumbnails, Membership: s.membership, Registerer: s.metrics,
	})
	if err != nil {
		return err
	}
	s.usage = usage.New(usage.Options{
		ServerName: s.config.Name, TakeUsage: s.dispatcher.TakeUsage, GetTime: s.clock.GetTime, RunListing: s.pacer.RunListing, Store: s.metadata, Logger: s.logger, Registerer: s.metrics,
	})
	s.reporter = webhook.NewReporter(webhook.ReporterOptions{
		IsEnabled:      func() bool { return s.hasWebhook() && s.format.GetVersion() >= 4 }, // A controller of release 0.3 supersedes no event.
		ListPublishers: s.shards.ListPublishers, IsLive: s.registry.IsLive, Store: s.metadata, Logger: s.logger, Registerer: s.metrics,
	})
	s.statusReads = s.newStatusReads()
	s.admin, err = admin.NewHandler(admin.Options{
		DerivePassphrase: s.deriveSRTPassphrase, Registry: s.registry, Describer: s.router, CollectRuns: s.collectOutcomeRuns, Ladder: s.config.Ladder,
		GetLatencyMode: s.getLatencyMode, ResolveSettings: s.describeSettings, Lenders: lenders{s.usage, s}, Logger: s.logger,
		RunListing: s.pacer.RunListing, MaxListingBytes: s.capacity.heapBytes / 16,
		MaxRestoreBytes: s.capacity.heapBytes / 4, // The registry and etcd need more than four times the size of their backup.
	})
	return err
}

func (s *server) getLatencyMode() channel.LatencyMode { return s.getSettings().LatencyMode }

func (s *server) hasWebhook() bool { return s.getSettings().Webhook.URL != "" }

func (s *server) buildWebhooks() (err error) {
	if s.secrets.WebhookSecret != "" {
		s.webhooks, err = webhook.New(webhook.Options{
			GetSettings: func() webhook.Settings { return webhook.Settings(s.getSettings().Webhook) }, Secret: s.secrets.WebhookSecret,
			Store: s.metadata, Membership: s.membership, PeerClient: s.peerClient, Logger: s.logger, Registerer: s.metrics,
		})
	}
	return err
}
