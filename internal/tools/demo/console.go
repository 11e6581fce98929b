package demo

import (
	"context"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/operations/admin"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/tools/localcluster"
)

func printURLs(w io.Writer, cluster *localcluster.Cluster, options Options, channels []admin.Channel) {
	first := cluster.GetServers()[0]
	fmt.Fprintf(w, "\nDashboard  %s/#token=%s\n", first.URL, cluster.AdminToken)
	fmt.Fprintf(w, "Servers    %s\n", strings.Join(cluster.GetURLs(), "  "))
	for _, channel := range channels[:min(len(channels), 3)] {
		if options.Encoder != encoder.KindSynthetic {
			fmt.Fprintf(w, "Watch      %s/watch/%s\n", first.URL, channel.Name)
		}
		fmt.Fprintf(w, "Playlist   %s/hls/%s/master.m3u8\n", first.URL, channel.Name)
	}
	if len(channels) > 3 {
		fmt.Fprintf(w, "           and so on, up to %s\n", channels[len(channels)-1].Name)
	}
	fmt.Fprintf(w, "\nTo publish your own channel:\n  export SPARECAST_CLIENT=%s\n  %s channel create NAME\n", cluster.ClientFile, os.Args[0])
	fmt.Fprintf(w, "  stream to %s/live/STREAM_KEY, and play %s/hls/NAME/master.m3u8\n\n", first.RTMPURL, first.URL)
	if options.Encoder == encoder.KindSynthetic {
		fmt.Fprintf(w, "The synthetic encoder's segments hold no playable video. For video, install FFmpeg and run\n  %s dev --encoder ffmpeg\n\n", os.Args[0])
	}
	fmt.Fprintln(w, "Press Ctrl-C to stop.")
}

// statusConsole shows a status line that a terminal overwrites in place. It is safe for concurrent use.
type statusConsole struct {
	mutex  sync.Mutex
	output io.Writer
	// statusFormat and linePrefix hold escape sequences only for a terminal.
	statusFormat, linePrefix string
	statusInterval           time.Duration
}

func newStatusConsole(output io.Writer) *statusConsole {
	if file, isFile := output.(*os.File); isFile {
		if _, err := unix.IoctlGetTermios(int(file.Fd()), unix.TCGETS); err == nil {
			// Wrapping is off while the status is written, because only one row can be erased.
			const eraseRow, disableWrap, enableWrap = "\r\x1b[K", "\x1b[?7l", "\x1b[?7h"
			return &statusConsole{output: output, statusFormat: eraseRow + disableWrap + "%s" + enableWrap, linePrefix: eraseRow, statusInterval: time.Second}
		}
	}
	return &statusConsole{output: output, statusFormat: "%s\n", statusInterval: 4 * time.Second}
}

func (c *statusConsole) printStatus(status string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	fmt.Fprintf(c.output, c.statusFormat, status)
}

func (c *statusConsole) printLine(format string, arguments ...any) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	fmt.Fprintf(c.output, "%s%s %s\n", c.linePrefix, time.Now().Format(time.TimeOnly), fmt.Sprintf(format, arguments...))
}

// reportStatus prints the status and the exit of each child until ctx ends.
func reportStatus(ctx context.Context, cluster *localcluster.Cluster, console *statusConsole) {
	running := cluster.GetWorkers()
	for _, server := range cluster.GetServers() {
		running = append(running, server.Process)
	}
	for monotonic.Sleep(ctx, console.statusInterval) {
		running = slices.DeleteFunc(running, func(process *localcluster.Process) bool {
			state := process.GetExitState()
			if state != nil {
				console.printLine("%s exited (%v); its log is %s", process.Name, state, process.LogPath)
			}
			return state != nil
		})
		if status, err := cluster.Admin.GetStatus(ctx); err == nil {
			console.printStatus(formatStatusLine(status))
		} else if ctx.Err() == nil {
			console.printStatus("no status: " + strings.ReplaceAll(err.Error(), "\n", " "))
		}
	}
}

func formatStatusLine(status admin.Status) string {
	if !status.HasQuorum {
		return "no etcd quorum on " + status.Server
	}
	liveServerCount := 0
	for _, server := range status.Servers {
		if server.Live {
			liveServerCount++
		}
	}
	var total admin.RenditionStatus
	for _, rendition := range status.Renditions {
		total.Add(rendition)
	}
	return fmt.Sprintf("%d/%d servers, %d workers, %d live | %s | %d published, %d shed, %d missed | shedding %s",
		liveServerCount, len(status.Servers), status.CountWorkers(), status.Channels.Live, status.DescribeLoad(),
		total.Published, total.Shed, total.Missed, status.DescribeCutLine())
}
