package ingest_test

import (
	"context"
	"fmt"
	"net"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/ingest"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/platform/socket"
	"github.com/pocket-arena/sparecast/internal/storage/object"
	"github.com/pocket-arena/sparecast/internal/storage/replica"
	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

// discardingBackend has a channel for every stream key, and only counts the bytes of the segments.
type discardingBackend struct {
	backend
	byteCount atomic.Int64
}

func (b *discardingBackend) AuthenticatePublisher(ctx context.Context, _, key string) (channel.Channel, error) {
	return b.FindChannelByKey(ctx, key)
}

func (b *discardingBackend) FindChannelByKey(_ context.Context, key string) (channel.Channel, error) {
	return channel.Channel{ID: channel.ID(object.ComputeChecksum([]byte(key))), Name: key}, nil
}

func (b *discardingBackend) FindChannel(ctx context.Context, name string) (channel.Channel, error) {
	return b.FindChannelByKey(ctx, name)
}

func (b *discardingBackend) Write(_ context.Context, request replica.WriteRequest) (object.Ref, error) {
	b.byteCount.Add(int64(request.Size))
	return object.Ref{Size: request.Size}, nil
}

func (b *discardingBackend) AppendSource(context.Context, timeline.Source) (timeline.Receipt, error) {
	return timeline.Receipt{}, nil
}

// BenchmarkStreams reports what it costs to receive and cut streams of 6 Mbit/s, which FFmpeg processes
// send in real time. An iteration lasts one segment, so -benchtime must be a count, such as 4x.
func BenchmarkStreams(b *testing.B) {
	ffmpeg, source := testenv.RequireProgram(b, "ffmpeg"), filepath.Join(b.TempDir(), "source.mp4")
	arguments := strings.Fields("-v error -f lavfi -i testsrc2=s=1280x720:r=60 -f lavfi -i sine -t 8 -c:v libx264 -preset veryfast -b:v 6M -g 120 -c:a aac")
	testenv.RunProgram(b, ffmpeg, append(arguments, source)...)

	for _, protocol := range []struct {
		name        string
		streamCount int
	}{{"rtmp", 100}, {"mpegts", 100}, {"srt", 20}} {
		b.Run(protocol.name, func(b *testing.B) {
			sink := &discardingBackend{}
			server := startServerWithListeners(b, listenWithBatchedReads, func(options *ingest.Options) { options.Registry, options.Objects, options.Router = sink, sink, sink })
			initialHeap := measureLiveHeap()
			for index := range protocol.streamCount {
				input := []string{"-v", "error", "-re", "-stream_loop", "-1", "-i", source, "-c", "copy"}
				sender := exec.CommandContext(b.Context(), ffmpeg, append(input, server.getFFmpegOutput(protocol.name, fmt.Sprint("stream-key-", index))...)...)
				require.NoError(b, sender.Start())
				b.Cleanup(func() { _ = sender.Wait() }) // The end of the context has killed it.
				time.Sleep(media.TargetDuration / time.Duration(protocol.streamCount))
			}
			areAllConnected := func() bool { return server.service.CountPublishers() == protocol.streamCount }
			testenv.WaitUntil(b, waitTimeout, "all streams are connected", areAllConnected)
			time.Sleep(2 * media.TargetDuration) // The buffers reach their size.

			initialTime, initialBytes := testenv.GetCPUTime(b), sink.byteCount.Load()
			for b.Loop() {
				time.Sleep(media.TargetDuration)
			}
			cpuTime, megabytes := testenv.GetCPUTime(b)-initialTime, float64(sink.byteCount.Load()-initialBytes)/1e6
			require.True(b, areAllConnected(), "disconnects: %v", sink.getState().disconnects)
			b.ReportMetric(cpuTime.Seconds()*1000/megabytes, "cpu-ms/MB")
			b.ReportMetric(8*megabytes/b.Elapsed().Seconds()/float64(protocol.streamCount), "Mbit/s/stream")
			b.ReportMetric((measureLiveHeap()-initialHeap)/1e6/float64(protocol.streamCount), "heap-MB/stream")
			b.ReportMetric(0, "ns/op")
		})
	}
}

func listenWithBatchedReads(t testing.TB) net.Listener {
	listener, err := socket.Listen("127.0.0.1:0", 1000)
	require.NoError(t, err)
	return listener
}

func measureLiveHeap() float64 {
	runtime.GC()
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc)
}
