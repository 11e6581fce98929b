package admission

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/platform/wakeup"
)

// busyServer has a processor that is idle only when the test says so.
type busyServer struct {
	*Pacer
	t         *testing.T
	idleTimes chan struct{}
	requests  sync.WaitGroup

	mutex   sync.Mutex
	started []Class
}

func runBusyServer(t *testing.T, test func(*testing.T, *busyServer)) {
	synctest.Test(t, func(t *testing.T) {
		s := &busyServer{Pacer: NewPacer(1), t: t, idleTimes: make(chan struct{})}
		s.SetIdleWaiter(func() { <-s.idleTimes })
		defer s.requests.Wait()
		defer close(s.idleTimes)
		test(t, s)
	})
}

func (s *busyServer) sendRequests(class Class, count int) {
	for range count {
		s.requests.Go(func() {
			if s.WaitForCore(s.t.Context(), class) == nil {
				s.mutex.Lock()
				defer s.mutex.Unlock()
				s.started = append(s.started, class)
			}
		})
	}
	synctest.Wait()
}

// runRound returns the classes of the requests that start.
func (s *busyServer) runRound() []Class {
	s.idleTimes <- struct{}{}
	synctest.Wait()
	started := s.started
	s.started = nil
	return started
}

func TestRequestsStartInTheOrderOfTheirClasses(t *testing.T) {
	runBusyServer(t, func(t *testing.T, s *busyServer) {
		expected := []Class{ClassSource, ClassWorker, classViewer, ClassSheddable, ClassStart, ClassArchive}
		for _, class := range slices.Backward(expected) {
			s.sendRequests(class, int(roundTime/classPolicies[class].cost))
		}
		for _, class := range expected {
			require.Equal(t, slices.Repeat([]Class{class}, int(roundTime/classPolicies[class].cost)), s.runRound())
		}
	})
}

func TestFloodGetsOnlyItsGuaranteedShareBeforeTheHigherRenditions(t *testing.T) {
	for _, class := range []Class{classViewer, classReload, ClassHandshake, ClassRTMPSHandshake, ClassViewerHandshake, ClassWorkerHandshake, ClassAdmin, ClassJoin} {
		runBusyServer(t, func(t *testing.T, s *busyServer) {
			guaranteedCount := int(classPolicies[class].share * float64(4*time.Second/classPolicies[class].cost))
			s.sendRequests(class, guaranteedCount+100)
			s.sendRequests(ClassSheddable, 20)
			var started []Class
			for !slices.Contains(started, ClassSheddable) {
				started = append(started, s.runRound()...)
			}
			require.InDelta(t, guaranteedCount, len(slices.DeleteFunc(started, func(c Class) bool { return c != class })), 1, class)
		})
	}
}

func TestFirstSegmentPassesAFloodOfHandshakes(t *testing.T) {
	runBusyServer(t, func(t *testing.T, s *busyServer) {
		const guaranteedCount, countPerRound = 200, int(roundTime / handshakeCost)
		s.sendRequests(ClassHandshake, 5000)
		s.sendRequests(ClassStart, 1)
		var started []Class
		for range guaranteedCount/countPerRound + 1 {
			started = append(started, s.runRound()...)
		}
		require.Contains(t, started, ClassStart)
	})
}

// See journal/bugs/viewer-handshakes-refuse-rtmps.md.
func TestFloodOnTheViewersListenerDelaysNoOtherHandshakeOrJoin(t *testing.T) {
	runBusyServer(t, func(t *testing.T, s *busyServer) {
		const guaranteedCount, requestCount = 200, 300
		s.sendRequests(ClassViewerHandshake, 5000)
		for _, class := range []Class{ClassRTMPSHandshake, ClassHandshake, ClassWorkerHandshake, ClassJoin} {
			s.sendRequests(class, requestCount)
		}
		var started []Class
		for len(started) < guaranteedCount+4*requestCount {
			started = append(started, s.runRound()...)
		}
		require.InDelta(t, guaranteedCount, len(slices.DeleteFunc(started, func(c Class) bool { return c != ClassViewerHandshake })), 2)
	})
}

