// Package cputime measures the CPU time of other processes. It needs Linux.
package cputime

import "github.com/prometheus/procfs"

// Measure returns the user and system milliseconds that the processes use during run.
func Measure(processIDs []int, run func() error) (milliseconds float64, err error) {
	addCPUTime := func(factor float64) error {
		for _, processID := range processIDs {
			process, err := procfs.NewProc(processID)
			if err != nil {
				return err
			}
			stat, err := process.Stat()
			if err != nil {
				return err
			}
			milliseconds += factor * stat.CPUTime()
		}
		return nil
	}
	if err = addCPUTime(-1000); err == nil {
		err = run()
	}
	if err == nil {
		err = addCPUTime(1000)
	}
	return milliseconds, err
}
