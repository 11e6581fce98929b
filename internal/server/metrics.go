package server

import (
	"math"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sys/unix"
)

// registerMetrics exports the state that belongs to no single component.
func (s *server) registerMetrics() error {
	addGauge := func(name, help string, getValue func() float64) {
		promauto.With(s.metrics).NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, getValue)
	}
	addGauge("sparecast_has_quorum", "1 while this server reaches a majority of the etcd members.", func() float64 {
		if view, _ := s.membership.GetView(); view.HasQuorum {
			return 1
		}
		return 0
	})
	addGauge("sparecast_cluster_servers_down", "Registered servers that send no heartbeats.", func() (count float64) {
		view, _ := s.membership.GetView()
		for _, server := range view.Servers {
			if !server.Live {
				count++
			}
		}
		return count
	})
	addGauge("sparecast_store_disk_available_bytes", "Bytes by which the log files can grow, within the filesystem and storage.disk_limit.", s.measureAvailableDiskBytes)
	return nil
}

func (s *server) measureAvailableDiskBytes() float64 {
	var filesystem unix.Statfs_t
	if err := unix.Statfs(s.config.DataDirectory, &filesystem); err != nil {
		return math.NaN()
	}
	available := float64(filesystem.Bavail) * float64(filesystem.Bsize)
	if limit := int64(s.config.Storage.DiskLimit); limit > 0 {
		return min(available, float64(max(0, limit-s.replica.GetStatus().DiskBytes)))
	}
	return available
}
