// Package cputime measures the CPU time of other processes. It needs Linux.
package cputime

import (
	"fmt"

	"github.com/prometheus/procfs"
)

// Measure returns the user and system milliseconds that the processes use during run.
func Measure(processIDs []int, run func() error) (milliseconds float64, err error) {
	before, err := sumSeconds(processIDs)
	if err != nil {
		return 0, err
	}
	if err := run(); err != nil {
		return 0, err
	}
	after, err := sumSeconds(processIDs)
	return 1000 * (after - before), err
}

func sumSeconds(processIDs []int) (seconds float64, err error) {
	for _, processID := range processIDs {
		var stat procfs.ProcStat
		process, err := procfs.NewProc(processID)
		if err == nil {
			stat, err = process.Stat()
		}
		if err != nil {
			return 0, fmt.Errorf("read the CPU time of process %d: %w", processID, err)
		}
		seconds += stat.CPUTime()
	}
	return seconds, nil
}
