package broadcaster

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/push"
	"github.com/pocket-arena/sparecast/internal/tools/bench/link"
	"github.com/pocket-arena/sparecast/internal/tools/bench/runclock"
	"github.com/pocket-arena/sparecast/internal/tools/history"
)

// minSegmentSize keeps the segments of a run distinct at any payload scale.
const minSegmentSize = 64

// segmentBuffers makes memory follow the uploads in progress instead of the number of channels.
var segmentBuffers = sync.Pool{New: func() any { return new([]byte) }}

// segmentSender uploads opaque, numbered segments over HTTP.
type segmentSender struct {
	options        *Options
	channel        Channel
	publisher      *push.Publisher
	source         push.SyntheticSource
	abandonSegment context.CancelCauseFunc
	upload         history.Upload // The fields that all attempts of the current segment share.
	// failedStarts holds the failed attempts of index 0 until it is known whether that segment is dropped.
	failedStarts []history.Upload
}

func newSegmentSender(options *Options, channel Channel, broadcast string, network *link.Link) (*segmentSender, error) {
	planned := channel.Planned
	s := &segmentSender{
		options: options,
		channel: channel,
		source: push.SyntheticSource{
			Source:      planned.Source,
			SegmentSize: max(minSegmentSize, int(planned.Bitrate/8*media.TargetDuration.Seconds()*options.PayloadScale)),
			Seed:        xxh3.HashString(channel.Name + "/" + broadcast),
			NeedsParts:  func() bool { return planned.HasLowLatency },
		},
		upload: history.Upload{Channel: channel.Name, Broadcast: broadcast, Duration: media.TargetDuration, IsProtected: planned.IsProtected, IsRecorded: planned.IsRecorded},
	}
	for rendition := range planned.Outputs {
		s.upload.Pixels = append(s.upload.Pixels, planned.CountWork(rendition))
	}
	var err error
	s.publisher, err = push.New(push.Options{
		Servers: options.Servers, FirstServerIndex: planned.Index,
		Channel: channel.Name, StreamKey: channel.StreamKey, Broadcast: broadcast, OnAttempt: s.recordAttempt,
		IsTakeover: true, // A scenario starts a broadcast only after the channel's previous publisher has exited.
		// A transport with its own dialer uses HTTP/1.1.
		HTTPClient: &http.Client{Transport: &http.Transport{
			DialContext: network.DialContext, TLSClientConfig: options.TLSConfig.Clone(), DisableCompression: true, MaxIdleConns: 2,
			ExpectContinueTimeout: time.Second,
		}},
	})
	return s, err
}

// sendSegment uploads a segment at endTime, and its parts in the time before. It drops a segment that is refused for
// overload; the broadcast then starts with a later one.
func (s *segmentSender) sendSegment(ctx context.Context, endTime time.Duration) error {
	index, startTime := s.publisher.GetNextIndex(), endTime
	if s.channel.Planned.HasLowLatency && index > 0 {
		startTime -= media.TargetDuration
	}
	if !s.options.Clock.SleepUntil(ctx, startTime) {
		return ctx.Err()
	}
	if s.abandonSegment != nil { // The publisher's requests may outlast their segment, to keep their connections.
		s.abandonSegment(nil)
	}
	ctx, s.abandonSegment = context.WithCancelCause(ctx)
	buffer := segmentBuffers.Get().(*[]byte)
	defer segmentBuffers.Put(buffer)
	segment := s.source.GenerateSegment(*buffer, index)
	*buffer, segment.KeyframeInterval = segment.Data, s.channel.Planned.KeyframeInterval
	s.upload.Index, s.upload.Parts = index, nil
	for count := 1; count < len(segment.Parts) && index > 0; count++ {
		open := segment.TakeParts(count)
		if s.options.Clock.Now() > startTime+segment.TakeParts(count+1).Duration { // The next upload has this part too.
			continue
		}
		if !s.options.Clock.SleepUntil(ctx, startTime+open.Duration) {
			return ctx.Err()
		}
		s.describeUpload(open)
		if err := s.publisher.PublishParts(ctx, open); err != nil {
			return err
		}
	}
	if !s.options.Clock.SleepUntil(ctx, endTime) {
		return ctx.Err()
	}
	s.describeUpload(segment)
	_, err := s.publisher.Publish(ctx, segment)
	if errors.Is(context.Cause(ctx), channel.ErrOverloaded) {
		// The later segment has the same index and bytes, so the checker would time it from these attempts.
		s.failedStarts = nil
		return nil
	}
	s.recordFailedStarts()
	return err
}

// describeUpload precedes the attempts of a segment, each time with more of its parts.
func (s *segmentSender) describeUpload(segment push.Segment) {
	u := &s.upload
	u.Hash, u.Size, u.Duration, u.IsOpen = xxh3.Hash(segment.Data), len(segment.Data), segment.Duration, segment.IsOpen
	for _, part := range segment.Parts[len(u.Parts):] {
		data := segment.Data[media.SumParts(segment.Parts[:len(u.Parts)]).Size:][:part.Size]
		u.Parts = append(u.Parts, history.UploadedPart{Hash: xxh3.Hash(data), Size: part.Size, Duration: part.Duration})
	}
}

func (s *segmentSender) endBroadcast(ctx context.Context) error { return s.publisher.End(ctx) }

func (s *segmentSender) recordAttempt(attempt push.Attempt) {
	if attempt.Method != http.MethodPut {
		return
	}
	if errors.Is(attempt.Err, channel.ErrOverloaded) {
		s.options.OnOverload()
		s.abandonSegment(attempt.Err)
		return
	}
	upload := CompleteUpload(s.upload, attempt, s.options.Clock)
	upload.Index = attempt.Index // After an outage, the cluster may have completed the earlier parts as a segment.
	if upload.Index == 0 && !upload.IsAcknowledged() {
		s.failedStarts = append(s.failedStarts, upload)
	} else {
		s.recordFailedStarts()
		s.options.Recorder.Record(upload)
	}
	s.channel.OnFirstAttempt()
}

func (s *segmentSender) recordFailedStarts() {
	for _, upload := range s.failedStarts {
		s.options.Recorder.Record(upload)
	}
	s.failedStarts = nil
}

// CompleteUpload adds the times and the outcome of an attempt to the description of its segment.
func CompleteUpload(upload history.Upload, attempt push.Attempt, clock *runclock.Clock) history.Upload {
	upload.Server, upload.Status, upload.Sequence = attempt.Server, attempt.Status, attempt.Sequence
	upload.Start, upload.BodyEnd, upload.End = clock.Convert(attempt.StartTime), clock.Convert(attempt.UploadEndTime), clock.Convert(attempt.EndTime)
	if attempt.Err != nil && upload.IsAcknowledged() { // The response was cut off before the sequence number.
		upload.Status = 0
	}
	return upload
}
