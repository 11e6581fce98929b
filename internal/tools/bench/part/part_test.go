package part

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
	"github.com/pocket-arena/sparecast/internal/tools/bench/runclock"
	"github.com/pocket-arena/sparecast/internal/tools/history"
	"github.com/pocket-arena/sparecast/internal/tools/scenario"
	"github.com/pocket-arena/sparecast/internal/worker"
)

type eventList []history.Event

func (l *eventList) Record(event history.Event) { *l = append(*l, event) }

func TestWorkerEventsGoToThePartOfTheirChannel(t *testing.T) {
	var recorded eventList
	log := activityLog{assignment: &Assignment{Index: 0, Count: 2, Ladder: media.NewDefaultLadder()}, clock: runclock.New(), recorder: &recorded}
	log.takeActivity()
	log.setDirectory(ChannelDirectory{1: {Name: "own", PartIndex: 0}, 2: {Name: "other", PartIndex: 1}})
	log.addAssignment(worker.Assignment{Bundle: job.NewBundle(job.ID{Channel: 1, Sequence: 5}), Server: "a"})
	log.addAssignment(worker.Assignment{Bundle: job.NewBundle(job.ID{Channel: 3}), Server: "a"}) // Not a channel of the run.
	log.addUpload(worker.Upload{Job: job.ID{Channel: 2, Rendition: 3}, Checksum: 9, Status: 410})

	received := history.ResultUpload{Channel: "own", Rendition: "360p30", Status: 201}
	activity := log.exchange(WorkerEvents{ResultUploads: []history.ResultUpload{received}, Watermark: history.Watermark{Time: 7}})
	require.Equal(t, eventList{history.JobStart{Channel: "own", Rendition: "160p30", Sequence: 5}, received, history.Watermark{Time: 7}}, recorded)
	require.Equal(t, []WorkerEvents{{}, {ResultUploads: []history.ResultUpload{{Channel: "other", Rendition: "720p60", Hash: 9, Status: 410}}}}, activity.EventsByPart)
	require.Equal(t, map[string]int{"a": 2}, activity.JobsByServer)
}

func TestSilentWorkersKeepTheirDescriptors(t *testing.T) {
	for exit, expected := range map[scenario.Exit]int{scenario.ExitReset: 400, scenario.ExitSilent: 800} {
		plan := &scenario.Plan{Duration: time.Minute}
		for range 100 {
			plan.Workers = append(plan.Workers,
				scenario.Worker{Interval: scenario.Interval{End: 10 * time.Second}, Exit: exit, Slots: 1},
				scenario.Worker{Interval: scenario.Interval{Start: 20 * time.Second, End: scenario.Never}, Exit: exit, Slots: 1})
		}
		require.Equal(t, expected, CountConnections(plan, true))
		require.Zero(t, CountConnections(plan, false))
		require.Equal(t, expected/400, CountRequiredParts(plan, true, 3, 1500))
	}
}
