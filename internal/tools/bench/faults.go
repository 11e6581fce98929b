package bench

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pocket-arena/sparecast/internal/operations/admin"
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
	leader   string       // The name from the latest refreshLeader.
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
		isLeader := server.Name == s.leader
		switch {
		case s.isFailed[index] || count < maxCount:
		case event.Target == scenario.TargetLeaderServer && !isLeader, event.Target == scenario.TargetFollowerServer && isLeader:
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

// refreshLeader asks the cluster which server leads etcd.
func (r *run) refreshLeader(ctx context.Context) error {
	var urls []string
	for _, server := range r.selector.servers {
		urls = append(urls, server.URL)
	}
	transport := &http.Transport{TLSClientConfig: r.options.TLSConfig.Clone(), DisableKeepAlives: true}
	client, err := admin.NewClient(admin.ClientOptions{Servers: urls, Token: r.options.AdminToken, HTTPClient: &http.Client{Transport: transport}})
	if err != nil {
		return err
	}
	status, err := client.GetStatus(ctx)
	if err != nil {
		return fmt.Errorf("find the etcd leader: %w", err)
	}
	index := slices.IndexFunc(status.Servers, func(server admin.ServerStatus) bool { return server.EtcdRole == admin.EtcdLeader })
	if index < 0 {
		return errors.New("no server is the etcd leader")
	}
	r.selector.mutex.Lock()
	defer r.selector.mutex.Unlock()
	r.selector.leader = status.Servers[index].Name
	return nil
}

func (r *run) runFault(ctx context.Context, event scenario.ServerEvent) error {
	if event.Target == scenario.TargetLeaderServer || event.Target == scenario.TargetFollowerServer {
		if err := r.refreshLeader(ctx); err != nil {
			return err
		}
	}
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
