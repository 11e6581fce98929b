package integration

import (
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/tools/localcluster"
	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

func TestWorkerPublishesWithOrWithoutAResidentEncoder(t *testing.T) {
	t.Parallel()
	for expectedLog, program := range map[string]string{
		"encoding with the resident encoder": testenv.GetResidentEncoder(),
		"encoding with the FFmpeg program":   "false",
	} {
		t.Run(expectedLog, func(t *testing.T) {
			if testenv.RequireProgram(t, "ffmpeg"); program == "" {
				t.Skip("'make test-encoder' runs this test")
			}
			c := startCluster(t, localcluster.Options{ServerCount: 2, Encoder: encoder.KindFFmpeg})
			worker := c.startProcess("worker", binaryPath, "worker", "--dedicated", "--server", c.GetURLs()[0], "--join-token-file", c.JoinTokenFile, "--resident-encoder", program)
			c.publishRTMP(c.GetServers()[0].RTMPURL, c.createChannel("finals"))
			c.waitUntil("a rendition is published", func() bool { return c.getStatus().Renditions[0].Published > 0 })
			require.Contains(t, c.readFile(worker.LogPath), expectedLog)

			children := listChildren(worker.GetPID())
			worker.Kill()
			c.waitUntil("the children have exited", func() bool { return len(slices.DeleteFunc(slices.Clone(children), testenv.HasExited)) == 0 })
		})
	}
}

func TestRenditionsContinueAfterAResidentEncoderOrItsWorkerIsKilled(t *testing.T) {
	t.Parallel()
	program := testenv.GetResidentEncoder()
	if testenv.RequireProgram(t, "ffmpeg"); program == "" {
		t.Skip("'make test-encoder' runs this test")
	}
	c := startCluster(t, localcluster.Options{ServerCount: 2, Encoder: encoder.KindFFmpeg})
	startWorker := func(name string) *localcluster.Process {
		return c.startProcess(name, binaryPath, "worker", "--name", name, "--dedicated", "--server", c.GetURLs()[0], "--join-token-file", c.JoinTokenFile, "--resident-encoder", program)
	}
	// One result may have been on its way at a kill.
	waitForResults := func() {
		initialCount := c.getStatus().Renditions[0].Published
		c.waitUntil("two further results are published", func() bool { return c.getStatus().Renditions[0].Published >= initialCount+2 })
	}
	first := startWorker("first")
	c.publishRTMP(c.GetServers()[0].RTMPURL, c.createChannel("finals"))
	waitForResults()

	children := listChildren(first.GetPID())
	require.NotEmpty(t, children)
	for _, pid := range children {
		_ = syscall.Kill(pid, syscall.SIGKILL) // It may have exited.
	}
	waitForResults()
	require.NotContains(t, c.readFile(first.LogPath), "encoding with the FFmpeg program")

	second := startWorker("second")
	first.Kill()
	waitForResults()
	require.Contains(t, c.readFile(second.LogPath), "encoding with the resident encoder")
}
