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

// Run frees the pictures of ended broadcasts, and restores the second copy of those that get no successor, as while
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
		if now-held.receivedAt < refreshInterval {
			continue
		}
		switch _, isLive := s.options.GetLiveState(id); {
		case !isLive && now-held.receivedAt >= offlineTimeout:
			s.deleteEntry(held)
		case isLive && len(misplaced) < maxRepairCount && held.holders != identifyHolders(findHolders(view, id)):
			misplaced = append(misplaced, held.Picture)
		}
	}
	return misplaced
}

// repairEntry copies a picture to its holders, and then deletes it unless this server is one.
func (s *Store) repairEntry(ctx context.Context, view *cluster.View, picture Picture) (isRepaired bool) {
	if copyCount, err := s.writeCopies(ctx, view, picture); err != nil || copyCount == 0 {
		return false
	}
	holders := findHolders(view, picture.Channel)
	s.mutex.Lock()
	defer s.mutex.Unlock()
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
