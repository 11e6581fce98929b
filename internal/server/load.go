package server

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"runtime/metrics"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/ingest/admission"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/operations/config"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/protocols/workerproto"
	"github.com/pocket-arena/sparecast/internal/scheduling/shedding"
	"github.com/pocket-arena/sparecast/internal/storage/replica"
)

// Estimates for a server that has not measured its channels yet. They are on the low side, because a
// refusal cannot be undone and the admission limit leaves room for an error (journal/admission.md).
const (
	cpuTimePerSegment  = 5 * time.Millisecond
	cpuTimePerMegabyte = 3 * time.Millisecond
	// cpuTimeOfParts is what low latency adds to a segment: eight times the requests, writes and commits for the same bytes.
	cpuTimeOfParts = 20 * time.Millisecond
	// tlsFactor is what TLS multiplies the time per megabyte by. A source of 3 MB then costs 2.1
	// times as much as without TLS, about as measured in docs/performance.md.
	tlsFactor      = 2.7
	heapPerChannel = 256 << 10
	// writeAmplification is two copies of the source and of a ladder of about the same size.
	writeAmplification = 4
)

const (
	// defaultMemoryShare of the machine is the default of limits.memory.
	defaultMemoryShare = 0.8
	// heapPerViewerRequest lets waiting requests of about 32 KiB each fill a quarter of the heap.
	heapPerViewerRequest = 4 * 32 << 10
	// heapPerConnection does the same for half of the heap, also if the requests stall in their headers.
	heapPerConnection = heapPerViewerRequest / 2
	// minStorageTime is how long an object stays because it is listed or was listed recently.
	minStorageTime = 90 * time.Second
)

// capacity is what the machine and the configuration allow this server.
type capacity struct {
	bufferBytes, heapBytes int64
	diskBytes              atomic.Int64 // See selectAdmissionDisk.
	// connections bounds each listener, and viewerConnections the viewers on all of them.
	connections, viewerConnections int
}

func (s *server) buildAdmission() (err error) {
	c, limits := &s.capacity, s.config.Limits
	if c.bufferBytes, c.heapBytes, err = divideMemory(&s.config, s.environment.Machine.ReadMemoryLimit()); err != nil {
		return err
	}
	if c.bufferBytes < int64(s.config.Storage.MemoryLimit) {
		s.logger.Warn("storage.memory_limit is reduced to fit the machine or cgroup", "bytes", c.bufferBytes)
	}
	s.environment.LimitHeap(c.heapBytes)

	var descriptors syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &descriptors); err != nil {
		return fmt.Errorf("read the descriptor limit: %w", err)
	}
	c.connections = min(limits.Connections, int(c.heapBytes/heapPerConnection))
	c.viewerConnections = max(1, int(min(descriptors.Cur/3, uint64(c.connections/2))))
	s.pacer, s.steering = admission.NewPacer(s.environment.Machine.GetCores()), admission.NewSteering()
	s.pacer.SetIdleWaiter(s.environment.WaitForIdleProcessor)
	s.admission, err = admission.NewController(admission.Options{
		MaxChannels: limits.Channels, MaxUtilization: limits.Utilization,
		EstimateUsage: func(live admission.LiveChannel) admission.Usage {
			size, period := float64(live.SegmentSize), media.TargetDuration.Seconds()
			cpuSeconds := estimateCPUSeconds(size, s.config.TLS.IsEnabled())
			if live.HasLowLatency {
				cpuSeconds += cpuTimeOfParts.Seconds()
			}
			return s.computeUsage(cpuSeconds/period, heapPerChannel, writeAmplification*size/period)
		},
	})
	return err
}

// newPacedTLSConfig returns the public configuration, or nil without one. Its handshakes wait for a core before the key
// exchange and the signature. Peers are never delayed.
func (s *server) newPacedTLSConfig(classify func(*tls.ClientHelloInfo) admission.Class) *tls.Config {
	paced := s.tls.public.Clone()
	if paced != nil {
		paced.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			return nil, s.pacer.WaitForCore(hello.Context(), classify(hello))
		}
	}
	return paced
}

func classifyRTMPSHandshake(*tls.ClientHelloInfo) admission.Class {
	return admission.ClassRTMPSHandshake
}

func classifyViewerHandshake(*tls.ClientHelloInfo) admission.Class {
	return admission.ClassViewerHandshake
}

func classifyHandshake(hello *tls.ClientHelloInfo) admission.Class {
	if slices.Contains(hello.SupportedProtos, workerproto.ALPNMarker) {
		return admission.ClassWorkerHandshake
	}
	return admission.ClassHandshake
}

// divideMemory splits the server's memory between the store's buffers and the Go heap.
// storage.memory_limit is an upper bound, so that its default suits a small machine too.
func divideMemory(configuration *config.Config, machineBytes int64) (bufferBytes, heapBytes int64, err error) {
	memory := cmp.Or(int64(configuration.Limits.Memory), int64(defaultMemoryShare*float64(machineBytes)))
	bufferBytes = min(int64(configuration.Storage.MemoryLimit), memory-config.MinHeapSize)
	switch {
	case memory > machineBytes:
		return 0, 0, fmt.Errorf("limits.memory is %d MiB, but the machine or cgroup has only %d MiB", memory>>20, machineBytes>>20)
	case bufferBytes < replica.MinMemoryBytes:
		return 0, 0, fmt.Errorf("the machine or cgroup has %d MiB of memory; a server needs at least %.0f MiB",
			machineBytes>>20, (config.MinHeapSize+replica.MinMemoryBytes)>>20/defaultMemoryShare)
	}
	return bufferBytes, memory - bufferBytes, nil
}

