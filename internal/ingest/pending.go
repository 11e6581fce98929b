package ingest

import (
	"sync"

	"github.com/pocket-arena/sparecast/internal/channel"
)

// SegmentID identifies a numbered segment of a channel's current broadcast.
type SegmentID struct {
	Channel channel.ID `json:"channel"`
	Index   int64      `json:"index"`
}

// pendingSegments counts the accepted requests that have no response yet.
type pendingSegments struct {
	mutex         sync.Mutex
	requestCounts map[SegmentID]int
}

func (p *pendingSegments) addRequests(id SegmentID, count int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.requestCounts == nil {
		p.requestCounts = map[SegmentID]int{}
	}
	if p.requestCounts[id] += count; p.requestCounts[id] == 0 {
		delete(p.requestCounts, id)
	}
}

// FilterPending returns those of the segments that this server is receiving, storing or committing.
func (s *Service) FilterPending(ids []SegmentID) (pending []SegmentID) {
	s.pending.mutex.Lock()
	defer s.pending.mutex.Unlock()
	for _, id := range ids {
		if s.pending.requestCounts[id] > 0 {
			pending = append(pending, id)
		}
	}
	return pending
}
