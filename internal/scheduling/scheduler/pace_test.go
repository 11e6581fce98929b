package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/scheduling/job"
)

// pacedJob is a job of worker 1 whose progress a test reports.
type pacedJob struct {
	*fixture
	bundle              job.Bundle
	encodeTime, elapsed time.Duration
	fraction            float64
}

func (f *fixture) startPacedJob(encodeTime time.Duration) *pacedJob {
	j := &pacedJob{fixture: f, bundle: f.addJob(1, encodeTime, time.Minute), encodeTime: encodeTime}
	f.requireAssignment(f.takeActions(), 1, j.bundle)
	return j
}

// reportSpeeds sends a heartbeat for each speed, and delivers the result once the progress is complete.
func (j *pacedJob) reportSpeeds(speeds ...float64) {
	for _, speed := range speeds {
		j.fraction += speed * DefaultHeartbeatInterval.Seconds() / j.encodeTime.Seconds()
		j.heartbeats[1], j.elapsed = []Progress{{j.bundle, j.fraction}}, j.elapsed+DefaultHeartbeatInterval
		j.advance(DefaultHeartbeatInterval)
	}
	if j.fraction > 0.999 {
		j.heartbeats[1] = nil
		j.deliverResult(1, j.bundle, j.elapsed)
	}
}

// newPacedFixture has one worker of speed 1, whose jobs of 2 s have had the given speed in each heartbeat.
func newPacedFixture(t *testing.T, speeds ...float64) *fixture {
	f := newFixture(t)
	f.addWorker(1, 1)
	for range 2 * minPoolSampleCount {
		f.startPacedJob(2 * time.Second).reportSpeeds(speeds...)
	}
	require.InEpsilon(t, unitSpeed, f.GetLoad(f.time).Capacity, 0.02)
	return f
}

func TestCapacityFollowsAStepOfTheProgressWithinTwoHeartbeats(t *testing.T) {
	f := newPacedFixture(t, 1, 1, 1, 1, 1, 1, 1, 1)
	j := f.startPacedJob(10 * time.Second)
	j.reportSpeeds(1, 1, 0.4, 0.4)
	require.InEpsilon(t, 0.4*unitSpeed, f.GetLoad(f.time).Capacity, 0.05)
	j.reportSpeeds(0.4, 0.4, 1, 1)
	require.InEpsilon(t, unitSpeed, f.GetLoad(f.time).Capacity, 0.05)
}

func TestProgressRaisesNoCapacityBeyondTheProvenSpeed(t *testing.T) {
	f := newPacedFixture(t, 1, 1, 1, 1, 1, 1, 1, 1)
	f.startPacedJob(10*time.Second).reportSpeeds(1, 1, 3, 3, 9, 9)
	require.Less(t, f.GetLoad(f.time).Capacity, 1.3*unitSpeed)
}

func TestUsuallyUnevenProgressChangesNoSpeed(t *testing.T) {
	f := newPacedFixture(t, 1, 1.6, 1.6, 1.6, 0.4, 0.4, 0.4, 1)
	f.startPacedJob(2*time.Second).reportSpeeds(1, 1.6, 1.6, 1.6, 0.4, 0.4, 0.4)
	require.InEpsilon(t, unitSpeed, f.GetLoad(f.time).Capacity, 0.02)
}

// The encoder updates its progress every 130 ms, and two successive intervals of 70 ms between heartbeats each have an update.
func TestCoarseProgressInFrequentHeartbeatsChangesNoSpeed(t *testing.T) {
	const updateInterval = 130 * time.Millisecond
	f := newPacedFixture(t, 1, 1, 1, 1, 1, 1, 1, 1)
	j, start := f.startPacedJob(10*time.Second), f.time
	delete(f.heartbeats, 1)
	for f.time-start < 5*time.Second {
		f.advance(TickInterval)
		elapsed := f.time - start
		if phase := (elapsed + TickInterval) % (2 * updateInterval); phase%(7*TickInterval) == 0 && phase < 15*TickInterval {
			f.RecordHeartbeat(f.time, 1, []Progress{{j.bundle, elapsed.Truncate(updateInterval).Seconds() / 10}})
		}
		require.InEpsilon(t, unitSpeed, f.workers[0].speed, 0.02, "after %v", elapsed)
	}
}
