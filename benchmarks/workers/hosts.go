package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"net/rpc"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
)

// hostClient is the coordinator's view of a Host.
type hostClient struct {
	*rpc.Client
	cores              float64
	costs              Costs
	isVanished, isBusy bool
}

type hostSet []*hostClient

// connectHosts starts the local hosts, and waits until those and the remote ones have connected.
func connectHosts(ctx context.Context, o *options) (hosts hostSet, err error) {
	address := net.JoinHostPort(o.address, strconv.Itoa(o.basePort))
	listenAddress := address
	if o.remoteHostCount > 0 {
		listenAddress = ":" + strconv.Itoa(o.basePort)
	}
	listener, err := net.Listen("tcp", listenAddress)
	if err != nil {
		return nil, err
	}
	defer listener.Close()
	defer context.AfterFunc(ctx, func() { _ = listener.Close() })()
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	for _, cpus := range o.hostCPUs {
		command := exec.Command("taskset", "-c", cpus, self, "host", "-coordinator", address, "-sparecast", o.program)
		command.Stderr = os.Stderr
		if err := command.Start(); err != nil { // It exits when its connection closes.
			return nil, err
		}
	}
	if err := listener.(*net.TCPListener).SetDeadline(time.Now().Add(connectTimeout)); err != nil {
		return nil, err
	}
	for hostCount := len(o.hostCPUs) + o.remoteHostCount; len(hosts) < hostCount; {
		connection, err := listener.Accept()
		if err != nil {
			return nil, fmt.Errorf("%d of %d hosts have connected: %w", len(hosts), hostCount, err)
		}
		hosts = append(hosts, &hostClient{Client: rpc.NewClient(connection)})
	}
	return hosts, hosts.visit(func(_ int, h *hostClient) error { return h.Call("Host.CountCores", Empty{}, &h.cores) })
}

// visit calls action for all hosts concurrently.
func (s hostSet) visit(action func(index int, h *hostClient) error) error {
	var group errgroup.Group
	for index, h := range s {
		group.Go(func() error { return action(index, h) })
	}
	return group.Wait()
}

func (s hostSet) close() {
	for _, h := range s {
		_ = h.Close()
	}
}

// calibrate moves each host's costs toward a new measurement, by a weight in (0, 1].
func (s hostSet) calibrate(request Calibration, weight float64) error {
	return s.visit(func(_ int, h *hostClient) error {
		var measured Costs
		err := h.Call("Host.Calibrate", request, &measured)
		blend := func(previous, next float64) float64 { return previous + weight*(next-previous) }
		h.costs = Costs{
			Reference: blend(h.costs.Reference, measured.Reference), Full: blend(h.costs.Full, measured.Full),
			Economy: blend(h.costs.Economy, measured.Economy), Decode: blend(h.costs.Decode, measured.Decode),
		}
		return err
	})
}

func (s hostSet) startWorkers(request WorkerStart) error {
	return s.visit(func(_ int, h *hostClient) error {
		h.isVanished, h.isBusy = false, false
		return h.Call("Host.StartWorker", request, nil)
	})
}

func (s hostSet) stopWorkers() error {
	return s.visit(func(_ int, h *hostClient) error { return h.Call("Host.Stop", Empty{}, nil) })
}

// takeSamples leaves the sample of a vanished host zero.
func (s hostSet) takeSamples() ([]Sample, error) {
	samples := make([]Sample, len(s))
	return samples, s.visit(func(index int, h *hostClient) error {
		if h.isVanished {
			return nil
		}
		return h.Call("Host.TakeSample", Empty{}, &samples[index])
	})
}

// event makes a share of the initial hosts vanish, or get busy, for the rest of a trial.
type event struct {
	at       time.Duration
	vanishes bool
	share    float64
}

func parseEvent(text string) (e event, err error) {
	fields := strings.Split(text, ":")
	if len(fields) != 3 || fields[1] != "vanish" && fields[1] != "busy" {
		return e, fmt.Errorf("event is %q, expected TIME:vanish:SHARE or TIME:busy:SHARE", text)
	}
	var shareErr error
	e.at, err = time.ParseDuration(fields[0])
	e.share, shareErr = strconv.ParseFloat(fields[2], 64)
	e.vanishes = fields[1] == "vanish"
	return e, errors.Join(err, shareErr)
}

func (s hostSet) applyEvent(e event, random *rand.Rand) error {
	candidates := slices.DeleteFunc(slices.Clone(s), func(h *hostClient) bool { return h.isVanished || h.isBusy && !e.vanishes })
	random.Shuffle(len(candidates), func(a, b int) { candidates[a], candidates[b] = candidates[b], candidates[a] })
	count := min(int(math.Round(e.share*float64(len(s)))), len(candidates))
	return candidates[:max(count, 0)].visit(func(_ int, h *hostClient) error {
		if e.vanishes {
			h.isVanished = true
			return h.Call("Host.Vanish", Empty{}, nil)
		}
		h.isBusy = true
		return h.Call("Host.StartOwnWork", Empty{}, nil)
	})
}

// capacity is the number of channels that each standalone encoder carries on all cores of the hosts.
type capacity struct {
	HostCount                int
	Cores                    float64
	Reference, Full, Economy float64
}

func (s hostSet) sumCapacity() capacity {
	sum := capacity{HostCount: len(s)}
	for _, h := range s {
		sum.Cores, sum.Full = sum.Cores+h.cores, sum.Full+h.cores/h.costs.Full
		if h.costs.Reference > 0 {
			sum.Reference, sum.Economy = sum.Reference+h.cores/h.costs.Reference, sum.Economy+h.cores/h.costs.Economy
		}
	}
	return sum
}

func (c capacity) print(w io.Writer) {
	fmt.Fprintf(w, "%d hosts, %.4g cores. Standalone channels: %.1f at full effort", c.HostCount, c.Cores, c.Full)
	if c.Reference > 0 {
		fmt.Fprintf(w, ", %.1f with economy settings, %.1f with the reference", c.Economy, c.Reference)
	}
	fmt.Fprintln(w)
}

func (c capacity) compare(channelCount int) string {
	count := float64(channelCount)
	text := fmt.Sprintf("%.3f of the standalone encoder at full effort", count/c.Full)
	if c.Reference > 0 {
		text += fmt.Sprintf(", %.3f of it with economy settings, %.2f times the reference", count/c.Economy, count/c.Reference)
	}
	return text
}
