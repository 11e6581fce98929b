package shard

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/scheduling/job"
)

func TestSuccessorNamesTheResultThatClosedAJob(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t, 1, nil)
		c.save(c.newSource(1, 0))
		result := job.Result{ID: job.ID{Channel: 1}, Object: c.newRef(1, 7), Pool: "runners", Worker: "one"}
		require.NoError(t, c.getServer(c.findOwner()).AcceptResult(t.Context(), result))
		c.getServer(c.findOwner()).stop()
		time.Sleep(2 * time.Second)

		err := c.getServer(c.findOwner()).CheckJob(result.ID)
		require.ErrorIs(t, err, job.ErrClosed)
		decided, _ := errors.AsType[*job.DecidedError](err)
		require.Equal(t, &job.DecidedError{Result: result, IsCommitted: true}, decided)
	})
}
