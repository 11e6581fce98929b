package sandbox

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

const probeArgument = "run-probe"

func dialAddress(network string) func(string) error {
	return func(address string) error {
		connection, err := net.Dial(network, address)
		if err == nil {
			_, err = connection.Write([]byte("x"))
		}
		return err
	}
}

func withProcessID(run func(pid int) error) func(string) error {
	return func(text string) error {
		pid, err := strconv.Atoi(text)
		if err != nil {
			return err
		}
		return run(pid)
	}
}

// probes run in a child process. Each target is a file, listener or process of the test.
var probes = map[string]func(target string) error{
	"read":           func(path string) error { _, err := os.ReadFile(path); return err },
	"stat":           func(path string) error { _, err := os.Stat(path); return err },
	"list":           func(path string) error { _, err := os.ReadDir(path); return err },
	"write":          func(path string) error { return os.WriteFile(path, []byte("changed"), 0o600) },
	"remove":         os.Remove,
	"truncate":       func(path string) error { _, err := os.OpenFile(path, os.O_RDONLY|os.O_TRUNC, 0); return err },
	"chmod":          func(path string) error { return os.Chmod(path, 0o666) },
	"touch":          func(path string) error { return os.Chtimes(path, time.Unix(1, 0), time.Unix(1, 0)) },
	"tcp":            dialAddress("tcp"),
	"udp":            dialAddress("udp"),
	"unix":           dialAddress("unix"),
	"unixgram":       dialAddress("unixgram"),
	"listen":         func(address string) error { _, err := net.Listen("tcp", address); return err },
	"signal":         withProcessID(func(pid int) error { return unix.Kill(pid, 0) }),
	"kill thread":    withProcessID(func(tid int) error { return unix.Kill(tid, 0) }),
	"tgkill thread":  withProcessID(func(tid int) error { return unix.Tgkill(os.Getppid(), tid, 0) }),
	"own descriptor": withProcessID(func(tid int) error { _, err := unix.FcntlInt(os.Stdout.Fd(), unix.F_SETOWN, tid); return err }),
	"renice":         withProcessID(func(pid int) error { return unix.Setpriority(unix.PRIO_PROCESS, pid, 19) }),
	"descriptor": func(descriptorAndInode string) error {
		var descriptor int
		var inode uint64
		var status unix.Stat_t
		if _, err := fmt.Sscan(descriptorAndInode, &descriptor, &inode); err != nil || unix.Fstat(descriptor, &status) != nil || status.Ino != inode {
			return errors.New("descriptor is closed")
		}
		return nil
	},
}

func TestMain(m *testing.M) {
	if len(os.Args) == 4 && os.Args[1] == probeArgument {
		if err := probes[os.Args[2]](os.Args[3]); err != nil {
			fmt.Print("refused: ", err)
		} else {
			fmt.Print("allowed")
		}
		return
	}
	m.Run()
}

func requireKernel(t testing.TB) kernelSupport {
	if err := CheckKernel(); err != nil {
		t.Skip(err)
	}
	return probeKernel()
}

func runProgram(t testing.TB, policy Policy, program string, arguments ...string) string {
	t.Helper()
	var output bytes.Buffer
	command := exec.Command(program, arguments...)
	command.Stdout, command.Stderr = &output, &output
	wait, err := policy.Start(command)
	require.NoError(t, err)
	require.NoError(t, wait(), "output: %s", &output)
	return output.String()
}

// isAllowed runs a probe as on a kernel with the given mechanisms.
func isAllowed(t *testing.T, policy Policy, support kernelSupport, probe, target string) bool {
	t.Helper()
	var output bytes.Buffer
	command := exec.Command(os.Args[0], probeArgument, probe, target)
	command.Stdout, command.Env = &output, []string{"GORACE=atexit_sleep_ms=0"}
	endThread, err := policy.runConfined(support, command.Path, command.Start)
	require.NoError(t, err)
	defer endThread()
	require.NoError(t, command.Wait())
	require.Regexp(t, "^(allowed|refused: )", output.String())
	return output.String() == "allowed"
}

// Signal 0 tests only the permission.
func TestProgramCannotSignalTheThreadThatStartedIt(t *testing.T) {
	support := requireKernel(t)
	for _, probe := range []string{"kill thread", "tgkill thread", "own descriptor"} {
		for mode, expectedOutput := range map[Mode]string{ModeOff: "^allowed", ModeRequired: "^refused"} {
			var output bytes.Buffer
			command := exec.Command(os.Args[0], probeArgument, probe)
			command.Stdout, command.Env = &output, []string{"GORACE=atexit_sleep_ms=0"}
			endThread, err := Policy{Mode: mode}.runConfined(support, command.Path, func() error {
				command.Args = append(command.Args, strconv.Itoa(unix.Gettid()))
				return command.Start()
			})
			require.NoError(t, err)
			require.NoError(t, command.Wait())
			endThread()
			require.Regexp(t, expectedOutput, output.String(), probe)
		}
	}
}

