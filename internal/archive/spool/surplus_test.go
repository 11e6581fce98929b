package spool

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/storage/object"
	"github.com/pocket-arena/sparecast/internal/storage/redundancy"
	"github.com/pocket-arena/sparecast/internal/tools/knownbug"
)

func writeCopy(t *testing.T, s *testServer, key string, content []byte) {
	header := putHeader{contentSize: int64(len(content)), checksum: object.ComputeChecksum(content)}
	require.NoError(t, s.Spool.disk.writeFile(t.Context(), key, bytes.NewReader(content), header))
}

// editView changes the view of s alone.
func editView(s *testServer, edit func(*cluster.View)) {
	view := *s.view.Load()
	view.Servers = slices.Clone(view.Servers)
	edit(&view)
	s.view.Store(&view)
}

func listUsedBytes(servers []*testServer) (sizes []int64) {
	for _, s := range servers {
		sizes = append(sizes, s.GetUsedBytes())
	}
	return sizes
}

// putFiles stores fileCount files in separate directories.
func putFiles(t *testing.T, s *testServer, fileCount int, class Class) {
	for index := range fileCount {
		require.NoError(t, s.Put(t.Context(), fmt.Sprintf("a/%d/x", index), testContent, class))
	}
}

func TestCopiesOfADrainAreDroppedAfterIt(t *testing.T) {
	for _, zones := range [][]string{{"", "", ""}, {"east", "east", "west"}, {"east", "east", "east", "east", "west", "west", "west", "north"}} {
		testWithServers(t, zones, func(t *testing.T, servers []*testServer) {
			startRepair(t, 0, servers...)
			putFiles(t, servers[0], 16, ClassEvidence)
			expected := listUsedBytes(servers)
			for _, s := range servers {
				setState(servers, s, cluster.StateDraining)
				waitForRepair(t, timing.Session, s)
				time.Sleep(timing.Session)
				setState(servers, s, cluster.StateServing)
				time.Sleep(timing.Housekeeping)
				require.Equal(t, expected, listUsedBytes(servers), "zones %q", zones)
			}
		})
	}
}

func TestDrainLeavesRoomForNewFiles(t *testing.T) {
	for _, class := range []Class{ClassMedia, ClassEvidence} {
		testWithServers(t, []string{"", "", ""}, func(t *testing.T, servers []*testServer) {
			// Each spool is 70% full.
			fileCount := map[Class]int{ClassMedia: 21, ClassEvidence: 27}[class]
			for index := range fileCount {
				writeHeader := putHeader{contentSize: int64(len(testContent)), checksum: object.ComputeChecksum(testContent), class: class}
				for _, s := range []*testServer{servers[index%3], servers[(index+1)%3]} {
					require.NoError(t, s.Spool.disk.writeFile(t.Context(), fmt.Sprintf("a/%d/x", index), bytes.NewReader(testContent), writeHeader))
				}
			}
			startRepair(t, 0, servers...)
			setState(servers, servers[2], cluster.StateDraining)
			time.Sleep(timing.Session)
			require.NotZero(t, servers[2].CountFilesWithoutRoom())
			require.Equal(t, servers[2].CountUnderReplicated(), servers[2].CountFilesWithoutRoom())
			require.NoError(t, servers[0].Put(t.Context(), "a/new/1", testContent, class))

			setState(servers, servers[2], cluster.StateServing)
			time.Sleep(timing.Housekeeping)
			var copyCount int
			for _, s := range servers {
				copyCount += len(s.ListLocalCopies())
				require.Zero(t, s.CountFilesWithoutRoom()+s.CountUnderReplicated())
			}
			require.Equal(t, 2*(fileCount+1), copyCount)
		})
	}
}

// Two spools cannot hold two copies of what fills 70% of three. See journal/bugs/drain-fills-other-spools.md.
func TestDrainCompletesBesideSpoolsWithoutRoom(t *testing.T) {
	knownbug.ExpectFailure(t, "files keep the drain from completing", func(t *testing.T) {
		testWithServers(t, []string{"", "", ""}, func(t *testing.T, servers []*testServer) {
			for index := range 21 {
				for _, s := range []*testServer{servers[index%3], servers[(index+1)%3]} {
					writeCopy(t, s, fmt.Sprintf("a/%d/x", index), testContent)
				}
			}
			startRepair(t, 0, servers...)
			setState(servers, servers[2], cluster.StateDraining)
			time.Sleep(timing.Housekeeping)
			require.Zero(t, servers[2].CountFilesWithoutRoom(), "files keep the drain from completing")
		})
	})
}

func TestRepairAfterAFailureUsesTheWholeQuota(t *testing.T) {
	testWithServers(t, []string{"", "", ""}, func(t *testing.T, servers []*testServer) {
		putFiles(t, servers[0], 20, ClassMedia)
		setState(servers, servers[2], cluster.StateDown)
		startRepair(t, 0, servers[:2]...)
		waitForRepair(t, timing.Session, servers[:2]...)
		require.Equal(t, []int64{testQuota, testQuota}, listUsedBytes(servers[:2]))
	})
}

