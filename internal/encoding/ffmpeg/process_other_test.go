//go:build !linux

package ffmpeg

import "syscall"

func hasLowestPriority(pid int) bool {
	priority, err := syscall.Getpriority(syscall.PRIO_PROCESS, pid)
	return err == nil && priority == 19
}
