// Package outcomes remembers what became of each channel's recent segments, so that an operator can explain a
// viewer's complaint after the playlist's window has moved on.
//
// Each server keeps what it committed itself, in memory, also after it has lost the shard. A reader merges the
// servers' parts. Consecutive equal outcomes form one run, so the size of a healthy channel is constant.
// 30,000 channels take 9 to 194 MB (go test -bench .).
package outcomes

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"
	"unique"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/media"
)

const (
	// Retention is how long a run is kept after its last entry.
	Retention = 15 * time.Minute
	// MaxSourceInterval is the longest time between the segments of a publisher that keeps up.
	MaxSourceInterval = 2 * media.TargetDuration
	// maxEntryInterval also covers the wait for a result.
	maxEntryInterval = 2 * MaxSourceInterval
	// maxClosedRunCount bounds one channel to 8 KiB. It holds Retention if one rendition changes with every segment.
	maxClosedRunCount = 256
)

// Entry is the outcome of one segment in one playlist.
type Entry struct {
	Sequence  int64
	Rendition int // A ladder index or timeline.SourceIndex, as is Fallback.
	Gap       timeline.GapReason
	Fallback  int // Only for a gap.
	// Ladder has the names of the window's renditions, separated by commas. Release 0.3, which has only the configured ladder, omits it.
	Ladder string `json:",omitempty"`
}

// Run is Count consecutive entries of one playlist that equal Entry apart from their sequence numbers.
type Run struct {
	Entry
	Count int
	// FirstAge and LastAge are the times since the commits of the first and the last entry, because servers' clocks may differ.
	FirstAge, LastAge time.Duration
}

// ListNames returns the names of the renditions by ladder index, or nil.
func (e *Entry) ListNames() []string {
	return strings.FieldsFunc(e.Ladder, func(r rune) bool { return r == ',' })
}

// run is a Run in 32 bytes.
type run struct {
	ladder                  unique.Handle[string]
	firstSequence           int64
	count                   uint32
	firstSecond, lastSecond uint32
	rendition, fallback     int8
	gap                     timeline.GapReason
}

type channelLog struct {
	open       [media.MaxRenditionCount + 1]run // By ladder index + 1.
	closed     []run                            // Oldest first.
	lastSecond uint32
}

// Log holds the runs of all channels. It is safe for concurrent use, and its zero value is empty.
// Instants are offsets on a monotonic clock.
type Log struct {
	mutex    sync.Mutex
	channels map[channel.ID]*channelLog
}

func toSecond(instant time.Duration) uint32 { return uint32(instant / time.Second) }

func computeAge(second uint32, now time.Duration) time.Duration {
	return now - time.Duration(second)*time.Second
}

// AddRecord adds the entry that a committed record lists, if any.
func (l *Log) AddRecord(record *timeline.Record, now time.Duration) {
	switch record.Kind {
	case timeline.KindSource:
		l.addEntry(record.Channel, Entry{Sequence: record.Sequence, Rendition: timeline.SourceIndex, Ladder: joinNames(record.GetLadder())}, now)
	case timeline.KindEntry:
		l.addEntry(record.Channel, Entry{record.Sequence, record.Rendition, record.GetGapReason(), record.GetFallback(), joinNames(record.GetLadder())}, now)
	}
}

func joinNames(ladder media.Ladder) string {
	names := make([]string, 0, media.MaxRenditionCount)
	for _, rendition := range ladder {
		names = append(names, rendition.Name)
	}
	return strings.Join(names, ",")
}

func (l *Log) addEntry(id channel.ID, entry Entry, now time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	c := l.channels[id]
	if c == nil {
		if c = new(channelLog); l.channels == nil {
			l.channels = map[channel.ID]*channelLog{}
		}
		l.channels[id] = c
	}
	c.lastSecond = toSecond(now)
	maxInterval := maxEntryInterval
	if entry.Rendition == timeline.SourceIndex {
		maxInterval = MaxSourceInterval
	}
	current := &c.open[entry.Rendition+1]
	if current.count > 0 {
		if current.ladder.Value() == entry.Ladder && current.gap == entry.Gap && int(current.fallback) == entry.Fallback && current.firstSequence+int64(current.count) == entry.Sequence &&
			c.lastSecond-current.lastSecond <= toSecond(maxInterval) {
			current.count, current.lastSecond = current.count+1, c.lastSecond
			return
		}
		c.closed = append(slices.Delete(c.closed, 0, max(0, len(c.closed)+1-maxClosedRunCount)), *current)
	}
	*current = run{unique.Make(entry.Ladder), entry.Sequence, 1, c.lastSecond, c.lastSecond, int8(entry.Rendition), int8(entry.Fallback), entry.Gap}
}

// ListRuns returns the runs of a channel that ended within Retention, in no order.
func (l *Log) ListRuns(id channel.ID, now time.Duration) (runs []Run) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	c := l.channels[id]
	if c == nil {
		return nil
	}
	for _, r := range slices.Concat(c.closed, c.open[:]) {
		if lastAge := computeAge(r.lastSecond, now); r.count > 0 && lastAge <= Retention {
			runs = append(runs, Run{Entry{r.firstSequence, int(r.rendition), r.gap, int(r.fallback), r.ladder.Value()}, int(r.count), computeAge(r.firstSecond, now), lastAge})
		}
	}
	return runs
}

// DeleteExpired frees the channels that have had no entry for Retention.
func (l *Log) DeleteExpired(now time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	maps.DeleteFunc(l.channels, func(_ channel.ID, c *channelLog) bool { return computeAge(c.lastSecond, now) > Retention })
}

// Sort orders the runs of several servers by their first sequence number, then from the source through the ladder.
func Sort(runs []Run) {
	slices.SortFunc(runs, func(a, b Run) int { return cmp.Or(cmp.Compare(a.Sequence, b.Sequence), a.Rendition-b.Rendition) })
}
