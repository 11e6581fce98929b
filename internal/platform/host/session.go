package host

import (
	"errors"
	"io/fs"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// ErrSharedSession is returned by LowerSessionPriority.
var ErrSharedSession = errors.New("the kernel divides CPU time equally among sessions, and this process does not lead its own")

// LowerSessionPriority gives this process's session the lowest weight, if the kernel schedules by session
// (autogroups, which apply in the root cgroup). Idle priority would otherwise count only within the session,
// and a burst of work in any other would get half of each CPU. It changes no session that others depend on.
func (h *Host) LowerSessionPriority() error {
	groups, _ := listCgroups(h.root, "cpu")
	if !slices.Equal(readFields(h.root, "proc/sys/kernel/sched_autogroup_enabled"), []string{"1"}) {
		return nil
	}
	if session, err := unix.Getsid(0); err != nil || session != os.Getpid() {
		if _, err := fs.Stat(h.root, cgroupMount+groups[0]+"/cpu.weight"); err == nil {
			return nil // The cgroup's weight applies instead.
		}
		return ErrSharedSession
	}
	return os.WriteFile("/proc/self/autogroup", []byte("19"), 0)
}
