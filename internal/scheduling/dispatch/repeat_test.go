package dispatch_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/scheduling/dispatch"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
)

func (c *testCluster) formatRepeatReceipt(id job.ID) string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return fmt.Sprintf(`{"outcomes": [{"status": 201, "repeat": true, "checksum": "%d"}]}`, c.results[id].Object.Checksum)
}

func TestRepeatedUploadOfACommittedResultIsConfirmed(t *testing.T) {
	c := startCluster(t)
	jobs := c.addJobs(c.servers[0], 1)
	c.servers[0].uploadSlice(t, jobs, media.Slice{End: 8}, 0)
	_, text := c.servers[1].uploadSlice(t, jobs, media.Slice{End: 8}, 0)
	require.JSONEq(t, c.formatRepeatReceipt(jobs[0].ID), text)
	require.Zero(t, c.servers[1].writeCount.Load())

	status, _ := c.servers[1].uploadSlice(t, jobs, media.Slice{End: 8}, 7)
	require.Equal(t, http.StatusGone, status, "other bytes are refused")
}

func TestOverloadedServerConfirmsACommittedResult(t *testing.T) {
	serverCount := 0
	c := startCluster(t, func(o *dispatch.Options) {
		isOverloaded := serverCount > 0
		if serverCount++; isOverloaded {
			o.GetSaturation = getCPUSaturation
		}
	})
	jobs := c.addJobs(c.servers[0], 2)[1:]
	c.servers[0].uploadSlice(t, jobs, media.Slice{End: 8}, 0)
	_, text := c.servers[1].uploadSlice(t, jobs, media.Slice{End: 8}, 0)
	require.JSONEq(t, c.formatRepeatReceipt(jobs[0].ID), text)
}

// overtakenOwner calls checkJob instead of the cluster's method.
type overtakenOwner struct {
	*testCluster
	checkJob func() error
}

func (o overtakenOwner) CheckJob(context.Context, job.ID) error { return o.checkJob() }

func TestRepeatedUploadThatOverlapsTheCommitIsConfirmed(t *testing.T) {
	c := startCluster(t)
	jobs := c.addJobs(c.servers[0], 1)
	c.servers[0].uploadSlice(t, jobs, media.Slice{End: 8}, 0)
	c.servers[1].SetJobOwner(overtakenOwner{c, func() error { return nil }})
	_, text := c.servers[1].uploadSlice(t, jobs, media.Slice{End: 8}, 0)
	require.JSONEq(t, c.formatRepeatReceipt(jobs[0].ID), text)
}

func TestResultWhoseCommitFailsIsNotConfirmed(t *testing.T) {
	c := startCluster(t)
	jobs := c.addJobs(c.servers[0], 1)
	c.servers[0].uploadSlice(t, jobs, media.Slice{End: 8}, 0)
	decided, _ := errors.AsType[*job.DecidedError](c.CheckJob(t.Context(), jobs[0].ID))
	decided.IsCommitted = false
	c.mutex.Lock()
	delete(c.results, jobs[0].ID)
	c.mutex.Unlock()
	c.servers[1].SetJobOwner(overtakenOwner{c, func() error { return decided }})
	status, _ := c.servers[1].uploadSlice(t, jobs, media.Slice{End: 8}, 0)
	require.Equal(t, http.StatusGone, status)
}
