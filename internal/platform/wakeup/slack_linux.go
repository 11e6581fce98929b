package wakeup

import (
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

const (
	timerSlack = 2 * time.Millisecond
	// slackVariable marks a process that has already been executed again. An operator can set it to
	// keep the inherited slack.
	slackVariable = "KEEP_TIMER_SLACK"
)

// RestartWithTimerSlack lets the kernel fire this process's timers up to timerSlack late. Without it,
// the runtime's monitor thread wakes every 20 µs whenever any goroutine runs.
//
// That thread starts before main, and an unprivileged thread can set only its own slack. So the first
// call executes the program again, with the same process ID, and all new threads inherit the value.
// Call it from an init function: only the main thread has the signal for the death of the parent.
func RestartWithTimerSlack() error {
	if os.Getenv(slackVariable) != "" {
		return nil
	}
	path, err := os.Executable()
	if err == nil {
		err = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0, 0, 0)
	}
	if err == nil {
		err = unix.Exec(path, os.Args, append(os.Environ(), slackVariable+"=1"))
	}
	return fmt.Errorf("restart with a timer slack of %v: %w", timerSlack, err)
}
