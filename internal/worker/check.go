package worker

import (
	"context"
	"errors"

	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/protocols/workerproto"
)

// runCheck compares a published result with its source, and ends the attempt with the verdict.
func (w *Worker) runCheck(ctx context.Context, a *attempt, jobEncoder encoder.Encoder) {
	seed, isOwnResult := a.grant.GetSeed()
	inputs, err := w.prepareAttempt(ctx, a)
	if verifier, canVerify := jobEncoder.(encoder.Verifier); err == nil && canVerify {
		sourceIndex := len(a.grant.Preroll)
		sample := encoder.Sample{
			Description: a.grant.Describe(0), Seed: seed, IsOwnResult: isOwnResult,
			Preroll: inputs[:sourceIndex], Source: inputs[sourceIndex], Result: inputs[sourceIndex+1],
		}
		a.grant.Parts.NarrowSample(&sample)
		err = verifier.Verify(ctx, sample)
	} else if err == nil {
		err = errors.ErrUnsupported
	}
	state := workerproto.StateRightPictures
	if errors.Is(err, encoder.ErrWrongPictures) {
		state = workerproto.StateWrongPictures
		message := "another worker's result is wrong"
		if isOwnResult {
			message = "this worker's own result is wrong"
		}
		w.logger.Warn(message, "result", a.grant.Result.Key, "error", err)
	} else if err != nil {
		state = workerproto.StateFinished
		w.logger.Debug("check has no verdict", "result", a.grant.Result.Key, "error", err)
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.setState(a, state)
}
