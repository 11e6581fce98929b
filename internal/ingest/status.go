package ingest

import (
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/codec/h264"
	"github.com/pocket-arena/sparecast/internal/ingest/segmenter"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
)

// Warnings hold no measured value, so that the stored status changes rarely.
const (
	warningLongGOP      = "the keyframe interval exceeds the segment duration, so viewers are offered only the transcoded renditions, which cost more; set it to 2 s"
	warningProfile      = "browsers cannot play the source's H.264 profile; send 8-bit 4:2:0 video (FFmpeg: -pix_fmt yuv420p)"
	warningTooFast      = "the publisher sends faster than real time, so it is slowed down and may lose renditions; send at the media's own rate (FFmpeg: -re)"
	warningTooSlow      = "the stream arrives slower than real time, so viewers stall; lower the bitrate for a slow uplink, or the resolution or preset for an overloaded encoder"
	warningAudioOverlap = "audio timestamps overlap, so some sound was late or dropped; stamp the audio by its sample count (FFmpeg: -af aresample=async=1)"
	warningTrackGap     = "one track's timestamps skip time that the other's do not; either frames were lost, or that track's clock jumped and the sound is out of sync"
	warningSegmentGap   = "a segment's video ended before the next one's began, which is listed as a discontinuity; send exact_duration or a continuous stream"
	warningOpenGOP      = "keyframes are not IDR frames (open GOP or intra refresh), so viewers are offered only the transcoded renditions, which cost more; use closed GOPs of 2 s"
	warningSilence      = "audio was missing or changed its format between keyframes, and silence was inserted"
	warningPause        = "the video paused for more than 4 s, which can stall viewers; repeat the picture at least once a second (FFmpeg: -fps_mode cfr)"
	warningAudioTracks  = "the stream has more than one audio track; only the first AAC track is used, so mix or select the tracks at the source"
	warningRepaired     = "a segment was remuxed because of stray bytes, unaligned PES packets, wrong timestamps, or missing or changing audio"

	warningStandardInput  = "low latency needs an IDR keyframe at least every 4 s and at least 10 fps, so the stream plays in standard mode"
	warningStandardUpload = "low latency needs a stream, or segments with parts as from push, with an IDR keyframe at least every 4 s and at least 10 fps; these play in standard mode"
	warningStandardFormat = "the broadcast began before every server was upgraded, so it plays in standard mode"
)

var obstacleWarnings = map[job.StreamObstacle]string{
	job.ObstacleOldWorkers:   "low latency needs most workers on release 0.4 or later, so the stream plays in standard mode",
	job.ObstacleSlowWorkers:  "low latency needs faster workers for the highest rendition, so the stream plays in standard mode; give workers more slots, or use a smaller ladder",
	job.ObstacleLowFrameRate: "low latency needs at least 10 fps in every rendition, so the stream plays in standard mode; raise frame_rate in the channel's ladder",
}

// maxUnreportedSilence is what an encoder's restart causes in a segment.
const maxUnreportedSilence = time.Second

// savedSegment is what a segment of any protocol says about its input.
type savedSegment struct {
	segmenter.Irregularities
	info      media.SegmentInfo
	index     int64
	size      int
	arrivedAt time.Time
	keyframes keyframeInterval
	receipt   timeline.Receipt
	// hasParts is set in low latency mode. Otherwise latencyWarning says why, if that mode was selected.
	hasParts       bool
	latencyWarning string

	hasExtraAudio, hasSilence, isRepaired, followsSegmentGap bool
}

func (s savedSegment) listWarnings() (warnings []string) {
	for warning, applies := range map[string]bool{
		warningOpenGOP: s.info.Recovers, warningLongGOP: !s.info.Recovers && s.keyframes.duration > media.MaxSegmentDuration,
		warningTooFast: s.receipt.IsAhead, warningProfile: !h264.HasPlayableProfile(s.info.VideoCodec),
		warningAudioOverlap: s.HasAudioOverlap, warningPause: s.HasVideoPause, warningTrackGap: s.HasTrackGap && !s.HasVideoPause,
		warningAudioTracks: s.hasExtraAudio, warningSilence: s.hasSilence, warningRepaired: s.isRepaired, warningSegmentGap: s.followsSegmentGap,
	} {
		if applies {
			warnings = append(warnings, warning)
		}
	}
	return warnings
}

// inputMonitor derives a channel's status from the segments of one broadcast that this server has saved.
type inputMonitor struct {
	latest   savedSegment
	arrivals arrivalMeter
	gops     gopMeter
	warnings []string // They last for the broadcast, but for warningTooSlow and those about the latency mode.
}