func writeFile(t *testing.T, path, text string, mode os.FileMode) string {
	t.Helper()
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
	// A child of this process writes it. Otherwise a concurrent fork could hold it open for writing, and execve would fail.
	require.NoError(t, exec.Command("sh", "-c", `printf %s "$1" >"$2"`, "sh", text, path).Run())
	require.NoError(t, os.Chmod(path, mode))
	return path
}

// createTargets returns pairs of a probe and a new target. The last one removes the file.
func createTargets(t *testing.T) [][2]string {
	directory := t.TempDir()
	path := writeFile(t, filepath.Join(directory, "secret"), "dummy", 0o600)
	listen := func(network, address string) string {
		listener, err := net.Listen(network, address)
		require.NoError(t, err)
		t.Cleanup(func() { _ = listener.Close() })
		return listener.Addr().String()
	}
	listenForPackets := func(network, address string) string {
		connection, err := net.ListenPacket(network, address)
		require.NoError(t, err)
		t.Cleanup(func() { _ = connection.Close() })
		return connection.LocalAddr().String()
	}
	// The other process has no capabilities either, so only the sandbox protects it.
	other := exec.Command("sleep", "600")
	endThread, err := Policy{Mode: ModeBestEffort}.runConfined(kernelSupport{}, other.Path, other.Start)
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = other.Process.Kill(), other.Wait(); endThread() })
	pid := strconv.Itoa(other.Process.Pid)
	return [][2]string{
		{"tcp", listen("tcp", "127.0.0.1:0")}, {"udp", listenForPackets("udp", "127.0.0.1:0")}, {"listen", "127.0.0.1:0"},
		{"unix", listen("unix", filepath.Join(directory, "s"))}, {"unix", listen("unix", "@"+directory)},
		{"unixgram", listenForPackets("unixgram", filepath.Join(directory, "d"))},
		{"signal", pid}, {"renice", pid}, {"read", "/proc/" + pid + "/environ"},
		{"read", path}, {"list", directory}, {"write", path}, {"write", path + ".new"}, {"truncate", path}, {"chmod", path}, {"touch", path}, {"remove", path},
	}
}

func TestProgramReachesNoFileSocketOrProcess(t *testing.T) {
	support := requireKernel(t)
	for _, target := range createTargets(t) {
		for _, version := range []int{1, min(truncateVersion, support.landlockVersion), support.landlockVersion} {
			for _, policy := range []Policy{{}, {AllowsHardware: true}} {
				assert.False(t, isAllowed(t, policy, kernelSupport{landlockVersion: version, hasSeccomp: true}, target[0], target[1]),
					"%v with Landlock %d and %+v", target, version, policy)
			}
		}
		assert.True(t, isAllowed(t, Policy{Mode: ModeOff}, support, target[0], target[1]), "%v without the sandbox", target)
	}
}

func TestPolicyGrantsOnlyItsPaths(t *testing.T) {
	support := requireKernel(t)
	readable, writable := writeFile(t, filepath.Join(t.TempDir(), "table"), "dummy", 0o600), t.TempDir()
	policy := Policy{ReadablePaths: []string{readable, "/no/such/path"}, WritablePaths: []string{writable}}
	for _, support.landlockVersion = range []int{1, support.landlockVersion} {
		require.True(t, isAllowed(t, policy, support, "read", readable))
		for _, probe := range []string{"write", "truncate", "remove"} {
			require.False(t, isAllowed(t, policy, support, probe, readable), probe)
		}
		require.True(t, isAllowed(t, policy, support, "write", filepath.Join(writable, "log")))
		require.True(t, isAllowed(t, policy, support, "remove", filepath.Join(writable, "log")))
	}
	for path, expected := range map[string]bool{readable: true, writeFile(t, readable+".other", "dummy", 0o600): false} {
		canRead, err := policy.CanRead(os.Args[0], path)
		require.NoError(t, err)
		require.Equal(t, expected, canRead, path)
	}
}

func TestMissingMechanismNeedsConsent(t *testing.T) {
	full := requireKernel(t)
	for _, support := range []kernelSupport{{hasSeccomp: true}, {landlockVersion: full.landlockVersion}} {
		_, err := Policy{}.runConfined(support, os.Args[0], func() error { return errors.New("program was started") })
		require.ErrorIs(t, err, ErrUnsupported)
	}
	targets, policy := createTargets(t), Policy{Mode: ModeBestEffort}
	listener, file := targets[0][1], targets[len(targets)-1][1]
	require.False(t, isAllowed(t, policy, kernelSupport{hasSeccomp: true}, "tcp", listener))
	require.False(t, isAllowed(t, policy, kernelSupport{landlockVersion: full.landlockVersion}, "read", file))
	require.ErrorContains(t, Policy{Mode: "none"}.Validate(), `"none"`)
}

