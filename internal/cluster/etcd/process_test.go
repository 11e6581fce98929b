package etcd

import (
	"context"
	"encoding/json"
	"io"
	"log"
	"net/http"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

const specVariable = "SPARECAST_TEST_METADATA_SPEC"

// TestMain runs one server instead of the tests if it is started by processCluster.
func TestMain(m *testing.M) {
	encoded := os.Getenv(specVariable)
	if encoded == "" {
		os.Exit(m.Run())
	}
	var spec serverSpec
	if err := json.Unmarshal([]byte(encoded), &spec); err != nil {
		log.Fatal(err)
	}
	options := spec.buildOptions()
	scrubOften(&options)
	store, err := New(options)
	if err != nil {
		log.Fatal(err)
	}
	mux := http.NewServeMux()
	store.RegisterPeerRoutes(mux)
	go func() { log.Fatal(http.ListenAndServe(spec.ListenAddress, mux)) }()
	ctx, cancel := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	go func() { _, _ = io.Copy(io.Discard, os.Stdin); cancel() }() // Ends with the parent.
	if err := store.Start(ctx); err != nil && ctx.Err() == nil {
		log.Fatal(err)
	}
	<-ctx.Done()
	store.Close()
}

// processCluster runs every member as a child process, and a workload on a client in this process.
type processCluster struct {
	*workload
	t         *testing.T
	specs     []serverSpec
	processes []*exec.Cmd
	client    *Store
}

func startProcessCluster(t *testing.T, memberCount int) *processCluster {
	c := &processCluster{t: t, specs: createSpecs(t, memberCount), processes: make([]*exec.Cmd, memberCount)}
	t.Cleanup(func() { c.kill(c.listAll()...) })
	c.start(c.listAll()...)
	c.client = startClient(t, c.specs[0].Members)
	c.workload = startWorkload(t, c.client, "counter")
	c.waitUntilRecovered()
	return c
}

func (c *processCluster) listAll() (indexes []int) {
	for index := range c.specs {
		indexes = append(indexes, index)
	}
	return indexes
}

// start starts the given members unless they are running.
func (c *processCluster) start(indexes ...int) {
	for _, index := range indexes {
		if c.processes[index] != nil {
			continue
		}
		encoded, err := json.Marshal(c.specs[index])
		require.NoError(c.t, err)
		command := exec.Command(os.Args[0])
		command.Env = append(os.Environ(), specVariable+"="+string(encoded), "GORACE=halt_on_error=1 atexit_sleep_ms=0")
		command.Stderr = struct{ io.Writer }{os.Stderr} // A pipe is not subject to the child's file size limit.
		_, err = command.StdinPipe()
		require.NoError(c.t, err)
		require.NoError(c.t, command.Start())
		c.processes[index] = command
	}
}

func (c *processCluster) sendSignal(signal syscall.Signal, indexes ...int) {
	for _, index := range indexes {
		if process := c.processes[index]; process != nil {
			require.NoError(c.t, process.Process.Signal(signal))
		}
	}
}

// kill also fails the test if a process had exited by itself.
func (c *processCluster) kill(indexes ...int) {
	c.sendSignal(syscall.SIGKILL, indexes...)
	for _, index := range indexes {
		if process := c.processes[index]; process != nil {
			c.processes[index] = nil
			if err := process.Wait(); err == nil || err.Error() != "signal: killed" {
				c.t.Errorf("member %d ended with %v, expected SIGKILL", index, err)
			}
		}
	}
}

func (c *processCluster) terminate(index int) {
	c.sendSignal(syscall.SIGTERM, index)
	require.NoError(c.t, c.processes[index].Wait())
	c.processes[index] = nil
}

func (c *processCluster) wipeDisk(index int) {
	require.NoError(c.t, os.RemoveAll(c.specs[index].Directory))
}

// copyDisk crashes a member, copies its disk and starts it again. restore puts the copy back.
func (c *processCluster) copyDisk(index int) (restore func()) {
	backup := c.t.TempDir()
	c.kill(index)
	copyDirectory(c.t, backup, c.specs[index].Directory)
	c.start(index)
	c.waitUntilRecovered()
	return func() { copyDirectory(c.t, c.specs[index].Directory, backup) }
}

func copyDirectory(t *testing.T, destination, source string) {
	require.NoError(t, os.RemoveAll(destination))
	require.NoError(t, os.CopyFS(destination, os.DirFS(source)))
}

func (c *processCluster) waitUntilRecovered() (leaderIndex int) {
	c.t.Helper()
	c.waitForProgress()
	return waitUntilHealthy(c.t, c.client)
}

// waitUntilVerified waits until each member has one directory, with a checkpoint.
func (c *processCluster) waitUntilVerified() {
	for _, spec := range c.specs {
		testenv.WaitUntil(c.t, testTimeout, "the member has verified its files", func() bool {
			directories, _ := os.ReadDir(spec.Directory)
			checkpoints, _ := filepath.Glob(filepath.Join(spec.Directory, "*/member/snap/db"))
			return len(directories) == 1 && len(checkpoints) == 1
		})
	}
}