// See journal/bugs/shares-exceed-a-lowered-quota.md.
func TestGuaranteedSharesFollowTheQuota(t *testing.T) {
	runBusyServer(t, func(t *testing.T, s *busyServer) {
		for _, test := range []struct {
			revokedShare  float64
			expectedCount int
		}{{0.9, 20}, {0, 200}} {
			s.SetRevokedShare(test.revokedShare)
			time.Sleep(time.Minute)
			s.sendRequests(ClassHandshake, 300)
			s.sendRequests(ClassSheddable, 1)
			var started []Class
			for !slices.Contains(started, ClassSheddable) {
				started = append(started, s.runRound()...)
			}
			require.InDelta(t, test.expectedCount, len(slices.DeleteFunc(started, func(c Class) bool { return c != ClassHandshake })), float64(roundTime/handshakeCost))
		}
	})
}

func TestHotChannelDelaysNoOtherChannelAndIsNoOverload(t *testing.T) {
	runBusyServer(t, func(t *testing.T, s *busyServer) {
		const hotCount = 25_000 // More than the bursts of both shares.
		for range hotCount {
			s.requests.Go(func() { _ = s.WaitAfterReload(t.Context(), true) })
			s.requests.Go(func() { _ = s.WaitForHotChannel(t.Context()) })
		}
		time.Sleep(time.Second)
		require.Zero(t, s.GetCoreWait())
		require.True(t, s.IsActive())
		for _, class := range []Class{classViewer, classReload} {
			countPerRound := int(roundTime / classPolicies[class].cost)
			s.sendRequests(class, 100*countPerRound)
			for range 100 {
				require.Len(t, s.runRound(), countPerRound)
			}
		}
	})
}

func TestHotChannelGetsHalfOfTheBurstBeforeTheHigherRenditions(t *testing.T) {
	runBusyServer(t, func(t *testing.T, s *busyServer) {
		guaranteedCount := int(guaranteedShare * float64(2*time.Second/requestCost))
		var startedCount atomic.Int64
		for range 2 * guaranteedCount {
			s.requests.Go(func() {
				assert.NoError(t, s.WaitForHotChannel(t.Context()))
				startedCount.Add(1)
			})
			synctest.Wait()
		}
		s.sendRequests(ClassSheddable, 20)
		for len(s.runRound()) == 0 {
			require.LessOrEqual(t, int(startedCount.Load()), guaranteedCount)
		}
		require.EqualValues(t, guaranteedCount, startedCount.Load())
	})
}

func TestViewersDoNotUseTheHandshakeShareOfRTMPS(t *testing.T) {
	runBusyServer(t, func(t *testing.T, s *busyServer) {
		const guaranteedCount, countPerRound = 200, int(roundTime / handshakeCost)
		s.sendRequests(ClassHandshake, 5000)
		s.sendRequests(ClassRTMPSHandshake, guaranteedCount)
		var started []Class
		for range 2 * guaranteedCount / countPerRound {
			started = append(started, s.runRound()...)
		}
		require.Equal(t, slices.Repeat([]Class{ClassRTMPSHandshake}, guaranteedCount), started[guaranteedCount:])
	})
}

func TestWorkersDoNotUseTheHandshakeShareOfPublishers(t *testing.T) {
	runBusyServer(t, func(t *testing.T, s *busyServer) {
		const guaranteedCount, countPerRound = 200, int(roundTime / handshakeCost)
		s.sendRequests(ClassWorkerHandshake, 5000)
		s.sendRequests(ClassHandshake, guaranteedCount)
		var started []Class
		for range 2 * guaranteedCount / countPerRound {
			started = append(started, s.runRound()...)
		}
		require.Equal(t, slices.Repeat([]Class{ClassHandshake}, guaranteedCount), started[guaranteedCount:])
	})
}

// An origin calls Wait twice for each request, and the second call must not queue.
func TestViewersPassTheBacklogOfSheddableTransfers(t *testing.T) {
	runBusyServer(t, func(t *testing.T, s *busyServer) {
		s.sendRequests(ClassSheddable, 200)
		var responseCount atomic.Int64
		for range cacheRequestCount {
			s.requests.Go(func() {
				if s.Wait(t.Context(), 0) == nil && s.Wait(t.Context(), 1) == nil {
					responseCount.Add(1)
				}
			})
		}
		synctest.Wait()
		require.Empty(t, s.runRound())
		require.EqualValues(t, cacheRequestCount, responseCount.Load())
	})
}

