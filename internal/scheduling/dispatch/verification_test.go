package dispatch_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/encoding/synthetic"
	"github.com/pocket-arena/sparecast/internal/scheduling/dispatch"
	"github.com/pocket-arena/sparecast/internal/worker"
)

// pictureEncoder is a worker's encoder whose pictures or verdicts may be wrong.
type pictureEncoder struct {
	hasWrongPictures, accusesAll, isInOtherPool bool
}

func (e *pictureEncoder) Encode(_ context.Context, request encoder.Request) ([][]byte, error) {
	results := synthetic.GenerateAll(request, 0)
	if e.hasWrongPictures {
		for index := range results {
			results[index] = synthetic.GenerateWrong(request.Describe(index), 0)
		}
	}
	return results, nil
}

func (e *pictureEncoder) Verify(_ context.Context, sample encoder.Sample) error {
	if e.accusesAll {
		return encoder.ErrWrongPictures
	}
	if e.hasWrongPictures && !sample.IsOwnResult {
		return errors.ErrUnsupported // Like FFmpeg's, a faulty encoder accuses no other.
	}
	return synthetic.Verify(sample)
}

// startPool gives each server one worker, so that all verdicts cross servers. Only the first gets a job.
func (c *testCluster) startPool(encoders ...*pictureEncoder) {
	for index, e := range encoders {
		c.launchWorker(fmt.Sprint("worker-", index), &testWorker{}, func(options *worker.Options) {
			options.Servers = []string{c.servers[index].identity.PublicURL}
			options.NewEncoder = func(encoder.Settings) (encoder.Encoder, error) { return e, nil }
			if e.isInOtherPool {
				options.JoinToken = otherPoolToken
			}
		})
		c.waitUntil("the worker has joined", func() bool { return c.servers[index].countWorkers() == 1 })
	}
	c.addJob(c.servers[0])
	c.waitUntil("the result has been checked", func() bool { return c.servers[0].sumCounter(c.t, "sparecast_picture_checks_total") == 1 })
}

func TestFirstResultOfAWorkerIsVerified(t *testing.T) {
	c := startCluster(t)
	c.startPool(&pictureEncoder{}, &pictureEncoder{}, &pictureEncoder{})
	require.Equal(t, 1, c.servers[0].GetStatus().VerifiedCount)
}

func TestTwoVerifiersRemoveAWorkerWithWrongPictures(t *testing.T) {
	c := startCluster(t)
	c.startPool(&pictureEncoder{hasWrongPictures: true}, &pictureEncoder{}, &pictureEncoder{})
	status := c.servers[0].GetStatus()
	require.Equal(t, []dispatch.WorkerName{{Pool: poolName, Name: "worker-0"}}, status.Quarantined)
	require.Zero(t, status.SessionCount)
}

func TestOnlyWorkerOfAPoolIsRemovedAfterAdmittingItsFault(t *testing.T) {
	c := startCluster(t)
	c.startPool(&pictureEncoder{hasWrongPictures: true}, &pictureEncoder{isInOtherPool: true}, &pictureEncoder{isInOtherPool: true})
	require.Equal(t, []dispatch.WorkerName{{Pool: poolName, Name: "worker-0"}}, c.servers[0].GetStatus().Quarantined)
}

func TestOneVerifierRemovesNoWorker(t *testing.T) {
	for name, encoders := range map[string][]*pictureEncoder{
		"pool of two":      {{hasWrongPictures: true}, {}},
		"false accusation": {{}, {accusesAll: true}, {}},
		"one other pool":   {{}, {accusesAll: true, isInOtherPool: true}, {accusesAll: true, isInOtherPool: true}},
		"no verifier":      {{hasWrongPictures: true}},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			c.startPool(encoders...)
			require.Empty(t, c.servers[0].GetStatus().Quarantined)
		})
	}
}

// lostVerifier becomes silent during its check, like a machine that is preempted.
type lostVerifier struct {
	pictureEncoder
	network *gate
}

func (v *lostVerifier) Verify(ctx context.Context, _ encoder.Sample) error {
	v.network.close()
	<-ctx.Done()
	return ctx.Err()
}

// lostConnection does not close either while its gate is closed.
type lostConnection struct{ gatedConnection }

func (c lostConnection) Close() error {
	_ = c.gate.wait(context.Background())
	return c.Conn.Close()
}

func TestCheckOfASilentVerifierEndsBeforeItsSession(t *testing.T) {
	c, w := startCluster(t), &testWorker{}
	c.launchWorker("verifier", w, func(options *worker.Options) {
		options.Servers = []string{c.servers[1].identity.PublicURL}
		options.NewEncoder = func(encoder.Settings) (encoder.Encoder, error) { return &lostVerifier{network: &w.network}, nil }
		options.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
			connection, err := new(net.Dialer).DialContext(ctx, network, address)
			return lostConnection{gatedConnection{Conn: connection, gate: &w.network}}, err
		}
	})
	c.waitUntil("the verifier has joined", func() bool { return c.servers[1].countWorkers() == 1 })
	c.startPool(&pictureEncoder{})
	require.Equal(t, 1, c.servers[1].GetStatus().SessionCount)
}

func TestWorkerExitsOnceItFindsItsOwnPicturesWrong(t *testing.T) {
	c := startCluster(t)
	w := c.startWorker("broken", &testWorker{encodeError: encoder.ErrWrongPictures})
	c.addJob(c.servers[0])
	require.ErrorIs(t, <-w.stopped, encoder.ErrWrongPictures)
	c.waitUntil("the worker has left", func() bool { return c.servers[0].countWorkers() == 0 })
}
