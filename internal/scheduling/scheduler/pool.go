package scheduler

import (
	"math"
	"time"
)

const (
	// minPoolSampleCount is the number of deliveries from which a pool's estimate replaces the typical speed.
	minPoolSampleCount = 8
	// poolLearningRate is the least weight of one delivery in it.
	poolLearningRate = 0.02
)

// PoolEstimate describes the workers of one pool, which are usually alike. It is assumed for those that are not measured yet.
type PoolEstimate struct {
	// LogSpeed and LogVariance are the mean and the variance of the logarithm of a slot's delivered speed.
	LogSpeed    float64       `json:"log_speed"`
	LogVariance float64       `json:"log_variance"`
	FetchTime   time.Duration `json:"fetch_time"`
	UploadTime  time.Duration `json:"upload_time"`
}

// pool outlives its workers, whose successors need its estimate.
type pool struct {
	name        string
	sampleCount int
	paceNoise   paceNoise
	PoolEstimate
}

func (s *Scheduler) usePool(name string) *pool {
	if s.pools[name] == nil {
		s.pools[name] = &pool{name: name}
	}
	return s.pools[name]
}

func (p *pool) isMeasured() bool { return p.sampleCount >= minPoolSampleCount }

// addSample takes a worker that has just delivered a result, or was too slow for its first one.
func (p *pool) addSample(w *worker, speed float64) {
	p.sampleCount++
	rate, logError := max(poolLearningRate, 1/float64(p.sampleCount)), math.Log(speed)-p.LogSpeed
	p.LogSpeed += rate * logError
	p.LogVariance = (1 - rate) * (p.LogVariance + rate*logError*logError)
	p.FetchTime += time.Duration(rate * float64(w.fetchTime-p.FetchTime))
	p.UploadTime += time.Duration(rate * float64(w.uploadTime-p.UploadTime))
}

// estimatePoolSpeed returns the speed that is deviationCount standard deviations above the pool's mean.
func (s *Scheduler) estimatePoolSpeed(p *pool, deviationCount float64) float64 {
	if !p.isMeasured() {
		return s.model.typicalSpeed
	}
	return math.Exp(p.LogSpeed + deviationCount*math.Sqrt(p.LogVariance))
}

// isUntried reports whether a worker is from a pool of unknown speed, beside measured pools that can do the work.
// Such a worker is no capacity, and has one attempt at a time.
func (s *Scheduler) isUntried(w *worker) bool {
	return !w.isMeasured() && !w.pool.isMeasured() && s.hasMeasuredPool
}
