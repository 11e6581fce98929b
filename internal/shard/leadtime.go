package shard

import (
	"cmp"
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/channel/timeline"
)

const (
	// Three commits delay a gap: its source's, the one in progress at the deadline, and its own.
	commitsPerGap = 3
	// fastCommitTime is what the default timeline.Timing leaves for each of them.
	fastCommitTime = 40 * time.Millisecond
)

type slowCommit struct{ confirmedAt, duration time.Duration }

// slowCommits holds the commits that took over fastCommitTime, for the lifetime of a job.
type slowCommits []slowCommit

func (c *slowCommits) addCommit(sentAt, confirmedAt time.Duration) {
	if duration := confirmedAt - sentAt; duration > fastCommitTime {
		*c = append(*c, slowCommit{confirmedAt, duration})
	}
}

// computeLeadTime returns how long before its deadline a gap must be proposed. It assumes the third longest
// commit for each, because the one or two that wait for an election predict nothing about later ones.
func (c *slowCommits) computeLeadTime(now time.Duration) time.Duration {
	*c = slices.DeleteFunc(*c, func(commit slowCommit) bool { return now-commit.confirmedAt > timeline.MaxResultTimeout })
	if len(*c) < commitsPerGap {
		return 0
	}
	slices.SortFunc(*c, func(a, b slowCommit) int { return cmp.Compare(b.duration, a.duration) })
	return commitsPerGap * ((*c)[commitsPerGap-1].duration - fastCommitTime)
}

// recentCommits holds the durations of the latest commits, newest last.
type recentCommits [commitsPerGap]time.Duration

func (c *recentCommits) addCommit(duration time.Duration) {
	copy(c[:], c[1:])
	c[len(c)-1] = duration
}

// computeAppendLeadTime returns the part of leadTime that follows the source's commit. It can cost a result
// of the lowest rendition, so it ends as soon as the commits are fast again.
func (c *recentCommits) computeAppendLeadTime(leadTime time.Duration) time.Duration {
	return (commitsPerGap - 1) * max(0, min(leadTime/commitsPerGap, slices.Max(c[:])-fastCommitTime))
}

func (s *shard) closeEntriesEarly(now, deadlineLeadTime, appendLeadTime time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, state := range s.activeChannels {
		state.log.CloseEntriesEarly(now, deadlineLeadTime, appendLeadTime)
	}
}
