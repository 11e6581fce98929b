package spool

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/storage/object"
	"github.com/pocket-arena/sparecast/internal/storage/vfs/vfstest"
)

// setState changes one server in all views.
func setState(servers []*testServer, changed *testServer, state cluster.State) {
	for _, s := range servers {
		view := *s.view.Load()
		view.Servers = slices.Clone(view.Servers)
		view.Servers[slices.Index(servers, changed)].State = state
		s.view.Store(&view)
	}
}

// startRepair runs the repair with an archive that takes archiveLatency to deny each file.
func startRepair(t *testing.T, archiveLatency time.Duration, servers ...*testServer) {
	for _, s := range servers {
		done := make(chan struct{})
		t.Cleanup(func() { <-done })
		go func() {
			defer close(done)
			s.RunRepair(t.Context(), func(context.Context, string) bool {
				time.Sleep(archiveLatency)
				return true
			})
		}()
	}
}

func sumUnderReplicated(servers ...*testServer) (count int) {
	for _, s := range servers {
		count += s.CountUnderReplicated()
	}
	return count
}

// waitForRepair returns as soon as no server counts a file.
func waitForRepair(t *testing.T, timeout time.Duration, servers ...*testServer) {
	t.Helper()
	for start := time.Now(); sumUnderReplicated(servers...) > 0; time.Sleep(time.Millisecond) {
		require.Less(t, time.Since(start), timeout, "%d files remain under-replicated", sumUnderReplicated(servers...))
	}
}

func failReads(operation vfstest.Operation) error {
	if operation == vfstest.Read {
		return syscall.EIO
	}
	return nil
}

func TestDamagedCopyCountsUntilItIsReplaced(t *testing.T) {
	for name, damage := range map[string]func(*vfstest.Disk){
		"corrupt":    func(disk *vfstest.Disk) { disk.Corrupt([]byte("content content")) },
		"unreadable": func(disk *vfstest.Disk) { disk.SetHook(failReads) },
	} {
		t.Run(name, func(t *testing.T) {
			testWithServers(t, []string{"", "", ""}, func(t *testing.T, servers []*testServer) {
				require.NoError(t, servers[0].Put(t.Context(), testKey, testContent, ClassEvidence))
				holders := listHolders(servers, testKey)
				damaged, intact := holders[0], holders[1]
				startRepair(t, 0, slices.DeleteFunc(slices.Clone(servers), func(s *testServer) bool { return s == damaged })...)
				time.Sleep(2 * writeGrace)
				damage(damaged.disk)
				damaged.open(t)
				startRepair(t, 0, damaged)
				waitForRepair(t, timing.Session, servers...)

				require.NoError(t, intact.RemoveLocal(testKey))
				requireContent(t, servers[0], testKey)
			})
		})
	}
}

func TestOnlyCopySurvivesATemporaryDiskError(t *testing.T) {
	testWithServers(t, []string{"", ""}, func(t *testing.T, servers []*testServer) {
		require.NoError(t, servers[0].Put(t.Context(), testKey, testContent, ClassEvidence))
		for _, s := range servers {
			s.disk.SetHook(failReads)
		}
		startRepair(t, 0, servers...)
		time.Sleep(timing.Housekeeping)
		require.Equal(t, 2, sumUnderReplicated(servers...))
		_, _, err := servers[0].Open(t.Context(), testKey, 0)
		require.Error(t, err)
		require.NotErrorIs(t, err, ErrNotFound)
		servers[0].disk.SetHook(nil)
		time.Sleep(2 * timing.Session)
		requireContent(t, servers[1], testKey)
	})
}

func TestReadTriesTheOtherHolder(t *testing.T) {
	testWithServers(t, []string{"", ""}, func(t *testing.T, servers []*testServer) {
		for index, s := range servers {
			key := fmt.Sprint("a/1/", index)
			require.NoError(t, servers[0].Put(t.Context(), key, testContent, ClassMedia))
			s.disk.SetHook(failReads)
			requireContent(t, s, key)
			s.disk.SetHook(nil)
		}
	})
}

func TestFileIsMissingOnlyIfEveryServerAnswers(t *testing.T) {
	testWithServers(t, []string{"", "", "", ""}, func(t *testing.T, servers []*testServer) {
		require.NoError(t, servers[0].Put(t.Context(), testKey, testContent, ClassEvidence))
		require.ErrorIs(t, servers[0].Check(t.Context(), "a/2/x"), ErrNotFound)
		for _, holder := range listHolders(servers, testKey) {
			setState(servers, holder, cluster.StateDown)
		}
		_, _, err := servers[0].Open(t.Context(), testKey, 0)
		require.Error(t, err)
		require.NotErrorIs(t, err, ErrNotFound)
	})
}

func TestDrainingServerIsTheLastResort(t *testing.T) {
	testWithServers(t, []string{"", "", ""}, func(t *testing.T, servers []*testServer) {
		startRepair(t, 0, servers...)
		setState(servers, servers[2], cluster.StateDraining)
		require.NoError(t, servers[0].Put(t.Context(), "a/2/x", testContent, ClassEvidence))
		require.Zero(t, servers[2].GetUsedBytes())
		setState(servers, servers[1], cluster.StateDown)
		require.NoError(t, servers[0].Put(t.Context(), testKey, testContent, ClassEvidence))
		require.Equal(t, 1, servers[2].CountUnderReplicated())
		setState(servers, servers[1], cluster.StateServing)
		waitForRepair(t, timing.Session, servers...)
		require.Contains(t, listHolders(servers, testKey), servers[1])
	})
}

