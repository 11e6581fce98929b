package shard

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/cluster/kv/kvtest"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
	"github.com/pocket-arena/sparecast/internal/storage/object"
)

var seedCount = flag.Int("seeds", 12, "number of seeds of TestRandomFaults")

// dateIndex is the Rendition under which a workload keeps a segment's date, which all playlists share.
const dateIndex = timeline.SourceIndex - 1

// workload publishes, transcodes and reads through every server, and checks each answer against
// all earlier ones.
type workload struct {
	*testCluster
	ctx   context.Context
	group sync.WaitGroup

	historyMutex sync.Mutex
	entries      map[job.ID]string // The text of each entry ever seen; rendition -1 is the source.
	positions    map[Query]timeline.Position
	maxSaveTime  time.Duration
}

func startWorkload(t *testing.T, channelCount int, configure ...func(*Options)) *workload {
	w := &workload{ctx: t.Context(), entries: map[job.ID]string{}, positions: map[Query]timeline.Position{}}
	w.testCluster = startTestCluster(t, channelCount, w.runJob, configure...)
	return w
}

// run publishes segmentCount segments on every channel, and returns once every entry must be listed.
func (w *workload) run(channelCount int, segmentCount int64) {
	readCtx, stopReads := context.WithCancel(w.ctx)
	var readers sync.WaitGroup
	for id := channel.ID(1); id <= channel.ID(channelCount); id++ {
		w.group.Go(func() { w.publish(id, segmentCount) })
		for index := range w.servers {
			readers.Go(func() {
				for step := 0; readCtx.Err() == nil; step++ {
					w.read(readCtx, w.getServer(index), Query{Channel: id, Rendition: step%5 - 1})
					time.Sleep(70 * time.Millisecond)
				}
			})
		}
	}
	w.group.Wait()
	time.Sleep(8 * time.Second)
	stopReads()
	readers.Wait()
	for id := channel.ID(1); id <= channel.ID(channelCount); id++ {
		for rendition := timeline.SourceIndex; rendition < 4; rendition++ {
			query := Query{Channel: id, Rendition: rendition}
			ctx, cancel := context.WithTimeout(w.ctx, 20*time.Second)
			w.tryServers(ctx, func(ctx context.Context, server *testServer) bool {
				return w.read(ctx, server, query).NextSequence == segmentCount
			})
			cancel()
			assert.Equal(w.t, segmentCount, w.positions[query].NextSequence, "length of %+v", query)
		}
	}
}

func (w *workload) publish(id channel.ID, segmentCount int64) {
	for index := range segmentCount {
		startTime := time.Now()
		w.tryServers(w.ctx, func(ctx context.Context, server *testServer) bool {
			source := w.newSource(id, index) // Each attempt stores the same bytes under a new key.
			receipt, err := server.AppendSource(ctx, source)
			if err != nil {
				assert.True(w.t, errors.Is(err, ErrNotOwner) || errors.Is(err, context.DeadlineExceeded), "upload failed: %v", err)
				return false
			}
			assert.Equal(w.t, index, receipt.Sequence)
			if !receipt.IsDuplicate {
				w.recordAcknowledgement(job.ID{Channel: id, Sequence: index, Rendition: timeline.SourceIndex}, source.Object)
			}
			return true
		})
		w.historyMutex.Lock()
		w.maxSaveTime = max(w.maxSaveTime, time.Since(startTime))
		w.historyMutex.Unlock()
		time.Sleep(4*time.Second - time.Since(startTime))
	}
}

// runJob delivers two different results for the job: one in time, and one from a zombie.
func (w *workload) runJob(assigned job.Job) {
	for _, delay := range []time.Duration{time.Duration(assigned.ID.Rendition+1) * 600 * time.Millisecond, 9 * time.Second} {
		time.Sleep(delay)
		result := job.Result{ID: assigned.ID, Object: w.newRef(assigned.ID.Channel, uint64(delay))}
		w.tryServers(w.ctx, func(ctx context.Context, server *testServer) bool {
			err := server.AcceptResult(ctx, result)
			if err == nil {
				assert.Less(w.t, delay, 8*time.Second, "late result of %s was accepted", assigned.ID)
				w.recordAcknowledgement(assigned.ID, result.Object)
			}
			return err == nil || errors.Is(err, job.ErrClosed)
		})
	}
}

