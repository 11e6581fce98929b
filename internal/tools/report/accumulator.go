package report

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/pocket-arena/sparecast/internal/tools/history"
)

// onTimeTolerance is how much later than its duration after the previous segment a source segment
// may be saved and still be on time.
const onTimeTolerance = time.Second

// ownerFailureWindow is how long before or after the failure of its owner a segment may be saved
// and still be affected: the time for which its jobs are open.
const ownerFailureWindow = 8 * time.Second

// Options configures an Accumulator.
type Options struct {
	RenditionNames []string      // The ladder, lowest first.
	Duration       time.Duration // Length of the run.
}

// Accumulator sums outcomes and events. It is safe for concurrent use.
type Accumulator struct {
	mutex            sync.Mutex
	totals           *Totals
	latestByChannel  map[string]*history.SegmentOutcome
	ownerFailures    map[string][]time.Duration // By channel.
	delegateFailures map[string][]time.Duration
	// playbacks holds, by channel, those of the segments that have no outcome yet.
	playbacks map[string][]history.ViewerPlayback
}

// NewAccumulator returns an empty Accumulator.
func NewAccumulator(options Options) (*Accumulator, error) {
	if len(options.RenditionNames) == 0 || options.Duration <= 0 {
		return nil, fmt.Errorf("report needs RenditionNames and a positive Duration, got %v and %v", options.RenditionNames, options.Duration)
	}
	return &Accumulator{
		totals:          newTotals(options.RenditionNames, options.Duration),
		latestByChannel: map[string]*history.SegmentOutcome{},
		ownerFailures:   map[string][]time.Duration{}, delegateFailures: map[string][]time.Duration{},
		playbacks: map[string][]history.ViewerPlayback{},
	}, nil
}

// Record implements history.Recorder. It counts upload attempts, stalls, playbacks and faults.
func (a *Accumulator) Record(event history.Event) {
	switch event := event.(type) {
	case history.Upload:
		a.mutex.Lock()
		defer a.mutex.Unlock()
		a.totals.UploadAttemptCount++
		if !event.IsAcknowledged() {
			a.totals.FailedUploadCounts[event.Status]++
		} else {
			a.totals.Phases.ensureHistogram(PhaseSave, event.Server).add(event.End - event.Start)
		}
	case history.ViewerStall:
		if event.Weight == 0 {
			event.Weight = 1
		}
		a.mutex.Lock()
		defer a.mutex.Unlock()
		a.totals.StallSeconds += event.Weight * (event.End - event.Start).Seconds()
		a.totals.addStalls(Stall{Channel: event.Channel, Rendition: event.Rendition, TimeSeconds: event.Start.Seconds(), Seconds: (event.End - event.Start).Seconds()})
	case history.ViewerPlayback:
		a.mutex.Lock()
		defer a.mutex.Unlock()
		a.playbacks[event.Channel] = append(a.playbacks[event.Channel], event)
	case history.WorkerFault:
		a.mutex.Lock()
		defer a.mutex.Unlock()
		a.totals.WorkerFaults = append(a.totals.WorkerFaults, event)
	case history.ServerFault:
		a.mutex.Lock()
		defer a.mutex.Unlock()
		a.totals.Faults = append(a.totals.Faults, event)
	}
}

// AddOwnerFailure records that the server that owns a channel fails at the given time.
func (a *Accumulator) AddOwnerFailure(channel string, at time.Duration) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.ownerFailures[channel] = append(a.ownerFailures[channel], at)
}

// AddDelegateFailure records that the server that has the workers for the owner of a low-latency channel fails at the given time.
func (a *Accumulator) AddDelegateFailure(channel string, at time.Duration) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.delegateFailures[channel] = append(a.delegateFailures[channel], at)
}

func (a *Accumulator) countLowestGap(outcome *history.SegmentOutcome) {
	isConcurrent := func(at time.Duration) bool { return (outcome.SavedAt - at).Abs() <= ownerFailureWindow }
	switch {
	case len(outcome.Entries) == 0 || outcome.Entries[0].State != history.Missed && outcome.Entries[0].State != history.Shed:
	case slices.ContainsFunc(a.ownerFailures[outcome.Channel], isConcurrent):
	case slices.ContainsFunc(a.delegateFailures[outcome.Channel], isConcurrent):
		a.totals.DelegateGapCount++
	default:
		a.totals.LowestGapCount++
	}
}

