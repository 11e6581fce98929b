package recording

import (
	"cmp"
	"math"
	"slices"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/channel/timeline"
)

// ProposePublicStart returns the changes that replace the open recording at source, if that needs no playback token while
// the recording does. They need HistoryVersion.
func (l *Log) ProposePublicStart(c *timeline.Channel, source *timeline.Record, settings *channel.Channel, createID func() ID) []Change {
	open, endRevision := l.FindRecording(0), settings.SignedMedia.GetEndRevision()
	if open == nil || settings.IsSigned() || cmp.Or(open.FirstRevision, int64(open.Window)) >= endRevision || c.PredictFirstRevision(source) < endRevision {
		return nil
	}
	return []Change{{Kind: changeStop, Sequence: source.Sequence}, {Kind: changeStartWithHistory, Recording: createID(), Sequence: source.Sequence}}
}

// FindFirstRevision returns the lowest Revision of the last of consecutive segments and of its preroll, or 0 if that precedes them.
func FindFirstRevision(segments []Segment) int64 {
	revision := int64(math.MaxInt64)
	for index, s := range slices.Backward(segments) {
		if revision = min(revision, s.Revision); !s.IsDependent || !s.NeedsPreroll && index < len(segments)-1 {
			return revision
		}
	}
	return 0
}
