package part

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pocket-arena/sparecast/internal/archive"
	"github.com/pocket-arena/sparecast/internal/archive/catalog"
	"github.com/pocket-arena/sparecast/internal/operations/admin"
	"github.com/pocket-arena/sparecast/internal/tools/history"
)

const (
	// maxRecordedBytes bounds what a part downloads from recordings. Beyond it, it fetches an even sample of the segments.
	maxRecordedBytes     = 4 << 30
	recordingConcurrency = 16
	recordingsTimeout    = 5 * time.Minute
)

// readRecordings follows the load, so that its requests count in no measurement.
func (p *Part) readRecordings() {
	channels := slices.DeleteFunc(slices.Clone(p.channels), func(c *liveChannel) bool { return !c.planned.IsRecorded })
	if len(channels) == 0 {
		return
	}
	var totalBytes float64
	for _, c := range channels {
		totalBytes += c.planned.Bitrate / 8 * p.plan.Duration.Seconds() * p.assignment.PayloadScale
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(p.ctx), recordingsTimeout)
	defer cancel()
	defer p.audience.Close()
	err := p.callAdmin(func(client *admin.Client) error {
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(recordingConcurrency)
		for _, c := range channels {
			group.Go(func() error {
				return p.readChannelRecordings(ctx, client, c, int(math.Ceil(totalBytes/maxRecordedBytes)))
			})
		}
		return group.Wait()
	})
	if err != nil {
		p.health.addError(fmt.Errorf("read the recordings: %w", err))
	}
}

func (p *Part) readChannelRecordings(ctx context.Context, client *admin.Client, c *liveChannel, sampleInterval int) error {
	list := history.RecordingList{Channel: c.name, Start: p.clock.Now()}
	for page, isFirst := (admin.RecordingPage{}), true; isFirst || page.Next != ""; isFirst = false {
		var err error
		if page, err = client.ListRecordings(ctx, c.name, catalog.KindRecording, page.Next, archive.MaxListSize); err != nil {
			return err
		}
		for _, summary := range page.Recordings {
			recording, err := p.audience.FetchRecording(ctx, summary.PlaylistURL, sampleInterval)
			if err != nil {
				return err
			}
			recording.ID = summary.ID
			list.Recordings = append(list.Recordings, recording)
		}
	}
	slices.Reverse(list.Recordings)
	p.recorder.Record(list)
	return nil
}