func (m *inputMonitor) describeInput(protocol, serverName string, segment savedSegment) channel.InputStatus {
	m.latest, m.warnings = segment, slices.Compact(slices.Sorted(slices.Values(append(segment.listWarnings(), m.warnings...))))
	status := channel.InputStatus{
		Protocol: protocol, Server: serverName, Format: segment.info.Format, Bitrate: computeBitrate(segment.size, segment.info.Duration),
		KeyframeIntervalSeconds: roundToHundredths(segment.keyframes.duration.Seconds()), IsKeyframeIntervalMinimum: segment.keyframes.isMinimum,
		SlowArrivalRate: roundToHundredths(m.arrivals.addSegment(segment)), Warnings: m.warnings,
	}
	if segment.receipt.Obstacle != job.NoObstacle {
		segment.hasParts, segment.latencyWarning = false, obstacleWarnings[segment.receipt.Obstacle]
	}
	if status.LatencyMode = channel.LatencyStandard; segment.hasParts {
		status.LatencyMode = channel.LatencyLow
	} else if segment.latencyWarning != "" {
		status.Warnings = slices.Concat([]string{segment.latencyWarning}, status.Warnings)
	}
	if status.SlowArrivalRate > 0 {
		status.Warnings = slices.Concat([]string{warningTooSlow}, status.Warnings)
	}
	return status
}

func roundToHundredths(value float64) float64 { return math.Round(value*100) / 100 }

// recordInput updates the channel's status with a segment of a stream.
func (s *session) recordInput(segment *queuedSegment, size int, receipt timeline.Receipt) {
	options := &s.service.options
	var latencyWarning string
	if s.latencyMode == channel.LatencyLow {
		if latencyWarning = warningStandardInput; !receipt.AcceptsParts {
			latencyWarning = warningStandardFormat
		}
	}
	status := s.monitor.describeInput(s.protocol, options.ServerName, savedSegment{
		Irregularities: segment.Irregularities, info: segment.Info, size: size, arrivedAt: segment.cutTime, receipt: receipt,
		hasParts: len(segment.Parts) > 0 && receipt.AcceptsParts, latencyWarning: latencyWarning,
		keyframes:     s.monitor.gops.acceptInterval(segment.KeyframeInterval, segment.Info),
		hasExtraAudio: segment.AudioTrackCount > 1, hasSilence: segment.AudioTrackCount > 0 && segment.Silence > maxUnreportedSilence,
	})
	if segment.AudioTrackCount == 0 { // The silent track is no part of the input.
		status.AudioCodec, status.SampleRate, status.ChannelCount = "", 0, 0
	}
	options.Registry.RecordInput(s.channel.ID, status)
}

// uploadMonitors holds the monitor of each channel's latest broadcast of numbered segments.
type uploadMonitors struct {
	mutex     sync.Mutex
	byChannel map[channel.ID]*uploadMonitor
	prunedAt  time.Time
}

type uploadMonitor struct {
	inputMonitor
	broadcast string
}

// recordUpload updates the channel's status with a numbered segment. Other servers may have saved the previous ones.
func (s *Service) recordUpload(id channel.ID, u *upload, receipt timeline.Receipt) {
	monitors := &s.uploadMonitors
	monitors.mutex.Lock()
	defer monitors.mutex.Unlock()
	if monitors.byChannel == nil {
		monitors.byChannel = map[channel.ID]*uploadMonitor{}
	}
	if time.Since(monitors.prunedAt) > timing.Housekeeping {
		monitors.prunedAt = time.Now()
		maps.DeleteFunc(monitors.byChannel, func(_ channel.ID, m *uploadMonitor) bool { return time.Since(m.latest.arrivedAt) > timing.Housekeeping })
	}
	monitor, info := monitors.byChannel[id], u.source.Info
	if monitor == nil || monitor.broadcast != u.source.Broadcast {
		monitor = &uploadMonitor{broadcast: u.source.Broadcast}
		monitors.byChannel[id] = monitor
	}
	segment := savedSegment{
		Irregularities: u.Irregularities, info: info, index: u.source.Index, size: u.source.Object.Size, arrivedAt: u.receiveTime, receipt: receipt,
		hasExtraAudio: u.hasExtraAudio, isRepaired: u.isRepaired,
	}
	if segment.hasParts = receipt.AcceptsParts && len(u.source.Parts) > 0; receipt.AcceptsParts {
		segment.latencyWarning = warningStandardUpload
	}
	previous := monitor.latest
	isNext := !previous.arrivedAt.IsZero() && segment.index == previous.index+1 && !u.source.Discontinuity
	if u.keyframeInterval > 0 {
		segment.keyframes = monitor.gops.acceptInterval(max(u.keyframeInterval, u.keyframes.Longest), info)
	} else {
		segment.keyframes = monitor.gops.measureInterval(u.keyframes, info, isNext)
	}
	// The owner lists a discontinuity above the lower bound. A video gap above the upper one is found in the audio.
	gap := media.ConvertToDuration(media.UnwrapTimestamp(info.StartTicks-previous.info.StartTicks, 0)) - previous.info.Duration
	segment.followsSegmentGap = isNext && !info.Opaque && u.exactDuration == 0 && gap > time.Second/2 && gap <= 2*time.Second
	s.options.Registry.RecordInput(id, monitor.describeInput(protocolNumbered, s.options.ServerName, segment))
}
