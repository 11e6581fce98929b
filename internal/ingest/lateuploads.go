package ingest

import (
	"context"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

// A publisher of numbered segments has no session on a server, so the owner knows only its saves. While the cluster
// delays or refuses its upload, the server reports that, and the publisher keeps its turn.

// lateUploadInterval is the period of the reports about one request.
const lateUploadInterval = timing.Failure / 2

// lateUploads holds the broadcasts for the next reports.
type lateUploads struct {
	mutex      sync.Mutex
	broadcasts map[channel.ID]string
}

// watchedBody shows whether a request waits for its client.
type watchedBody struct {
	io.Reader
	stepCount atomic.Uint32 // It is odd during a read.
	// measureSilence asks the kernel, because one read may wait for many packets.
	measureSilence func() (silence time.Duration, isKnown bool)
}

func (b *watchedBody) Read(buffer []byte) (int, error) {
	b.stepCount.Add(1)
	defer b.stepCount.Add(1)
	return b.Reader.Read(buffer)
}

func (b *watchedBody) hasRecentData() bool {
	silence, isKnown := b.measureSilence()
	return isKnown && silence < lateUploadInterval
}

// watchUpload reports a segment periodically until ctx ends, except while its client sends nothing.
func (s *Service) watchUpload(ctx context.Context, id channel.ID, source timeline.Source, body *watchedBody) {
	previousCount := body.stepCount.Load()
	time.AfterFunc(lateUploadInterval, func() {
		if ctx.Err() != nil {
			return
		}
		if count := body.stepCount.Load(); count%2 == 0 || count != previousCount || body.hasRecentData() {
			s.reportLateUpload(id, &source)
		}
		s.watchUpload(ctx, id, source, body)
	})
}

func (s *Service) reportLateUpload(id channel.ID, source *timeline.Source) {
	if source.Index > 0 { // Index 0 has no turn to keep.
		s.reportLateBroadcast(id, source.Broadcast)
	}
}

func (s *Service) reportLateBroadcast(id channel.ID, broadcast string) {
	late := &s.lateUploads
	late.mutex.Lock()
	defer late.mutex.Unlock()
	if late.broadcasts == nil {
		late.broadcasts = map[channel.ID]string{}
		time.AfterFunc(timing.Poll, s.sendLateUploads)
	}
	late.broadcasts[id] = broadcast
}

// sendLateUploads makes one call to each owner.
func (s *Service) sendLateUploads() {
	s.lateUploads.mutex.Lock()
	broadcasts := s.lateUploads.broadcasts
	s.lateUploads.broadcasts = nil
	s.lateUploads.mutex.Unlock()
	batches := map[cluster.ServerID][]timeline.Report{}
	for id, broadcast := range broadcasts {
		owner := s.options.Router.GetOwner(id)
		batches[owner] = append(batches[owner], timeline.Report{Channel: id, Broadcast: broadcast, Activity: timeline.ActivityBacklog})
	}
	for _, reports := range batches {
		go func() {
			ctx, cancel := context.WithTimeout(context.Background(), reportTimeout)
			defer cancel()
			_, _ = s.options.Router.ReportSessions(ctx, reports) // The next report replaces a lost one.
		}()
	}
}
