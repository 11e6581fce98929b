package scenario

import (
	"iter"
	"math"
	"math/rand/v2"
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
)

// Never is later than the end of every run, and small enough to add durations to.
const Never = time.Duration(math.MaxInt64 / 4)

// defaultKeyframeInterval is what streaming sites ask of broadcasters.
const defaultKeyframeInterval = 2 * time.Second

// Interval is the half-open span [Start, End) of run time. End may be Never.
type Interval struct{ Start, End time.Duration }

// Contains reports whether at is inside the interval.
func (i Interval) Contains(at time.Duration) bool { return i.Start <= at && at < i.End }

// Plan is a scenario with every random draw made. All times are since the start of the run.
type Plan struct {
	Duration time.Duration
	Seed     int64
	Scale    float64
	Ladder   media.Ladder
	// SlotPixelRate is the output pixels per second of one slot of speed 1.
	SlotPixelRate float64
	DecodeCost    float64        // See Scenario.DecodeCost.
	Channels      []Channel      // Ordered by start time.
	Workers       []Worker       // Ordered by start time.
	ServerEvents  []ServerEvent  // Ordered by time.
	Events        []EventSummary // In the scenario's order.
	// RankCount is the number of popularity ranks: the initial channels and the added ones.
	RankCount int

	viewers       Viewers
	viewerCohorts []viewerCohort
	initialWeight float64 // Sum of the Zipf weights of the initial ranks.
}

// Channel is one identity that publishes. A replacement is another Channel with the same Rank.
type Channel struct {
	Index            int // In Plan.Channels.
	Name             string
	Group            string
	Rank             int    // 1 is the most popular.
	Source           string // Name of Format, such as 1080p60.
	Format           media.Format
	Outputs          []media.Output // The renditions that it demands: a prefix of the ladder.
	Bitrate          float64        // Source bits per second.
	Jitter           time.Duration  // Mean delay of an upload.
	IsProtected      bool
	HasLowLatency    bool
	IsRecorded       bool
	KeyframeInterval time.Duration
	DecodeCost       float64 // That of the plan.
	// Broadcasts has at least one element; each restart adds one.
	Broadcasts []Broadcast
	Pauses     []Interval
}

// Broadcast is one uninterrupted sequence of segments.
type Broadcast struct {
	Interval
	FirstSegment time.Duration // When segment 0 is complete; within one segment duration of Start.
	Exit         Exit          // Applies at End.
}

// GetFrameCount returns the number of source frames in one segment.
func (c *Channel) GetFrameCount() int {
	return int(c.Format.FrameRate * media.TargetDuration.Seconds())
}

// GetSegmentInfo describes each of the channel's segments.
func (c *Channel) GetSegmentInfo() media.SegmentInfo {
	frameCount, keyframeDistance := c.GetFrameCount(), max(1, int(c.Format.FrameRate*c.KeyframeInterval.Seconds()))
	return media.SegmentInfo{
		Format: c.Format, Duration: media.TargetDuration, FrameCount: frameCount, Opaque: true,
		Keyframes: media.SelectKeyframes(frameCount, func(frameIndex int) bool { return frameIndex%keyframeDistance == 0 }),
	}
}

// CountWork returns what one segment of a rendition demands, in output pixels. The lowest includes the one decode.
func (c *Channel) CountWork(rendition int) int64 {
	work := c.Outputs[rendition].CountPixels(c.GetFrameCount())
	if rendition == 0 {
		work += int64(c.DecodeCost * float64(c.Format.Width*c.Format.Height*c.GetFrameCount()))
	}
	return work
}

// GetDemand returns the work per second of the channel's full ladder.
func (c *Channel) GetDemand() float64 {
	var pixelCount int64
	for rendition := range c.Outputs {
		pixelCount += c.CountWork(rendition)
	}
	return float64(pixelCount) / media.TargetDuration.Seconds()
}

// Worker is one identity that encodes. It joins at Start and exits at End.
type Worker struct {
	Index int // In Plan.Workers.
	Name  string
	Pool  string
	Interval
	Exit      Exit          // Applies at End.
	Notice    time.Duration // With ExitNotice, the worker is told at End and reset at End+Notice.
	Slots     int
	Speed     float64
	LinkRate  float64 // Bits per second in each direction.
	RoundTrip time.Duration
	// Wrong is the time in which its pictures and verdicts are wrong. It is empty for most workers.
	Wrong Interval
	// Changes lists its pauses and slowdowns in order. They do not overlap.
	Changes []SpeedChange
}

