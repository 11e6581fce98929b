package job

import (
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
)

// MaxExtension keeps the watch page within 12 s of the broadcaster.
const MaxExtension = time.Second

// MaxPartExtension lets workers at half of real time take a GOP of 2 s each.
const MaxPartExtension = 2 * time.Second

// Selection is the cut line's decision about one source segment. It is committed with the source, so
// that every later owner creates the same jobs.
type Selection struct {
	// Count is the number of outputs, from the lowest, that get a job. The others are shed.
	Count int
	// Effort applies to all of those jobs.
	Effort media.Effort
	// IsProtected is set for a protected channel; see Job.IsProtected.
	IsProtected bool
	// Rank is passed on to the jobs or feeds of the segment. It is not committed.
	Rank Rank
	// Extension is the extra time that slow workers get for the jobs, 0 to MaxExtension. Viewers wait for it.
	Extension time.Duration
	// PartExtension is the same for a part, 0 to MaxPartExtension. It applies only to the first segment of a window that has parts.
	PartExtension time.Duration
	// Obstacle says why the workers cannot deliver the segment's renditions as parts.
	Obstacle StreamObstacle
}

// StreamObstacle gives a segment with parts the jobs of a whole segment. Only its source then has low latency.
type StreamObstacle uint8

// The obstacles.
const (
	NoObstacle StreamObstacle = iota
	// ObstacleOldWorkers says that most workers have a release without streams.
	ObstacleOldWorkers
	// ObstacleSlowWorkers says that the highest rendition would miss its parts. It does not apply to a window that
	// has renditions with parts: the longer delay would stall all viewers, and the lower renditions are in time.
	ObstacleSlowWorkers
	// ObstacleLowFrameRate says that a rendition omits frames down to under media.MinPartFrameRate. Its lookahead would then
	// outlast the deadline of every rendition in its stream. It applies where ObstacleSlowWorkers does.
	ObstacleLowFrameRate
)
