package webhook

import (
	"context"
	"encoding/json"
	"maps"
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/cluster/kv"
)

const (
	// agesKey holds the checkpoints, from which the next controller continues to count toward Settings.MaxAge.
	agesKey = "v1/webhook-ages"
	// checkpointCount is the number of checkpoints, and of saves, that cover Settings.MaxAge.
	checkpointCount = 1000
)

// checkpoint says that all events up to Revision are at least Age old.
type checkpoint struct {
	Revision int64         `json:"revision"`
	Age      time.Duration `json:"age"`
}

// loadAges leaves the ages at 0 after an error, which only prolongs the retries.
func (o *outbox) loadAges(ctx context.Context) {
	entry, _, err := o.options.Store.Get(ctx, agesKey)
	if err == nil && entry.Revision != 0 {
		err = json.Unmarshal(entry.Value, &o.checkpoints)
	}
	if err != nil && ctx.Err() == nil {
		o.options.Logger.Warn("reading the ages of webhook events failed", "error", err)
	}
}

// findAge returns a lower bound on the age that the event of revision had at the start of this term.
func (o *outbox) findAge(revision int64) (age time.Duration) {
	for _, c := range o.checkpoints {
		if c.Revision >= revision {
			age = max(age, c.Age)
		}
	}
	return age
}

// saveAges needs no condition: however late a write is applied, its ages are lower bounds.
func (o *outbox) saveAges(ctx context.Context, resolution time.Duration) {
	newestByBucket := map[int64]checkpoint{}
	o.mutex.Lock()
	for _, event := range o.storedEvents {
		age := time.Since(event.pendingSince)
		if bucket := int64(min(age, o.options.GetSettings().MaxAge) / resolution); bucket > 0 && event.entry.Revision > newestByBucket[bucket].Revision {
			newestByBucket[bucket] = checkpoint{Revision: event.entry.Revision, Age: age}
		}
	}
	o.mutex.Unlock()
	if len(newestByBucket) == 0 {
		return
	}
	value, _ := json.Marshal(slices.Collect(maps.Values(newestByBucket))) // No field can fail.
	if _, _, err := o.options.Store.Commit(ctx, kv.Transaction{Puts: []kv.Entry{{Key: agesKey, Value: value}}}); err != nil && ctx.Err() == nil {
		o.options.Logger.Warn("saving the ages of webhook events failed", "error", err)
	}
}
