package spool

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/platform/buffer"
	"github.com/pocket-arena/sparecast/internal/platform/nettest"
	"github.com/pocket-arena/sparecast/internal/storage/object"
	"github.com/pocket-arena/sparecast/internal/storage/vfs"
	"github.com/pocket-arena/sparecast/internal/storage/vfs/vfstest"
)

const (
	testKey   = "a.b/1/0-source.ts"
	testQuota = 20 * 8192
)

// testContent takes 8 KiB.
var testContent = bytes.Repeat([]byte("content "), 1000)

type testServer struct {
	*Spool
	disk   *vfstest.Disk
	view   atomic.Pointer[cluster.View]
	routes atomic.Pointer[http.ServeMux]
	client *http.Client
	host   *nettest.Host
}

func (s *testServer) GetView() (*cluster.View, <-chan struct{}) { return s.view.Load(), nil }

func (s *testServer) open(t *testing.T) {
	var err error
	s.Spool, err = Open(Options{
		Directory: s.disk.Mount(), GetQuota: func() Quota { return Quota{Bytes: testQuota, EvidenceBytes: testQuota / 4} }, MaxMemoryBytes: 1 << 20, Membership: s, Client: s.client, Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	routes := http.NewServeMux()
	s.RegisterPeerRoutes(routes)
	s.routes.Store(routes)
}

// testWithServers starts one server in each element of zones.
func testWithServers(t *testing.T, zones []string, test func(*testing.T, []*testServer)) {
	nettest.Run(t, 1, func(t *testing.T, network *nettest.Network) {
		var servers []*testServer
		var members []cluster.Server
		for index, zone := range zones {
			name := fmt.Sprint("s", index)
			host := network.AddHost(name)
			process := host.StartProcess()
			t.Cleanup(process.Kill)
			s := &testServer{disk: vfstest.NewDisk(1), client: process.NewClient(), host: host}
			s.open(t)
			listener := process.NewServer(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { s.routes.Load().ServeHTTP(w, r) }))
			listener.Start()
			servers = append(servers, s)
			members = append(members, cluster.Server{ID: cluster.ServerID(1 + index), Name: name, Zone: zone, PeerURL: listener.URL, State: cluster.StateServing})
		}
		for index, s := range servers {
			s.view.Store(&cluster.View{Self: members[index].ID, Servers: members, HasQuorum: true})
		}
		test(t, servers)
	})
}

func requireContent(t *testing.T, s *testServer, key string) {
	body, size, err := s.Open(t.Context(), key, 3)
	require.NoError(t, err)
	defer body.Close()
	data, err := io.ReadAll(body)
	require.NoError(t, err)
	require.True(t, bytes.Equal(testContent[3:], data) && size == int64(len(data)), "%s has other bytes", key)
}

func listHolders(servers []*testServer, key string) (holders []*testServer) {
	for _, s := range servers {
		if _, err := s.Spool.disk.findFile(key); err == nil {
			holders = append(holders, s)
		}
	}
	return holders
}

func TestFilesSurvivePowerLossAndAZone(t *testing.T) {
	testWithServers(t, []string{"a", "a", "a", "a", "a", "b"}, func(t *testing.T, servers []*testServer) {
		for index := range 10 {
			require.NoError(t, servers[0].Put(t.Context(), fmt.Sprintf("a/%d/x", index), testContent, ClassMedia))
		}
		for _, s := range servers[:5] {
			s.disk = vfstest.NewDisk(1)
			s.open(t)
		}
		servers[5].disk.LosePower()
		servers[5].open(t)
		require.EqualValues(t, 10*8192, servers[5].GetUsedBytes())
		for index := range 10 {
			requireContent(t, servers[1], fmt.Sprintf("a/%d/x", index))
		}
		require.ErrorIs(t, servers[1].Check(t.Context(), "a/10/x"), ErrNotFound)
	})
}

// The sizes put the trailer at each end of a chunk. Release 0.4.0 wrote each file from one buffer.
func TestFilesKeepTheLayoutOfEarlierReleases(t *testing.T) {
	testWithServers(t, []string{""}, func(t *testing.T, servers []*testServer) {
		for _, size := range []int{1, writeChunkSize - trailerSize, writeChunkSize - 1, writeChunkSize, writeChunkSize + 1} {
			s, content := servers[0], bytes.Repeat([]byte{7}, size)
			checksum := object.ComputeChecksum(content)
			expected, err := buffer.MapMemory(buffer.AlignUp(size + 16))
			require.NoError(t, err)
			defer buffer.UnmapMemory(expected)
			copy(expected, content)
			copy(expected[len(expected)-16:], binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, uint64(size)), checksum))
			require.NoError(t, s.Spool.disk.useFile(fmt.Sprint("evidence+a~1~", size), func(file vfs.File) error { return file.WriteVectorAt([][]byte{expected}, 0) }))
			s.open(t)
			require.NoError(t, s.ReadLocal(t.Context(), fmt.Sprint("a/1/", size), func(reader *io.SectionReader) error {
				data, err := io.ReadAll(reader)
				require.True(t, bytes.Equal(content, data), "size %d has other bytes", size)
				return err
			}))

			require.NoError(t, s.Spool.disk.writeContent(t.Context(), fmt.Sprint("+a~2~", size), bytes.NewReader(content), putHeader{contentSize: int64(size), checksum: checksum}))
			digest := object.ComputeChecksum(expected)
			clear(expected)
			require.NoError(t, s.Spool.disk.useFile(fmt.Sprint("+a~2~", size), func(file vfs.File) error {
				_, err := file.ReadAt(expected, 0)
				return err
			}))
			require.Equal(t, digest, object.ComputeChecksum(expected), "size %d", size)
		}
	})
}

