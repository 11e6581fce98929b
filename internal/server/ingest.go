package server

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/config"
	"github.com/pocket-arena/sparecast/internal/ingest"
	"github.com/pocket-arena/sparecast/internal/srt"
)

const (
	// tailSaveTimeout is how long disconnected publishers' last segments may take to be saved.
	tailSaveTimeout = 3 * time.Second
	// liveChannelCacheAge bounds how often admission walks the shards to count their channels.
	liveChannelCacheAge = 250 * time.Millisecond
)

type liveChannelCache struct {
	mutex     sync.Mutex
	count     int
	countTime time.Time
}

func (s *server) buildIngest() (err error) {
	s.ingest, err = ingest.New(ingest.Options{
		ServerName: s.config.Name, Registry: s.registry, Objects: s.replica, Router: s.router, AdmitBroadcast: s.admitBroadcast,
		AllowOpaque: s.config.Encoder.Kind == config.EncoderSynthetic, MaxConnections: s.config.Limits.Connections,
		Logger: s.logger, Registerer: s.metrics,
	})
	return err
}

// admitBroadcast never refuses a live channel for overload, so that a publisher can always reconnect.
func (s *server) admitBroadcast(target channel.Channel, isStream bool) error {
	switch limit := s.config.Limits.Channels; {
	case !s.isStarted.Load():
		return errors.New("server is starting")
	case isStream && s.drain.isActive():
		return errDraining
	case !s.registry.IsLive(target.ID) && s.countLiveChannels() >= limit:
		return fmt.Errorf("server has reached limits.channels, %d live channels", limit)
	}
	return nil
}

func (s *server) countLiveChannels() int {
	cache := &s.liveChannels
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if time.Since(cache.countTime) > liveChannelCacheAge {
		cache.count, cache.countTime = s.shards.GetStatistics().LiveChannelCount, time.Now()
	}
	return cache.count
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

func (s *server) serveSRT(address string) error {
	if address == "" {
		return nil
	}
	listener, err := srt.Listen(address)
	if err != nil {
		return fmt.Errorf("listen.srt: %w", err)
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