// AddOutcome adds one source segment. The segments of a channel are added in sequence order. It
// does not retain outcome.Entries.
func (a *Accumulator) AddOutcome(outcome history.SegmentOutcome) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	previous := a.latestByChannel[outcome.Channel]
	if previous == nil {
		previous = &history.SegmentOutcome{}
		a.latestByChannel[outcome.Channel] = previous
	} else if previous.Sequence+1 == outcome.Sequence {
		a.totals.addAppendIntervals(previous, &outcome)
	}
	a.totals.addLatencies(&outcome)
	a.addViewerDelays(&outcome)
	if index := int(outcome.SavedAt / time.Second); index >= 0 && index < len(a.totals.Seconds) {
		a.totals.Seconds[index].addOutcome(previous, &outcome)
		a.countLowestGap(&outcome)
	}
	outcome.Entries = append(previous.Entries[:0], outcome.Entries...)
	*previous = outcome
}

// addViewerDelays dates a segment's first picture one duration before the upload of its end.
func (a *Accumulator) addViewerDelays(outcome *history.SegmentOutcome) {
	if playbacks := a.playbacks[outcome.Channel]; len(playbacks) > 0 {
		a.playbacks[outcome.Channel] = slices.DeleteFunc(playbacks, func(playback history.ViewerPlayback) bool {
			if playback.Sequence == outcome.Sequence {
				a.totals.ViewerDelay.add(playback.Time - outcome.UploadedAt + outcome.Duration)
			}
			return playback.Sequence <= outcome.Sequence
		})
	}
}

// GetTotals returns the sums. The Accumulator must not be used afterwards.
func (a *Accumulator) GetTotals() *Totals {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.totals
}

func (t *Totals) addLatencies(outcome *history.SegmentOutcome) {
	if outcome.ListedAt > 0 {
		t.SourcePublish.add(outcome.ListedAt - outcome.UploadedAt)
	}
	for index, entry := range outcome.Entries {
		if entry.AssignedAt > 0 {
			t.Phases.ensureHistogram(PhaseQueue, "").add(entry.AssignedAt - outcome.SavedAt)
		}
		if entry.State != history.Published {
			continue
		}
		t.RenditionPublish[index].add(entry.ListedAt - outcome.SavedAt)
		if entry.ResultAt > 0 {
			t.ResultListing.add(entry.ListedAt - entry.ResultAt)
		}
	}
}

func (t *Totals) addAppendIntervals(previous, outcome *history.SegmentOutcome) {
	if outcome.SavedAt-previous.SavedAt > outcome.Duration+onTimeTolerance {
		return
	}
	addInterval := func(from, to time.Duration) {
		if from > 0 {
			t.MaxAppendInterval = max(t.MaxAppendInterval, to-from)
		}
	}
	addInterval(previous.ListedAt, outcome.ListedAt)
	for index := range min(len(previous.Entries), len(outcome.Entries)) {
		addInterval(previous.Entries[index].ListedAt, outcome.Entries[index].ListedAt)
	}
}

func (s *SecondTotals) addOutcome(previous, outcome *history.SegmentOutcome) {
	s.SegmentCount++
	s.MaxSourcePublish = max(s.MaxSourcePublish, outcome.ListedAt-outcome.UploadedAt)
	for index, entry := range outcome.Entries {
		s.Renditions[index].addState(entry.State)
		if entry.State == history.Unobserved {
			continue
		}
		s.PlaylistSeconds += outcome.Duration.Seconds()
		if isPublished(entry) {
			s.PublishedPixels += float64(entry.Pixels)
		} else {
			s.PublishedPixels += float64(entry.Pixels) * entry.PublishedShare
		}
		if index < len(previous.Entries) && previous.Entries[index].State != history.Unobserved &&
			isPublished(previous.Entries[index]) != isPublished(entry) {
			s.TransitionCount++
		}
	}
	lowestMissed := slices.IndexFunc(outcome.Entries, func(entry history.EntryOutcome) bool { return entry.State == history.Missed })
	if lowestMissed >= 0 && slices.ContainsFunc(outcome.Entries[lowestMissed:], isPublished) {
		s.InversionCount++
	}
}

func isPublished(entry history.EntryOutcome) bool { return entry.State == history.Published }
