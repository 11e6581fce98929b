package ingest

import (
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

const (
	// maxChannelSessions bounds the streams of one channel on this server: the newest, and those that are still being saved.
	maxChannelSessions = 4
	// replacementDelay is how long a replaced stream is still read, because its clean end may be in the socket.
	replacementDelay = checkInterval
	// replacementTimeout bounds each wait of a replaced stream for the cluster, unless it has a clean end.
	replacementTimeout = timing.Session
)

// addSession makes opened the channel's newest stream on this server. It waits if the channel has maxChannelSessions.
func (s *Service) addSession(ctx context.Context, opened *session) error {
	timeout := time.After(handshakeTimeout)
	for {
		oldest, err := s.tryAddSession(opened)
		if oldest == nil {
			return err
		}
		select {
		case <-oldest.done:
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-timeout:
			return newStatusError(http.StatusServiceUnavailable, "%d earlier streams of the channel are still being saved", maxChannelSessions)
		}
	}
}

// tryAddSession returns the session to wait for, if the channel has maxChannelSessions.
func (s *Service) tryAddSession(opened *session) (oldest *session, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	earlier := s.byChannel[opened.channel.ID]
	switch {
	case len(earlier) >= maxChannelSessions:
		return earlier[0], nil
	case len(earlier) > 0:
		go earlier[len(earlier)-1].yieldChannel()
	case len(s.sessions) >= s.options.MaxConnections:
		return nil, newStatusError(http.StatusServiceUnavailable, "server has reached its limit of %d publishers", s.options.MaxConnections)
	}
	for _, predecessor := range earlier {
		opened.predecessorsDone = append(opened.predecessorsDone, predecessor.done)
	}
	s.sessions[opened], s.byChannel[opened.channel.ID] = struct{}{}, append(earlier, opened)
	return nil, nil
}

func (s *Service) removeSession(id channel.ID, closed *session) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.sessions, closed)
	s.byChannel[id] = slices.DeleteFunc(s.byChannel[id], func(other *session) bool { return other == closed })
	if len(s.byChannel[id]) == 0 {
		delete(s.byChannel, id)
	}
}

// yieldChannel ends a session that has a successor. One whose publisher has ended it cleanly is saved whole.
func (s *session) yieldChannel() {
	deadline := time.Now().Add(replacementTimeout)
	for readTime := time.Duration(0); readTime < replacementDelay && time.Now().Before(deadline) && monotonic.Sleep(s.saveContext, timing.Tick); {
		if !s.isBlocked.Load() || s.isPaced.Load() {
			readTime += timing.Tick
		}
	}
	if s.hasCleanEnd.Load() {
		return
	}
	s.isReplaced.Store(true)
	s.stopReading(errReplaced)
	monotonic.Sleep(s.saveContext, replacementTimeout)
	if !s.hasCleanEnd.Load() {
		s.abort(errReplaced)
	}
}

// watchRemoteSuccessors ends a silent session once a later stream sends frames to another server. That
// stream's first segment closes this broadcast, long before the idle timeout would save its last frames.
func (s *session) watchRemoteSuccessors() {
	var packetCount uint64
	for monotonic.Sleep(s.readContext, timeline.AnnouncementInterval) {
		isSilent := s.isSilent.Load()
		if previousCount := packetCount; s.countArrivedPackets != nil {
			packetCount = s.countArrivedPackets()
			isSilent = isSilent || packetCount == previousCount
		}
		if !isSilent {
			continue
		}
		if description, err := s.service.describeChannel(s.readContext, s.channel.ID); err == nil && description.AwaitedRevision > s.arrivalRevision {
			go s.yieldChannel()
			return
		}
	}
}

// waitForPredecessors precedes the first segment, which closes their broadcasts and continues their timestamps.
func (s *session) waitForPredecessors() {
	for _, done := range s.predecessorsDone {
		select {
		case <-done:
		case <-s.saveContext.Done():
		}
	}
}
