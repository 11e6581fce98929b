package ingest

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

// maxBandwidthTestDuration ends a test that was left running. A test counts against the limit of handshakes, not of streams.
const maxBandwidthTestDuration = 10 * time.Minute

var errNumberedBandwidthTest = errors.New("parameter bandwidthtest applies only to continuous streams; a numbered segment would be published")

// byteCounter discards what is written to it.
type byteCounter struct{ atomic.Int64 }

func (c *byteCounter) Write(data []byte) (int, error) {
	c.Add(int64(len(data)))
	return len(data), nil
}

// postBandwidthTest answers a POST request with bandwidthtest=true.
func (s *Service) postBandwidthTest(w http.ResponseWriter, r *http.Request, p publisher) {
	select {
	case s.handshakeSlots <- struct{}{}:
		defer func() { <-s.handshakeSlots }()
	default:
		writeRefusal(w, r, newStatusError(http.StatusServiceUnavailable, "server has reached its limit of %d handshakes and bandwidth tests", cap(s.handshakeSlots)))
		return
	}
	err := s.runBandwidthTest(r.Context(), streamRequest{publisher: p, protocol: protocolMPEGTS}, func(writer io.Writer) error {
		_, err := io.Copy(writer, r.Body)
		return err
	}, func() { _ = http.NewResponseController(w).SetReadDeadline(time.Now()) })
	if err != nil {
		writeRefusal(w, r, err)
		return
	}
	w.WriteHeader(http.StatusNoContent)
}

// runBandwidthTest discards a stream and logs its bitrate. It opens no session and records nothing about the channel,
// so viewers, webhooks and a live publisher cannot notice it. read and interrupt are as for session.run.
func (s *Service) runBandwidthTest(ctx context.Context, request streamRequest, read func(io.Writer) error, interrupt func()) error {
	ctx, stop := context.WithCancelCause(ctx)
	var received byteCounter
	var watcher sync.WaitGroup
	defer watcher.Wait()
	defer stop(nil)
	watcher.Go(func() {
		stop(s.watchBandwidthTest(ctx, request.publisher, &received))
		interrupt()
	})
	startTime := time.Now()
	err := read(&received)
	if err != nil {
		err = cmp.Or(context.Cause(ctx), err)
	}
	duration := time.Since(startTime)
	s.options.Logger.Info("bandwidth test ended", "channel", request.publisher.channel.Name, "protocol", request.protocol,
		"duration", duration, "bits_per_second", int64(float64(8*received.Load())/max(duration, time.Millisecond).Seconds()), "error", err)
	return err
}

// watchBandwidthTest returns the reason for which reading must stop.
func (s *Service) watchBandwidthTest(ctx context.Context, p publisher, received *byteCounter) error {
	ticker := time.NewTicker(checkInterval)
	defer ticker.Stop()
	var byteCount int64
	var idleTime time.Duration
	for range maxBandwidthTestDuration / checkInterval {
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
		}
		if idleTime += checkInterval; received.Load() > byteCount {
			byteCount, idleTime = received.Load(), 0
		}
		if timeout := firstFrameTimeoutFactor * s.options.IdleTimeout; idleTime >= timeout {
			return newStatusError(http.StatusRequestTimeout, "no data of the bandwidth test arrived for %v", timeout)
		}
		if err := s.reauthenticate(ctx, p); err != nil && !isRetryable(err) {
			return err
		}
	}
	return newStatusError(http.StatusRequestTimeout, "bandwidth test has reached its limit of %v; remove bandwidthtest=true to go live", maxBandwidthTestDuration)
}
