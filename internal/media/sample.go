package media

import (
	"cmp"
	"time"
)

const (
	// TicksPerSecond is the rate of the clock of all timestamps.
	TicksPerSecond = 90_000
	// TimestampMask reduces a timestamp to the 33 bits that a stream carries.
	TimestampMask = 1<<33 - 1
)

// Sample is an H.264 access unit in Annex B format, or one AAC frame with its ADTS header.
type Sample struct {
	PTS, DTS   int64 // Ticks. They are equal for audio.
	Data       []byte
	IsKeyframe bool // Set for an IDR access unit.
}

// SampleWriter receives the frames of each track in decode order. It must not retain Sample.Data.
type SampleWriter interface {
	WriteVideo(Sample) error
	WriteAudio(Sample) error
}

// UnwrapTimestamp returns the value nearest to reference that equals timestamp in its low 33 bits.
func UnwrapTimestamp(timestamp, reference int64) int64 {
	return reference + (timestamp-reference)<<31>>31
}

// ConvertToDuration converts ticks, rounding to the nearest nanosecond.
func ConvertToDuration(ticks int64) time.Duration { return time.Duration((ticks*100_000 + 4) / 9) }

// ConvertToTicks converts a duration, rounding to the nearest tick.
func ConvertToTicks(duration time.Duration) int64 { return (int64(duration)*9 + 50_000) / 100_000 }

// ComparePTS orders samples by presentation time.
func ComparePTS(a, b Sample) int { return cmp.Compare(a.PTS, b.PTS) }
