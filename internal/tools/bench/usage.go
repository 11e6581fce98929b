package bench

import (
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/pocket-arena/sparecast/internal/tools/report"
)

const (
	scrapeTimeout = 900 * time.Millisecond
	// serverSamplePeriod is the spacing of the samples that the report keeps.
	serverSamplePeriod = 10 * time.Second

	metricStartTime     = "process_start_time_seconds"
	metricCPUSeconds    = "process_cpu_seconds_total"
	metricRSSBytes      = "process_resident_memory_bytes"
	metricDescriptors   = "process_open_fds"
	metricGoroutines    = "go_goroutines"
	metricSentBytes     = "sparecast_sent_bytes_total"
	metricStorageWrites = "sparecast_store_writes_total"
	metricSaturated     = "sparecast_cluster_saturated"
)

// ServerSample shows whether a server's resources stay level. A value that could not be read is 0.
type ServerSample struct {
	Second      int     `json:"second"`
	Server      string  `json:"server"`
	CPUSeconds  float64 `json:"cpu_seconds"` // Since the start of the run, across restarts.
	RSSMB       float64 `json:"rss_mb"`
	Descriptors int     `json:"descriptors"`
	Goroutines  int     `json:"goroutines"`
}

// counter sums the increases of a value that restarts from 0 with its process.
type counter struct {
	total, last, startTime float64
	hasValue               bool
}

// update returns the increase since the previous value. startTime identifies the process.
func (c *counter) update(value, startTime float64) (increase float64) {
	switch {
	case !c.hasValue:
	case startTime != c.startTime || value < c.last:
		increase = value
	default:
		increase = value - c.last
	}
	*c = counter{total: c.total + increase, last: value, startTime: startTime, hasValue: true}
	return increase
}

// usageMeter sums what the servers consume.
type usageMeter struct {
	mutex   sync.Mutex
	usage   report.ServerUsage
	samples []ServerSample
	// saturatedTimes is report.Run.SaturatedTimes.
	saturatedTimes []time.Duration
}

// measureUsage reads each server once a second until the end of the plan. A crash loses the
// consumption since the last reading.
func (r *run) measureUsage(ctx context.Context) {
	if r.options.PartConnection != nil {
		return
	}
	usage := &r.meter.usage
	usage.From, usage.To = report.WarmUp, r.options.Plan.Duration-report.CoolDown
	if usage.To <= usage.From {
		usage.From, usage.To = 0, r.options.Plan.Duration
	}
	client := &http.Client{Timeout: scrapeTimeout, Transport: &http.Transport{TLSClientConfig: r.options.TLSConfig.Clone(), DisableCompression: true}}
	defer client.CloseIdleConnections()
	var readers sync.WaitGroup
	for index, server := range r.selector.servers {
		readers.Go(func() {
			var cpu, writes, sent counter
			for at := time.Duration(0); at <= r.options.Plan.Duration && r.clock.SleepUntil(ctx, at); at += time.Second {
				process, hasProcess := readProcess(r.options.Cluster.GetProcessID(index))
				metrics, err := scrapeMetrics(ctx, client, server.URL, r.options.AdminToken)
				if !hasProcess {
					process = metrics
				}
				var increase report.ServerUsage
				if value, isRead := process[metricCPUSeconds]; isRead {
					increase.CPUTime = time.Duration(cpu.update(value, process[metricStartTime]) * float64(time.Second))
				}
				if err == nil {
					increase.StorageWriteCount = int64(writes.update(metrics[metricStorageWrites], metrics[metricStartTime]))
					increase.SentBytes = int64(sent.update(metrics[metricSentBytes], metrics[metricStartTime]))
				}
				r.meter.addReading(at, increase, metrics[metricSaturated] > 0, ServerSample{
					Second: int(at / time.Second), Server: server.Name, CPUSeconds: cpu.total, RSSMB: process[metricRSSBytes] / 1e6,
					Descriptors: int(metrics[metricDescriptors]), Goroutines: int(metrics[metricGoroutines]),
				})
			}
		})
	}
	readers.Wait()
}

func (m *usageMeter) addReading(at time.Duration, increase report.ServerUsage, isSaturated bool, sample ServerSample) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if at > m.usage.From && at <= m.usage.To {
		m.usage.CPUTime += increase.CPUTime
		m.usage.StorageWriteCount += increase.StorageWriteCount
		m.usage.SentBytes += increase.SentBytes
	}
	m.usage.MaxRSSBytes = max(m.usage.MaxRSSBytes, int64(sample.RSSMB*1e6))
	if isSaturated {
		m.saturatedTimes = append(m.saturatedTimes, at)
	}
	if at%serverSamplePeriod == 0 {
		m.samples = append(m.samples, sample)
	}
}
