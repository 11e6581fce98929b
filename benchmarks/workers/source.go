package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"os"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/pocket-arena/sparecast/internal/cluster/registry"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
	"github.com/pocket-arena/sparecast/internal/push"
	"github.com/pocket-arena/sparecast/internal/tools/bench/broadcaster"
	"github.com/pocket-arena/sparecast/internal/tools/history"
)

const broadcastName = "benchmark"

// source is what every channel publishes: a clip in a loop or, if clip is nil, opaque segments.
type source struct {
	clip        []byte
	segmentSize int
	info        media.SegmentInfo // Of the whole clip, or of one opaque segment.
	outputs     []media.Output
}

func loadSource(clipPath string, segmentSize int) (s *source, err error) {
	s = &source{segmentSize: segmentSize, info: media.SegmentInfo{
		Format: media.Format{Width: 1920, Height: 1080, FrameRate: 60}, Duration: media.TargetDuration, FrameCount: 240, Opaque: true,
	}}
	if clipPath != "" {
		if s.clip, err = os.ReadFile(clipPath); err != nil {
			return nil, err
		}
		if s.info, err = probeClip(s.clip); err != nil {
			return nil, fmt.Errorf("clip %s: %w", clipPath, err)
		}
	}
	s.outputs = media.NewDefaultLadder().Fit(s.info.Format)
	return s, nil
}

func probeClip(clip []byte) (total media.SegmentInfo, err error) {
	stream, err := push.NewStreamSource(bytes.NewReader(clip), nil, nil)
	for err == nil {
		var segment push.Segment
		var info media.SegmentInfo
		if segment, err = stream.ReadSegment(); err == nil {
			info, err = mpegts.Probe(segment.Data)
			total.Format, total.Duration, total.FrameCount = info.Format, total.Duration+segment.Duration, total.FrameCount+info.FrameCount
		}
	}
	if errors.Is(err, io.EOF) && total.FrameCount > 0 {
		return total, nil
	}
	return total, err
}

// open starts a clip at a random segment, so that the channels do not encode the same scene at once.
func (s *source) open(random *rand.Rand) (push.Source, error) {
	if s.clip == nil {
		return &push.SyntheticSource{Source: "1080p60", SegmentSize: s.segmentSize, Seed: random.Uint64()}, nil
	}
	reader := bytes.NewReader(s.clip)
	stream, err := push.NewStreamSource(reader, func() error { reader.Reset(s.clip); return nil }, nil)
	for skipCount := random.IntN(max(1, int(s.info.Duration/media.TargetDuration))); skipCount > 0 && err == nil; skipCount-- {
		_, err = stream.ReadSegment()
	}
	return stream, err
}

func (o *options) countViewers(channelIndex int) int {
	return int(100_000 / math.Pow(float64(channelIndex+1), o.zipf))
}

// runChannel publishes one channel in real time, and observes its playlists until ctx ends.
func (t *trial) runChannel(ctx context.Context, index int, random *rand.Rand) error {
	name := fmt.Sprintf("channel-%d", index)
	created, err := t.cluster.admin.PutChannel(ctx, name, registry.ChannelUpdate{Viewers: new(t.countViewers(index))})
	if err != nil {
		return err
	}
	segments, err := t.source.open(random)
	if err != nil {
		return err
	}
	upload := history.Upload{Channel: name, Broadcast: broadcastName}
	p, err := push.New(push.Options{
		Servers: t.cluster.join.Servers, FirstServerIndex: index, Channel: name, StreamKey: created.StreamKey, Broadcast: broadcastName, HTTPClient: t.cluster.httpClient,
		OnAttempt: func(attempt push.Attempt) {
			if attempt.Method == http.MethodPut {
				t.recorder.Record(broadcaster.CompleteUpload(upload, attempt, t.clock))
			}
		},
	})
	if err != nil {
		return err
	}
	t.prepared.Done()
	for at := time.Duration(random.Int64N(int64(media.TargetDuration))); at < t.duration; at += upload.Duration {
		segment, err := segments.ReadSegment()
		if err != nil || !t.clock.SleepUntil(ctx, at) {
			return errors.Join(err, ctx.Err())
		}
		upload.Index, upload.Hash, upload.Size, upload.Duration, upload.Pixels = p.GetNextIndex(), xxh3.Hash(segment.Data), len(segment.Data), segment.Duration, nil
		for _, output := range t.source.outputs {
			upload.Pixels = append(upload.Pixels, output.CountPixels(t.source.countFrames(segment.Duration)))
		}
		if _, err := p.Publish(ctx, segment); err != nil {
			return err
		}
		if upload.Index == 0 {
			t.observe(name)
		}
	}
	t.recorder.Record(history.BroadcastEnd{Channel: name, Broadcast: broadcastName, Time: t.clock.Now()})
	return nil
}

func (s *source) countFrames(duration time.Duration) int {
	return int(duration.Seconds()*s.info.FrameRate + 0.5)
}