func (w *workload) recordAcknowledgement(id job.ID, ref object.Ref) {
	w.historyMutex.Lock()
	defer w.historyMutex.Unlock()
	w.recordEntry(id, "#EXTINF:4.000,\n../segments/"+string(ref.AppendToken(nil)))
	if id.Rendition != timeline.SourceIndex {
		return // A result is listed when it is due; run requires that every entry is.
	}
	query := Query{Channel: id.Channel, Rendition: id.Rendition}
	position := w.positions[query]
	position.NextSequence = max(position.NextSequence, id.Sequence+1) // Acknowledged implies listed.
	w.positions[query] = position
}

func (w *workload) recordEntry(id job.ID, text string) {
	if earlier, isKnown := w.entries[id]; isKnown {
		assert.Equal(w.t, earlier, text, "entry %s changed", id)
	}
	w.entries[id] = text
}

func (w *workload) read(ctx context.Context, server *testServer, query Query) (position timeline.Position) {
	w.historyMutex.Lock()
	before := w.positions[query]
	w.historyMutex.Unlock()
	text, err := server.readPlaylist(ctx, query, -1)
	if errors.Is(err, ErrOffline) {
		assert.Zero(w.t, before.NextSequence, "%+v went offline", query)
	}
	if err != nil {
		return position
	}
	_, text, _ = strings.Cut(text, "#EXT-X-MEDIA-SEQUENCE:")
	lines := strings.SplitN(text, "\n", 3)
	position.FirstSequence, _ = strconv.ParseInt(lines[0], 10, 64)
	entries := strings.Split(lines[2], ".ts\n")
	position.NextSequence = position.FirstSequence + int64(len(entries)-1)
	assert.GreaterOrEqual(w.t, position.FirstSequence, before.FirstSequence, "start of %+v went backward", query)
	assert.GreaterOrEqual(w.t, position.NextSequence, before.NextSequence, "end of %+v went backward", query)

	w.historyMutex.Lock()
	defer w.historyMutex.Unlock()
	for offset, entry := range entries[:len(entries)-1] {
		id := job.ID{Channel: query.Channel, Sequence: position.FirstSequence + int64(offset), Rendition: query.Rendition}
		dateTag, entry, _ := strings.Cut(entry, "\n")
		w.recordEntry(id, entry)
		id.Rendition = dateIndex
		w.recordEntry(id, dateTag)
	}
	newest := w.positions[query]
	w.positions[query] = timeline.Position{
		FirstSequence: max(newest.FirstSequence, position.FirstSequence), NextSequence: max(newest.NextSequence, position.NextSequence),
	}
	return position
}

// isProtocolStep selects the calls of this package that claim, load or append.
func isProtocolStep(call kvtest.Call) bool {
	if call.Method == kvtest.MethodCommit {
		puts := call.Transactions[0].Puts
		return len(puts) > 0 && strings.HasPrefix(puts[0].Key, "v1/shards/")
	}
	return strings.HasPrefix(call.Key, headPrefix) || strings.HasPrefix(call.Key, logPrefix)
}

var callFaults = map[string]kvtest.Fault{
	"lost request":     {DropRequest: true},
	"lost response":    {DropResponse: true},
	"applied twice":    {ApplyTwice: true},
	"delayed request":  {DropRequest: true, ApplyAfter: 3 * time.Second},
	"delayed copy":     {ApplyAfter: 3 * time.Second},
	"delayed response": {ResponseDelay: 2500 * time.Millisecond},
}

