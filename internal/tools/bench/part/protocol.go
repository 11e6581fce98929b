package part

import (
	"time"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/tools/checker"
	"github.com/pocket-arena/sparecast/internal/tools/history"
	"github.com/pocket-arena/sparecast/internal/tools/report"
	"github.com/pocket-arena/sparecast/internal/tools/scenario"
)

// A part dials the coordinator and then serves net/rpc on that connection. The coordinator calls
// the methods in the order below; Exchange and RecordFaults repeat. No message holds a secret.
const (
	MethodPrepare      = "Part.Prepare"
	MethodSetChannels  = "Part.SetChannels"
	MethodStart        = "Part.Start"
	MethodExchange     = "Part.Exchange"
	MethodRecordFaults = "Part.RecordFaults"
	MethodStop         = "Part.Stop"
	MethodFinish       = "Part.Finish"

	// ProtocolVersion must be equal in the coordinator and the part.
	ProtocolVersion = 3
)

// TailDuration is how long a part observes after the end of the plan, so that it sees every
// promise about the last segments kept or broken.
const TailDuration = 10 * time.Second

// Empty is the argument or the reply of a method that needs none.
type Empty struct{}

// Assignment tells a part what to run. Every part expands the same plan, and takes the channels
// whose rank, and the workers whose index, equals Index modulo Count.
type Assignment struct {
	Version      int
	Index, Count int

	ScenarioText []byte
	Scale        float64
	Seed         int64
	Duration     time.Duration
	Ladder       media.Ladder

	// NamePrefix precedes the names of channels and workers, so that runs can share a cluster.
	NamePrefix      string
	PayloadScale    float64
	ViewerSample    float64
	ExternalWorkers bool              // The part runs no workers.
	DeletesChannels bool              // The part deletes its channels when it ends.
	HolderURLs      map[string]string // As in audience.Options.
}

func (a *Assignment) expandPlan() (*scenario.Plan, error) {
	s, err := scenario.Parse(a.ScenarioText)
	if err != nil {
		return nil, err
	}
	return scenario.Expand(s, scenario.Options{Scale: a.Scale, Seed: &a.Seed, Duration: a.Duration, Ladder: a.Ladder})
}

// ChannelLocation resolves the ID by which a worker knows a channel.
type ChannelLocation struct {
	Name      string
	PartIndex int
}

// ChannelDirectory is the reply of Prepare, with that part's channels, and the argument of
// SetChannels, with those of all parts.
type ChannelDirectory map[channel.ID]ChannelLocation

// WorkerEvents is the argument of Exchange: what workers of other parts did for this part's channels.
type WorkerEvents struct {
	JobStarts     []history.JobStart
	ResultUploads []history.ResultUpload
	Watermark     history.Watermark // Only in the argument of Exchange.
}

// Append adds the events of other.
func (e *WorkerEvents) Append(other WorkerEvents) {
	e.JobStarts = append(e.JobStarts, other.JobStarts...)
	e.ResultUploads = append(e.ResultUploads, other.ResultUploads...)
}

// Progress is the reply of Exchange.
type Progress struct {
	Coverage history.Coverage // Since the start.
	Errors   []string         // As in Health.
	Activity
}

// Activity is what happened since the previous Exchange.
type Activity struct {
	UploadsByServer map[string]int // Acknowledged uploads, by URL.
	JobsByServer    map[string]int // Assignments, by the name that the server gave.
	EventsByPart    []WorkerEvents // For the channels of other parts.
}

// Result is the reply of Finish, encoded as JSON.
type Result struct {
	Totals  *report.Totals
	Checked *checker.Part
	Health  Health
}
