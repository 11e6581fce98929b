package admission

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel"
)

// model is one of four servers, so that priority 0 may use 0.8 * 3/4 = 60% of a resource.
type model struct {
	*Controller
	now       time.Duration
	lastID    channel.ID
	live      []LiveChannel
	viewerCPU float64
}

func newModel(t *testing.T, maxChannels int, maxUtilization float64) *model {
	c, err := NewController(Options{MaxChannels: maxChannels, MaxUtilization: maxUtilization, EstimateUsage: func(live LiveChannel) Usage {
		return Usage{CPU: 0.001, DiskSpace: float64(live.SegmentSize) / 1e9}
	}})
	require.NoError(t, err)
	m := &model{Controller: c}
	m.advance(SampleInterval, Usage{})
	return m
}

func (m *model) advance(duration time.Duration, usage Usage) {
	for range duration / SampleInterval {
		m.now += SampleInterval
		m.AddSample(m.now, Sample{Usage: usage, ViewerCPU: m.viewerCPU, Channels: m.live, Layout: Layout{ServerCount: 4}})
	}
}

// admitUntilRefused returns the number of admitted channels, and the refusal.
func (m *model) admitUntilRefused(request Request, becomeLive bool) (int, error) {
	for count := 0; ; count++ {
		m.lastID++
		request.Channel = m.lastID
		if err := m.Admit(m.now, request); err != nil {
			return count, err
		}
		if becomeLive {
			m.live = append(m.live, LiveChannel{m.lastID, request.SegmentSize, request.HasLowLatency})
		}
	}
}

func TestFloodIsBoundedBeforeAnyMeasurement(t *testing.T) {
	count, err := newModel(t, 10_000, 0.8).admitUntilRefused(Request{}, true)
	require.InDelta(t, 600, count, 1)
	require.ErrorIs(t, err, channel.ErrOverloaded)
	require.ErrorContains(t, err, "60% of its cpu; the limit for priority 0 is 60%")

	count, err = newModel(t, 10_000, 0.8).admitUntilRefused(Request{SegmentSize: 3e6}, true)
	require.InDelta(t, 200, count, 1)
	require.ErrorContains(t, err, "disk_space")
}

func TestMeasurementsReplaceTheEstimate(t *testing.T) {
	m := newModel(t, 10_000, 0.8)
	for range 200 {
		_, _ = m.admitUntilRefused(Request{}, true)
		m.advance(SampleInterval, Usage{CPU: 0.0004 * float64(len(m.live))})
		require.LessOrEqual(t, len(m.live), 1500)
	}
	require.Greater(t, len(m.live), 1480)
}

// startChannels admits count channels during one segment, with the CPU usage that getCPU returns.
func (m *model) startChannels(t *testing.T, count int, getCPU func() float64) {
	for range windowLength {
		for range count / windowLength {
			m.lastID++
			require.NoError(t, m.Admit(m.now, Request{Channel: m.lastID, IngestRefusal: m.GetIngestRefusal(0)}))
			m.live = append(m.live, LiveChannel{ID: m.lastID})
		}
		m.advance(SampleInterval, Usage{CPU: getCPU()})
	}
}

func TestOneTimeCostsOfAMassStartRefuseNothing(t *testing.T) {
	m := newModel(t, 10_000, 0.8)
	m.advance(time.Minute, Usage{CPU: 0.05})
	m.advance(3*time.Second, Usage{CPU: 0.9}) // Workers connect.
	m.startChannels(t, 480, func() float64 { return 1 })
}

func TestViewersOfOfflineChannelsRefuseNothing(t *testing.T) {
	m := newModel(t, 10_000, 0.8)
	m.viewerCPU = 0.9
	m.advance(time.Minute, Usage{CPU: 0.85})
	m.startChannels(t, 480, func() float64 { return 0.85 })
	m.advance(time.Minute, Usage{CPU: 0.85})
	require.NotEmpty(t, m.GetIngestRefusal(0), "viewers do not hide the usual cost of the channels")
}

func TestStandingExcessOverTheEstimatesIsRefused(t *testing.T) {
	m := newModel(t, 10_000, 0.8)
	m.startChannels(t, 64, func() float64 { return 0.01 * float64(len(m.live)) })
	m.advance(12*time.Second, Usage{CPU: 0.64})
	require.Contains(t, m.GetIngestRefusal(0), "64% of its cpu")
	require.ErrorIs(t, m.Admit(m.now, Request{Channel: 1000}), channel.ErrOverloaded)
}

func TestStallDoesNotAdmitMoreChannels(t *testing.T) {
	m := newModel(t, 10_000, 0.8)
	_, _ = m.admitUntilRefused(Request{}, true)
	m.advance(time.Minute, Usage{CPU: 0.6})
	m.advance(6*time.Second, Usage{})
	count, _ := m.admitUntilRefused(Request{}, true)
	require.LessOrEqual(t, count, 1)
}

func TestLowestPriorityIsRefusedFirst(t *testing.T) {
	m := newModel(t, 10_000, 0.8)
	for _, priority := range []int{-5, -1, 0, 1, 2, 100} {
		count, _ := m.admitUntilRefused(Request{Priority: priority}, false)
		require.Positive(t, count, "priority %d after the lower ones were refused", priority)
	}
	require.Less(t, len(m.reservations), 750)
}

