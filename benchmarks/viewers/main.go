// Command viewers measures playlist requests, at the origin or through nginx, while the load tool runs
// scenarios/steady.yaml on three local servers. It checks every response. It needs Linux.
package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"strconv"
	"strings"
	"syscall"
	"time"
)

// maxRate stands for a closed loop: each connection sends a request as soon as it has a response.
const maxRate = 1e9

type options struct {
	sparecastProgram, nginxProgram string
	dataDirectory, cacheDirectory  string
	scale, payloadScale            float64
	serverCPUs                     []string // One list per server.
	edgeCPUs                       string   // Empty without an edge.
	rates                          []float64
	connectionCount                int
	duration                       time.Duration
}

func main() {
	var o options
	flag.StringVar(&o.sparecastProgram, "sparecast", "bin/sparecast", "the sparecast `program`")
	flag.StringVar(&o.nginxProgram, "nginx", "/usr/sbin/nginx", "the nginx `program`")
	flag.StringVar(&o.dataDirectory, "data-dir", os.TempDir(), "`directory` for the servers' data")
	flag.StringVar(&o.cacheDirectory, "cache-dir", "/dev/shm", "`directory` for the edge's cache")
	flag.Float64Var(&o.scale, "scale", 0.05, "multiplies the scenario's 3,000 channels and 5,000 workers")
	flag.Float64Var(&o.payloadScale, "payload-scale", 0.001, "multiplies segment sizes")
	flag.StringVar(&o.edgeCPUs, "edge-cpus", "", "CPU `list` for nginx; without it, requests go to the servers in turn")
	flag.IntVar(&o.connectionCount, "connections", 6000, "number of viewer connections")
	flag.DurationVar(&o.duration, "duration", 10*time.Second, "measured time at each rate")
	serverCPUs := flag.String("server-cpus", "0 1 2", "three CPU `lists`, one per server; use taskset to keep this program off them")
	rates := flag.String("rates", "max", "`list` of offered requests per second; max is a closed loop")
	flag.Parse()

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := o.parseLists(*serverCPUs, *rates)
	if err == nil {
		err = runBenchmark(ctx, o)
	}
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "viewers:", err)
		os.Exit(1)
	}
}

func (o *options) parseLists(serverCPUs, rates string) error {
	if o.serverCPUs = strings.Fields(serverCPUs); len(o.serverCPUs) != 3 {
		return fmt.Errorf("-server-cpus is %q, expected three lists separated by spaces", serverCPUs)
	}
	for text := range strings.SplitSeq(rates, ",") {
		rate, err := strconv.ParseFloat(text, 64)
		if text == "max" {
			rate = maxRate
		} else if err != nil || rate < 1 {
			return fmt.Errorf("-rates has %q, expected max or a number of at least 1", text)
		}
		o.rates = append(o.rates, rate)
	}
	if o.connectionCount < 1 || o.duration < time.Second {
		return fmt.Errorf("-connections %d and -duration %v must be at least 1 and 1s", o.connectionCount, o.duration)
	}
	return nil
}
