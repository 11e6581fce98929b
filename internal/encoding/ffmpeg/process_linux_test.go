package ffmpeg

import "golang.org/x/sys/unix"

func hasLowestPriority(pid int) bool {
	attributes, err := unix.SchedGetAttr(pid, 0)
	return err == nil && attributes.Policy == unix.SCHED_IDLE && attributes.Nice == 19
}