// SpeedChange multiplies a worker's speed by Factor during an interval.
type SpeedChange struct {
	Interval
	Factor float64 // 0 is a pause, which also suspends the worker's network traffic.
}

// IsPause reports whether the worker is suspended instead of slowed.
func (c SpeedChange) IsPause() bool { return c.Factor == 0 }

// GetStopTime returns when the worker stops running: at End, or after its grace period.
func (w *Worker) GetStopTime() time.Duration {
	if w.Exit == ExitNotice && w.End != Never {
		return w.End + w.Notice
	}
	return w.End
}

// ServerEvent is a fault of one server. The server is selected at time At.
type ServerEvent struct {
	At       time.Duration
	Action   Action
	Target   string        // One of serverTargets.
	Duration time.Duration // Never if the fault is not reverted.
	Draw     uint32        // A random value that selects among the running servers.
}

// GetEncodeEnd returns when one of the worker's slots finishes pixelCount output pixels that it
// begins at start, through its pauses and slowdowns. It disregards the worker's exit.
func (p *Plan) GetEncodeEnd(w *Worker, start time.Duration, pixelCount int64) time.Duration {
	// remaining is in nanoseconds at the worker's normal speed.
	remaining := float64(pixelCount) / (p.SlotPixelRate * w.Speed) * float64(time.Second)
	now := start
	for _, change := range w.Changes {
		if change.End <= now {
			continue
		}
		if change.Start > now {
			if remaining <= float64(change.Start-now) {
				break
			}
			remaining -= float64(change.Start - now)
			now = change.Start
		}
		progress := change.Factor * float64(change.End-now)
		if remaining < progress {
			return now + time.Duration(remaining/change.Factor)
		}
		remaining -= progress
		now = change.End
	}
	return min(Never, now+time.Duration(remaining))
}

// CountEncodedPixels returns the output pixels that one of the worker's slots produces between
// start and end. It is the inverse of GetEncodeEnd.
func (p *Plan) CountEncodedPixels(w *Worker, start, end time.Duration) float64 {
	seconds := (end - start).Seconds()
	for _, change := range w.Changes {
		seconds += (change.Factor - 1) * max(0, min(end, change.End)-max(start, change.Start)).Seconds()
	}
	return seconds * p.SlotPixelRate * w.Speed
}

// Upload is the schedule of one source segment.
type Upload struct {
	Index int64         // In its broadcast.
	Due   time.Duration // When the segment is complete.
	At    time.Duration // When the first attempt starts: Due, delayed by jitter and pauses.
}

// ListUploads yields a broadcast's uploads in order, until it or the run ends.
func (p *Plan) ListUploads(c *Channel, broadcastIndex int) iter.Seq[Upload] {
	return func(yield func(Upload) bool) {
		broadcast := c.Broadcasts[broadcastIndex]
		random := newRandom(p.Seed, streamJitter, c.Index<<16+broadcastIndex)
		for upload := (Upload{Due: broadcast.FirstSegment}); ; upload.Index++ {
			upload.At = max(upload.At, upload.Due+time.Duration(random.ExpFloat64()*float64(c.Jitter)))
			for _, pause := range c.Pauses {
				if pause.Contains(upload.At) {
					upload.At = pause.End
				}
			}
			if upload.At >= min(broadcast.End, p.Duration) || !yield(upload) {
				return
			}
			upload.Due += media.TargetDuration
		}
	}
}

// Each kind of draw has its own random stream, so that changing one section of a scenario leaves
// the draws of the others unchanged.
const (
	streamChannels = iota
	streamWorkers
	streamServers
	streamViewers
	streamJitter
)

func newRandom(seed int64, stream, index int) *rand.Rand {
	// PCG streams with related seeds are correlated in their first outputs, so one generator seeds another.
	seeds := rand.NewPCG(uint64(seed), uint64(stream)<<56^uint64(index))
	return rand.New(rand.NewPCG(seeds.Uint64(), seeds.Uint64()))
}
