package main

import (
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/tools/history"
	"github.com/pocket-arena/sparecast/internal/tools/report"
)

// trialResult describes the measured part of a trial.
type trialResult struct {
	Effort       string
	ChannelCount int
	Capacity     capacity
	// OnTimeShare is the lowest share of any rendition's entries that were published.
	OnTimeShare float64
	// EconomyShare is the mean share of the channels that had economy settings.
	EconomyShare float64
	// SlowShare is that for slow settings. The viewer shares weight the channels by their viewers.
	SlowShare, EconomyViewerShare, SlowViewerShare float64
	MaxEncoderMemory                               int64 // Of one process, in bytes.
	Account                                        account
	SlotChangeCount                                int
	CheckedResultCount, DecodedResultCount         int
	Report                                         *report.Report
	Seconds                                        []second
	Pairs                                          []Pair

	resultError error
}

// account divides the capacity, which is the time that the hosts' own work left of their cores. The unit
// is the standalone encoder's work for one second of one channel, so a faster core weighs more.
type account struct {
	Useful           float64 // What the standalone encoder needs for the published entries.
	RepeatedDecoding float64
	Discarded        float64 // Attempts without an accepted result.
	EncoderOverhead  float64 // The encoders' remaining time: process starts, threads, cold caches, slow settings.
	WorkerOverhead   float64 // The worker process: transfers and heartbeats.
	Returned         float64 // Idle in a slot that the worker had returned to its host.
	Reserve          float64 // Idle while the cut line withheld work.
	Idle             float64 // Idle for lack of demand.
	HostWork         float64 // Not a part of the capacity.
}

func (a account) sumCapacity() float64 {
	return a.Useful + a.RepeatedDecoding + a.Discarded + a.EncoderOverhead + a.WorkerOverhead + a.Returned + a.Reserve + a.Idle
}

func (s Sample) getAvailable() float64 { return s.Unused + s.Worker + s.Encoder }

func (r *trialResult) evaluate(b *benchmark, totals *report.Totals, verdict history.Verdict, seed int64) {
	var ladderPixelRate float64
	for _, output := range b.source.outputs {
		ladderPixelRate += float64(output.CountPixels(b.source.info.FrameCount)) / b.source.info.Duration.Seconds()
	}
	r.Report = report.Build(totals, report.Run{
		Settings: report.Settings{Tool: "workers", Seed: seed, Scale: 1, Encoder: b.encoder.Kind}, Verdict: verdict,
		Demand: func(time.Duration) float64 { return float64(r.ChannelCount) * ladderPixelRate },
		Capacity: func(at time.Duration) (pixelRate float64) {
			for index, sample := range r.Seconds[min(int(at/time.Second), len(r.Seconds)-1)].Hosts {
				if sample.Total > 0 { // Dividing by Total corrects for a late sample.
					pixelRate += sample.getAvailable() / sample.Total * b.hosts[index].cores / b.hosts[index].costs.Full * ladderPixelRate
				}
			}
			return pixelRate
		},
	})
	r.OnTimeShare = 1
	for _, rendition := range r.Report.Renditions {
		r.OnTimeShare = min(r.OnTimeShare, float64(rendition.Published)/float64(max(1, r.Report.SourceSegmentCount)))
	}
	r.addEffortShares(&b.options)
	r.addHostTimes(b.hosts)
	r.divideEncoderTime(b, ladderPixelRate)
}

// addEffortShares relies on the order of the efforts: slow settings start with the most watched channel, and economy with the least.
func (r *trialResult) addEffortShares(o *options) {
	seconds := r.Seconds[r.Report.MeasuredFromSecond:r.Report.MeasuredToSecond]
	viewerSums := []float64{0} // Of the channels before each index.
	for index := range r.ChannelCount {
		viewerSums = append(viewerSums, viewerSums[index]+float64(o.countViewers(index)))
	}
	weight := 1 / float64(len(seconds))
	for _, s := range seconds {
		economyCount, slowCount := min(s.CutLine.EconomyChannelCount, r.ChannelCount), min(s.CutLine.SlowChannelCount, r.ChannelCount)
		r.EconomyShare += weight * float64(economyCount) / float64(r.ChannelCount)
		r.SlowShare += weight * float64(slowCount) / float64(r.ChannelCount)
		r.EconomyViewerShare += weight * (1 - viewerSums[r.ChannelCount-economyCount]/viewerSums[r.ChannelCount])
		r.SlowViewerShare += weight * viewerSums[slowCount] / viewerSums[r.ChannelCount]
	}
}