func TestQuotaLeavesRoomForAnIndex(t *testing.T) {
	testWithServers(t, []string{"", ""}, func(t *testing.T, servers []*testServer) {
		for index := range 20 {
			require.NoError(t, servers[0].Put(t.Context(), fmt.Sprint("a/1/", index), testContent, ClassMedia))
		}
		require.ErrorIs(t, servers[0].Put(t.Context(), testKey, testContent, ClassMedia), ErrFull)
		require.NoError(t, servers[0].Put(t.Context(), "a/1/0", testContent, ClassMedia), "a repetition needs no room")
		require.NoError(t, servers[0].Put(t.Context(), "a/1/page", testContent, ClassIndex))
		for _, local := range servers[0].ListLocalCopies() {
			require.NoError(t, servers[0].RemoveLocal(local.Key))
		}
		require.Zero(t, servers[0].GetUsedBytes())
		require.ErrorIs(t, servers[0].Put(t.Context(), testKey, testContent, ClassMedia), ErrFull, "one copy is not enough")
	})
}

func TestEvidenceHasItsOwnReserve(t *testing.T) {
	for _, test := range []struct {
		name           string
		classes        []Class
		expectedCounts []int
	}{
		{name: "evidence last", classes: []Class{ClassMedia, ClassIndex, ClassEvidence}, expectedCounts: []int{20, 1, 5}},
		{name: "evidence first", classes: []Class{ClassEvidence, ClassMedia}, expectedCounts: []int{26, 0}},
	} {
		t.Run(test.name, func(t *testing.T) {
			testWithServers(t, []string{"", ""}, func(t *testing.T, servers []*testServer) {
				for index, class := range test.classes {
					require.Equal(t, test.expectedCounts[index], fillSpool(t, servers[0], class), "class %q", class)
				}
			})
		})
	}
}

