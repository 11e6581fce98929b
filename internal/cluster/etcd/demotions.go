package etcd

// The proof in decision.go trusts a log's record that a member has no vote. A recovery may have to return that vote,
// and can then commit without a former voter. So each former voter first records whose demotion may be revoked.
// See journal/bugs/old-disk-defeats-proof.md.

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/pocket-arena/sparecast/internal/cluster"
)

// markerPrefix and a member's server ID name an empty file, so that a full disk can usually create it.
const markerPrefix = "revocable-demotion-"

func formatMarker(name string) string { return markerPrefix + cluster.ComputeServerID(name).String() }

// listMarkers returns no nil slice. A directory that cannot be listed holds no readable log either.
func (d *disk) listMarkers() []string {
	entries, _ := os.ReadDir(d.root)
	markers := []string{}
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), markerPrefix) {
			markers = append(markers, entry.Name())
		}
	}
	return markers
}

func (d *disk) createMarker(marker string) error {
	if err := os.MkdirAll(d.root, 0o700); err != nil {
		return err
	}
	path := filepath.Join(d.root, marker)
	if err := os.WriteFile(path, nil, 0o600); err != nil {
		return err
	}
	return syncPaths(path, d.root, filepath.Dir(d.root))
}

// removeMarkers requires a verified log that has caught up with a leader.
func (d *disk) removeMarkers() {
	for _, marker := range d.listMarkers() {
		_ = os.Remove(filepath.Join(d.root, marker)) // One that remains only makes a later proof stricter.
	}
}

// mayHaveRegainedVote reports whether a reachable member has recorded that about the member name.
func (rs reports) mayHaveRegainedVote(name string) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(rs)), func(r *report) bool { return slices.Contains(r.Markers, formatMarker(name)) })
}

// listReturnedVotes returns the members of rs that had no vote, and would get one in a recovery from source.
func (rs reports) listReturnedVotes(source *report, names []string) (returned []string) {
	roles, _ := rs.planRoles(source, names) // Without roles there is no recovery.
	for name, isVoter := range roles {
		if id := source.Settled.findID(name); isVoter && rs[name] != nil && id != 0 && !source.Settled[id] {
			returned = append(returned, name)
		}
	}
	return returned
}

// checkMarkers fails until every former voter in rs, other than source, has recorded the returned votes.
func (rs reports) checkMarkers(source *report, returned []string) error {
	isWaiting, unrecorded := true, []string{}
	for _, name := range slices.Sorted(maps.Keys(rs)) {
		r := rs[name]
		lacksMarker := r.Markers != nil && slices.ContainsFunc(returned, func(other string) bool { return !slices.Contains(r.Markers, formatMarker(other)) })
		if isWaiting = isWaiting && r.IsWaiting; r != source && lacksMarker && source.Settled[source.Settled.findID(name)] {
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

// recordReturnedVotes marks this member's disk with the votes that the members in latest would return.
func (s *supervisor) recordReturnedVotes(latest reports) error {
	names := s.options.listMemberNames()
	source, _ := latest.selectRecoverySource(names)
	if source == nil {
		return nil
	}
	for _, name := range latest.listReturnedVotes(source, names) {
		if self, marker := *s.published.Load(), formatMarker(name); !slices.Contains(self.Markers, marker) {
			if err := s.disk.createMarker(marker); err != nil {
				return err
			}
			self.Markers = append(slices.Clone(self.Markers), marker)
			s.publishReport(self)
		}
	}
	return nil
}
