package replica

import "github.com/prometheus/client_golang/prometheus"

type metric struct {
	description *prometheus.Desc
	valueType   prometheus.ValueType
	getValue    func(Status) int64
}

func newMetric(name, help string, valueType prometheus.ValueType, getValue func(Status) int64) metric {
	return metric{prometheus.NewDesc("sparecast_store_"+name, help, nil, nil), valueType, getValue}
}

var metrics = []metric{
	newMetric("writes_total", "Object copies made durable on this server.", prometheus.CounterValue, func(s Status) int64 { return s.Writes }),
	newMetric("written_bytes_total", "Bytes of the copies made durable on this server.", prometheus.CounterValue, func(s Status) int64 { return s.WrittenBytes }),
	newMetric("corruptions_total", "Local copies dropped for a wrong checksum.", prometheus.CounterValue, func(s Status) int64 { return s.Corruptions }),
	newMetric("hedges_total", "Additional requests sent because of a slow server.", prometheus.CounterValue, func(s Status) int64 { return s.Hedges }),
	newMetric("repairs_total", "Copies restored by this server.", prometheus.CounterValue, func(s Status) int64 { return s.Repairs }),
	newMetric("objects", "Objects on this server's disk.", prometheus.GaugeValue, func(s Status) int64 { return int64(s.Objects) }),
	newMetric("under_replicated_objects", "Local objects and spooled files known to lack two copies on eligible servers in different hosts and zones.", prometheus.GaugeValue, func(s Status) int64 { return int64(s.UnderReplicated) }),
	newMetric("disk_failing", "1 while this server's disk hangs, or writes to it fail persistently.", prometheus.GaugeValue, func(s Status) int64 {
		if s.Failing {
			return 1
		}
		return 0
	}),
	newMetric("disk_bytes", "Size of the log files.", prometheus.GaugeValue, func(s Status) int64 { return s.DiskBytes }),
	newMetric("memory_bytes", "Buffer memory held by writes and reads in progress.", prometheus.GaugeValue, func(s Status) int64 { return s.MemoryBytes }),
}

var availableBytes = prometheus.NewDesc("sparecast_store_disk_available_bytes", "Bytes by which the log files can grow.", nil, nil)

// collector derives the metrics from one Status.
type collector struct{ replica *Replica }

func (c collector) Describe(output chan<- *prometheus.Desc) {
	output <- availableBytes
	for _, m := range metrics {
		output <- m.description
	}
}

func (c collector) Collect(output chan<- prometheus.Metric) {
	if available, err := c.replica.store.MeasureAvailableBytes(); err == nil {
		output <- prometheus.MustNewConstMetric(availableBytes, prometheus.GaugeValue, float64(available))
	}
	status := c.replica.GetStatus()
	if addSpoolCounts := c.replica.options.AddSpoolCounts; addSpoolCounts != nil {
		addSpoolCounts(&status)
	}
	for _, m := range metrics {
		output <- prometheus.MustNewConstMetric(m.description, m.valueType, float64(m.getValue(status)))
	}
}
