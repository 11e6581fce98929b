package scheduler

import (
	"maps"
	"math"
	"time"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
)

const (
	// initialSpeed is assumed until any worker is measured: the default ladder in about 5 s.
	initialSpeed = 60e6
	// minLearningRate is the weight of one sample in the typical speed.
	minLearningRate = 0.005
	// maxLogError bounds the influence of one sample on any shared estimate, and so that of a lying worker.
	maxLogError = 0.5

	// An encode time varies by at least encodeNoise of itself, and by timingNoise seconds.
	encodeNoise, timingNoise = 0.15, 0.03
	noiseLearningRate        = 0.05
	// costDrift is the share of their initial uncertainty that the costs regain with each sample.
	costDrift = 1e-4
	// minDecodeDeviation is the initial uncertainty of the decoding cost, which is most of the lowest rendition's job.
	minDecodeDeviation = 0.08
	// minEncodeCost keeps an outlier from making a rendition free.
	minEncodeCost = 0.02

	// speedupLearningRate is the weight of one sample in the gain of a thread count.
	speedupLearningRate = 0.01
	// contentLearningRate is the weight of one sample in a channel's content cost.
	contentLearningRate = 0.15
)

// costModel holds what is learned across workers. An encode takes
// (costs · usage) × content factor ÷ (worker's speed × threads' speed-up).
type costModel struct {
	costs Costs
	// covariance is the uncertainty of costs in an extended Kalman filter. Bundles reveal only sums of
	// costs, and nearly all are alike; the filter knows which differences it has not observed yet.
	covariance      [costCount][costCount]float64
	initialVariance [costCount]float64
	// noiseVariance is the recent mean of the squared errors of the logarithm of a ratio of two encode times.
	noiseVariance  float64
	meanLogContent float64 // Of the recent samples' content factors.
	speedups       [MaxThreadCount + 1]float64
	contents       map[channel.ID]*contentCost

	// typicalSpeed is assumed for a worker that is not measured yet.
	typicalSpeed     float64
	speedSampleCount int
	// usefulWork and spentWork are decaying sums over the delivered attempts. Their ratio converts the
	// workers' speeds to the unit of demand, which has no slices, repeated decoding or content factors.
	usefulWork, spentWork float64
}

// contentCost is how much harder than average a channel's pictures are to encode.
type contentCost struct {
	factor float64
	usedAt time.Duration
	// latestWorker has delivered the channel's latest result.
	latestWorker WorkerID
	suspension
}

// encodeSample is one encode as its worker reported it.
type encodeSample struct {
	usage usage
	// threads is 0 for a sample that says nothing about their gain.
	threads int
	// seconds is corrected for threads and content.
	seconds float64
}

func newCostModel(costs Costs) costModel {
	m := costModel{costs: costs, speedups: speedups, noiseVariance: maxLogError * maxLogError, typicalSpeed: initialSpeed, contents: map[channel.ID]*contentCost{}}
	m.costs.normalize()
	for index, cost := range m.costs {
		deviation := max(cost/3, 0.03)
		if index == decodeIndex {
			deviation = max(deviation, minDecodeDeviation)
		}
		m.initialVariance[index], m.covariance[index][index] = deviation*deviation, deviation*deviation
	}
	return m
}

func (m *costModel) useContent(now time.Duration, id channel.ID) *contentCost {
	content := m.contents[id]
	if content == nil {
		content = &contentCost{factor: 1}
		m.contents[id] = content
	}
	content.usedAt = now
	return content
}

// forgetPast is called once per media.TargetDuration.
func (m *costModel) forgetPast(now time.Duration) {
	const decay = 0.75
	m.usefulWork, m.spentWork = m.usefulWork*decay, m.spentWork*decay
	maps.DeleteFunc(m.contents, func(_ channel.ID, content *contentCost) bool { return now-content.usedAt > staleAge })
}

func (m *costModel) getEfficiency() float64 { return (m.usefulWork + 1) / (m.spentWork + 1) }

// isSlicingWasteful reports whether the workers are so slow that most slices start between keyframes.
func (m *costModel) isSlicingWasteful() bool { return m.getEfficiency() < 0.85 }

