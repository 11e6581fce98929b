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

type poolRecord struct {
	Pool
	versionStamp
}

// VersionedPool is a pool at one version.
type VersionedPool struct {
	Pool
	Version Version
}

func newUnknownPoolError(name string) error {
	return fmt.Errorf("pool %.80q %w; a pool is created with its first join token", name, ErrNotFound)
}

// IsPoolEnabled reports, from memory, whether the pool exists and may have workers.
func (r *Registry) IsPoolEnabled(name string) bool {
	pool := r.mirror.pools.get(name)
	return pool != nil && !pool.Disabled
}

// GetAccessChange returns a channel that is closed at the next change of a pool or of an admin or join token; expiry is
// not a change. Call it before checking the attached workers.
func (r *Registry) GetAccessChange() <-chan struct{} {
	r.mirror.mutex.RLock()
	defer r.mirror.mutex.RUnlock()
	return r.mirror.accessChanged
}

// SetPoolDisabled disables or enables an existing pool. Enabling a disabled one needs a precondition.
func (r *Registry) SetPoolDisabled(ctx context.Context, name string, isDisabled bool, precondition Precondition) (VersionedPool, error) {
	if err := validateName("pool", name); err != nil {
		return VersionedPool{}, err
	}
	return commitWrite(ctx, r, 1, func(d *draft) (VersionedPool, error) {
		previous, guardedAction := d.pools.getDrafted(d, name), ""
		switch {
		case previous == nil:
			return VersionedPool{}, newUnknownPoolError(name)
		case previous.Disabled == isDisabled && precondition.isRetryOf(previous.versionStamp):
			return VersionedPool{previous.Pool, previous.Version}, nil
		case previous.Disabled && !isDisabled:
			guardedAction = "enable"
		}
		if err := precondition.check(fmt.Sprintf("pool %q", name), previous.Version, true, guardedAction); err != nil {
			return VersionedPool{}, err
		}
		return d.putPool(Pool{Name: name, Disabled: isDisabled}, precondition.RequestID), nil
	})
}

func (d *draft) putPool(pool Pool, requestID string) VersionedPool {
	var stamp versionStamp
	if previous := d.pools.getDrafted(d, pool.Name); previous != nil {
		stamp = previous.versionStamp
	}
	stamp = d.createStamp(stamp, requestID)
	d.pools.putDrafted(d, pool.Name, poolRecord{pool, stamp})
	return VersionedPool{pool, stamp.Version}
}

// ReadPool returns the current settings of a pool.
func (r *Registry) ReadPool(ctx context.Context, name string) (VersionedPool, error) {
	return readCurrent(ctx, r, func() (VersionedPool, error) {
		record := r.mirror.pools.get(name)
		if record == nil {
			return VersionedPool{}, newUnknownPoolError(name)
		}
		return VersionedPool{record.Pool, record.Version}, nil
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
		pools = append(pools, pool.Pool)
	}
	slices.SortFunc(pools, func(a, b Pool) int { return strings.Compare(a.Name, b.Name) })
	return pools
}
