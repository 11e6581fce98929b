package bench

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pocket-arena/sparecast/internal/tools/bench/part"
	"github.com/pocket-arena/sparecast/internal/tools/history"
	"github.com/pocket-arena/sparecast/internal/tools/scenario"
)

// selectionWindow is the period whose uploads and jobs select ingest_server and job_server.
const selectionWindow = 4 * time.Second

// serverSelector resolves the target of a server event. It is safe for concurrent use.
type serverSelector struct {
	servers []Server

	mutex    sync.Mutex
	recent   []timedActivity
	isFailed map[int]bool // By server index.
}

type timedActivity struct {
	time          time.Duration
	uploads, jobs map[string]int
}

func (s *serverSelector) addActivity(now time.Duration, activity part.Activity) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.recent = slices.DeleteFunc(s.recent, func(a timedActivity) bool { return a.time <= now-selectionWindow })
	s.recent = append(s.recent, timedActivity{now, activity.UploadsByServer, activity.JobsByServer})
}

// acquireServer selects among the servers that have no fault, and marks the result as failed. The
// event's draw breaks ties, so it alone decides if there was no activity.
func (s *serverSelector) acquireServer(event scenario.ServerEvent) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	counts := map[string]int{}
	for _, activity := range s.recent {
		byServer := map[string]map[string]int{scenario.TargetIngestServer: activity.uploads, scenario.TargetJobServer: activity.jobs}
		for server, count := range byServer[event.Target] {
			counts[server] += count
		}
	}
	var candidates []int
	maxCount := 0
	for index, server := range s.servers {
		count := counts[server.URL] + counts[server.Name]
		delete(counts, server.URL)
		delete(counts, server.Name)
		switch {
		case s.isFailed[index] || count < maxCount:
		case count > maxCount:
			candidates, maxCount = []int{index}, count
		default:
			candidates = append(candidates, index)
		}
	}
	if len(counts) > 0 {
		return 0, fmt.Errorf("select %s: the servers %v are not among the given ones; pass each as --server NAME=URL", event.Target, slices.Sorted(maps.Keys(counts)))
	} else if len(candidates) == 0 {
		return 0, fmt.Errorf("select %s: every server already has a fault", event.Target)
	}
	index := candidates[int(event.Draw)%len(candidates)]
	s.isFailed[index] = true
	return index, nil
}

func (s *serverSelector) releaseServer(index int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.isFailed, index)
}

// scheduleFaults runs each server event of the plan in group.
func (r *run) scheduleFaults(ctx context.Context, group *errgroup.Group) {
	if runFaults := r.options.RunFaults; runFaults != nil {
		group.Go(func() error {
			return runFaults(ctx, func(fault history.ServerFault) error { return r.recordFaults(ctx, fault) })
		})
	}
	if listener := r.options.FaultListener; listener != nil {
		group.Go(func() error { return r.serveDeclarations(ctx, listener) })
	}
	for _, event := range r.options.Plan.ServerEvents {
		group.Go(func() error {
			if !r.clock.SleepUntil(ctx, event.At) {
				return nil
			}
			if err := r.runFault(ctx, event); err != nil {
				return fmt.Errorf("%s at %v: %w", event.Action, event.At, err)
			}
			return nil
		})
	}
}

func (r *run) runFault(ctx context.Context, event scenario.ServerEvent) error {
	index, err := r.selector.acquireServer(event)
	if err != nil {
		return err
	}
	server := r.selector.servers[index]
	fault := history.ServerFault{Server: server.URL, Action: string(event.Action)}
	if err := r.recordFaults(ctx, fault); err != nil {
		return err
	}
	r.printf("%s %s (%s)", event.Action, server.Name, event.Target)
	if err := r.options.Cluster.InjectFault(ctx, index, event.Action); err != nil || event.Duration == scenario.Never {
		return err
	}
	// An early end of the run reverts the fault too, because the cluster may outlive the run.
	r.clock.SleepUntil(ctx, min(event.At+event.Duration, r.options.Plan.Duration+part.TailDuration))
	r.printf("revert %s of %s", event.Action, server.Name)
	if err := r.options.Cluster.RevertFault(context.WithoutCancel(ctx), index, event.Action); err != nil {
		return err
	}
	r.selector.releaseServer(index)
	fault.IsRecovery = true
	return r.recordFaults(ctx, fault)
}

func (r *run) recordFaults(ctx context.Context, faults ...history.ServerFault) error {
	_, err := callParts[part.Empty](ctx, r.parts, part.MethodRecordFaults, sendToAll(faults))
	return err
}
