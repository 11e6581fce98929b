// Package sandbox starts a program that parses untrusted data with access to its inherited pipes and little else.
//
// Landlock and seccomp apply to a thread and to the processes that it starts. So a dedicated thread restricts
// itself, starts the program, and ends after it. That needs no privilege, no helper program and no cgo.
// journal/encoder-sandbox.md has the alternatives and the cost.
package sandbox

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"
)

// Mode selects what happens if the kernel lacks Landlock or seccomp.
type Mode string

// The modes. The environment is filtered and this process is made undumpable in each.
const (
	ModeRequired   Mode = "required"    // Start fails with ErrUnsupported.
	ModeBestEffort Mode = "best-effort" // Start applies the mechanisms that exist.
	ModeOff        Mode = "off"         // Start applies neither mechanism.
)

// ErrUnsupported is wrapped if the kernel, or a container's system call filter, lacks a mechanism.
var ErrUnsupported = errors.New("kernel cannot confine the process")

// Policy is what a program may access besides its own files and the system's programs and libraries.
// The zero value grants nothing more. No policy grants the network.
type Policy struct {
	Mode Mode // "" selects ModeRequired.
	// ReadablePaths and WritablePaths are files or directory trees. Those that do not exist are skipped.
	ReadablePaths, WritablePaths []string
	// Variables are the names of further environment variables that the program inherits.
	Variables []string
	// AllowsHardware adds the devices, files and system calls that the drivers of video hardware need.
	AllowsHardware bool
}

// Validate checks the mode.
func (p Policy) Validate() error {
	if modes := []Mode{ModeRequired, ModeBestEffort, ModeOff}; !slices.Contains(modes, cmp.Or(p.Mode, ModeRequired)) {
		return fmt.Errorf("sandbox mode is %q, expected one of %q", p.Mode, modes)
	}
	return nil
}

// Start is command.Start under the policy. command.Env holds only defaults for the inherited variables. The program leads a process
// group, which a terminal's SIGINT does not reach, and is killed when this process dies. The caller must call wait
// instead of command.Wait. Paths are resolved on each call, so an upgrade of the program needs no restart.
func (p Policy) Start(command *exec.Cmd) (wait func() error, err error) {
	if err := cmp.Or(command.Err, protectProcess()); err != nil {
		return nil, err
	}
	// The slice is never nil, which exec.Cmd would take for the whole environment. Of equal names, the last applies.
	command.Env = append(append([]string{}, command.Env...), p.selectEnvironment(os.Environ())...)
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	// The kernel sends Pdeathsig when the starting thread ends, so that thread must outlive the program.
	endThread, err := p.runConfined(probeKernel(), command.Path, command.Start)
	if err != nil {
		return nil, err
	}
	return func() error {
		defer endThread()
		return command.Wait()
	}, nil
}

// CanRead reports whether the program at programPath could open the file at path.
func (p Policy) CanRead(programPath, path string) (canRead bool, err error) {
	endThread, err := p.runConfined(probeKernel(), programPath, func() error {
		if descriptor, err := unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC|unix.O_NONBLOCK, 0); err == nil {
			canRead = true
			return unix.Close(descriptor)
		}
		return nil
	})
	if err == nil {
		endThread()
	}
	return canRead, err
}

// protectProcess closes this process's memory and /proc entries to other processes of its user, and
// keeps the descriptors that it has inherited from its children.
func protectProcess() error {
	_ = unix.CloseRange(3, math.MaxUint32, unix.CLOSE_RANGE_CLOEXEC) // Every kernel with Landlock has it.
	return os.NewSyscallError("prctl(PR_SET_DUMPABLE)", unix.Prctl(unix.PR_SET_DUMPABLE, 0, 0, 0, 0))
}

// runConfined calls run on a confined thread. Without an error, that thread exists until endThread is called.
func (p Policy) runConfined(support kernelSupport, programPath string, run func() error) (endThread func(), err error) {
	if p.Mode == ModeOff {
		support = kernelSupport{}
	} else if err := support.check(); err != nil && p.Mode != ModeBestEffort {
		return nil, err
	}
	rules := p.listPathRules(programPath)
	result, end := make(chan error, 1), make(chan struct{})
	go runOnDisposableThread(func() {
		err := p.confineThread(support, rules)
		if err == nil {
			err = run()
		}
		if result <- err; err == nil {
			<-end
		}
	})
	return func() { close(end) }, <-result
}

// runOnDisposableThread must be the whole of its goroutine. The runtime destroys the thread of a goroutine that ends
// while locked, and starts no other thread from it. It cannot destroy the main thread, so that one is passed over.
func runOnDisposableThread(run func()) {
	runtime.LockOSThread()
	if unix.Gettid() != os.Getpid() {
		run()
		return
	}
	defer runtime.UnlockOSThread()
	isLocked := make(chan struct{})
	go runOnDisposableThread(func() {
		close(isLocked)
		run()
	})
	<-isLocked
}

func (p Policy) confineThread(support kernelSupport, rules []pathRule) error {
	if p.Mode == ModeOff {
		return nil
	}
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return os.NewSyscallError("prctl(PR_SET_NO_NEW_PRIVS)", err)
	}
	if support.landlockVersion > 0 {
		if err := restrictPaths(support.landlockVersion, rules); err != nil {
			return err
		}
	}
	if err := dropCapabilities(); err != nil || !support.hasSeccomp {
		return err
	}
	return restrictSystemCalls(p.listCallRules(support))
}

// dropCapabilities matters for root. With PR_SET_NO_NEW_PRIVS, execve does not restore them.
func dropCapabilities() error {
	header := unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}
	var held, none [2]unix.CapUserData
	if err := unix.Capget(&header, &held[0]); err != nil || held[0].Permitted|held[1].Permitted == 0 {
		return os.NewSyscallError("capget", err) // A service's system call filter may forbid capset.
	}
	return os.NewSyscallError("capset", unix.Capset(&header, &none[0]))
}
