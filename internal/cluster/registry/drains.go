package registry

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"

	"github.com/pocket-arena/sparecast/internal/cluster/kv"
)

const (
	drainsPrefix = settingsPrefix + "drains/"
	// drainsName is the only record under drainsPrefix, so each decision is conditional on all drains.
	drainsName = "all"
)

// Drain is the last accepted request to start or end a server's drain.
type Drain struct {
	IsDraining bool `json:"is_draining"`
	// ProcessID is the process to which the request applies, so a restart ends a drain.
	ProcessID string `json:"process_id"`
	versionStamp
}

// Drains is keyed by server name.
type Drains map[string]Drain

// ReadDrain returns the current entry of the server name, which has version 0 if there is none.
func (r *Registry) ReadDrain(ctx context.Context, name string) (Drain, error) {
	return readCurrent(ctx, r, func() (drain Drain, _ error) {
		if drains := r.mirror.drains.get(drainsName); drains != nil {
			drain = (*drains)[name]
		}
		return drain, nil
	})
}

// SetDrain stores IsDraining and ProcessID of drain for the server name, and returns the stored entry. It commits
// only if approve has accepted the drains that it replaces. approve may run several times, and must not block.
func (r *Registry) SetDrain(ctx context.Context, name string, drain Drain, precondition Precondition, approve func(Drains) error) (Drain, error) {
	return commitWrite(ctx, r, 1, func(d *draft) (Drain, error) {
		drains := Drains{}
		if stored := d.drains.getDrafted(d, drainsName); stored != nil {
			maps.Copy(drains, *stored)
		}
		previous := drains[name]
		if precondition.isRetryOf(previous.versionStamp) && previous.IsDraining == drain.IsDraining {
			return previous, nil
		}
		if err := precondition.check(fmt.Sprintf("the drain of server %q", name), previous.Version, true, ""); err != nil {
			return Drain{}, err
		}
		if err := approve(drains); err != nil {
			return Drain{}, err
		}
		drain.versionStamp = d.createStamp(previous.versionStamp, precondition.RequestID)
		drains[name] = drain
		d.drains.putDrafted(d, drainsName, drains)
		return drain, nil
	})
}

// WatchDrains calls apply with the drains after each change, until ctx ends. It does not need Run, which
// a server with only an etcd member never calls.
func (r *Registry) WatchDrains(ctx context.Context, apply func(Drains)) {
	r.options.Store.Watch(ctx, drainsPrefix, func(change kv.Change) {
		for _, entry := range change.Entries {
			var drains Drains
			if err := json.Unmarshal(entry.Value, &drains); err != nil {
				r.options.Logger.Error("ignoring a malformed record of drains", "revision", entry.Revision, "error", err)
				continue
			}
			apply(drains)
		}
	})
}
