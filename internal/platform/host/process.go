package host

import (
	"bytes"
	"io/fs"
	"strconv"
	"strings"
	"time"
)

// ProcessTimes are the CPU times of one process, and of its descendants, running or exited.
type ProcessTimes struct{ Own, Children time.Duration }

func (t ProcessTimes) sum() time.Duration { return t.Own + t.Children }

// ReadProcessTimes returns zero if the process has exited.
func (h *Host) ReadProcessTimes(pid int) ProcessTimes { return h.readTreeTimes(strconv.Itoa(pid)) }

// readTreeTimes adds the running children, whose time the kernel adds to the parent only after they exit.
// It starts again if that happens meanwhile, or seconds of CPU time would be missing from one reading.
func (h *Host) readTreeTimes(pid string) ProcessTimes {
	for before := h.readStatTimes(pid); ; {
		var running time.Duration
		for _, child := range h.listChildren(pid) {
			running += h.readTreeTimes(child).sum()
		}
		after := h.readStatTimes(pid)
		if after.Children == before.Children {
			return ProcessTimes{after.Own, after.Children + running}
		}
		before = after
	}
}

// ListDescendants returns the process IDs of a process's running children, of theirs, and so on.
func (h *Host) ListDescendants(pid int) (children []int) {
	fields := h.listDescendants(strconv.Itoa(pid))
	for index := range fields {
		if child := int(parseField(fields, index)); child > 0 {
			children = append(children, child)
		}
	}
	return children
}

func (h *Host) listDescendants(pid string) (descendants []string) {
	for _, child := range h.listChildren(pid) {
		descendants = append(append(descendants, child), h.listDescendants(child)...)
	}
	return descendants
}

func (h *Host) listChildren(pid string) (children []string) {
	for _, list := range h.listThreadFiles(pid, "children") {
		children = append(children, readFields(h.root, list)...)
	}
	return children
}

func (h *Host) listThreadFiles(pid, name string) (paths []string) {
	directory := "proc/" + pid + "/task"
	threads, _ := fs.ReadDir(h.root, directory) // The process may have exited.
	for _, thread := range threads {
		paths = append(paths, directory+"/"+thread.Name()+"/"+name)
	}
	return paths
}

// readStat returns the fields that follow the command name, or none after the process has exited.
func (h *Host) readStat(path string) []string {
	data, _ := fs.ReadFile(h.root, path)
	return strings.Fields(string(data[bytes.LastIndexByte(data, ')')+1:]))
}

// readStatTimes counts only the children that have exited.
func (h *Host) readStatTimes(pid string) ProcessTimes {
	const userTimeIndex, childUserTimeIndex = 11, 13 // The system time follows each.
	fields := h.readStat("proc/" + pid + "/stat")
	parseTime := func(index int) time.Duration {
		return time.Duration(parseField(fields, index)+parseField(fields, index+1)) * clockTick
	}
	return ProcessTimes{parseTime(userTimeIndex), parseTime(childUserTimeIndex)}
}

// countRunnableThreads includes those of the process's descendants.
func (h *Host) countRunnableThreads(pid string) (count int) {
	for _, process := range append(h.listDescendants(pid), pid) {
		for _, path := range h.listThreadFiles(process, "stat") {
			if fields := h.readStat(path); len(fields) > 0 && fields[0] == "R" {
				count++
			}
		}
	}
	return count
}
