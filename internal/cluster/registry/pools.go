package registry

import (
	"context"
	"fmt"
	"slices"
	"strings"
)

// DefaultPool is the pool of the initial join token.
const DefaultPool = "default"

// Pool is a group of workers. It is created with its first join token.
type Pool struct {
	Name     string `json:"name"`
	Disabled bool   `json:"disabled"`
}

// IsPoolEnabled reports, from memory, whether the pool exists and may have workers.
func (r *Registry) IsPoolEnabled(name string) bool {
	pool := r.mirror.pools.get(name)
	return pool != nil && !pool.Disabled
}

// GetAccessChange returns a channel that is closed at the next change of a pool or token; expiry is
// not a change. Call it before checking the attached workers.
func (r *Registry) GetAccessChange() <-chan struct{} {
	r.mirror.mutex.RLock()
	defer r.mirror.mutex.RUnlock()
	return r.mirror.accessChanged
}

// SetPoolDisabled disables or enables an existing pool.
func (r *Registry) SetPoolDisabled(ctx context.Context, name string, isDisabled bool) (Pool, error) {
	if err := validateName("pool", name); err != nil {
		return Pool{}, err
	}
	return commitWrite(ctx, r, 1, func(d *draft) (Pool, error) {
		if d.pools.getDrafted(d, name) == nil {
			return Pool{}, fmt.Errorf("pool %.80q %w; a pool is created with its first join token", name, ErrNotFound)
		}
		if d.poolFences.hasLaterFence(d, name) {
			return Pool{}, errSuperseded
		}
		pool := Pool{Name: name, Disabled: isDisabled}
		d.pools.putDrafted(d, name, pool)
		return pool, nil
	})
}

// ListPools returns the current pools, sorted by name.
func (r *Registry) ListPools(ctx context.Context) ([]Pool, error) {
	return readCurrent(ctx, r, func() ([]Pool, error) { return r.GetPools(), nil })
}

// GetPools is ListPools from memory. It works without a quorum.
func (r *Registry) GetPools() []Pool {
	pools := []Pool{}
	for pool := range r.mirror.pools.iterate() {
		pools = append(pools, *pool)
	}
	slices.SortFunc(pools, func(a, b Pool) int { return strings.Compare(a.Name, b.Name) })
	return pools
}
