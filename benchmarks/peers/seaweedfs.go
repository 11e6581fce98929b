package main

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/pocket-arena/sparecast/benchmarks/internal/cputime"
)

const (
	// masterStartTime covers the period in which the master refuses some assignments.
	masterStartTime = 18 * time.Second
	warmUpTime      = 5 * time.Second
	volumeCount     = 2
)

// measureSeaweedFS runs a master and two volume servers, and loads them through the volume API.
func measureSeaweedFS(ctx context.Context, o options) (float64, error) {
	var servers []*exec.Cmd
	ctx, cancel := context.WithCancel(ctx)
	defer func() {
		cancel()
		for _, server := range servers {
			_ = server.Wait() // The context has killed it.
		}
	}()
	ports, err := findFreePorts(2 * (1 + volumeCount))
	if err != nil {
		return 0, err
	}
	client := newSetClient()
	defer client.CloseIdleConnections()
	for index := range 1 + volumeCount {
		directory := filepath.Join(o.dataDirectory, fmt.Sprint(index))
		if err := os.Mkdir(directory, 0o700); err != nil {
			return 0, err
		}
		url := fmt.Sprintf("http://127.0.0.1:%d", ports[2*index])
		arguments := []string{"-c", o.serverCPUs, o.weedProgram, "-logdir=" + directory}
		if index == 0 {
			client.masterURL = url
			arguments = append(arguments, "master", "-mdir="+directory, "-peers=none", "-telemetry=false", "-volumeSizeLimitMB=8192")
		} else {
			// The parameter fsync=true does not make the second copy durable; this attribute does.
			if output, err := exec.CommandContext(ctx, "chattr", "+S", directory).CombinedOutput(); err != nil {
				return 0, fmt.Errorf("chattr +S %s: %w: %s", directory, err, output)
			}
			client.volumeURLs = append(client.volumeURLs, url)
			arguments = append(arguments, "volume", "-dir="+directory, "-max=64", fmt.Sprintf("-master=127.0.0.1:%d.%d", ports[0], ports[1]))
		}
		server := exec.CommandContext(ctx, "taskset", append(arguments,
			"-ip=127.0.0.1", "-ip.bind=127.0.0.1", fmt.Sprint("-port=", ports[2*index]), fmt.Sprint("-port.grpc=", ports[2*index+1]))...)
		if err := server.Start(); err != nil {
			return 0, err
		}
		servers = append(servers, server)
	}
	time.Sleep(masterStartTime)
	if err := client.runSet(ctx, 0); err != nil { // The first write creates the volumes.
		return 0, fmt.Errorf("%s does not accept writes: %w", o.weedProgram, err)
	}
	go evictOldPages(ctx, filepath.Join(o.dataDirectory, "*", "*.dat"))
	if err := client.runSets(ctx, o.rate, warmUpTime); err != nil {
		return 0, err
	}

	var processIDs []int
	for _, server := range servers {
		processIDs = append(processIDs, server.Process.Pid)
	}
	milliseconds, err := cputime.Measure(processIDs, func() error { return client.runSets(ctx, o.rate, o.duration) })
	return milliseconds / (float64(o.rate) * o.duration.Seconds()), err
}

func findFreePorts(count int) (ports []int, err error) {
	for range count {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return nil, err
		}
		defer listener.Close()
		ports = append(ports, listener.Addr().(*net.TCPAddr).Port)
	}
	return ports, nil
}

// evictOldPages drops data that has already been read from the page cache, at this process's expense.
// A virtual machine may take a host page fault for each page that the cache grows by, and that time
// would be charged to SeaweedFS. Failures are ignored, because they affect no answer.
func evictOldPages(ctx context.Context, pattern string) {
	previousSizes := map[string]int64{}
	for ; ctx.Err() == nil; time.Sleep(time.Second) {
		paths, _ := filepath.Glob(pattern)
		for _, path := range paths {
			file, err := os.Open(path)
			if err != nil {
				continue
			}
			if size := previousSizes[path]; size > 0 {
				_ = unix.Fadvise(int(file.Fd()), 0, size, unix.FADV_DONTNEED)
			}
			if info, err := file.Stat(); err == nil {
				previousSizes[path] = info.Size()
			}
			file.Close()
		}
	}
}
