package host

import (
	"cmp"
	"context"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/fstest"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// steadyLoad is a /proc/stat whose times grow evenly. Loads are in cores, and other is that of a CPU that is not allowed.
// runnableCount includes the reader.
type steadyLoad struct {
	user, system, nice, other float64
	runnableCount             int
	duration                  time.Duration // 0 for a load without an end.
	startTime                 time.Time
	readCount                 atomic.Int64
}

func (l *steadyLoad) Open(name string) (fs.File, error) {
	l.readCount.Add(1)
	tickCount := float64(min(time.Since(l.startTime), cmp.Or(l.duration, time.Hour))) / float64(clockTick)
	text := fmt.Sprintf("cpu0 %d %d %d 0\ncpu9 %d 0 0 0\nprocs_running %d\n",
		int(l.user*tickCount), int(l.nice*tickCount), int(l.system*tickCount), int(l.other*tickCount), l.runnableCount)
	return fstest.MapFS{"proc/stat": {Data: []byte(text)}}.Open(name)
}

type sentSignal struct {
	groupID int
	signal  unix.Signal
}

// startPauser runs a pauser on CPUs 0 to 3. stop returns the signals that it has sent.
func startPauser(t *testing.T, load *steadyLoad) (p *Pauser, stop func() []sentSignal) {
	h := newHost(nil)
	h.root, load.startTime = load, time.Now()
	p = h.NewPauser()
	var signals []sentSignal
	p.signalGroup = func(groupID int, signal unix.Signal) { signals = append(signals, sentSignal{groupID, signal}) }
	ctx, cancel := context.WithCancel(t.Context())
	var runner sync.WaitGroup
	runner.Go(func() { p.Run(ctx) })
	return p, func() []sentSignal {
		cancel()
		runner.Wait()
		return signals
	}
}

func TestPauserSuspendsOnlyWhileTheHostsThreadsMayWait(t *testing.T) {
	for name, test := range map[string]struct {
		load     *steadyLoad
		isPaused bool
	}{
		"six encoders on an idle host":           {load: &steadyLoad{nice: 3.6, system: 0.3, user: 0.1, runnableCount: 7}},
		"work on other CPUs":                     {load: &steadyLoad{nice: 4, other: 8, runnableCount: 13}},
		"two busy threads beside two encoders":   {load: &steadyLoad{nice: 2, user: 2, runnableCount: 5}},
		"three busy threads beside two encoders": {load: &steadyLoad{nice: 2, user: 2, runnableCount: 6}, isPaused: true},
		"four busy threads beside four encoders": {load: &steadyLoad{nice: 1, user: 3, runnableCount: 9}, isPaused: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				p, stop := startPauser(t, test.load)
				p.AddGroup(7)
				p.AddGroup(8)
				const pauseCount = 10
				// The context ends during the last pause.
				time.Sleep(sampleInterval + (pauseCount-1)*(pauseInterval+pauseDuration) + pauseDuration/2)
				var expected []sentSignal
				if test.isPaused {
					expected = slices.Repeat([]sentSignal{{7, unix.SIGSTOP}, {8, unix.SIGSTOP}, {7, unix.SIGCONT}, {8, unix.SIGCONT}}, pauseCount)
				}
				require.Equal(t, expected, stop())
			})
		})
	}
}

func TestPauserPollsOnlyWhileItHasGroups(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		load := &steadyLoad{user: 4, runnableCount: 9}
		p, stop := startPauser(t, load)
		var expected []sentSignal
		for _, groupID := range []int{7, 8} {
			readCount := load.readCount.Load()
			time.Sleep(time.Minute)
			require.Equal(t, readCount, load.readCount.Load())
			remove := p.AddGroup(groupID)
			time.Sleep(sampleInterval + pauseDuration/2)
			remove() // During its pause.
			time.Sleep(pauseInterval)
			expected = append(expected, sentSignal{groupID, unix.SIGSTOP}, sentSignal{groupID, unix.SIGCONT})
		}
		require.Equal(t, expected, stop())
	})
}

func TestPauserPollsAnIdleHostRarely(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		load := &steadyLoad{user: 2, duration: time.Second}
		p, stop := startPauser(t, load)
		defer stop()
		p.AddGroup(7)
		countReads := func(duration time.Duration) int64 {
			load.readCount.Store(0)
			time.Sleep(duration)
			return load.readCount.Load()
		}
		time.Sleep(load.duration + time.Millisecond) // No read is due at the ends of the periods below.
		require.EqualValues(t, (activeTimeout-time.Second)/pauseInterval, countReads(activeTimeout-time.Second))
		time.Sleep(2 * time.Second)
		require.EqualValues(t, time.Minute/sampleInterval, countReads(time.Minute))
	})
}