// addHostTimes counts all of the encoders' time as overhead.
func (r *trialResult) addHostTimes(hosts hostSet) {
	a, from, to := &r.Account, r.Report.MeasuredFromSecond, r.Report.MeasuredToSecond
	for secondIndex := from; secondIndex < to; secondIndex++ {
		s := &r.Seconds[secondIndex]
		for index, sample := range s.Hosts {
			weight, returned := 1/hosts[index].costs.Full, min(sample.Unused, max(0, sample.getAvailable()-sample.Offered))
			r.MaxEncoderMemory = max(r.MaxEncoderMemory, sample.MaxEncoderMemory)
			a.HostWork += weight * (sample.Total - sample.getAvailable())
			a.EncoderOverhead += weight * sample.Encoder
			a.WorkerOverhead += weight * sample.Worker
			a.Returned += weight * returned
			if s.Admitted < s.Demand*0.9999 {
				a.Reserve += weight * (sample.Unused - returned)
			} else {
				a.Idle += weight * (sample.Unused - returned)
			}
			if sample.Total > 0 && sample.Slots != r.Seconds[secondIndex-1].Hosts[index].Slots {
				r.SlotChangeCount++
			}
		}
	}
}

// divideEncoderTime takes the work that is explained out of the overhead. It prices the renditions of an
// incomplete ladder by their pixels.
func (r *trialResult) divideEncoderTime(b *benchmark, ladderPixelRate float64) {
	a, from, to := &r.Account, r.Report.MeasuredFromSecond, r.Report.MeasuredToSecond
	var decodeShare, acceptedSeconds, discardedSeconds, decodedFrames float64
	for index, h := range b.hosts {
		decodeShare += h.costs.Decode / h.costs.Full / float64(len(b.hosts))
		lastIndex := from + slices.IndexFunc(append(slices.Clone(r.Seconds[from:to]), second{Hosts: make([]Sample, len(b.hosts))}),
			func(s second) bool { return s.Hosts[index].Total == 0 }) - 1
		first, last := r.Seconds[from-1].Hosts[index], r.Seconds[lastIndex].Hosts[index]
		acceptedSeconds += last.AcceptedSeconds - first.AcceptedSeconds
		discardedSeconds += last.DiscardedSeconds - first.DiscardedSeconds
		decodedFrames += last.DecodedFrames - first.DecodedFrames
	}
	var pixelCount, jobCount float64
	for _, row := range r.Report.Timeline[from:to] {
		pixelCount += row.PublishedPixels
	}
	for _, rendition := range r.Report.Renditions {
		jobCount += float64(rendition.Published)
	}
	sourceSeconds, decodedSeconds := float64(r.Report.Renditions[r.Report.RenditionNames[0]].Published)*media.TargetDuration.Seconds(), decodedFrames/b.source.info.FrameRate
	if acceptedSeconds == 0 { // A release without counters decodes once per job.
		decodedSeconds = jobCount * media.TargetDuration.Seconds()
	} else {
		a.Discarded = a.EncoderOverhead * discardedSeconds / (acceptedSeconds + discardedSeconds)
	}
	ladderCost := 1.0
	if r.Capacity.Economy > 0 {
		ladderCost += r.EconomyShare * (r.Capacity.Full/r.Capacity.Economy - 1)
	}
	a.Useful = decodeShare*sourceSeconds + (ladderCost-decodeShare)*pixelCount/ladderPixelRate
	a.RepeatedDecoding = decodeShare * max(0, decodedSeconds-sourceSeconds)
	a.EncoderOverhead -= a.Useful + a.RepeatedDecoding + a.Discarded
}

func (r *trialResult) print(w io.Writer) {
	a, summary := r.Account, r.Report
	fmt.Fprintf(w, "%d channels, effort %s: %.1f%% on time, capacity_share %.4f, missed_share %.4f, transitions_per_minute %.3f, %d violations\n",
		r.ChannelCount, r.Effort, 100*r.OnTimeShare, summary.CapacityShare, summary.MissedShare, summary.TransitionsPerMinute, len(summary.Violations))
	fmt.Fprintf(w, "  %s\n ", r.Capacity.compare(r.ChannelCount))
	for _, name := range slices.Backward(summary.RenditionNames) {
		rendition := summary.Renditions[name]
		fmt.Fprintf(w, " %s %d published, %d shed, %d missed, p99 %d ms;", name, rendition.Published, rendition.Shed, rendition.Missed, rendition.PublishMsP99)
	}
	percent := 100 / a.sumCapacity()
	fmt.Fprintf(w, "\n  %% of capacity: useful %.1f, repeated decoding %.1f, discarded %.1f, encoder overhead %.1f, worker overhead %.1f, "+
		"returned slots %.1f, reserve %.1f, idle %.1f; the hosts' own work besides %.1f\n",
		a.Useful*percent, a.RepeatedDecoding*percent, a.Discarded*percent, a.EncoderOverhead*percent, a.WorkerOverhead*percent,
		a.Returned*percent, a.Reserve*percent, a.Idle*percent, a.HostWork*percent)
	fmt.Fprintf(w, "  economy on %.0f%% of channels with %.0f%% of viewers, slow on %.0f%% with %.0f%%; largest encoder %d MiB; %d slot changes; %d results parsed, %d decoded\n",
		100*r.EconomyShare, 100*r.EconomyViewerShare, 100*r.SlowShare, 100*r.SlowViewerShare, r.MaxEncoderMemory>>20, r.SlotChangeCount, r.CheckedResultCount, r.DecodedResultCount)
	if len(r.Pairs) > 1 {
		printSlowdown(w, r.Pairs)
	}
}
