//go:build !linux

package wakeup

// RestartWithTimerSlack does nothing, because only Linux has timer slack.
func RestartWithTimerSlack() error { return nil }
