package timeline

import (
	"cmp"
	"time"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/media"
)

// Description is the operator's view of a channel's window.
type Description struct {
	Live      bool                 `json:"live"`
	Broadcast string               `json:"broadcast,omitempty"`
	Segments  []SegmentDescription `json:"segments"` // Oldest first.
	// NextSequence follows the newest segment, also once that has left the window.
	NextSequence int64 `json:"next_sequence,omitempty"`
	// EndTicks is the 33-bit DTS at which the newest segment ends. It is valid if there are Segments.
	EndTicks int64 `json:"end_ticks"`
	// PTSDelay is the least Source.PTSDelay of Broadcast, since dropped frames only raise one. It is 0 if none is known.
	PTSDelay int64 `json:"pts_delay,omitempty"`
	// Format is that of the newest segment.
	Format media.Format `json:"format"`
	// EarlierFormats holds, by index, the formats of the segments of Broadcast that differ from Format.
	EarlierFormats map[int64]media.Format `json:"earlier_formats,omitempty"`
	// StartTicks holds, by index, the first DTS of the segments of Broadcast.
	StartTicks map[int64]int64 `json:"start_ticks,omitempty"`
	// NewestEpoch is the result of GetNewestEpoch. Servers of release 0.3 know the JSON name.
	NewestEpoch int64 `json:"first_revision,omitempty"`
	// StandbyCount is the number of streams that have a first segment and wait for their turn.
	StandbyCount int `json:"standby_count,omitempty"`
	// Ladder is that of the window.
	Ladder *media.NamedLadder `json:"ladder,omitempty"`
	// CanNameParts is the result of that method.
	CanNameParts bool `json:"can_name_parts,omitempty"`
	// NeedsParts is set if a new broadcast has low latency, whatever the channel's mode.
	NeedsParts bool `json:"needs_parts,omitempty"`
	// Silence is the result of GetSilence, which the owner adds.
	Silence time.Duration `json:"silence,omitempty"`
	// Health is the result of MeasureHealth, which the owner adds.
	Health *channel.Health `json:"health,omitempty"`
}

// SegmentDescription is one source segment with its renditions.
type SegmentDescription struct {
	Sequence        int64              `json:"sequence"`
	DurationSeconds float64            `json:"duration_seconds"`
	Size            int                `json:"size"`
	Discontinuity   bool               `json:"discontinuity,omitempty"`
	Renditions      []EntryDescription `json:"renditions"` // Lowest first.
}

// EntryDescription is the outcome of one rendition of one segment.
type EntryDescription struct {
	Name     string `json:"name"`
	State    string `json:"state"`              // pending, published, gap or not_applicable.
	Reason   string `json:"reason,omitempty"`   // For a gap: deadline, shed or input.
	Fallback string `json:"fallback,omitempty"` // The rendition that stands in.
	Pool     string `json:"pool,omitempty"`
	Worker   string `json:"worker,omitempty"`
}

// GetSilence returns the time since a live channel's last source was saved, or since commits resumed.
func (c *Channel) GetSilence(now time.Duration) time.Duration { return max(0, now-c.activeAt) }

// Describe returns the committed state of the window.
func (c *Channel) Describe() Description {
	description := Description{Live: !c.isEnded, Broadcast: c.broadcast.name, Segments: make([]SegmentDescription, len(c.segments))}
	description.EndTicks, description.Format = getEndTicks(new(c.GetNewestInfo())), c.GetNewestInfo().Format
	description.EarlierFormats, description.NewestEpoch = map[int64]media.Format{}, c.GetNewestEpoch()
	description.CanNameParts, description.NeedsParts, description.Ladder = c.CanNameParts(), c.needsParts(), new(*c.GetNamedLadder())
	for _, standby := range c.sessions.standbys {
		if standby.claim.exists && standby.activity != ActivityClosed && description.Live {
			description.StandbyCount++
		}
	}
	description.StartTicks, description.NextSequence = map[int64]int64{}, c.firstSequence+int64(len(c.segments))
	for index, s := range c.segments {
		if s.Broadcast == description.Broadcast {
			description.StartTicks[s.Index] = s.Info.StartTicks
			if s.PTSDelay > 0 {
				description.PTSDelay = min(s.PTSDelay, cmp.Or(description.PTSDelay, s.PTSDelay))
			}
		}
		if s.Broadcast == description.Broadcast && s.Info.Format != description.Format {
			description.EarlierFormats[s.Index] = s.Info.Format
		}
		entries := make([]EntryDescription, len(s.entries))
		for rendition, e := range s.entries {
			d := EntryDescription{Name: c.GetLadder().GetName(rendition), State: "pending"}
			switch {
			case rendition >= s.outputCount:
				d.State, d.Fallback = "not_applicable", media.SourceName
			case e.state == committed && e.gap == NoGap:
				d.State, d.Pool, d.Worker = "published", e.pool, e.worker
			case e.state == committed:
				d.State, d.Reason, d.Fallback = "gap", e.gap.String(), c.GetLadder().GetName(e.fallback)
			}
			entries[rendition] = d
		}
		description.Segments[index] = SegmentDescription{
			Sequence: s.sequence, DurationSeconds: s.Info.Duration.Seconds(), Size: s.Object.Size,
			Discontinuity: s.Discontinuity, Renditions: entries,
		}
	}
	return description
}
