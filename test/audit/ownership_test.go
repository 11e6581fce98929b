package audit

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"time"
)

// ownershipSampleInterval is the delay between two status requests to one server.
const ownershipSampleInterval = 200 * time.Millisecond

// ownershipSample is the assignment of the shards in one response to GET /v1/status.
type ownershipSample struct {
	interval
	ShardsByServer map[string][]int
}

// sampleOwnership asks every server for the owners of the shards until ctx ends.
func (t *traffic) sampleOwnership(ctx context.Context) []ownershipSample {
	samplesByServer := make([][]ownershipSample, len(t.cluster.servers))
	var samplers sync.WaitGroup
	for server := range samplesByServer {
		samplers.Go(func() {
			for sleep(ctx, ownershipSampleInterval) {
				e, result := t.sendTo(t.cluster.client, server, request{url: "/v1/status", token: t.cluster.AdminToken, timeout: 3 * time.Second})
				if e.Status != http.StatusOK {
					continue
				}
				sample := ownershipSample{e.interval, map[string][]int{}}
				for _, s := range decodeJSON[clusterStatus](result).Servers {
					sample.ShardsByServer[s.Name] = s.Shards
				}
				samplesByServer[server] = append(samplesByServer[server], sample)
			}
		})
	}
	samplers.Wait()
	return slices.Concat(samplesByServer...)
}

// hasOwnerFailed reports whether a server that failed in f owned the channel between the start of f and end.
// The last sample before f counts too, because the next one may follow the takeover.
func (c *channelChecker) hasOwnerFailed(f fault, end time.Duration) bool {
	span := interval{f.Start - 2*ownershipSampleInterval, min(f.End, end)}
	return slices.ContainsFunc(c.history.Ownership, func(sample ownershipSample) bool {
		return sample.overlaps(span) && slices.ContainsFunc(f.FailedServers, func(name string) bool {
			return slices.Contains(sample.ShardsByServer[name], c.Shard)
		})
	})
}

// checkFailureGaps forbids a gap in the lowest rendition from the failure of another server than the
// channel's owner until the cluster has settled, unless workers or all servers fail at the same time.
func (c *channelChecker) checkFailureGaps() {
	for sequence, s := range c.saved {
		l := c.listings[0][sequence]
		span := interval{s.firstAttemptAt, l.seenAt}
		if l.GapReason == "" || c.mayBeBanned(span) {
			continue
		}
		var failure *fault
		isExempt := false
		for _, f := range c.history.Faults {
			switch {
			case f.Scope == scopeServerFailure && span.overlaps(interval{f.Start, f.End + settleTime}):
				failure, isExempt = &f, isExempt || c.hasOwnerFailed(f, span.End)
			case f.Scope == scopeWorkers || f.Scope == scopeCluster:
				isExempt = isExempt || f.overlaps(span)
			}
		}
		if failure != nil && !isExempt {
			c.addViolation("failure-gap", "%s sequence %d of shard %d, uploaded and listed in %v, has gap reason %q after %s", renditions[0], sequence, c.Shard, span, l.GapReason, failure.Name)
		}
	}
}
