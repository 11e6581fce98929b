package ffmpeg

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// newProcessAttributes ties the child to the worker's life. Its own process group keeps a
// terminal's SIGINT from ending the jobs that the worker finishes in its grace period.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

// lowerPriority applies to the main thread and to the threads that it starts later.
func lowerPriority(pid int) error {
	return unix.SchedSetAttr(pid, &unix.SchedAttr{Policy: unix.SCHED_IDLE, Nice: 19}, 0)
}
