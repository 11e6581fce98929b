package shard

import "github.com/pocket-arena/sparecast/internal/channel"

// partition maps channels to shards by linear hashing. The shards split in the order of their indexes,
// in rounds that double their number. A shard that has split n times, or whose parent had, holds the channels whose
// ID modulo initialCount << n is its index.
type partition struct {
	initialCount int // Options.ShardCount.
	count        int // The shards from 0 to count - 1 exist.
}

// getRoundStart returns the number of shards at the beginning of the present round of splits.
func (p partition) getRoundStart() int {
	start := p.initialCount
	for 2*start <= p.count {
		start *= 2
	}
	return start
}

// getPeriod returns the least n for which an ID modulo n determines its shard.
func (p partition) getPeriod() int {
	if start := p.getRoundStart(); start != p.count {
		return 2 * start
	}
	return p.count
}

func (p partition) findShard(id channel.ID) int {
	period := p.getPeriod()
	if index := id.GetShard(period); index < p.count {
		return index
	}
	return id.GetShard(period / 2)
}

// expandShards takes one value per shard, and returns one for each result of channel.ID.GetShard with the returned length.
func expandShards[Value any](initialCount int, values []Value) []Value {
	p := partition{initialCount, len(values)}
	expanded := make([]Value, p.getPeriod())
	for residue := range expanded {
		expanded[residue] = values[p.findShard(channel.ID(residue))]
	}
	return expanded
}

// getPartition may lag, like the directory. Only a loaded shard knows for certain which channels it holds.
func (m *Manager) getPartition() partition {
	return partition{m.options.ShardCount, len(*m.directory.owners.Load())}
}

// CountShards returns the number that goes with the indexes of ListShardsByServer. During a round of splits, that
// is the number at its end, so channel.ID.GetShard always applies.
func (m *Manager) CountShards() int { return m.getPartition().getPeriod() }

// holdsChannel reports whether the channel belongs to s, rather than to a shard that has split from it.
func (m *Manager) holdsChannel(s *shard, id channel.ID) bool {
	return id.GetShard(m.options.ShardCount<<s.splitCount) == s.index
}
