package report

import (
	"bytes"
	"encoding/json"
	"encoding/xml"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/tools/history"
)

// addChannel adds 17 segments, saved every 4 s from 1 s on. Segments 5 to 14 are measured.
func addChannel(t *testing.T, name string, statesBySequence map[int64][2]history.State) *Totals {
	a, err := NewAccumulator(Options{RenditionNames: []string{"low", "high"}, Duration: 68 * time.Second})
	require.NoError(t, err)
	for sequence := range int64(17) {
		savedAt := time.Duration(1+4*sequence) * time.Second
		outcome := history.SegmentOutcome{
			Channel: name, Sequence: sequence, Duration: 4 * time.Second, UploadedAt: savedAt - 30*time.Millisecond, SavedAt: savedAt, ListedAt: savedAt,
		}
		states, isSet := statesBySequence[sequence]
		if !isSet {
			states = [2]history.State{history.Published, history.Published}
		}
		for index, state := range states {
			entry := history.EntryOutcome{State: state, Pixels: []int64{4e8, 12e8}[index], ListedAt: savedAt + 2*time.Second}
			if state == history.Missed {
				entry.ListedAt += 3 * time.Second
			}
			outcome.Entries = append(outcome.Entries, entry)
		}
		a.AddOutcome(outcome)
	}
	a.Record(history.Upload{Status: 503})
	a.Record(history.Upload{Status: 201})
	a.Record(history.ViewerStall{Start: time.Second, End: 2 * time.Second, Weight: 3})
	a.Record(history.ServerFault{Server: "<b>", Action: "kill", Time: 30 * time.Second})
	data, err := json.Marshal(a.GetTotals())
	require.NoError(t, err)
	var totals Totals
	require.NoError(t, json.Unmarshal(data, &totals))
	return &totals
}

func buildReport(t *testing.T, servers *ServerUsage) *Report {
	totals := addChannel(t, "a", map[int64][2]history.State{1: {history.Missed, history.Missed}, 6: {history.Missed, history.Published}})
	shed := [2]history.State{history.Published, history.Shed}
	require.NoError(t, totals.Merge(addChannel(t, "b", map[int64][2]history.State{10: shed, 11: shed, 12: shed, 13: shed, 14: shed})))
	return Build(totals, Run{
		Settings: Settings{Tool: "bench", Scenario: "<script>", Scale: 1, Encoder: "timer"},
		Demand:   func(time.Duration) float64 { return 8e8 },
		Capacity: func(at time.Duration) float64 {
			if at < 40*time.Second {
				return 10e8
			}
			return 6e8
		},
		Verdict: history.Verdict{Violations: []history.Violation{{Promise: "saved", Kind: "source_late", Evidence: "<img>"}}},
		Servers: servers,
	})
}

var testUsage = &ServerUsage{From: 20 * time.Second, To: 60 * time.Second, CPUTime: time.Second, StorageWriteCount: 120, MaxRSSBytes: 5e7}

func TestFigures(t *testing.T) {
	r := buildReport(t, testUsage)
	require.InDelta(t, (19*4e8+15*12e8)/(20*8e8+20*6e8), r.CapacityShare, 1e-9)
	require.InDelta(t, 1.0/35, r.MissedShare, 1e-9)
	require.InDelta(t, 1.0/20, r.InversionShare, 1e-9)
	require.InDelta(t, 3/(4*40.0/60), r.TransitionsPerMinute, 1e-9)
	require.InDelta(t, 35.0/40, r.JobsPerSecond, 1e-9)
	require.Equal(t, Rendition{Counts: Counts{Published: 15, Shed: 5}, PublishMsP99: 2000}, r.Renditions["high"])
	require.EqualValues(t, 7000, r.AppendIntervalMsMax)
	require.EqualValues(t, 30, r.SourcePublishMsMax)
	require.EqualValues(t, 6, r.StallSeconds)
	require.EqualValues(t, 2, r.FailedUploadCount)
	require.EqualValues(t, 3, r.StorageWritesPerSecond)
	require.EqualValues(t, 50, r.ServerCPUMsPerSegment)
	require.Len(t, r.Faults, 1)
	require.Len(t, r.Timeline, 68)
	require.InDelta(t, 0.25, r.Timeline[25].MissedShare, 1e-9)
	require.Equal(t, r.MissedShare, r.Timeline[20].MissedShareOnward)
	require.Zero(t, r.Timeline[26].MissedShareOnward)
}

