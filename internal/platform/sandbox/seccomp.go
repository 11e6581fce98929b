package sandbox

import (
	"os"
	"runtime"
	"slices"
	"strings"
	"unsafe"

	"github.com/elastic/go-seccomp-bpf/arch"
	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"
)

// architecture has the numbers of the system calls. It is nil on a processor that the library does not know.
var architecture, _ = arch.GetInfo("")

// The filter is an allowlist, because Landlock governs neither a file's mode, owner, times and attributes, nor
// keyrings, System V IPC, io_uring or most kinds of socket. Names that an architecture lacks are skipped.
const (
	basicCalls = `read readv pread64 preadv write writev pwrite64 pwritev lseek close close_range dup dup2 dup3 pipe pipe2 fcntl sendfile splice
		fadvise64 poll ppoll select pselect6 epoll_create epoll_create1 epoll_ctl epoll_wait epoll_pwait epoll_pwait2 eventfd eventfd2
		open openat stat lstat fstat newfstatat fstatat statx statfs fstatfs access faccessat faccessat2 readlink readlinkat getdents getdents64
		getcwd chdir fchdir umask memfd_create ftruncate
		brk mmap munmap mremap mprotect madvise mincore msync mlock munlock membarrier get_mempolicy set_mempolicy mbind
		futex set_robust_list set_tid_address rseq arch_prctl prctl sched_yield sched_getaffinity sched_getparam sched_getscheduler sched_getattr
		sched_get_priority_min sched_get_priority_max getcpu getpriority fork vfork execve exit exit_group wait4 waitid setpgid setsid
		rt_sigaction rt_sigprocmask rt_sigreturn rt_sigsuspend rt_sigtimedwait rt_sigpending sigaltstack restart_syscall pause
		nanosleep clock_nanosleep clock_gettime clock_getres gettimeofday time times alarm setitimer getitimer
		timer_create timer_settime timer_delete timerfd_create timerfd_settime
		getpid getppid gettid getpgid getpgrp getsid getuid geteuid getresuid getgid getegid getresgid getgroups capget
		getrlimit setrlimit getrusage getrandom uname sysinfo`
	writingCalls = "creat mkdir mkdirat rmdir unlink unlinkat rename renameat renameat2 fsync fdatasync fallocate flock"
	signalCalls  = "kill tkill tgkill"
	// NVIDIA's driver does not start without a listening Unix socket. Nothing can be connected, accepted or sent.
	hardwareCalls = "ioctl bind listen setsockopt getsockname"
	// ownProcessCalls are allowed for process ID 0, which is the caller.
	ownProcessCalls = "prlimit64 sched_setaffinity sched_setscheduler sched_setparam sched_setattr"

	namespaceFlags   = unix.CLONE_NEWNS | unix.CLONE_NEWCGROUP | unix.CLONE_NEWUTS | unix.CLONE_NEWIPC | unix.CLONE_NEWUSER | unix.CLONE_NEWPID | unix.CLONE_NEWNET
	socketTypeMask   = 0xf
	ioprioWhoProcess = 1 // IOPRIO_WHO_PROCESS
)

// callRule decides the named system calls if all of its conditions hold. The first such rule applies.
type callRule struct {
	names      string
	conditions []condition
	isDenied   bool
}

// condition compares the low 32 bits of an argument, which are all that the kernel reads of those tested here.
type condition struct {
	argumentIndex, ignoredBits, value uint32
}

