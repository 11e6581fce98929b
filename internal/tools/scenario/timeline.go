package scenario

import "time"

// Second holds the means over one second of the run, in output pixels per second.
type Second struct {
	Capacity float64 // Of the running workers, those in a grace period included.
	Demand   float64 // Of the full ladders of the live broadcasts.
}

// ComputeTimeline returns capacity and demand for each second of the run.
func (p *Plan) ComputeTimeline() []Second {
	secondCount := int((p.Duration + time.Second - 1) / time.Second)
	capacity, demand := make(stepFunction, secondCount), make(stepFunction, secondCount)
	for index := range p.Workers {
		worker := &p.Workers[index]
		rate, stopTime := float64(worker.Slots)*worker.Speed*p.SlotPixelRate, worker.GetStopTime()
		capacity.addInterval(worker.Start, stopTime, rate)
		for _, change := range worker.Changes {
			capacity.addInterval(change.Start, min(change.End, stopTime), rate*(change.Factor-1))
		}
	}
	for index := range p.Channels {
		channel := &p.Channels[index]
		for _, broadcast := range channel.Broadcasts {
			demand.addInterval(broadcast.FirstSegment, broadcast.End, channel.GetDemand())
		}
	}
	timeline := make([]Second, secondCount)
	var sum Second
	for index := range timeline {
		sum = Second{Capacity: sum.Capacity + capacity[index], Demand: sum.Demand + demand[index]}
		timeline[index] = Second{Capacity: discardResidue(sum.Capacity), Demand: discardResidue(sum.Demand)}
	}
	return timeline
}

// discardResidue turns the rounding error of terms that cancel out into 0.
func discardResidue(pixelRate float64) float64 {
	if pixelRate < 1 {
		return 0
	}
	return pixelRate
}

// stepFunction holds the difference between the means of each second and the previous one.
type stepFunction []float64

func (f stepFunction) addInterval(start, end time.Duration, value float64) {
	if start < end {
		f.addStep(start, value)
		f.addStep(end, -value)
	}
}

func (f stepFunction) addStep(at time.Duration, height float64) {
	index, elapsed := int64(at/time.Second), (at % time.Second).Seconds()
	if index < int64(len(f)) {
		f[index] += height * (1 - elapsed)
	}
	if index+1 < int64(len(f)) {
		f[index+1] += height * elapsed
	}
}
