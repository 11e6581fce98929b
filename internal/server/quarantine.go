package server

import (
	"context"
	"encoding/json"

	"github.com/pocket-arena/sparecast/internal/cluster/kv"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/scheduling/dispatch"
)

const (
	// quarantinesKey holds the remaining time of each quarantine, so time in which no server ran counts as none.
	quarantinesKey = "v1/quarantines"
	// quarantineSaveInterval is far below the difference at which a server adopts another's remaining time.
	quarantineSaveInterval = 2 * timing.Failure
)

// loadQuarantines retries until the store answers, or ctx ends.
func (s *server) loadQuarantines(ctx context.Context) error {
	entry, _, err := s.metadata.Get(ctx, quarantinesKey)
	for ; err != nil; entry, _, err = s.metadata.Get(ctx, quarantinesKey) {
		if !monotonic.Sleep(ctx, timing.Poll) {
			return ctx.Err()
		}
		s.logger.Warn("reading the quarantines failed; retrying", "error", err)
	}
	var quarantines []dispatch.Quarantine
	if err := json.Unmarshal(entry.Value, &quarantines); err == nil {
		s.dispatcher.AdoptQuarantines(quarantines)
	} else if entry.Revision != 0 {
		s.logger.Error("ignoring the stored quarantines", "key", quarantinesKey, "error", err)
	}
	return nil
}

// runQuarantineSaves keeps quarantinesKey current while this server is the controller.
func (s *server) runQuarantineSaves(ctx context.Context) {
	monotonic.Repeat(ctx, quarantineSaveInterval, func() {
		view, _ := s.membership.GetView()
		if controller, _ := view.FindController(); controller.ID != view.Self || !view.HasQuorum {
			return
		}
		if err := s.saveQuarantines(ctx); err != nil && ctx.Err() == nil {
			s.logger.Warn("saving the quarantines failed; retrying", "error", err)
		}
	})
}

func (s *server) saveQuarantines(ctx context.Context) error {
	stored, _, err := s.metadata.Get(ctx, quarantinesKey)
	if err != nil {
		return err
	}
	quarantines := s.dispatcher.ListQuarantines()
	value, _ := json.Marshal(quarantines) // No field can fail.
	if string(value) == string(stored.Value) || len(quarantines) == 0 && stored.Revision == 0 {
		return nil
	}
	_, _, err = s.metadata.Commit(ctx, kv.Transaction{
		Conditions: []kv.Condition{{Key: quarantinesKey, Revision: stored.Revision}}, Puts: []kv.Entry{{Key: quarantinesKey, Value: value}},
	})
	return err
}