// A server also counts as draining when it has stopped at a signal, or crashed during its drain.
func TestRepairAfterAnIncompleteDrainUsesTheWholeQuota(t *testing.T) {
	testWithServers(t, []string{"", "", ""}, func(t *testing.T, servers []*testServer) {
		putFiles(t, servers[0], 20, ClassMedia)
		for _, s := range servers {
			editView(s, func(view *cluster.View) {
				view.Servers[2].State, view.Servers[2].Reason = cluster.StateDown, cluster.ReasonDrain
			})
		}
		startRepair(t, 0, servers[:2]...)
		waitForRepair(t, timing.Session, servers[:2]...)
		require.Equal(t, []int64{testQuota, testQuota}, listUsedBytes(servers[:2]))
	})
}

// delayingTransport delays each request and each response.
type delayingTransport struct {
	http.RoundTripper
	drawDelay func() time.Duration
}

func (d delayingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	time.Sleep(d.drawDelay())
	response, err := d.RoundTripper.RoundTrip(request)
	time.Sleep(d.drawDelay())
	return response, err
}

// randomDrops is the state of one run of TestDropsNeverLowerRedundancy.
type randomDrops struct {
	servers   []*testServer
	members   []cluster.Server // With their true states.
	keys      []string
	isCorrupt map[*localFile]bool
	// hasHadCorruption is by key. A drain may count a copy whose corruption nobody has found.
	hasHadCorruption map[string]bool
}

func formatContent(key string) []byte { return []byte("content of " + key + ".") }

// measureLevel returns the level of the intact copies of key on all servers but excluded.
func (r *randomDrops) measureLevel(key string, excluded *testServer) redundancy.Level {
	return redundancy.MeasureLevel(r.members, func(member cluster.Server) bool {
		s := r.servers[member.ID-1]
		file, err := s.Spool.disk.findFile(key)
		return err == nil && !r.isCorrupt[file] && s != excluded
	})
}

// corruptCopy damages the copy on s, unnoticed, if the others suffice.
func (r *randomDrops) corruptCopy(s *testServer, key string) {
	if file, _ := s.Spool.disk.findFile(key); file != nil && r.measureLevel(key, s) == redundancy.Full {
		s.disk.Corrupt(formatContent(key))
		r.isCorrupt[file], r.hasHadCorruption[key] = true, true
	}
}

func (r *randomDrops) requireRedundancy(t *testing.T) {
	for _, key := range r.keys {
		require.Equal(t, redundancy.Full, r.measureLevel(key, nil), key)
	}
	for index, s := range r.servers {
		if r.members[index].State == cluster.StateDraining && s.CountUnderReplicated() == 0 {
			for _, key := range r.keys {
				require.True(t, r.hasHadCorruption[key] || r.measureLevel(key, s) >= redundancy.TwoHosts, "server %d is drained, but %s needs it", index, key)
			}
		}
	}
}

// Servers drain and resume at random, while the others learn of it late and their requests are delayed.
func TestDropsNeverLowerRedundancy(t *testing.T) {
	layouts := [][]string{{"", "", ""}, {"", "", "", ""}, {"east", "east", "west", "west"}, {"east", "east", "west", "west", "north"}}
	for seed := range uint64(24) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			testWithServers(t, layouts[seed%uint64(len(layouts))], func(t *testing.T, servers []*testServer) {
				runRandomDrops(t, servers, seed)
			})
		})
	}
}

func runRandomDrops(t *testing.T, servers []*testServer, seed uint64) {
	const fileCount, stepCount, stepDuration, maxDelay = 6, 1500, 50 * time.Millisecond, 300 * time.Millisecond
	random, delays := rand.New(rand.NewPCG(seed, 0)), rand.New(rand.NewPCG(seed, 1))
	var delaysMutex sync.Mutex
	r := randomDrops{servers: servers, members: slices.Clone(servers[0].view.Load().Servers), isCorrupt: map[*localFile]bool{}, hasHadCorruption: map[string]bool{}}
	for index := range fileCount {
		r.keys = append(r.keys, fmt.Sprintf("a/%d-%d/x", seed, index))
	}
	for _, s := range servers {
		for _, key := range r.keys {
			writeCopy(t, s, key, formatContent(key))
		}
		s.client.Transport = delayingTransport{s.client.Transport, func() time.Duration {
			delaysMutex.Lock()
			defer delaysMutex.Unlock()
			return time.Duration(delays.Int64N(int64(maxDelay)))
		}}
		editView(s, func(view *cluster.View) { view.HasQuorum = false })
	}
	startRepair(t, 0, servers...)
	time.Sleep(timing.Session) // The scrubbers have ended their first pass, and no survey has begun.
	for _, key := range r.keys[:fileCount/2] {
		r.corruptCopy(servers[random.IntN(len(servers))], key)
	}
	updateView := func(s *testServer) {
		editView(s, func(view *cluster.View) { view.Servers, view.HasQuorum = slices.Clone(r.members), true })
	}
	for range stepCount {
		switch index, draw := random.IntN(len(servers)), random.IntN(100); {
		case draw < 1:
			r.members[index].State = cluster.StateDraining
			updateView(servers[index])
		case draw < 4:
			r.members[index].State = cluster.StateServing
			updateView(servers[index])
		case draw < 10:
			updateView(servers[index])
		}
		time.Sleep(stepDuration)
		synctest.Wait()
		r.requireRedundancy(t)
	}
	for index := range r.members {
		r.members[index].State = cluster.StateServing
	}
	for _, s := range servers {
		updateView(s)
	}
	time.Sleep(surveyInterval + 2*timing.Housekeeping)
	r.requireRedundancy(t)
	for _, key := range r.keys {
		require.Len(t, listHolders(servers, key), retainedCopyCount, key)
	}
}
