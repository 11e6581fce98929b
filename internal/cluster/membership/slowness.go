package membership

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/cluster/health"
	"github.com/pocket-arena/sparecast/internal/platform/notify"
)

// SetHealth takes the latest result of the probes, and publishes this server's complaints if they have changed.
func (t *Tracker) SetHealth(report health.Report) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	isChanged := !report.Equals(t.health)
	// The first report after a pause of this process says nothing about the time since.
	report.HearsMembers = report.HearsMembers && time.Since(t.reportedAt) < maxReportAge
	t.health, t.reportedAt = report, time.Now()
	var complaints []complaint
	for _, id := range report.Accusations[t.view.Self] {
		complaints = append(complaints, complaint{subject: id})
	}
	// Only a neighbor of all servers can tell from one accuser that the cause is not a busy cluster.
	if report.IsSelfAtFault || report.IsAccusationConfirmed && len(t.records) <= 1+cluster.MaxNeighborCount {
		complaints = append(complaints, complaint{subject: t.view.Self})
	}
	if !slices.Equal(complaints, t.self.complaints) {
		t.self.complaints, isChanged = complaints, true
		notify.Send(t.wake)
	}
	if t.hasQuorum && t.hasQuorumExpiredLocked() {
		t.hasQuorum, isChanged = false, true
	}
	if isChanged {
		t.updateViewLocked()
	}
}

// refineOwnReasonLocked adds to the cluster's verdict what only this server knows. The limit does not apply to a
// server without a quorum or with late heartbeats, which loses its work in any case.
func (t *Tracker) refineOwnReasonLocked(stored record, verdict cluster.Reason) cluster.Reason {
	switch report := t.health; {
	case !t.hasQuorum && (report.IsIsolated || report.IsAccusationConfirmed || report.IsAccused || report.IsEgressBlocked):
		return cluster.ReasonIsolated
	case (verdict != "" || stored.isSilent) && (report.HasSilentLink || report.IsEgressBlocked):
		return cluster.ReasonIsolated
	case stored.isSilent:
		return cluster.ReasonSilent
	case !t.hasQuorum && report.IsSelfAtFault:
		return cluster.ReasonLateProbes
	}
	return verdict
}

// finding is evidence against a server.
type finding struct {
	revision       int64 // From which the evidence was sufficient.
	subject        cluster.ServerID
	isSelfReported bool
}

func compareFindings(a, b finding) int {
	return cmp.Or(cmp.Compare(a.revision, b.revision), cmp.Compare(a.subject, b.subject))
}

// listFindingsLocked returns the servers that have enough accusers or accuse themselves, oldest first.
// Only live servers count as accusers, so at least two other servers remain to hold each object.
func (t *Tracker) listFindingsLocked() (accused []finding) {
	accusationRevisions := map[cluster.ServerID][]int64{}
	for _, stored := range t.records {
		if !stored.isLive() {
			continue
		}
		// A probe needs no commit, so it is the first to bring an accusation. That ranks last until it is committed.
		complaints, writer := slices.Clip(stored.complaints), stored.server.ID
		for _, id := range t.health.Accusations[writer] {
			if c := (complaint{subject: id, revision: math.MaxInt64}); stored.findComplaint(c) == 0 {
				complaints = append(complaints, c)
			}
		}
		if c := (complaint{subject: writer, revision: math.MaxInt64}); writer == t.view.Self && slices.Contains(t.self.complaints, complaint{subject: writer}) {
			complaints = append(complaints, c)
		}
		for _, c := range complaints {
			switch {
			case stored.version >= heartbeatKeyVersion && c.revision < t.getStartRevisionLocked(c.subject): // Of an earlier process.
			case c.subject == writer:
				accused = append(accused, finding{c.revision, writer, true})
			default:
				accusationRevisions[c.subject] = append(accusationRevisions[c.subject], c.revision)
			}
		}
	}
	for id, revisions := range accusationRevisions {
		if slices.Sort(revisions); len(revisions) >= health.MinAccuserCount {
			accused = append(accused, finding{revision: revisions[health.MinAccuserCount-1], subject: id})
		}
	}
	slices.SortFunc(accused, compareFindings)
	return accused
}

func (t *Tracker) getStartRevisionLocked(id cluster.ServerID) int64 {
	return t.records[keyPrefix+id.String()].server.StartRevision
}

// selectSlowServersLocked applies the findings in the order of their commits, as far as the limit allows. So all
// servers select the same ones, and a later finding replaces no earlier one.
func (t *Tracker) selectSlowServersLocked() (reasons map[cluster.ServerID]cluster.Reason, isCommitted map[cluster.ServerID]bool) {
	accused := t.listFindingsLocked()
	if len(accused) == 0 {
		return nil, nil
	}
	selection, isCommitted := newSlowSelection(t.records, accused), map[cluster.ServerID]bool{}
	for _, f := range accused {
		selection.tryAdd(f.subject)
		isCommitted[f.subject] = isCommitted[f.subject] || f.revision != math.MaxInt64
	}
	return selection.reasons, isCommitted
}
