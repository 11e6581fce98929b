package sim

import (
	"runtime"
	"sync"
	"time"
)

// runners gives each partition a thread of its own, which keeps its state in one core's cache.
type runners struct {
	windowEnds []chan time.Duration
	running    sync.WaitGroup
}

func (s *simulation) startRunners() *runners {
	r := &runners{}
	for index := range s.servers {
		windowEnds := make(chan time.Duration, 1)
		r.windowEnds = append(r.windowEnds, windowEnds)
		go func() {
			runtime.LockOSThread()
			for end := range windowEnds {
				s.servers[index].runUntil(end)
				r.running.Done()
			}
		}()
	}
	return r
}

func (r *runners) runUntil(end time.Duration) {
	r.running.Add(len(r.windowEnds))
	for _, windowEnds := range r.windowEnds {
		windowEnds <- end
	}
	r.running.Wait()
}

func (r *runners) stop() {
	for _, windowEnds := range r.windowEnds {
		close(windowEnds)
	}
}
