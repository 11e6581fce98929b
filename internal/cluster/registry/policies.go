package registry

import (
	"slices"

	"github.com/pocket-arena/sparecast/internal/channel"
)

const (
	// ownRevision stands for the revision of the record's key, because a commit cannot contain its own revision.
	ownRevision = -1
	// maxSignedPeriodCount bounds a policyHistory. Beyond it, the two oldest periods merge.
	maxSignedPeriodCount = 256
)

// policyHistory records when a channel was signed. It has its own key, which servers of release 0.4 leave alone, and
// which changes only in a commit that also writes the channel's record.
type policyHistory struct {
	ID channel.ID `json:"id"`
	channel.SignedMedia
	// SignedRevision is the revision at which the channel became signed. It is 0 if that is unknown, or the channel is public.
	SignedRevision int64 `json:"signed_revision,omitempty"`
}

func (h *policyHistory) setRevision(revision int64) {
	fields := []*int64{&h.SignedRevision, &h.OpenedRevision}
	for index := range h.Periods {
		fields = append(fields, &h.Periods[index].Start, &h.Periods[index].End)
	}
	for _, field := range fields {
		if *field == ownRevision {
			*field = revision
		}
	}
}

// attachPolicyHistory completes a record before the mirror publishes it.
func (m *mirror) attachPolicyHistory(record *channelRecord) {
	if history := m.policies.get(record.Name); history != nil && history.ID == record.ID && record.exists() {
		record.policies = *history
	}
}

// recordPolicyChange updates the history of record, which replaces previous and which the caller stores.
func (d *draft) recordPolicyChange(previous, record *channelRecord) {
	if !previous.exists() || previous.IsSigned() == record.IsSigned() {
		return
	}
	history := &record.policies
	if record.IsSigned() {
		history.SignedRevision = ownRevision
	} else {
		periods := append(slices.Clone(history.Periods), channel.SignedPeriod{Start: history.SignedRevision, End: ownRevision})
		if len(periods) > maxSignedPeriodCount {
			periods[1].Start, periods = min(periods[0].Start, periods[1].Start), periods[1:]
		}
		history.Periods, history.SignedRevision = periods, 0
	}
	d.putPolicyHistory(record)
}

// openSavedMedia makes all media of a drafted public channel public.
func (d *draft) openSavedMedia(record *channelRecord) {
	record.policies = policyHistory{SignedMedia: channel.SignedMedia{OpenedRevision: ownRevision}}
	d.putPolicyHistory(record)
	d.channels.putDrafted(d, record.Name, *record)
}

func (d *draft) putPolicyHistory(record *channelRecord) {
	record.policies.ID = record.ID
	d.policies.putDrafted(d, record.Name, record.policies)
}
