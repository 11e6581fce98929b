package ffmpeg

import "syscall"

// newProcessAttributes ties the child to the worker's life. Its own process group keeps a
// terminal's SIGINT from ending the jobs that the worker finishes in its grace period.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
