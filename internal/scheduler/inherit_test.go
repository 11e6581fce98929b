package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/job"
	"github.com/pocket-arena/sparecast/internal/media"
)

func TestRunningJobWithRenditionOutOfRangeIsIgnored(t *testing.T) {
	for _, rendition := range []int{-1, media.MaxRenditionCount} {
		s, err := New(Options{})
		require.NoError(t, err)
		s.AddWorker(0, Worker{ID: 1, Slots: 1, Running: []Progress{{Job: job.ID{Channel: 1, Rendition: rendition}}}})
		busySlotCount := s.GetLoad(0).BusySlotCount
		require.NotPanics(t, func() { s.NotifyPreemption(0, 1, time.Second) }, "rendition %d", rendition)
		require.Zero(t, busySlotCount)
	}
}
