package dispatch

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/pocket-arena/sparecast/internal/protocols/workerproto"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
)

// answerRefusals takes the results of findOpenJobs, and returns the outcomes of an upload's closed jobs.
// It passes on findErr, unless a job was closed by this worker's own result.
func (d *Dispatcher) answerRefusals(ctx context.Context, u *upload, refusals []error, findErr error) (workerproto.Receipt, error) {
	receipt := workerproto.Receipt{Outcomes: make([]workerproto.Outcome, len(refusals))}
	for index, refusal := range refusals {
		outcome, err := d.answerRefusal(ctx, u, index, refusal)
		if err != nil {
			return receipt, err
		}
		if receipt.Outcomes[index] = outcome; outcome.IsRepeat {
			findErr = nil
		}
	}
	return receipt, findErr
}

// answerRefusal returns the outcome of one result that the owner has refused. A worker repeats an upload whose
// answer was lost, and must not hear that a listed result came too late. A slice is never listed by itself.
func (d *Dispatcher) answerRefusal(ctx context.Context, u *upload, index int, refusal error) (workerproto.Outcome, error) {
	closed := workerproto.Outcome{Status: http.StatusGone}
	decided, isDecided := errors.AsType[*job.DecidedError](refusal)
	if !isDecided {
		return closed, nil
	}
	earlier, holder := decided.Result, u.grant.Holder
	if earlier.Pool != holder.Pool || earlier.Worker != holder.Name || earlier.Object.Checksum != u.manifest.Results[index].Checksum {
		return closed, nil
	}
	if !decided.IsCommitted { // Offering the same object again waits for its commit.
		if err := d.owner.AcceptResult(ctx, earlier); errors.Is(err, job.ErrClosed) {
			return closed, nil
		} else if err != nil {
			return workerproto.Outcome{}, fmt.Errorf("commit job %v: %w", earlier.ID, err)
		}
	}
	return workerproto.Outcome{Status: http.StatusCreated, IsRepeat: true, Checksum: earlier.Object.Checksum}, nil
}
