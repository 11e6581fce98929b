package bench

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"runtime"
	"slices"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/storage/object"
	"github.com/pocket-arena/sparecast/internal/tools/history"
	"github.com/pocket-arena/sparecast/internal/tools/scenario"
)

// What one core of the load tool carries beside its other work, for the default viewer sample.
const (
	viewersPerCore    = 50
	viewerRatePerCore = 80e6 // Bits per second.
)

// Load describes what a run generates.
type Load struct {
	ScenarioName string
	ScenarioText []byte
	Plan         *scenario.Plan // Expanded from ScenarioText.
	PayloadScale float64        // Multiplies segment sizes and link rates.
	// ViewerSample is the fraction of the viewers that is played. Nil selects what this machine carries.
	ViewerSample *float64
	// ExternalWorkers leaves the plan's workers out, for a cluster that has its own.
	ExternalWorkers bool
	// ExternalCapacity is their output pixels per second; 0 if it is unknown.
	ExternalCapacity float64
	// AllowsRefusals keeps a run valid in which the cluster refused broadcasts for lack of capacity.
	AllowsRefusals bool
	// AllowsLag keeps a run valid whose load tool had late timers. It suits a run that needs only the checker's verdict, and no figures.
	AllowsLag bool
	// RoutesByHolder fetches each listed segment from its holder, as the nginx edge does. Viewers and repeated fetches still ask any server.
	RoutesByHolder bool
}

// Validate checks the factors, so that a caller can refuse them before it starts a cluster.
func (l *Load) Validate() error {
	switch {
	case l.Plan == nil:
		return errors.New("load has no Plan")
	case !(l.PayloadScale > 0):
		return fmt.Errorf("payload scale is %v, expected a positive number", l.PayloadScale)
	case l.ViewerSample != nil && !(*l.ViewerSample >= 0 && *l.ViewerSample <= 1):
		return fmt.Errorf("viewer sample is %v, expected a fraction from 0 to 1", *l.ViewerSample)
	case !(l.ExternalCapacity >= 0) || (l.ExternalCapacity > 0 && !l.ExternalWorkers):
		return fmt.Errorf("capacity is %v pixels per second, expected a positive number, and only with external workers", l.ExternalCapacity)
	case l.findMaxBitrate()/8*media.TargetDuration.Seconds() > media.MaxSegmentSize:
		return fmt.Errorf("payload scale %v makes segments larger than the limit of %d bytes", l.PayloadScale, media.MaxSegmentSize)
	}
	return nil
}

// findMaxBitrate returns the highest scaled source bitrate.
func (l *Load) findMaxBitrate() (bitrate float64) {
	for index := range l.Plan.Channels {
		bitrate = max(bitrate, l.Plan.Channels[index].Bitrate*l.PayloadScale)
	}
	return bitrate
}

func (l *Load) selectViewerSample() float64 {
	if l.ViewerSample != nil {
		return *l.ViewerSample
	}
	peakAudience := 1
	for at := media.TargetDuration; at < l.Plan.Duration; at += media.TargetDuration {
		peakAudience = max(peakAudience, l.Plan.CountAudience(at))
	}
	return min(1, float64(runtime.GOMAXPROCS(0))*min(viewersPerCore, viewerRatePerCore/l.findMaxBitrate())/float64(peakAudience))
}

// Options configures Run.
type Options struct {
	Load
	Cluster    Cluster
	TLSConfig  *tls.Config // For the servers' metrics.
	AdminToken string      // For the servers' metrics.
	// IsClusterShared gives channels and workers a random name prefix, and deletes the channels afterwards.
	IsClusterShared bool

	// PartCount is the number of load processes; 0 selects the fewest that the descriptor limit allows.
	PartCount int
	// PartCommand starts a part on this machine once "--coordinator ADDRESS" is appended.
	PartCommand []string
	// ListenAddress, if set, is where PartCount parts connect that are started elsewhere.
	ListenAddress string
	// PartConnection, if set, leads to the only part, which runs in this process. The servers' usage is then not measured.
	PartConnection io.ReadWriteCloser

	// RunFaults, if set, injects faults that a scenario cannot express. It starts at time 0, and must
	// call record before each injection and after each reversal. An empty server URL means all servers.
	RunFaults func(ctx context.Context, record func(history.ServerFault) error) error
	// FaultListener, if set, receives the declarations of faults that another program injects.
	FaultListener net.Listener

	Output io.Writer // Receives progress lines.
}

// mapHolderURLs returns audience.Options.HolderURLs.
func (o *Options) mapHolderURLs() map[string]string {
	if !o.RoutesByHolder {
		return nil
	}
	urls := map[string]string{}
	for _, server := range o.Cluster.ListServers() {
		urls[object.FormatHolderPrefix(cluster.ComputeServerID(server.Name))] = server.URL
	}
	return urls
}

func (o *Options) validate() error {
	switch {
	case o.Cluster == nil || o.Output == nil || (o.ListenAddress == "" && len(o.PartCommand) == 0 && o.PartConnection == nil):
		return errors.New("bench options Cluster, Output, and PartCommand or ListenAddress are required")
	case o.PartCount < 0 || (o.PartCount == 0 && o.ListenAddress != ""):
		return fmt.Errorf("part count is %d, expected the number of parts that will connect", o.PartCount)
	}
	servers := o.Cluster.ListServers()
	for index, server := range servers {
		if slices.ContainsFunc(servers[:index], func(other Server) bool { return other.URL == server.URL }) {
			return fmt.Errorf("server URL %s is given twice", server.URL)
		}
	}
	return o.Validate()
}
