package media

import (
	"fmt"
	"math"
	"regexp"
	"slices"

	"github.com/pocket-arena/sparecast/internal/protocols/wire"
)

const (
	// SourceName is the name of the playlist that lists the source segments.
	SourceName = "source"
	// MaxRenditionCount is the longest ladder.
	MaxRenditionCount = 8
)

var renditionNamePattern = regexp.MustCompile(`^[a-z0-9][a-z0-9_-]{0,31}$`)

// Rendition is one configured step of the ladder. Its size and frame rate are upper bounds,
// apart from the rounding to even sides and the tolerances of Ladder.fit.
type Rendition struct {
	Name      string  `json:"name" yaml:"name"`
	Width     int     `json:"width,omitempty" yaml:"width"`
	Height    int     `json:"height,omitempty" yaml:"height"`
	FrameRate float64 `json:"frame_rate,omitempty" yaml:"frame_rate"`
	Bitrate   int     `json:"bitrate,omitempty" yaml:"bitrate"` // Video bits per second.
}

// Ladder lists the transcoded renditions, lowest first. Other packages identify a rendition by its index.
type Ladder []Rendition

// NewDefaultLadder returns the ladder that applies unless one is configured.
func NewDefaultLadder() Ladder {
	return Ladder{
		{Name: "160p30", Width: 284, Height: 160, FrameRate: 30, Bitrate: 230_000},
		{Name: "360p30", Width: 640, Height: 360, FrameRate: 30, Bitrate: 630_000},
		{Name: "480p30", Width: 852, Height: 480, FrameRate: 30, Bitrate: 1_400_000},
		{Name: "720p60", Width: 1280, Height: 720, FrameRate: 60, Bitrate: 3_400_000},
	}
}

// Validate checks the names, the values and the order of the renditions.
func (l Ladder) Validate() error {
	if len(l) == 0 || len(l) > MaxRenditionCount {
		return fmt.Errorf("ladder has %d renditions, expected 1 to %d", len(l), MaxRenditionCount)
	}
	for index, r := range l {
		switch {
		case !renditionNamePattern.MatchString(r.Name) || r.Name == SourceName || l.FindIndex(r.Name) != index:
			return fmt.Errorf("ladder name %q must be unique, match %s and differ from %q", r.Name, renditionNamePattern, SourceName)
		case r.Height < 16 || r.Width < r.Height || r.FrameRate < 1 || math.IsNaN(r.FrameRate) || math.IsInf(r.FrameRate, 0) || r.Bitrate < 1000:
			return fmt.Errorf("ladder rendition %+v needs width >= height >= 16, frame_rate >= 1 and bitrate >= 1000", r)
		case index > 0 && (r.Width < l[index-1].Width || r.Height < l[index-1].Height || r.FrameRate < l[index-1].FrameRate):
			return fmt.Errorf("ladder rendition %q is smaller or slower than %q; list the lowest first", r.Name, l[index-1].Name)
		}
	}
	return nil
}

// FindIndex returns the index of the named rendition, or -1.
func (l Ladder) FindIndex(name string) int {
	return slices.IndexFunc(l, func(r Rendition) bool { return r.Name == name })
}

// GetName returns the name of the rendition at index; a negative index stands for the source.
func (l Ladder) GetName(index int) string {
	if index < 0 {
		return SourceName
	}
	return l[index].Name
}

// Output is a rendition fitted to one source format.
type Output struct {
	Width, Height int // Even.
	FrameDivisor  int // One source frame in FrameDivisor is encoded.
	Bitrate       int // Video bits per second.
	// IsFieldRate makes a frame of each field of an interlaced source. FrameDivisor is then 1.
	IsFieldRate bool
	Effort      Effort
}

// Effort selects how much CPU time an encoder spends on the quality of an output. Its bitrate stays.
type Effort uint8

// The efforts. Release 0.3.1 takes every value but EffortFull for EffortEconomy.
const (
	EffortFull    Effort = iota
	EffortEconomy        // Cheaper settings, which need more bitrate for the same quality.
	EffortSlow           // About twice the CPU time, for less bitrate.
)

