package recording

import (
	"cmp"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/channel/timeline"
)

// ProposePublicStart returns the changes that replace the open recording at source, if that needs no playback token while
// the recording does. They need HistoryVersion.
func (l *Log) ProposePublicStart(source *timeline.Record, settings *channel.Channel, createID func() ID) []Change {
	open, endRevision := l.FindRecording(0), settings.SignedMedia.GetEndRevision()
	if open == nil || settings.IsSigned() || cmp.Or(open.FirstRevision, int64(open.Window)) >= endRevision || source.GetSourceRevision() < endRevision {
		return nil
	}
	return []Change{{Kind: changeStop, Sequence: source.Sequence}, {Kind: changeStartWithHistory, Recording: createID(), Sequence: source.Sequence}}
}
