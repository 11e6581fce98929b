package etcd

// The proof in decision.go trusts a log's record that a member has no vote. A recovery may have to return that vote,
// and can then commit without a former voter. So each former voter first records that its log's demotions may be revoked.
// See journal/bugs/old-disk-defeats-proof.md.

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
)

// demotionState says whether a member's disk proves that the learners of its log have no vote.
// It is empty in the report of a release before format version 5, which records nothing.
type demotionState string

const (
	demotionsFinal     demotionState = "final"
	demotionsRevocable demotionState = "revocable"
)

// getMarkerPath names an empty file, so that a full disk can usually create it.
func (d *disk) getMarkerPath() string { return filepath.Join(d.root, "revocable-demotions") }

func (d *disk) readDemotions() demotionState {
	if _, err := os.Stat(d.getMarkerPath()); errors.Is(err, fs.ErrNotExist) {
		return demotionsFinal
	}
	return demotionsRevocable
}

func (d *disk) markDemotionsRevocable() error {
	if err := os.MkdirAll(d.root, 0o700); err != nil {
		return err
	}
	if err := os.WriteFile(d.getMarkerPath(), nil, 0o600); err != nil {
		return err
	}
	return syncPaths(d.getMarkerPath(), d.root, filepath.Dir(d.root))
}

// markDemotionsFinal requires a verified log that has caught up with a leader.
func (d *disk) markDemotionsFinal() {
	_ = os.Remove(d.getMarkerPath()) // A marker that remains only makes a later proof stricter.
}

func (rs reports) hasRevocableDemotions() bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(rs)), func(r *report) bool { return r.Demotions == demotionsRevocable })
}

// returnsVote reports whether a recovery from source, among the members of rs, would give a vote to one that runs and had none.
func (rs reports) returnsVote(source *report, names []string) bool {
	roles, _ := rs.planRoles(source, names) // Without roles there is no recovery.
	for name, isVoter := range roles {
		if id := source.Settled.findID(name); isVoter && rs[name] != nil && id != 0 && !source.Settled[id] {
			return true
		}
	}
	return false
}

// checkDemotionsRevocable fails until every former voter in rs, other than source, has recorded that a vote may be returned.
func (rs reports) checkDemotionsRevocable(source *report) error {
	isWaiting, unrecorded := true, []string{}
	for _, name := range slices.Sorted(maps.Keys(rs)) {
		r := rs[name]
		if isWaiting = isWaiting && r.IsWaiting; r != source && r.Demotions == demotionsFinal && source.Settled[source.Settled.findID(name)] {
			unrecorded = append(unrecorded, name)
		}
	}
	switch {
	case len(unrecorded) == 0:
		return nil
	case isWaiting:
		return fmt.Errorf("%w: members %q cannot record a recovery without them; repair their disks or links", errNoProof, unrecorded)
	}
	return fmt.Errorf("members %q have yet to record the recovery", unrecorded)
}

// recordRevocableDemotions marks this member's disk if the members that it reaches would return a vote.
func (s *supervisor) recordRevocableDemotions(latest reports) error {
	self, names := *s.published.Load(), s.options.listMemberNames()
	if source, _ := latest.selectRecoverySource(names); self.Demotions == demotionsRevocable || source == nil || !latest.returnsVote(source, names) {
		return nil
	}
	if err := s.disk.markDemotionsRevocable(); err != nil {
		return err
	}
	self.Demotions = demotionsRevocable
	s.publishReport(self)
	return nil
}
