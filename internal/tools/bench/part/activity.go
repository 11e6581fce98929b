package part

import (
	"sync"

	"github.com/pocket-arena/sparecast/internal/tools/bench/runclock"
	"github.com/pocket-arena/sparecast/internal/tools/history"
	"github.com/pocket-arena/sparecast/internal/worker"
)

// activityLog collects what the coordinator needs between two exchanges. It sends each worker event
// to the part that holds the job's channel, so that one checker sees everything about a channel.
type activityLog struct {
	assignment *Assignment
	clock      *runclock.Clock
	recorder   history.Recorder

	mutex     sync.Mutex
	directory ChannelDirectory
	activity  Activity
}

func (l *activityLog) setDirectory(directory ChannelDirectory) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.directory = directory
}

// takeActivity returns the activity since the previous call. Call it once before any event.
func (l *activityLog) takeActivity() Activity {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	previous := l.activity
	l.activity = Activity{
		UploadsByServer: map[string]int{}, JobsByServer: map[string]int{}, EventsByPart: make([]WorkerEvents, l.assignment.Count),
	}
	return previous
}

// Record implements history.Recorder. It counts acknowledgements.
func (l *activityLog) Record(event history.Event) {
	if upload, isUpload := event.(history.Upload); isUpload && upload.IsAcknowledged() && !upload.IsOpen {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.activity.UploadsByServer[upload.Server]++
	}
}

func (l *activityLog) addAssignment(assignment worker.Assignment) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.activity.JobsByServer[assignment.Server]++
	location, isKnown := l.directory[assignment.Bundle.Channel]
	if !isKnown {
		return
	}
	events := &l.activity.EventsByPart[location.PartIndex]
	for rendition := range assignment.Bundle.Renditions.All() {
		events.JobStarts = append(events.JobStarts, history.JobStart{
			Channel: location.Name, Rendition: l.assignment.Ladder[rendition].Name,
			Sequence: assignment.Bundle.Sequence, Time: l.clock.Convert(assignment.Time),
		})
	}
}

func (l *activityLog) addUpload(upload worker.Upload) { l.addResultUpload(upload, 0, false) }

func (l *activityLog) addPartUpload(upload worker.PartUpload, isLinkImpaired bool) {
	l.addResultUpload(worker.Upload{Job: upload.Job, Checksum: upload.Checksum, Start: upload.Time, End: upload.Time}, upload.Index+1, isLinkImpaired)
}

func (l *activityLog) addResultUpload(upload worker.Upload, partCount int, isLinkImpaired bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if location, isKnown := l.directory[upload.Job.Channel]; isKnown {
		events := &l.activity.EventsByPart[location.PartIndex]
		events.ResultUploads = append(events.ResultUploads, history.ResultUpload{
			Channel: location.Name, Rendition: l.assignment.Ladder[upload.Job.Rendition].Name, Sequence: upload.Job.Sequence,
			Hash: upload.Checksum, PartCount: partCount, Start: l.clock.Convert(upload.Start), End: l.clock.Convert(upload.End), Status: upload.Status,
			IsLinkImpaired: isLinkImpaired,
		})
	}
}

// exchange records the events that other parts sent, and this part's own, and returns the rest.
func (l *activityLog) exchange(received WorkerEvents) Activity {
	activity := l.takeActivity()
	received.Append(activity.EventsByPart[l.assignment.Index])
	activity.EventsByPart[l.assignment.Index] = WorkerEvents{}
	for _, event := range received.JobStarts {
		l.recorder.Record(event)
	}
	for _, event := range received.ResultUploads {
		l.recorder.Record(event)
	}
	l.recorder.Record(received.Watermark)
	return activity
}
