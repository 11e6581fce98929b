package admin

import (
	"context"
	"net/http"
	"time"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/operations/outcomes"
)

// RunCollector returns the runs of a channel from all servers, and the names of the servers that did not answer.
type RunCollector func(ctx context.Context, id channel.ID) (runs []outcomes.Run, missingServers []string)

// ChannelHistory is the response of GET /v1/channels/{channel}/history. Its times are on the answering server's clock.
type ChannelHistory struct {
	From       time.Time    `json:"from"`
	To         time.Time    `json:"to"`
	Renditions []string     `json:"renditions"` // Lowest first.
	Runs       []OutcomeRun `json:"runs"`       // Oldest first. One may start before From.
	// MissingServers did not answer, so the periods in which they owned the channel are absent.
	MissingServers []string `json:"missing_servers,omitempty"`
}

// OutcomeRun is consecutive segments with the same outcome in one rendition or the source.
type OutcomeRun struct {
	timeline.EntryDescription
	FirstSequence int64     `json:"first_sequence"`
	Count         int       `json:"count"`
	FirstTime     time.Time `json:"first_time"`
	LastTime      time.Time `json:"last_time"`
}

func (h *Handler) getChannelHistory(r *http.Request) (int, any, error) {
	found, err := h.registry.ReadChannel(r.Context(), r.PathValue("channel"))
	if err != nil {
		return 0, nil, err
	}
	now := time.Now().UTC()
	subtractAge := func(age time.Duration) time.Time { return now.Add(-age).Round(time.Second) }
	runs, missingServers := h.collectRuns(r.Context(), found.ID)
	history := ChannelHistory{From: subtractAge(outcomes.Retention), To: subtractAge(0), Runs: []OutcomeRun{}, MissingServers: missingServers}
	for _, rendition := range h.ladder {
		history.Renditions = append(history.Renditions, rendition.Name)
	}
	outcomes.Sort(runs)
	for _, run := range runs {
		history.Runs = append(history.Runs, OutcomeRun{describeOutcome(h.ladder, run.Entry), run.Sequence, run.Count, subtractAge(run.FirstAge), subtractAge(run.LastAge)})
	}
	return http.StatusOK, history, nil
}

func describeOutcome(ladder media.Ladder, entry outcomes.Entry) timeline.EntryDescription {
	name := ladder.GetName(entry.Rendition)
	switch entry.Gap {
	case timeline.NoGap:
		return timeline.EntryDescription{Name: name, State: "published"}
	case timeline.GapNotApplicable:
		return timeline.EntryDescription{Name: name, State: "not_applicable", Fallback: media.SourceName}
	}
	return timeline.EntryDescription{Name: name, State: "gap", Reason: entry.Gap.String(), Fallback: ladder.GetName(entry.Fallback)}
}