func TestEvidenceInItsReserveTakesNoRoomFromMediaAfterARestart(t *testing.T) {
	testWithServers(t, []string{"", ""}, func(t *testing.T, servers []*testServer) {
		for index := range 5 {
			require.NoError(t, servers[0].Put(t.Context(), fmt.Sprint("a/2/", index), testContent, ClassEvidence))
		}
		for _, s := range servers {
			s.disk.LosePower()
			s.open(t)
		}
		require.Equal(t, 20, fillSpool(t, servers[0], ClassMedia))
		requireContent(t, servers[1], "a/2/4")
	})
}

// fillSpool returns the number of files that fit.
func fillSpool(t *testing.T, s *testServer, class Class) (fileCount int) {
	for ; ; fileCount++ {
		if err := s.Put(t.Context(), fmt.Sprint("a/1/", class, fileCount), testContent, class); err != nil {
			require.ErrorIs(t, err, ErrFull)
			return fileCount
		}
	}
}

func TestStalledDownloadBlocksNoOther(t *testing.T) {
	testWithServers(t, []string{"", ""}, func(t *testing.T, servers []*testServer) {
		content := make([]byte, 2<<20+5) // It exceeds MaxMemoryBytes.
		for index := range content {
			content[index] = byte(index % 251)
		}
		require.NoError(t, servers[0].Put(t.Context(), testKey, testContent, ClassMedia))
		local := servers[0].Spool.disk
		local.getQuota = func() Quota { return Quota{Bytes: 4 << 20} }
		header := putHeader{contentSize: int64(len(content)), checksum: object.ComputeChecksum(content)}
		require.NoError(t, local.writeFile(t.Context(), "a/1/clip.mp4", bytes.NewReader(content), header))
		require.NoError(t, local.streamFile(t.Context(), "a/1/clip.mp4", func(stalled *io.SectionReader, _ uint64) error {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			require.NoError(t, servers[0].ReadLocal(ctx, testKey, func(*io.SectionReader) error { return nil }))
			for _, offset := range []int64{0, streamChunkSize - 1, int64(len(content)) - 1} {
				body, _, err := servers[1].Open(ctx, "a/1/clip.mp4", offset)
				require.NoError(t, err)
				data, err := io.ReadAll(body)
				require.NoError(t, errors.Join(err, body.Close()))
				require.True(t, bytes.Equal(content[offset:], data), "other bytes from offset %d on", offset)
			}
			require.EqualValues(t, len(content), stalled.Size())
			return nil
		}))
	})
}

func TestCorruptCopyIsNeverServedAndIsReplaced(t *testing.T) {
	testWithServers(t, []string{"", "", ""}, func(t *testing.T, servers []*testServer) {
		for _, s := range servers {
			go s.RunRepair(t.Context(), func(context.Context, string) bool { return true })
		}
		require.NoError(t, servers[0].Put(t.Context(), testKey, testContent, ClassMedia))
		time.Sleep(2 * writeGrace)
		holders := listHolders(servers, testKey)
		require.Len(t, holders, 2)
		holders[0].disk.Corrupt([]byte("content content"))
		for range 10 {
			requireContent(t, holders[0], testKey)
		}
		require.ErrorIs(t, holders[0].ReadLocal(t.Context(), testKey, func(*io.SectionReader) error { return nil }), ErrNotFound)
		time.Sleep(2 * writeGrace)
		require.Len(t, listHolders(servers, testKey), 2)
	})
}

func TestReadDuringARemovalLeavesNoFile(t *testing.T) {
	testWithServers(t, []string{"", ""}, func(t *testing.T, servers []*testServer) {
		local := servers[0].Spool.disk
		for _, class := range []Class{ClassMedia, ClassIndex, ClassEvidence} {
			require.NoError(t, servers[0].Put(t.Context(), testKey, testContent, class))
			file, _ := local.findFile(testKey)
			require.NoError(t, servers[0].RemoveLocal(testKey))
			require.ErrorIs(t, local.verifyFile(t.Context(), file), ErrNotFound, "the read had found the file before its removal")
			names, err := local.directory.ListNames()
			require.NoError(t, err)
			require.Empty(t, names, "class %q", class)
		}
	})
}