// estimateCPUSeconds returns the cost of a source segment of size bytes, with its renditions.
func estimateCPUSeconds(size float64, usesTLS bool) float64 {
	secondsPerMegabyte := cpuTimePerMegabyte.Seconds()
	if usesTLS {
		secondsPerMegabyte *= tlsFactor
	}
	return cpuTimePerSegment.Seconds() + secondsPerMegabyte*size/1e6
}

// computeStorageTime returns how long written bytes can occupy the disk. The entries of a silent publisher
// stay listed for reconnect_window, and keep every file that has a later object of the same shard.
func computeStorageTime(configuration *config.Config) time.Duration {
	return max(configuration.Retention, minStorageTime+configuration.ReconnectWindow)
}

// computeUsage counts the disk space that writeRate, in bytes per second, will fill, not what it has filled.
func (s *server) computeUsage(cores, heapBytes, writeRate float64) admission.Usage {
	usage := admission.Usage{
		admission.CPU:        cores / s.environment.Machine.GetCores(),
		admission.HeapMemory: heapBytes / float64(s.capacity.heapBytes),
	}
	if diskBytes := s.capacity.diskBytes.Load(); diskBytes > 0 {
		usage[admission.DiskSpace] = writeRate * computeStorageTime(s.getSettings()).Seconds() / float64(diskBytes)
	}
	if limit := s.config.Limits.WriteRate; limit > 0 {
		usage[admission.WriteRate] = writeRate / float64(limit)
	}
	return usage
}

// measureLoad feeds admission and pacing until ctx ends.
func (s *server) measureLoad(ctx context.Context) {
	s.environment.Machine.Measure(admission.SampleInterval) // Discards the CPU time of the start.
	previous, previousTime := s.replica.GetStatus(), monotonic.Now()
	s.updateAdmissionDisk(0)
	for monotonic.Sleep(ctx, admission.SampleInterval) {
		storage, now := s.replica.GetStatus(), monotonic.Now()
		elapsed := now - previousTime
		load := s.environment.Machine.Measure(elapsed)
		channels := s.shards.ListLiveChannels()
		s.pacer.SetRevokedShare(load.RevokedShare)
		viewerCPU := s.pacer.AddSample(elapsed, channels) / s.environment.Machine.GetCores()
		writeRate := float64(storage.WrittenBytes-previous.WrittenBytes) / elapsed.Seconds()
		usage := s.computeUsage(load.OwnCores, readLiveHeap(), writeRate)
		// Repair is no rate that lasts for a retention.
		repairRate := float64(storage.RepairedBytes-previous.RepairedBytes) / elapsed.Seconds()
		disk := s.updateAdmissionDisk(writeRate - repairRate)
		usage[admission.DiskSpace] = s.computeUsage(0, 0, disk.WriteRate)[admission.DiskSpace]
		if storage.LacksSpace { // Refused writes have no rate.
			usage[admission.DiskSpace] = max(1, usage[admission.DiskSpace])
		}
		usage[admission.BufferMemory] = float64(storage.MemoryBytes) / float64(s.capacity.bufferBytes)
		usage[admission.WriteLatency] = admission.ComputeLatencyShare(computeWriteLatency(previous, storage))
		usage[admission.CPUQueue] = admission.ComputeLatencyShare(s.pacer.GetCoreWait())
		if s.controller.IsClusterSaturated() {
			usage[admission.Bandwidth] = 1
		}
		view, _ := s.membership.GetView()
		s.admission.AddSample(now, admission.Sample{
			Usage: usage, ViewerCPU: viewerCPU, ForeignCPU: load.ForeignShare, RevokedCPU: load.RevokedShare,
			Channels: channels, SourceCount: int(s.sourceCount.Swap(0)),
			Layout: s.describeCapacityLayout(view), IsOutOfService: !view.HasQuorum || view.GetSelf().IsSlow(),
		})
		s.updateCPUShortage(view)
		s.pacer.AddLinkSample(elapsed, s.admission.IsCongested(), writeRate)
		previous, previousTime = storage, now
	}
}

func (s *server) observeRecord(record *timeline.Record, confirmedAt time.Duration) {
	if record.Kind == timeline.KindSource {
		s.sourceCount.Add(1)
	}
	s.outcomes.AddRecord(record, confirmedAt)
}

func (s *server) getSaturation() shedding.Saturation {
	saturation := shedding.Saturation{CPUShare: s.admission.GetPressure().CPUShare}
	if resource, isSaturated := s.admission.FindBottleneck(); isSaturated {
		saturation.Bottleneck, saturation.Delay = shedding.BottleneckWrites, s.admission.GetDelay()
		if resource == admission.CPUQueue {
			saturation.Bottleneck = shedding.BottleneckCPU
		}
	}
	return saturation
}

func (s *server) isSaturated() bool {
	_, isSaturated := s.admission.FindBottleneck()
	return isSaturated
}

func computeWriteLatency(before, after replica.Status) time.Duration {
	return (after.ReplicationTime - before.ReplicationTime) / time.Duration(max(1, after.Replications-before.Replications))
}

// readLiveHeap returns the bytes that garbage collection cannot free.
func readLiveHeap() float64 {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}
	metrics.Read(samples)
	return float64(samples[0].Value.Uint64() + samples[1].Value.Uint64())
}
