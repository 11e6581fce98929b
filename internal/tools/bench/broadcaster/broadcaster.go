// Package broadcaster publishes the channels of a plan, and records every upload attempt.
package broadcaster

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/tools/bench/link"
	"github.com/pocket-arena/sparecast/internal/tools/bench/runclock"
	"github.com/pocket-arena/sparecast/internal/tools/history"
	"github.com/pocket-arena/sparecast/internal/tools/scenario"
)

// Options holds what the broadcasters of a process share.
type Options struct {
	Plan         *scenario.Plan
	PayloadScale float64
	Servers      []string
	TLSConfig    *tls.Config
	Dial         link.DialFunc // Optional.
	Clock        *runclock.Clock
	Recorder     history.Recorder
	// OnOverload is called for each attempt to start a broadcast that the cluster had no capacity for.
	OnOverload func()
}

// Channel is a planned channel that exists in the cluster.
type Channel struct {
	Planned   *scenario.Channel
	Name      string
	StreamKey string
	// OnFirstAttempt is called once, when the first attempt to upload to the channel has ended.
	OnFirstAttempt func()
}

// Broadcaster publishes channels. It is safe for concurrent use.
type Broadcaster struct {
	options Options
}

// New validates the options and returns a Broadcaster.
func New(options Options) (*Broadcaster, error) {
	if options.Plan == nil || options.Clock == nil || options.Recorder == nil || len(options.Servers) == 0 || options.PayloadScale <= 0 {
		return nil, errors.New("broadcaster needs a Plan, a Clock, a Recorder, Servers and a positive PayloadScale")
	}
	return &Broadcaster{options: options}, nil
}

// Publish runs all broadcasts of a channel. It returns an error if a server refuses one for good.
func (b *Broadcaster) Publish(ctx context.Context, channel Channel) error {
	channel.OnFirstAttempt = sync.OnceFunc(channel.OnFirstAttempt)
	for index, broadcast := range channel.Planned.Broadcasts {
		if !b.options.Clock.SleepUntil(ctx, broadcast.Start) {
			return nil
		}
		if err := b.publishBroadcast(ctx, channel, index); err != nil {
			return err
		}
	}
	return nil
}

func (b *Broadcaster) publishBroadcast(parent context.Context, channel Channel, index int) error {
	clock, plan, broadcast := b.options.Clock, b.options.Plan, channel.Planned.Broadcasts[index]
	name, network := fmt.Sprintf("broadcast-%d", index), link.New(link.Options{Dial: b.options.Dial})
	s, err := newSegmentSender(&b.options, channel, name, network)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(parent)
	var uploads sync.WaitGroup
	uploads.Go(func() {
		var lastDue time.Duration
		for upload := range plan.ListUploads(channel.Planned, index) {
			lastDue = upload.Due
			if sendErr := s.sendSegment(ctx, upload.At); sendErr != nil {
				if ctx.Err() == nil {
					err = sendErr
				}
				return
			}
		}
		if channel.Planned.HasLowLatency && lastDue > 0 && broadcast.End < plan.Duration {
			// The publisher exits inside its next segment. A refusal is legitimate, as at the end.
			ctx, cancel := clock.WithDeadline(ctx, broadcast.End)
			defer cancel()
			_ = s.sendSegment(ctx, max(lastDue+media.TargetDuration, broadcast.End+time.Second/10))
		}
	})
	if clock.SleepUntil(parent, min(broadcast.End, plan.Duration)) {
		b.options.Recorder.Record(history.BroadcastEnd{Channel: channel.Name, Broadcast: name, Time: clock.Now()})
	}
	switch {
	case broadcast.End >= plan.Duration || broadcast.Exit == scenario.ExitNotice:
		timeout := time.AfterFunc(getDrainEnd(channel.Planned, index)-clock.Now(), cancel)
		uploads.Wait()
		if broadcast.End < plan.Duration {
			// A refusal is legitimate here: the broadcast may have timed out, or have no segment.
			_ = s.endBroadcast(ctx)
		}
		timeout.Stop()
		network.Reset()
	case broadcast.Exit == scenario.ExitSilent:
		network.Silence()
	default:
		network.Reset()
	}
	cancel()
	uploads.Wait()
	return err
}

// getDrainEnd returns until when a broadcast that ends cleanly may retry its remaining uploads.
func getDrainEnd(channel *scenario.Channel, index int) time.Duration {
	if index+1 < len(channel.Broadcasts) {
		return channel.Broadcasts[index+1].FirstSegment
	}
	return scenario.Never
}