func TestDrainOfAZoneEndsOnTwoHosts(t *testing.T) {
	testWithServers(t, []string{"east", "east", "west"}, func(t *testing.T, servers []*testServer) {
		startRepair(t, 0, servers...)
		require.NoError(t, servers[0].Put(t.Context(), testKey, testContent, ClassEvidence))
		require.Len(t, listHolders(servers, testKey), 2)
		setState(servers, servers[2], cluster.StateDraining)
		waitForRepair(t, timing.Session, servers[2])
		require.Len(t, listHolders(servers[:2], testKey), 2)
		time.Sleep(2 * writeGrace)
		require.Equal(t, 2, sumUnderReplicated(servers...), "the others keep counting it")
	})
}

func TestSlowArchiveDoesNotSerializeRepair(t *testing.T) {
	testWithServers(t, []string{"", "", ""}, func(t *testing.T, servers []*testServer) {
		const fileCount = 16
		for index := range fileCount {
			require.NoError(t, servers[0].Put(t.Context(), fmt.Sprint("a/1/", index), testContent, ClassMedia))
		}
		holders := listHolders(servers, "a/1/0")
		setState(servers, holders[0], cluster.StateDown)
		startRepair(t, timing.Failover, holders[1])
		waitForRepair(t, 2*timing.Failover, holders[1])
		require.Len(t, listHolders(servers, "a/1/0"), 3)
	})
}

func TestCopiesOutlastANarrowLink(t *testing.T) {
	testWithServers(t, []string{"", "", ""}, func(t *testing.T, servers []*testServer) {
		content := bytes.Repeat(testContent, 300) // It takes three chunks, and 19 s.
		for _, s := range servers {
			s.host.SetRate(1e6)
			s.Spool.disk.getQuota = func() Quota { return Quota{Bytes: 4 << 20} }
		}
		require.NoError(t, servers[0].Put(t.Context(), testKey, content, ClassMedia))
		for _, s := range servers {
			body, _, err := s.Open(t.Context(), testKey, 0)
			require.NoError(t, err)
			data, err := io.ReadAll(body)
			require.NoError(t, err)
			require.NoError(t, body.Close())
			require.True(t, bytes.Equal(content, data), "the file has other bytes")
		}
	})
}

func TestOneOfConcurrentClaimsIsGranted(t *testing.T) {
	testWithServers(t, []string{"", "", ""}, func(t *testing.T, servers []*testServer) {
		endUpload := servers[0].BeginUpload(testKey)
		require.NoError(t, servers[0].Put(t.Context(), testKey, testContent, ClassMedia))
		countGrants := func() int32 {
			var grantCount atomic.Int32
			var group sync.WaitGroup
			for _, holder := range listHolders(servers, testKey) {
				group.Go(func() {
					end, isGranted := holder.ClaimUpload(t.Context(), testKey)
					defer end()
					if isGranted {
						grantCount.Add(1)
						time.Sleep(timing.Failover)
					}
				})
			}
			group.Wait()
			return grantCount.Load()
		}
		require.Zero(t, countGrants(), "the writer is uploading the file")
		endUpload()
		for range 20 {
			require.EqualValues(t, 1, countGrants())
		}
	})
}

func TestCompleteWriteNeverCountsAsUnderReplicated(t *testing.T) {
	testWithServers(t, []string{"", "", ""}, func(t *testing.T, servers []*testServer) {
		startRepair(t, 0, servers...)
		time.Sleep(timing.Report / 2)
		require.NoError(t, servers[0].Put(t.Context(), testKey, testContent, ClassMedia))
		for start := time.Now(); time.Since(start) < 3*writeGrace; time.Sleep(10 * time.Millisecond) {
			require.Zero(t, sumUnderReplicated(servers...), "%v after the write", time.Since(start))
		}
	})
}

func TestReadOfAWholeCopyNoticesDamageSinceItsVerification(t *testing.T) {
	testWithServers(t, []string{""}, func(t *testing.T, servers []*testServer) {
		s := servers[0]
		s.Spool.disk.getQuota = func() Quota { return Quota{Bytes: 4 * largeFileSize} }
		for _, size := range []int{streamChunkSize, largeFileSize} {
			key, content := fmt.Sprint("a/1/", size), append(make([]byte, size), "pattern"...)
			header := putHeader{contentSize: int64(len(content)), checksum: object.ComputeChecksum(content)}
			require.NoError(t, s.Spool.disk.writeFile(t.Context(), key, bytes.NewReader(content), header))
			require.NoError(t, s.ReadLocal(t.Context(), key, func(reader *io.SectionReader) error {
				readContent := func() (int64, error) { return io.Copy(io.Discard, io.NewSectionReader(reader, 0, reader.Size())) }
				_, err := readContent()
				require.NoError(t, err)
				require.Equal(t, 1, s.disk.Corrupt([]byte("pattern")))
				readSize, err := readContent()
				require.ErrorIs(t, err, errCorrupt, "size %d", size)
				require.Less(t, readSize, reader.Size(), "an upload would be complete")
				return nil
			}))
		}
		require.EqualValues(t, 2, s.CountCorruptions())
	})
}