func TestGuaranteeOfViewersCoversOneCacheOfTheChannels(t *testing.T) {
	const channelCount = 100
	for hasLowLatency, expectedCores := range map[bool]float64{false: 0.2, true: 0} {
		runBusyServer(t, func(t *testing.T, s *busyServer) {
			channels := slices.Repeat([]LiveChannel{{HasLowLatency: hasLowLatency}}, channelCount)
			s.AddSample(time.Second, channels)
			time.Sleep(time.Minute)
			s.sendRequests(classViewer, channelCount*cacheRequestCount*partsPerSegment) // Those of one segment in low latency.
			time.Sleep(time.Second)
			require.Equal(t, hasLowLatency, s.gate.getLongestWait(levelSurplus) == 0)
			require.True(t, s.IsActive())

			p := NewPacer(1)
			for range channelCount * cacheRequestCount * partsPerSegment / 4 {
				require.NoError(t, p.Wait(t.Context(), 0))
			}
			require.InDelta(t, expectedCores, p.AddSample(time.Second, channels), 1e-9)
		})
	}
}

func TestCoreWaitRisesWhileNothingStartsAndIgnoresWhatLiveChannelsDoNotNeed(t *testing.T) {
	runBusyServer(t, func(t *testing.T, s *busyServer) {
		s.sendRequests(ClassStart, 1)
		s.sendRequests(ClassArchive, 1)
		time.Sleep(time.Second)
		require.Zero(t, s.GetCoreWait())
		s.sendRequests(ClassSheddable, 1)
		time.Sleep(700 * time.Millisecond)
		require.Equal(t, 700*time.Millisecond-sheddableSlack, s.GetCoreWait())
		s.runRound()
		s.sendRequests(ClassWorker, 5)
		time.Sleep(time.Second)
		require.Equal(t, time.Second, s.GetCoreWait())
		s.runRound()
		require.Zero(t, s.GetCoreWait())
	})
}

func TestWaitEndsAtTheTimeoutOfItsClassAndLeavesNoDebt(t *testing.T) {
	runBusyServer(t, func(t *testing.T, s *busyServer) {
		for class, expected := range map[Class]time.Duration{
			ClassJoin: time.Second / 2, ClassHandshake: 3 * time.Second, ClassWorkerHandshake: 3 * time.Second, classViewer: 4 * time.Second,
		} {
			start := time.Now()
			require.ErrorIs(t, s.WaitForCore(t.Context(), class), errNoCPUTime)
			require.Equal(t, expected, time.Since(start))
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		require.ErrorIs(t, s.WaitForCore(ctx, ClassSheddable), context.DeadlineExceeded)
		s.sendRequests(ClassSource, 5)
		require.Len(t, s.runRound(), 5)
	})
}

func TestSheddableTransferDoesNotHoldItsConnectionBehindLaterRequests(t *testing.T) {
	runBusyServer(t, func(t *testing.T, s *busyServer) {
		s.sendRequests(ClassSheddable, 1)
		time.Sleep(2 * time.Second)
		s.sendRequests(classViewer, 100)
		require.Contains(t, s.runRound(), ClassSheddable)
	})
}

// Each request stays runnable for stepCount rounds of the scheduler. The scheduler also polls every 10 ms, which
// starts a few more on a slow machine, so the test takes the median.
func TestBacklogStaysOutOfTheRunQueue(t *testing.T) {
	const requestCount, stepCount = 2000, 10
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	waiter, err := wakeup.NewIdleWaiter()
	require.NoError(t, err)
	p := NewPacer(1)
	p.SetIdleWaiter(waiter.WaitForIdleProcessor)
	var runningCount atomic.Int64
	runningCounts := make([]int64, requestCount)
	var group sync.WaitGroup
	for index := range requestCount {
		group.Go(func() {
			assert.NoError(t, p.WaitForCore(t.Context(), ClassWorker))
			runningCounts[index] = runningCount.Add(1)
			for range stepCount {
				runtime.Gosched()
			}
			runningCount.Add(-1)
		})
	}
	group.Wait()
	slices.Sort(runningCounts)
	require.Less(t, runningCounts[requestCount/2], int64(requestCount/100))
	require.Less(t, runningCounts[requestCount-1], int64(requestCount/10))
}