// measureUsage returns what a slice of the given jobs uses. Jobs that are not open are left out.
func (g *segment) measureUsage(renditions job.RenditionSet, slice media.Slice) (u usage) {
	u.addSlice(g.info, slice)
	frames := g.info.FindFrames(slice)
	for rendition := range (renditions & g.open).All() {
		u.addOutput(g.tasks[rendition].Output, frames)
	}
	return u
}

// estimateUsefulWork returns the part of the demand that a slice of the given open jobs satisfies.
func (m *costModel) estimateUsefulWork(g *segment, renditions job.RenditionSet, slice media.Slice) (work float64) {
	for rendition := range renditions.All() {
		work += m.costs.estimateJobWork(g.info, rendition, g.tasks[rendition].Output)
	}
	return work * float64(slice.End-slice.Start) / media.SliceUnitCount
}

// learnCosts compares two consecutive encodes of one worker, whose speed cancels out.
func (m *costModel) learnCosts(previous, current *encodeSample) {
	if previous.seconds == 0 || previous.usage == current.usage {
		return
	}
	previousWork, currentWork := m.costs.computeWork(&previous.usage), m.costs.computeWork(&current.usage)
	var gradient, gain [costCount]float64 // The gradient is that of log(currentWork / previousWork).
	for index := range gradient {
		gradient[index] = current.usage[index]/currentWork - previous.usage[index]/previousWork
	}
	ratio := current.seconds / previous.seconds * previousWork / currentWork
	m.noiseVariance += noiseLearningRate * (min(math.Pow(math.Log(ratio), 2), 4) - m.noiseVariance)
	variance := max(2*encodeNoise*encodeNoise, m.noiseVariance) + math.Pow(timingNoise/min(previous.seconds, current.seconds), 2)
	for row := range gain {
		for column, slope := range gradient {
			gain[row] += m.covariance[row][column] * slope
		}
		variance += gradient[row] * gain[row]
	}
	logError := clampLogError(ratio)
	for row := range gain {
		m.costs[row] = max(0, m.costs[row]+gain[row]/variance*logError)
		if row >= encodeIndex {
			m.costs[row] = max(m.costs[row], minEncodeCost)
		}
		for column := range gain {
			m.covariance[row][column] *= 1 - costDrift
			m.covariance[row][column] -= (1 - costDrift) * gain[row] * gain[column] / variance
		}
		m.covariance[row][row] += costDrift * m.initialVariance[row]
	}
	m.costs.normalize()
}

// learnSpeedups compares two consecutive encodes of one worker that differ in their threads.
func (m *costModel) learnSpeedups(previous, current *encodeSample) {
	if min(previous.threads, current.threads) == 0 || previous.threads == current.threads || min(previous.seconds, current.seconds) < timingNoise/encodeNoise {
		return
	}
	ratio := current.seconds / previous.seconds * m.costs.computeWork(&previous.usage) / m.costs.computeWork(&current.usage)
	factor := math.Exp(speedupLearningRate * clampLogError(ratio))
	m.speedups[current.threads] = min(max(m.speedups[current.threads]/factor, 1), float64(current.threads))
	m.speedups[previous.threads] = min(max(m.speedups[previous.threads]*factor, 1), float64(previous.threads))
}

// learnContent takes the ratio of an encode's time to the predicted one. It also pulls the mean of all
// factors toward 1, so that what all channels have in common goes to the workers' speeds.
func (m *costModel) learnContent(content *contentCost, timeRatio float64) {
	rate := contentLearningRate * min(1, maxLogError*maxLogError/2/m.noiseVariance)
	logFactor := math.Log(content.factor) + rate*(clampLogError(timeRatio)-m.meanLogContent)
	content.factor = math.Exp(logFactor * (1 - minLearningRate))
	m.meanLogContent += noiseLearningRate * (logFactor - m.meanLogContent)
}

func (m *costModel) learnTypicalSpeed(speed float64) {
	m.speedSampleCount++
	logError := math.Log(speed / m.typicalSpeed)
	if m.speedSampleCount > 8 {
		logError = clampLogError(speed / m.typicalSpeed)
	}
	m.typicalSpeed *= math.Exp(max(minLearningRate, 1/float64(m.speedSampleCount)) * logError)
}

func clampLogError(ratio float64) float64 {
	return min(max(math.Log(ratio), -maxLogError), maxLogError)
}
