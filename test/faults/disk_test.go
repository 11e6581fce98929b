package faults

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/tools/localcluster"
	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

// The faults apply to the object store and to etcd alike. They need the permission to trace a process.
func TestSlowAndFullDisks(t *testing.T) {
	requireFaultSet(t, "long")
	strace := testenv.RequireProgram(t, "strace")
	r := startRun(t, localcluster.Options{}, 120*time.Second)
	const writes = "pwrite64,pwritev,fallocate"
	for _, f := range []fault{
		newSystemCallFault(strace, "slow disk", writes+",fsync,fdatasync", "delay_enter=200ms"),
		newSystemCallFault(strace, "stalled disk", writes+",fsync,fdatasync", "delay_enter=10s"),
		newSystemCallFault(strace, "full disk", writes+",mkdirat", "error=ENOSPC"),
	} {
		r.runFault(f, r.combineRoles(), 15*time.Second)
	}
	r.requirePromises()
}

// newSystemCallFault returns a fault that applies one of strace's injections to the listed calls.
func newSystemCallFault(strace, name, calls, injection string) fault {
	return fault{name: name, inject: func(r *loadRun, server *localcluster.Server) func() error {
		tracer := &localcluster.Process{Name: "strace", LogPath: filepath.Join(r.t.TempDir(), "strace.log"), Command: []string{
			strace, "--follow-forks", "--attach", strconv.Itoa(server.GetPID()), "--trace", calls, "--inject", calls + ":" + injection,
		}}
		require.NoError(r.t, tracer.Start())
		return func() error {
			tracer.Kill() // The kernel resumes the server's threads.
			log, err := os.ReadFile(tracer.LogPath)
			require.True(r.t, strings.Contains(string(log), "(DELAYED)") || strings.Contains(string(log), "(INJECTED)"), tracer.DescribeLog())
			return err
		}
	}}
}