func TestProgramInheritsOnlyListedVariablesAndNoDescriptor(t *testing.T) {
	requireKernel(t)
	for _, name := range []string{"DUMMY_SECRET", "DUMMY_SETTING", "LIBVA_DRIVER_NAME"} {
		t.Setenv(name, "set")
	}
	const script = `echo "$DUMMY_SECRET,$DUMMY_SETTING,$LIBVA_DRIVER_NAME"`
	require.Equal(t, ",,\n", runProgram(t, Policy{}, "sh", "-c", script))
	require.Equal(t, ",set,set\n", runProgram(t, Policy{Variables: []string{"DUMMY_SETTING"}, AllowsHardware: true}, "sh", "-c", script))

	descriptor, err := unix.Open(writeFile(t, filepath.Join(t.TempDir(), "secret"), "dummy", 0o600), unix.O_RDONLY, 0)
	require.NoError(t, err)
	defer unix.Close(descriptor)
	var status unix.Stat_t
	require.NoError(t, unix.Fstat(descriptor, &status))
	target := fmt.Sprint(descriptor, status.Ino)
	require.True(t, isAllowed(t, Policy{}, probeKernel(), "descriptor", target), "the descriptor is inheritable before Start")
	require.Contains(t, runProgram(t, Policy{}, os.Args[0], probeArgument, "descriptor", target), "refused")
}

func TestParentIsProtectedAndStaysUnconfined(t *testing.T) {
	requireKernel(t)
	// A thread of the parent shares the program's Landlock domain.
	const script = `for thread in /proc/$PPID/task/*; do cat $thread/environ >/dev/null 2>&1 && echo readable; done; grep CapEff /proc/self/status`
	require.Equal(t, "CapEff:\t0000000000000000\n", runProgram(t, Policy{AllowsHardware: true}, "sh", "-c", script))
	isDumpable, err := unix.PrctlRetInt(unix.PR_GET_DUMPABLE, 0, 0, 0, 0)
	require.NoError(t, err)
	require.Zero(t, isDumpable)

	path := writeFile(t, filepath.Join(t.TempDir(), "own"), "dummy", 0o600)
	var routines sync.WaitGroup
	for range 8 {
		routines.Go(func() {
			for range 10 {
				runProgram(t, Policy{}, "true")
				runtime.GC()
				_, err := os.ReadFile(path)
				assert.NoError(t, err)
			}
		})
	}
	routines.Wait()
}

func TestWrapperScriptRunsTheProgramsThatItNames(t *testing.T) {
	requireKernel(t)
	directory, searchDirectory := t.TempDir(), t.TempDir()
	t.Setenv("PATH", searchDirectory+":"+os.Getenv("PATH"))
	secret := writeFile(t, filepath.Join(directory, "secret"), "dummy", 0o700)
	writeFile(t, filepath.Join(directory, "libexec/sibling"), "#!/bin/sh\necho sibling", 0o700)
	writeFile(t, filepath.Join(searchDirectory, "searched"), "#!/bin/sh\necho searched", 0o700)
	wrapper := writeFile(t, filepath.Join(directory, "wrapper"), fmt.Sprintf(`#!/usr/bin/env sh
"$(dirname "$0")/libexec/sibling" | cat
nice searched
exec %s %s read %s`, os.Args[0], probeArgument, secret), 0o700)
	require.Equal(t, []string{"sibling", "searched", "refused:"}, strings.Fields(runProgram(t, Policy{}, wrapper))[:3])
}

func TestWrapperMayChangeItsOwnSessionAndIOPriority(t *testing.T) {
	requireKernel(t)
	for _, program := range []string{"setsid", "ionice"} {
		if _, err := exec.LookPath(program); err != nil {
			t.Skip(err)
		}
	}
	wrapper := writeFile(t, filepath.Join(t.TempDir(), "wrapper"), "#!/bin/sh\nsetsid ionice -c 3 ionice\n", 0o700)
	require.Equal(t, "idle", strings.TrimSpace(runProgram(t, Policy{}, wrapper)))
}

func BenchmarkStart(b *testing.B) {
	requireKernel(b)
	b.Run("plain", func(b *testing.B) {
		for b.Loop() {
			require.NoError(b, exec.Command("true").Run())
		}
	})
	b.Run("confined", func(b *testing.B) {
		for b.Loop() {
			runProgram(b, Policy{}, "true")
		}
	})
}
