package admin

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/dustin/go-humanize/english"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/cluster/registry"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/operations/outcomes"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

const describeTimeout = 2 * timing.Failure

// RunCollector returns the runs of a channel from all servers, and the names of the servers that did not answer.
type RunCollector func(ctx context.Context, id channel.ID) (runs []outcomes.Run, missingServers []string)

// ChannelHistory is the response of GET /v1/channels/{channel}/history. Its times are on the answering server's clock.
type ChannelHistory struct {
	From       time.Time    `json:"from"`
	To         time.Time    `json:"to"`
	Renditions []string     `json:"renditions"` // The newest ladder's lowest first, then those of earlier ladders.
	Runs       []OutcomeRun `json:"runs"`       // Oldest first. One may start before From.
	// Unrecorded lists the segments whose outcomes no server knows, oldest first. They may have had gaps.
	Unrecorded []UnrecordedRun `json:"unrecorded,omitempty"`
	// SegmentsError is set if the channel's owner did not answer. Unrecorded may then lack the newest segments.
	SegmentsError string `json:"segments_error,omitempty"`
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

// UnrecordedRun is consecutive segments of one playlist without a known outcome. That of the source stands for all playlists.
type UnrecordedRun struct {
	Name          string    `json:"name"`
	FirstSequence int64     `json:"first_sequence"`
	Count         int64     `json:"count"`
	After         time.Time `json:"after"` // The adjacent records, or the limits of the history.
	Before        time.Time `json:"before"`
	Description   string    `json:"description"`
}

func (h *Handler) describeChannel(ctx context.Context, id channel.ID) (timeline.Description, error) {
	ctx, cancel := context.WithTimeout(ctx, describeTimeout)
	defer cancel()
	return h.describer.DescribeChannel(ctx, id)
}

// recordBanAsEnd follows a ban's commit. The announced state lags the owner's at a broadcast's start and at its end, so either counts.
func (h *Handler) recordBanAsEnd(ctx context.Context, id channel.ID) {
	_, isAnnounced := h.registry.GetLiveState(id)
	if description, err := h.describeChannel(ctx, id); err == nil && description.Broadcast != "" && (description.Live || isAnnounced) {
		h.registry.RecordEnd(id, description.Broadcast, "the channel was banned")
	}
}

// explainEnd returns why broadcast has ended. The last disconnect may be that of another publisher.
func explainEnd(broadcast string, status registry.PublisherStatus) string {
	switch {
	case status.LastDisconnect != nil && status.LastDisconnect.Broadcast == broadcast:
		return status.LastDisconnect.Reason
	case status.LastEnd != nil && status.LastEnd.Broadcast == broadcast:
		return status.LastEnd.Reason
	case status.Input != nil && status.Input.Protocol == "http":
		return "the publisher of numbered segments ended the broadcast, or no further segment was saved"
	}
	return "no reason is on record; the publisher's server may have failed"
}

func (h *Handler) getChannelHistory(r *http.Request) (int, any, error) {
	found, err := h.registry.ReadChannel(r.Context(), r.PathValue("channel"))
	if err != nil {
		return 0, nil, err
	}
	// The owner answers first, so that each entry that it describes is in a run, unless that is lost.
	description, describeErr := h.describeChannel(r.Context(), found.ID)
	now := time.Now().UTC()
	subtractAge := func(age time.Duration) time.Time { return now.Add(-age).Round(time.Second) }
	runs, missingServers := h.collectRuns(r.Context(), found.ID)
	history := ChannelHistory{From: subtractAge(outcomes.Retention), To: subtractAge(0), Runs: []OutcomeRun{}, MissingServers: missingServers}
	outcomes.Sort(runs)
	newestLadder := h.ladder
	if description.Ladder != nil {
		newestLadder = description.Ladder.Video
	}
	addNames := func(ladder media.Ladder) {
		for _, rendition := range ladder {
			if !slices.Contains(history.Renditions, rendition.Name) {
				history.Renditions = append(history.Renditions, rendition.Name)
			}
		}
	}
	addNames(newestLadder)
	for _, run := range runs {
		ladder := h.getRunLadder(run)
		addNames(ladder)
		history.Runs = append(history.Runs, OutcomeRun{describeOutcome(ladder, run.Entry), run.Sequence, run.Count, subtractAge(run.FirstAge), subtractAge(run.LastAge)})
	}
	if describeErr != nil {
		history.SegmentsError = describeErr.Error()
	}
	for _, hole := range outcomes.FindHoles(runs, description) {
		ladder := newestLadder
		if index := slices.IndexFunc(runs, func(run outcomes.Run) bool { return run.Rendition == hole.Rendition }); hole.Rendition >= len(ladder) && index >= 0 {
			ladder = h.getRunLadder(runs[index])
		}
		history.Unrecorded = append(history.Unrecorded, UnrecordedRun{
			ladder.GetName(hole.Rendition), hole.Sequence, hole.Count, subtractAge(hole.MaxAge), subtractAge(hole.MinAge), describeHole(hole),
		})
	}
	return http.StatusOK, history, nil
}

// getRunLadder returns renditions that may have only their names.
func (h *Handler) getRunLadder(run outcomes.Run) (ladder media.Ladder) {
	if run.Ladder == "" {
		return h.ladder
	}
	for _, name := range run.ListNames() {
		ladder = append(ladder, media.Rendition{Name: name})
	}
	return ladder
}

func describeHole(hole outcomes.Hole) string {
	const cause = "their server has stopped or restarted, or has dropped its oldest records"
	if hole.MaxAge == outcomes.Retention {
		return fmt.Sprintf("No record of the segments before no. %d: they are over %.0f minutes old, or %s.", hole.Sequence+hole.Count, outcomes.Retention.Minutes(), cause)
	}
	return fmt.Sprintf("No record of %s from no. %d: %s.", english.Plural(int(hole.Count), "segment", ""), hole.Sequence, cause)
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