// WithEffort returns a copy of outputs in which each has effort.
func WithEffort(outputs []Output, effort Effort) []Output {
	outputs = slices.Clone(outputs)
	for index := range outputs {
		outputs[index].Effort = effort
	}
	return outputs
}

// CodeFields implements wire.Message.
func (o *Output) CodeFields(c *wire.Codec) {
	wire.Int(c, &o.Width)
	wire.Int(c, &o.Height)
	wire.Int(c, &o.FrameDivisor)
	wire.Int(c, &o.Bitrate)
	if c.Version() >= 2 {
		wire.Int(c, &o.Effort)
		wire.Bool(c, &o.IsFieldRate)
	}
}

// CountPixels returns the number of output pixels for a source segment of frameCount frames.
func (o Output) CountPixels(frameCount int) int64 {
	return int64(o.Width) * int64(o.Height) * int64(o.SelectFrames(FrameRange{End: frameCount}).Count())
}

// GetFrameRate returns the output's frames per second.
func (o Output) GetFrameRate(sourceFrameRate float64) float64 {
	if o.IsFieldRate {
		return 2 * sourceFrameRate
	}
	return sourceFrameRate / float64(o.FrameDivisor)
}

// Fit returns the outputs for a source. They correspond to a prefix of the ladder, which ends
// before the first rendition whose pixel rate would not be below the source's, or that would
// repeat the previous output. Nothing is upscaled, and the aspect ratio is kept unless a side would
// fall below MinDimension. An interlaced source also gets an output of its own size, which is progressive.
// The lowest rendition applies to every source, because its encode yields the thumbnail.
func (l Ladder) Fit(source Format) []Output {
	outputs, reachesSource := l.fit(source)
	if reachesSource && len(outputs) > 1 {
		return outputs[:len(outputs)-1]
	}
	return outputs
}

// FitUpToSource is Fit, followed by an output of the source's own size and frame rate if the ladder
// reaches that. It is for a source that viewers cannot play as it is.
func (l Ladder) FitUpToSource(source Format) []Output {
	outputs, _ := l.fit(source)
	return outputs
}

func (l Ladder) fit(source Format) (outputs []Output, reachesSource bool) {
	// frameRateTolerance keeps a measured 30.3 fps from being halved for a 30 fps rendition.
	const frameRateTolerance = 1.1
	// sameSizeScale keeps 854x480 from being scaled to 852x478.
	const sameSizeScale = 0.98
	longSide, shortSide := float64(max(source.Width, source.Height)), float64(min(source.Width, source.Height))
	outputs = make([]Output, 0, len(l))
	for _, r := range l {
		scale := min(1, float64(r.Width)/longSide, float64(r.Height)/shortSide)
		if scale > sameSizeScale && source.FrameRate <= r.FrameRate*frameRateTolerance {
			scale = 1
		}
		output := Output{
			Width:        scaleDimension(source.Width, scale),
			Height:       scaleDimension(source.Height, scale),
			FrameDivisor: max(1, int(math.Ceil(source.FrameRate/(r.FrameRate*frameRateTolerance)))),
			IsFieldRate:  source.Interlaced && 2*source.FrameRate <= r.FrameRate*frameRateTolerance,
			Bitrate:      r.Bitrate,
		}
		if scale == 1 && endsWithSameVideo(outputs, output) {
			break
		}
		if outputs = append(outputs, output); scale == 1 && output.FrameDivisor == 1 && !source.Interlaced {
			return outputs, true
		}
	}
	return outputs, false
}

func scaleDimension(length int, scale float64) int {
	return max(MinDimension, min(length&^1, 2*int(math.Round(float64(length)*scale/2))))
}

func endsWithSameVideo(outputs []Output, output Output) bool {
	if len(outputs) == 0 {
		return false
	}
	last := outputs[len(outputs)-1]
	return last.Width == output.Width && last.Height == output.Height && last.GetFrameRate(1) == output.GetFrameRate(1)
}
