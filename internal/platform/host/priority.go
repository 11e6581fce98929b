package host

import "golang.org/x/sys/unix"

// LowerPriority gives a thread, and those that it starts later, only idle CPU time.
func LowerPriority(threadID int) error {
	// SCHED_IDLE does not set the nice value, by which Meter recognizes time that a server can take back.
	if err := unix.Setpriority(unix.PRIO_PROCESS, threadID, 19); err != nil {
		return err
	}
	return unix.SchedSetAttr(threadID, &unix.SchedAttr{Policy: unix.SCHED_IDLE}, 0)
}