func TestReservationLastsUntilItsTimeout(t *testing.T) {
	m := newModel(t, 5, 0)
	count, err := m.admitUntilRefused(Request{Priority: 9}, false)
	require.Equal(t, 5, count)
	require.ErrorContains(t, err, "limits.channels")
	require.NoError(t, m.Admit(m.now, Request{Channel: 1, IngestRefusal: "busy"}), "a retry on another server")
	m.advance(reservationTimeout+time.Second, Usage{CPU: 1})
	require.ErrorIs(t, m.Admit(m.now, Request{Channel: 1, IngestRefusal: "busy"}), channel.ErrOverloaded)
	count, _ = m.admitUntilRefused(Request{}, false)
	require.Equal(t, 5, count)
}

func TestOnlyAStandingQueueIsOverload(t *testing.T) {
	m := newModel(t, 10_000, 0.8)
	m.advance(3*time.Second, Usage{WriteLatency: 5})
	require.Empty(t, m.GetIngestRefusal(0))
	m.advance(time.Second, Usage{WriteLatency: 5})
	require.Contains(t, m.GetIngestRefusal(0), "write_latency")
	require.ErrorIs(t, m.Admit(m.now, Request{Channel: 1}), channel.ErrOverloaded)
	m.advance(SampleInterval, Usage{})
	require.NoError(t, m.Admit(m.now, Request{Channel: 1}))
}

func TestSheddingForSaturationRefusesBroadcastsAlthoughQueuesAreEmpty(t *testing.T) {
	m := newModel(t, 10_000, 0.8)
	m.advance(SampleInterval, Usage{Bandwidth: 1})
	require.ErrorContains(t, m.Admit(m.now, Request{Channel: 1}), "bandwidth")
	m.advance(SampleInterval, Usage{})
	require.NoError(t, m.Admit(m.now, Request{Channel: 1}))
}

func TestWriteQueueRaisesTheLevelsInOrder(t *testing.T) {
	m := newModel(t, 10_000, 0.8)
	for _, step := range []struct {
		duration time.Duration
		latency  float64
		expected [2]bool
	}{
		{2 * SampleInterval, 5, [2]bool{}}, {SampleInterval, 0, [2]bool{}}, {time.Minute, 0.2, [2]bool{}}, {3 * SampleInterval, 0.3, [2]bool{true}},
		{time.Second, 1.5, [2]bool{true}}, {SampleInterval, 0.3, [2]bool{true, true}}, {SampleInterval, 0.4, [2]bool{true, true}},
		{SampleInterval, 0.3, [2]bool{true, true}}, {SampleInterval, 0.05, [2]bool{}},
	} {
		m.advance(step.duration, Usage{WriteLatency: step.latency})
		bottleneck, isSaturated := m.FindBottleneck()
		require.Equal(t, step.expected, [2]bool{m.IsCongested(), isSaturated}, step)
		require.Equal(t, isSaturated, bottleneck == WriteLatency, step)
	}
}

func TestHedgesPassAShortQueueOnlyDuringAFailure(t *testing.T) {
	for latency, expected := range map[float64][2]bool{0.05: {false, false}, 0.2: {true, false}, 0.3: {true, true}} {
		m := newModel(t, 10_000, 0.8)
		m.advance(2*SampleInterval, Usage{WriteLatency: latency})
		require.False(t, m.RefusesHedges(true), latency)
		m.advance(SampleInterval, Usage{WriteLatency: latency})
		require.Equal(t, expected, [2]bool{m.RefusesHedges(true), m.RefusesHedges(false)}, latency)
	}
}

func TestViewersGetWhatTheLinkHasLeftAndAtLeastWhatACacheNeeds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const writeRate, segmentSize, demand = 100e6, 1e6, 1000e6
		p := NewPacer(1)
		// serveViewers returns the mean rate of the last 10 s.
		serveViewers := func(spareRate float64) (meanRate float64) {
			for index := range 120 {
				sendRate, end := 0.0, time.Now().Add(SampleInterval)
				for ; time.Now().Before(end) && sendRate < demand; sendRate += segmentSize / SampleInterval.Seconds() {
					require.NoError(t, p.Wait(t.Context(), segmentSize))
				}
				time.Sleep(time.Until(end))
				if p.AddLinkSample(SampleInterval, sendRate > spareRate, writeRate); index >= 80 {
					meanRate += sendRate / 40
				}
			}
			return meanRate
		}
		require.InEpsilon(t, 0.9*400e6, serveViewers(400e6), 0.1)
		require.InEpsilon(t, guaranteedWriteShare*writeRate, serveViewers(0), 0.05)
		serveViewers(2 * demand)
		serveViewers(2 * demand)
		require.False(t, p.IsActive())
	})
}

func TestLowLatencyCountsFromTheAdmissionOn(t *testing.T) {
	m := newModel(t, 10_000, 0.8)
	m.options.EstimateUsage = func(live LiveChannel) Usage {
		if live.HasLowLatency {
			return Usage{CPU: 0.005}
		}
		return Usage{CPU: 0.001}
	}
	count, _ := m.admitUntilRefused(Request{HasLowLatency: true}, true)
	require.InDelta(t, 120, count, 1)
	m.advance(SampleInterval, Usage{CPU: 0.6})
	require.InDelta(t, 0.6, m.GetUsage()[CPU], 0.01)
}