// listCallRules must run on the thread that will start the program.
func (p Policy) listCallRules(support kernelSupport) (rules []callRule) {
	allow := func(names string, conditions ...condition) {
		rules = append(rules, callRule{names: names, conditions: conditions})
	}
	if support.landlockVersion < truncateVersion { // O_TRUNC also works with the access modes that need no right to write.
		for _, flags := range []uint32{unix.O_TRUNC | unix.O_RDONLY, unix.O_TRUNC | unix.O_ACCMODE} {
			for index, name := range []string{"open", "openat"} {
				truncates := condition{argumentIndex: uint32(index + 1), ignoredBits: ^uint32(unix.O_TRUNC | unix.O_ACCMODE), value: flags}
				rules = append(rules, callRule{names: name, conditions: []condition{truncates}, isDenied: true})
			}
		}
	}
	// The calling thread belongs to the worker and to the program's Landlock domain, so Landlock does not protect it from
	// signals. A descriptor's owner gets signals too.
	threadID := uint32(unix.Gettid())
	rules = append(rules,
		callRule{names: "kill tkill", conditions: []condition{{value: threadID}}, isDenied: true},
		callRule{names: "tgkill", conditions: []condition{{argumentIndex: 1, value: threadID}}, isDenied: true},
		callRule{names: "fcntl", conditions: []condition{{argumentIndex: 1, value: unix.F_SETOWN}}, isDenied: true},
		callRule{names: "fcntl", conditions: []condition{{argumentIndex: 1, value: unix.F_SETOWN_EX}}, isDenied: true},
	)
	allow(basicCalls)
	allow("recvmsg", condition{})                                   // The resident encoder receives pipes on its standard input.
	allow("clone", condition{ignoredBits: ^uint32(namespaceFlags)}) // The flags of clone3 are not visible to a filter.
	allow(ownProcessCalls, condition{})
	allow("setpriority", condition{value: unix.PRIO_PROCESS}, condition{argumentIndex: 1})
	allow("ioprio_set ioprio_get", condition{value: ioprioWhoProcess}, condition{argumentIndex: 1})
	if support.landlockVersion >= signalScopeVersion {
		allow(signalCalls)
	}
	if len(p.WritablePaths) > 0 {
		allow(writingCalls)
	}
	for _, request := range []uint32{unix.TCGETS, unix.TIOCINQ} {
		allow("ioctl", condition{argumentIndex: 1, value: request})
	}
	if p.AllowsHardware {
		allow(hardwareCalls)
		for _, socketType := range []uint32{unix.SOCK_STREAM, unix.SOCK_SEQPACKET} {
			allow("socket socketpair", condition{value: unix.AF_UNIX}, condition{argumentIndex: 1, ignoredBits: ^uint32(socketTypeMask), value: socketType})
		}
	}
	return append(rules, callRule{names: "ioctl socket connect " + signalCalls, isDenied: true})
}

// compileFilter answers a denied call with EACCES, and an unlisted one with ENOSYS, after which libraries use an older one.
func compileFilter(rules []callRule) []bpf.Instruction {
	// Offsets in struct seccomp_data, on a little-endian processor.
	const numberOffset, architectureOffset, argumentsOffset, argumentSize = 0, 4, 16, 8
	loadNumber, refuse := bpf.LoadAbsolute{Off: numberOffset, Size: 4}, bpf.RetConstant{Val: unix.SECCOMP_RET_ERRNO | uint32(unix.ENOSYS)}
	program := []bpf.Instruction{
		bpf.LoadAbsolute{Off: architectureOffset, Size: 4}, bpf.JumpIf{Val: uint32(architecture.ID), SkipTrue: 1}, refuse, loadNumber,
	}
	for _, rule := range rules {
		// The body returns, or ends with the call's number in the accumulator.
		body := []bpf.Instruction{bpf.RetConstant{Val: unix.SECCOMP_RET_ALLOW}}
		if rule.isDenied {
			body[0] = bpf.RetConstant{Val: unix.SECCOMP_RET_ERRNO | uint32(unix.EACCES)}
		}
		for _, c := range rule.conditions {
			body = slices.Insert[[]bpf.Instruction, bpf.Instruction](body, 0,
				bpf.LoadAbsolute{Off: argumentsOffset + argumentSize*c.argumentIndex, Size: 4},
				bpf.ALUOpConstant{Op: bpf.ALUOpAnd, Val: ^c.ignoredBits}, bpf.JumpIf{Val: c.value, SkipFalse: uint8(len(body))})
		}
		if len(rule.conditions) > 0 {
			body = append(body, loadNumber)
		}
		for name := range strings.FieldsSeq(rule.names) {
			if number, exists := architecture.SyscallNames[name]; exists {
				program = append(append(program, bpf.JumpIf{Val: uint32(number), SkipFalse: uint8(len(body))}), body...)
			}
		}
	}
	return append(program, refuse)
}

// restrictSystemCalls filters the calling thread.
func restrictSystemCalls(rules []callRule) error {
	instructions, err := bpf.Assemble(compileFilter(rules))
	if err != nil {
		return err
	}
	filter := make([]unix.SockFilter, len(instructions))
	for index, instruction := range instructions {
		filter[index] = unix.SockFilter{Code: instruction.Op, Jt: instruction.Jt, Jf: instruction.Jf, K: instruction.K}
	}
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	_, _, errno := unix.Syscall(unix.SYS_PRCTL, unix.PR_SET_SECCOMP, unix.SECCOMP_MODE_FILTER, uintptr(unsafe.Pointer(&program)))
	if runtime.KeepAlive(filter); errno != 0 {
		return os.NewSyscallError("prctl(PR_SET_SECCOMP)", errno)
	}
	return nil
}
