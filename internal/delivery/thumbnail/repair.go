package thumbnail

import (
	"context"
	"slices"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

const (
	sweepInterval = timing.Failure
	// maxRepairCount per sweepInterval takes about 2 MB/s.
	maxRepairCount = 100
	// offlineTimeout is how long the picture of a channel that is not live stays. A broadcast's first precedes its announcement.
	offlineTimeout = 3 * timing.Session
)

// Run frees the pictures of ended broadcasts, and restores the second copy of the others, which get no successor while
// thumbnails are shed. It returns when ctx ends.
func (s *Store) Run(ctx context.Context) {
	for monotonic.Sleep(ctx, sweepInterval) {
		view, _ := s.options.Membership.GetView()
		for _, misplaced := range s.sweepEntries(view) {
			if !s.repairEntry(ctx, view, misplaced) {
				break
			}
		}
	}
}

// sweepEntries deletes the expired entries, and returns some of the others whose holders have changed.
func (s *Store) sweepEntries(view *cluster.View) (misplaced []Picture) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := monotonic.Now()
	for id, held := range s.entries {
		switch _, isLive := s.options.GetLiveState(id); {
		case !isLive && now-held.receivedAt >= offlineTimeout:
			s.deleteEntry(held)
		case isLive && len(misplaced) < maxRepairCount && held.isMisplaced(view):
			misplaced = append(misplaced, held.Picture)
		}
	}
	return misplaced
}

func (e *entry) isMisplaced(view *cluster.View) bool {
	return e.holders != identifyHolders(findHolders(view, e.Channel))
}

// CountUnderReplicated returns the number of local pictures that Run has yet to copy to their holders. It is 0 while
// holders refuse them, as at their memory limit, because a thumbnail must not block a drain.
func (s *Store) CountUnderReplicated() (count int) {
	view, _ := s.options.Membership.GetView()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.failedRepair != nil && !s.failedRepair.isMisplaced(view) {
		return 0
	}
	for id, held := range s.entries {
		if _, isLive := s.options.GetLiveState(id); isLive && held.isMisplaced(view) {
			count++
		}
	}
	return count
}

// repairEntry copies a picture to its holders, and then deletes it unless this server is one.
func (s *Store) repairEntry(ctx context.Context, view *cluster.View, picture Picture) (isRepaired bool) {
	copyCount, err := s.writeCopies(ctx, view, picture)
	holders := findHolders(view, picture.Channel)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.failedRepair = nil; err != nil || copyCount == 0 {
		s.failedRepair = &entry{Picture: Picture{Channel: picture.Channel}, holders: identifyHolders(holders)}
		return false
	}
	switch held := s.entries[picture.Channel]; {
	case held.Sequence != picture.Sequence:
	case slices.ContainsFunc(holders, func(holder cluster.Server) bool { return holder.ID == view.Self }):
		held.holders = identifyHolders(holders)
		s.entries[picture.Channel] = held
	default:
		s.deleteEntry(held)
	}
	return true
}

// deleteEntry needs the mutex.
func (s *Store) deleteEntry(held entry) {
	delete(s.entries, held.Channel)
	s.addBytes(-len(held.File))
}
