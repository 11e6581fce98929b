package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
)

// Options adjust a scenario for one run. The zero value runs it as written.
type Options struct {
	Scale    float64       // Multiplies every count; 0 means 1.
	Seed     *int64        // Replaces the file's seed.
	Duration time.Duration // Replaces the file's duration; later events do not occur.
	Ladder   media.Ladder  // Nil means the default ladder.
}

// Expand makes every random draw of a valid scenario. Equal arguments give equal plans.
func Expand(s *Scenario, options Options) (*Plan, error) {
	p := &Plan{
		Duration:   cmp.Or(options.Duration, time.Duration(s.Duration)),
		Seed:       int64(s.Seed),
		Scale:      cmp.Or(options.Scale, 1),
		Ladder:     options.Ladder,
		viewers:    s.Viewers,
		DecodeCost: s.DecodeCost,
	}
	if options.Seed != nil {
		p.Seed = *options.Seed
	}
	if p.Ladder == nil {
		p.Ladder = media.NewDefaultLadder()
	}
	v := &validator{}
	requireBetween(v, "scale", p.Scale, 1e-6, 1000)
	requireBetween(v, "duration", Duration(p.Duration), Duration(time.Second), maxDuration)
	if err := errors.Join(append(v.errs, p.Ladder.Validate())...); err != nil {
		return nil, err
	}
	initialDemand, err := p.expandChannels(s)
	if err != nil {
		return nil, err
	}
	if initialDemand == 0 {
		return nil, errors.New("no channel is live at the start, so load defines no encode time")
	}
	initialSpeed, err := p.expandWorkers(s)
	if err != nil {
		return nil, err
	}
	p.SlotPixelRate = initialDemand / (s.Load * initialSpeed)
	p.expandViewers(s)
	p.expandServerEvents(s)
	p.summarizeEvents(s)
	return p, nil
}

// scaleCount multiplies a count. The result is at least 1 unless an argument is 0.
func scaleCount(count int, factor float64) int {
	if count == 0 || factor == 0 {
		return 0
	}
	return max(1, int(math.Round(float64(count)*factor)))
}

func (e Event) getDuration() time.Duration {
	if e.Duration == nil {
		return Never
	}
	return time.Duration(*e.Duration)
}

func (e Event) listStartTimes(runDuration time.Duration) iter.Seq[time.Duration] {
	return func(yield func(time.Duration) bool) {
		for index := range int(e.RepeatCount) {
			start := time.Duration(*e.At + Duration(index)*e.Period)
			if start >= runDuration || !yield(start) {
				return
			}
		}
	}
}

func (s *Scenario) selectEvents(targets ...string) []Event {
	return slices.DeleteFunc(slices.Clone(s.Events), func(e Event) bool { return !slices.Contains(targets, e.Target) })
}

func (p *Plan) expandGroup(group Group, events []Event, stream, groupIndex int) (*population, error) {
	result := &population{
		group:        group,
		initialCount: scaleCount(int(group.Count), p.Scale),
		runDuration:  p.Duration,
		random:       newRandom(p.Seed, stream, groupIndex),
	}
	if result.initialCount > maxMemberCount {
		return nil, fmt.Errorf("%q has %d members at scale %v; the limit is %d", group.Name, result.initialCount, p.Scale, maxMemberCount)
	}
	return result, result.expand(events)
}

