package checker

import (
	"fmt"
	"sync"
	"time"

	"github.com/pocket-arena/sparecast/internal/tools/history"
)

// maxViolationsPerKind limits the evidence that is kept. All violations are counted.
const maxViolationsPerKind = 20

// kind is a rule and the promise that it belongs to.
type kind struct{ promise, name string }

var (
	sourceLate     = kind{"saved", "source_late"}
	sourceLost     = kind{"saved", "source_lost"}
	sourceUnread   = kind{"saved", "source_unread"}
	sourceOrder    = kind{"saved", "source_order"}
	sourceUnknown  = kind{"saved", "source_unknown"}
	sourceBytes    = kind{"saved", "source_bytes"}
	retryMismatch  = kind{"saved", "retry_mismatch"}
	playlistSyntax = kind{"append-only", "playlist_syntax"}
	playlistStale  = kind{"append-only", "playlist_stale"}
	playlistAbsent = kind{"append-only", "playlist_absent"}
	endedAppended  = kind{"append-only", "ended_appended"}
	targetDuration = kind{"append-only", "target_duration"}
	windowShort    = kind{"append-only", "window_short"}
	entryChanged   = kind{"append-only", "entry_changed"}
	partChanged    = kind{"append-only", "part_changed"}
	partSpliced    = kind{"append-only", "part_spliced"}
	partsDiffer    = kind{"append-only", "parts_differ"}
	entryMismatch  = kind{"append-only", "entry_mismatch"}
	uriReused      = kind{"append-only", "uri_reused"}
	objectMissing  = kind{"append-only", "object_missing"}
	objectUnread   = kind{"append-only", "object_unread"}
	objectChanged  = kind{"append-only", "object_changed"}
	objectWrong    = kind{"append-only", "object_wrong"}
	entryLate      = kind{"gaps", "entry_late"}
	appendLate     = kind{"gaps", "append_late"}
	partLate       = kind{"gaps", "part_late"}
	gapFallback    = kind{"gaps", "gap_fallback"}
	gapReason      = kind{"gaps", "gap_reason"}
	resultLate     = kind{"gaps", "result_late"}
	resultLost     = kind{"gaps", "result_lost"}
	resultDelayed  = kind{"gaps", "result_delayed"}
	shedSegment    = kind{"shed-order", "shed_segment"}
	shedChannels   = kind{"shed-order", "shed_channels"}
)

// location names the entry that a violation is about.
type location struct {
	channel, rendition string
	sequence           int64
}

type violationLog struct {
	mutex      sync.Mutex
	violations []history.Violation
	kindCounts map[string]int64
}

func (l *violationLog) add(k kind, where location, at time.Duration, format string, arguments ...any) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.kindCounts == nil {
		l.kindCounts = map[string]int64{}
	}
	if l.kindCounts[k.name]++; l.kindCounts[k.name] > maxViolationsPerKind {
		return
	}
	for index, argument := range arguments {
		if duration, isDuration := argument.(time.Duration); isDuration {
			arguments[index] = fmt.Sprintf("%.3fs", duration.Seconds())
		}
	}
	l.violations = append(l.violations, history.Violation{
		Promise: k.promise, Kind: k.name, Channel: where.channel, Rendition: where.rendition, Sequence: where.sequence,
		TimeSeconds: at.Seconds(), Evidence: fmt.Sprintf(format, arguments...),
	})
}

func (l *violationLog) count() (total int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, count := range l.kindCounts {
		total += count
	}
	return total
}