// TestFaultAtEveryStep fails each call of a run that contains a takeover, in each way, with and
// without cutting off the caller afterward.
func TestFaultAtEveryStep(t *testing.T) {
	for name, fault := range callFaults {
		for _, cutsOff := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/cutsOff=%t", name, cutsOff), func(t *testing.T) {
				t.Parallel()
				step, isReached := int64(0), true
				for ; isReached && !t.Failed(); step++ {
					synctest.Test(t, func(t *testing.T) { isReached = runWithFaultAtStep(t, step, fault, cutsOff) })
				}
				require.Greater(t, step, int64(15), "the run stopped at this step")
			})
		}
	}
}

func runWithFaultAtStep(t *testing.T, step int64, fault kvtest.Fault, cutsOff bool) bool {
	w := startWorkload(t, 1)
	isReached := w.injectFaultAtStep(step, fault, cutsOff, isProtocolStep)
	owner := w.getServer(w.findOwner())
	time.AfterFunc(4900*time.Millisecond, func() { owner.SetDraining(true) })
	w.run(1, 3)
	assert.Less(t, w.maxSaveTime, 8*time.Second)
	return isReached()
}

// injectFaultAtStep applies fault to the call number step, from 0, among those that isStep selects.
func (w *workload) injectFaultAtStep(step int64, fault kvtest.Fault, cutsOff bool, isStep func(kvtest.Call) bool) (isReached func() bool) {
	var callCount atomic.Int64
	for _, server := range w.servers {
		server.client.SetFaultHook(func(call kvtest.Call) kvtest.Fault {
			if !isStep(call) || callCount.Add(1) != step+1 {
				return kvtest.Fault{}
			}
			if cutsOff {
				time.AfterFunc(time.Microsecond, func() { server.client.SetPartitioned(true) })
				time.AfterFunc(4*time.Second, func() { server.client.SetPartitioned(false) })
			}
			return fault
		})
	}
	return func() bool { return callCount.Load() > step }
}

func TestRandomFaults(t *testing.T) {
	runRandomFaults(t, 4, 45)
}

func runRandomFaults(t *testing.T, channelCount int, segmentCount int64, configure ...func(*Options)) {
	faults := []kvtest.Fault{{DropRequest: true}, {DropResponse: true}, {ApplyTwice: true}, {ApplyAfter: 40 * time.Second}, {DropRequest: true, ApplyAfter: time.Second}}
	for seed := range uint64(*seedCount) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				w := startWorkload(t, channelCount, configure...)
				random := rand.New(rand.NewPCG(seed, 0))
				w.group.Go(func() {
					for range 15 {
						index, duration := random.IntN(3), time.Duration(random.Int64N(int64(7*time.Second)))
						var callCount atomic.Uint64
						w.getServer(index + 1).client.SetFaultHook(func(kvtest.Call) kvtest.Fault {
							if hash := (callCount.Add(1) + seed) * 0x9e3779b97f4a7c15 >> 32 % 40; hash < uint64(len(faults)) {
								return faults[hash]
							}
							return kvtest.Fault{RequestDelay: time.Millisecond, ResponseDelay: 3 * time.Millisecond}
						})
						w.injectServerFault(index, random.IntN(5), duration)
						time.Sleep(11*time.Second - duration)
					}
				})
				w.run(channelCount, segmentCount)
				entries, _, err := w.store.NewClient().List(t.Context(), formatLogPrefix(1))
				require.NoError(t, err)
				assert.NotEqual(t, formatLogKey(1, 0), entries[0].Key, "the log was never trimmed")
			})
		})
	}
}

func (w *workload) injectServerFault(index, kind int, duration time.Duration) {
	server := w.getServer(index)
	set := []func(bool){server.client.SetPartitioned, server.client.SetWatchPaused, server.SetDraining, w.store.SetStalled, func(isDown bool) {
		if isDown {
			server.stop()
		} else {
			w.startServer(index)
		}
	}}[kind]
	set(true)
	time.Sleep(duration)
	set(false)
}
