//go:build !linux

package ffmpeg

import "syscall"

// newProcessAttributes cannot tie the child to the worker's life; it ends at its next write to the closed pipe.
func newProcessAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }

func lowerPriority(pid int) error { return syscall.Setpriority(syscall.PRIO_PROCESS, pid, 19) }