func TestSimulationOmitsClusterFigures(t *testing.T) {
	for _, servers := range []*ServerUsage{nil, testUsage} {
		var output bytes.Buffer
		r := buildReport(t, servers)
		require.NoError(t, r.WriteJSON(&output))
		require.NoError(t, r.WriteSummary(&output))
		require.NoError(t, r.WriteHTML(&output))
		require.Equal(t, servers != nil, bytes.Contains(output.Bytes(), []byte("server_rss_mb_max")))
	}
}

func TestPageEscapesText(t *testing.T) {
	var page, image bytes.Buffer
	r := buildReport(t, testUsage)
	require.NoError(t, r.WriteHTML(&page))
	require.NotRegexp(t, "<script|<img|<b>|NaN", page.String())
	require.NoError(t, r.WriteSVG(&image))
	require.NoError(t, xml.Unmarshal(image.Bytes(), new(struct{})))
}

func TestPageExplainsFiguresAndShowsEventsAndShares(t *testing.T) {
	var page bytes.Buffer
	r := buildReport(t, testUsage)
	r.Verification, r.Events = &Verification{}, []Event{{[]float64{10, 40}, "kill 20% of workers"}}
	for _, f := range r.listFigures() {
		require.NotEmpty(t, f.GetExplanation(), f.Name)
	}
	require.NoError(t, r.WriteHTML(&page))
	for _, expected := range []string{"At 10, 40 s: kill 20% of workers", "<td>75.00%<small>15</small>", ">50%</text>"} {
		require.Contains(t, page.String(), expected)
	}
}

func TestRunShorterThanWarmUp(t *testing.T) {
	a, err := NewAccumulator(Options{RenditionNames: []string{"low"}, Duration: 2500 * time.Millisecond})
	require.NoError(t, err)
	getZero := func(time.Duration) float64 { return 0 }
	r := Build(a.GetTotals(), Run{Capacity: getZero, Demand: getZero})
	var output bytes.Buffer
	require.NoError(t, r.WriteJSON(&output))
	require.Contains(t, output.String(), `"violations": []`)
	require.NoError(t, r.WriteSVG(&output))
	require.ErrorContains(t, a.GetTotals().Merge(addChannel(t, "a", nil)), "duration")
}

func TestLowestGapsAtAFailureOfTheDelegateAreCountedApart(t *testing.T) {
	a, err := NewAccumulator(Options{RenditionNames: []string{"low"}, Duration: time.Minute})
	require.NoError(t, err)
	a.AddDelegateFailure("c", 20*time.Second)
	for index, savedAt := range []time.Duration{15 * time.Second, 25 * time.Second, 40 * time.Second} {
		a.AddOutcome(history.SegmentOutcome{Channel: "c", Sequence: int64(index), SavedAt: savedAt, Entries: []history.EntryOutcome{{State: history.Missed}}})
	}
	require.Equal(t, []int64{2, 1}, []int64{a.GetTotals().DelegateGapCount, a.GetTotals().LowestGapCount})
}

func TestLowestGapsExcludeOwnerFailures(t *testing.T) {
	a, err := NewAccumulator(Options{RenditionNames: []string{"low"}, Duration: time.Minute})
	require.NoError(t, err)
	a.AddOwnerFailure("affected", 20*time.Second)
	for _, name := range []string{"affected", "unaffected"} {
		for index, savedAt := range []time.Duration{15 * time.Second, 25 * time.Second, 40 * time.Second} {
			a.AddOutcome(history.SegmentOutcome{Channel: name, Sequence: int64(index), SavedAt: savedAt, Entries: []history.EntryOutcome{{State: history.Missed}}})
		}
	}
	require.EqualValues(t, 1+3, a.GetTotals().LowestGapCount)
}
