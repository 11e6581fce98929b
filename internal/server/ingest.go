package server

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/ingest"
	"github.com/pocket-arena/sparecast/internal/ingest/admission"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/protocols/srt"
	"github.com/pocket-arena/sparecast/internal/shard/routing"
	"github.com/pocket-arena/sparecast/internal/storage/replica"
)

const (
	// tailSaveTimeout is how long disconnected publishers' last segments may take to be saved.
	tailSaveTimeout = timing.Failover
	// defaultSegmentSize stands for an unknown one: 4 s at 6 Mbit/s.
	defaultSegmentSize = 3_000_000
)

type partReader struct {
	*routing.Router
	*replica.Replica
}

func (s *server) buildIngest() (err error) {
	hedges := s.newHedgeFilter()
	s.ingest, err = ingest.New(ingest.Options{
		ServerName: s.config.Name, Registry: s.registry, Objects: startupAwareWriter{s}, Router: s.router, AdmitBroadcast: s.admitBroadcast, AdmitResumption: s.admitResumption,
		DerivePassphrase: s.deriveSRTPassphrase, GetLatencyMode: s.getLatencyMode, PartReader: partReader{s.router, s.replica},
		AllowOpaque: s.config.Encoder.Kind == encoder.KindSynthetic, MaxConnections: s.capacity.connections,
		MaxReservedBytes: int(s.capacity.bufferBytes / 4), MaxSpooledBytes: int(min(s.capacity.heapBytes/4, s.capacity.bufferBytes)),
		GetRevision: s.membership.GetRevision, AdvanceRevision: s.shards.AdvanceRevision, Format: &s.format,
		RefusesHedges: hedges.refusesHedges, WaitUntilOrphaned: hedges.waitUntilOrphaned,
		WaitForCore: s.waitForCore, OnRefusal: s.reporter.RecordRefusal,
		IsIsolated: s.isCutOff, IsDraining: s.drain.isActive, Logger: s.logger, Registerer: s.metrics,
	})
	return err
}

// waitForCore ignores the request's context, because a complete upload is saved even if its client has left.
func (s *server) waitForCore(channelName string, isFirstSegment bool) {
	_ = s.pacer.WaitForCore(s.lifetime, classifyUpload(s.registry, channelName, isFirstSegment)) // These classes have no timeout.
}

// classifyUpload counts a reconnect as a source, since its channel would otherwise end.
func classifyUpload(channels interface{ IsNameLive(string) bool }, channelName string, isFirstSegment bool) admission.Class {
	if isFirstSegment && !channels.IsNameLive(channelName) {
		return admission.ClassStart
	}
	return admission.ClassSource
}

// admitBroadcast never refuses a live channel for overload, so that a publisher can always reconnect.
func (s *server) admitBroadcast(ctx context.Context, target channel.Channel, isStream bool, segmentSize int) error {
	switch {
	case !s.isStarted.Load():
		return errors.New("server is starting")
	case isStream && s.drain.isActive():
		return errDraining
	case s.refusesPublishers():
		return cluster.ErrCutOff
	case s.registry.IsLive(target.ID):
		return nil
	}
	if target.PredecessorID != 0 { // Its end must precede this start among the events of their name.
		if err := s.router.EndDeletedBroadcast(ctx, target.PredecessorID); err != nil {
			return err
		}
	}
	// Only the owner knows of a broadcast that has just been admitted, so it decides for both servers.
	return s.router.AdmitBroadcast(ctx, s.newAdmissionRequest(target, segmentSize))
}

// admitResumption treats a broadcast that has timed out as a new one, because others may have been admitted in its capacity.
func (s *server) admitResumption(ctx context.Context, target channel.Channel, broadcast string, index int64, segmentSize int) error {
	if s.registry.IsLive(target.ID) {
		return nil
	}
	s.waitForStart(ctx)
	request := s.newAdmissionRequest(target, segmentSize)
	request.Broadcast, request.Index = broadcast, index
	return s.router.AdmitBroadcast(ctx, request)
}

func (s *server) newAdmissionRequest(target channel.Channel, segmentSize int) admission.Request {
	if segmentSize < 0 {
		segmentSize = defaultSegmentSize
	}
	return admission.Request{
		Channel: target.ID, Priority: target.Priority, SegmentSize: segmentSize, IngestRefusal: s.admission.GetIngestRefusal(target.Priority),
		HasLowLatency: cmp.Or(target.LatencyMode, s.getLatencyMode()) == channel.LatencyLow,
	}
}

func (s *server) serveRTMP(name, address string, tlsConfig *tls.Config) error {
	listener, err := s.openListener(name, address)
	if listener == nil {
		return err
	}
	if tlsConfig != nil {
		listener = tls.NewListener(listener, tlsConfig)
	}
	s.runFallibleTask(func(ctx context.Context) error { return s.ingest.ServeRTMP(ctx, listener) })
	return nil
}

func (s *server) deriveSRTPassphrase(target channel.Channel) string {
	return srt.DerivePassphrase(s.secrets.ClusterSecret, target.KeyHash)
}

func (s *server) serveSRT(name, address string, listen func(string) (*srt.Listener, error)) error {
	if address == "" {
		return nil
	}
	listener, err := listen(address)
	if err != nil {
		return fmt.Errorf("listen.%s: %w", name, err)
	}
	s.runFallibleTask(func(ctx context.Context) error { return s.ingest.ServeSRT(ctx, listener) })
	return nil
}

func (s *server) disconnectPublishers() {
	ctx, cancel := context.WithTimeout(s.lifetime, tailSaveTimeout)
	defer cancel()
	if err := s.ingest.ClosePublishers(ctx); err != nil {
		s.logger.Warn("disconnecting publishers lost unsaved segments", "error", err)
	}
}
