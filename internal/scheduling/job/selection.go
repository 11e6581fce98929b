package job

import (
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
)

// MaxExtension keeps the watch page within 12 s of the broadcaster.
const MaxExtension = time.Second

// Selection is the cut line's decision about one source segment. It is committed with the source, so
// that every later owner creates the same jobs.
type Selection struct {
	// Count is the number of outputs, from the lowest, that get a job. The others are shed.
	Count int
	// Effort applies to all of those jobs.
	Effort media.Effort
	// IsProtected is set for a protected channel; see Job.IsProtected.
	IsProtected bool
	// Extension is the extra time that slow workers get for the jobs, 0 to MaxExtension. Viewers wait for it.
	Extension time.Duration
	// NeedsWholeSegments gives a segment with parts ordinary jobs, because the workers cannot run a Stream.
	NeedsWholeSegments bool
}