// expandChannels returns the demand of the initial channels.
func (p *Plan) expandChannels(s *Scenario) (initialDemand float64, err error) {
	for _, group := range s.Channels {
		p.RankCount += scaleCount(int(group.Count), p.Scale)
	}
	for rank := 1; rank <= min(p.RankCount, maxMemberCount*len(s.Channels)); rank++ {
		p.initialWeight += math.Pow(float64(rank), -s.Viewers.Zipf)
	}
	firstRank := 1
	for groupIndex, group := range s.Channels {
		members, err := p.expandGroup(group.Group, s.selectEvents(group.Name, TargetChannels), streamChannels, groupIndex)
		if err != nil {
			return 0, err
		}
		format := sourceFormats[group.Source]
		outputs := p.Ladder.Fit(format)
		for index, m := range members.members {
			c := Channel{
				Name: fmt.Sprintf("%s-%d", group.Name, index), Group: group.Name, Rank: firstRank + m.position,
				Source: group.Source, Format: format, Outputs: outputs, IsProtected: group.Protected, HasLowLatency: group.LatencyMode == latencyLow,
				KeyframeInterval: cmp.Or(time.Duration(group.KeyframeInterval), defaultKeyframeInterval), DecodeCost: s.DecodeCost,
				Bitrate: group.BitrateMbps.draw(members.random) * 1e6, Jitter: time.Duration(group.Jitter), IsRecorded: group.Record,
			}
			if m.position >= members.initialCount {
				c.Rank = p.RankCount + 1 + m.position - members.initialCount
			}
			for _, session := range m.sessions {
				offset := (media.TargetDuration - session.Start%media.TargetDuration) % media.TargetDuration
				if group.Phase == phaseUniform {
					offset = time.Duration(members.random.Int64N(int64(media.TargetDuration)))
				}
				c.Broadcasts = append(c.Broadcasts, Broadcast{Interval: session.Interval, FirstSegment: session.Start + offset, Exit: session.exit})
			}
			for _, pause := range m.changes {
				c.Pauses = append(c.Pauses, pause.Interval)
			}
			if index < members.initialCount {
				initialDemand += c.GetDemand()
			}
			p.Channels = append(p.Channels, c)
		}
		firstRank += members.initialCount
		p.RankCount += members.positionCount - members.initialCount
	}
	slices.SortStableFunc(p.Channels, func(a, b Channel) int { return cmp.Compare(a.Broadcasts[0].Start, b.Broadcasts[0].Start) })
	for index := range p.Channels {
		p.Channels[index].Index = index
	}
	return initialDemand, nil
}

// expandWorkers returns the sum of slots times speed over the initial workers.
func (p *Plan) expandWorkers(s *Scenario) (initialSpeed float64, err error) {
	for poolIndex, pool := range s.Workers {
		members, err := p.expandGroup(pool.Group, s.selectEvents(pool.Name, TargetWorkers), streamWorkers, poolIndex)
		if err != nil {
			return 0, err
		}
		for index, m := range members.members {
			w := Worker{
				Name: fmt.Sprintf("%s-%d", pool.Name, index), Pool: pool.Name,
				Interval: m.sessions[0].Interval, Exit: m.sessions[0].exit, Notice: time.Duration(pool.Notice),
				Slots: int(pool.Slots), Speed: pool.Speed.draw(members.random),
				LinkRate: pool.LinkMbps.draw(members.random) * 1e6, RoundTrip: time.Duration(pool.RoundTrip),
				Changes: m.changes,
			}
			if pool.WrongFrom != nil {
				w.Wrong = Interval{Start: max(w.Start, time.Duration(*pool.WrongFrom)), End: Never}
			}
			if index < members.initialCount {
				initialSpeed += float64(w.Slots) * w.Speed
			}
			p.Workers = append(p.Workers, w)
		}
	}
	slices.SortStableFunc(p.Workers, func(a, b Worker) int { return cmp.Compare(a.Start, b.Start) })
	for index := range p.Workers {
		p.Workers[index].Index = index
	}
	return initialSpeed, nil
}

func (p *Plan) expandViewers(s *Scenario) {
	initialCount := scaleCount(int(s.Viewers.Count), p.Scale)
	p.viewerCohorts = []viewerCohort{{count: initialCount, start: time.Duration(s.Viewers.Start), duration: Never}}
	for _, event := range s.selectEvents(TargetViewers) {
		for start := range event.listStartTimes(p.Duration) {
			p.viewerCohorts = append(p.viewerCohorts, viewerCohort{
				count: scaleCount(initialCount, event.Fraction),
				start: start, ramp: time.Duration(event.Ramp), duration: event.getDuration(),
			})
		}
	}
}

func (p *Plan) expandServerEvents(s *Scenario) {
	random := newRandom(p.Seed, streamServers, 0)
	for _, event := range s.selectEvents(serverTargets...) {
		for start := range event.listStartTimes(p.Duration) {
			p.ServerEvents = append(p.ServerEvents, ServerEvent{
				At: start, Action: event.Action, Target: event.Target, Duration: event.getDuration(), Draw: random.Uint32(),
			})
		}
	}
	slices.SortStableFunc(p.ServerEvents, func(a, b ServerEvent) int { return cmp.Compare(a.At, b.At) })
}
