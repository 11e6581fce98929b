package routing

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/scheduling/job"
)

func TestRefusalKeepsTheResultThatDecidedItsJob(t *testing.T) {
	expected := &job.DecidedError{Result: job.Result{ID: job.ID{Channel: 7}, Worker: "one"}, IsCommitted: true}
	expected.Result.Object.Size, expected.Result.Object.Checksum = 1000, 1<<63+1
	_, err := echoRemotely(t, empty{}, expected)
	require.ErrorIs(t, err, job.ErrClosed)
	actual, _ := errors.AsType[*job.DecidedError](err)
	require.Equal(t, expected, actual)
}
