package etcd

import (
	"context"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/pocket-arena/sparecast/internal/cluster/kv"
	"github.com/pocket-arena/sparecast/internal/cluster/kv/kvtest"
)

func TestClientThatHasSeenADroppedCommitCannotContinue(t *testing.T) {
	t.Parallel()
	for name, isDiskEmpty := range map[string]bool{"OldDisk": false, "EmptyDisk": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			spec, old := createSpecs(t, 1)[0], t.TempDir()
			server := startServer(t, spec)
			losses := make(chan error, 1)
			client := startClient(t, spec.Members, func(o *Options) { o.OnCommitsLost = func(err error) { losses <- err } })
			commitUntilApplied(t, client, kvtest.NewPut("retained", 0, "value"))
			server.stop()
			copyDirectory(t, old, spec.Directory)
			server = startServer(t, spec)
			commitUntilApplied(t, client, kvtest.NewPut("dropped", 0, "value"))
			require.Empty(t, losses, "the first recovery has dropped nothing")
			server.stop()
			if copyDirectory(t, spec.Directory, old); isDiskEmpty {
				require.NoError(t, os.RemoveAll(spec.Directory))
			}
			server = startServer(t, spec)
			for index := range 10 { // The revision overtakes the one that the client knows.
				commitUntilApplied(t, server, kvtest.NewPut(fmt.Sprint("new/", index), 0, "value"))
			}

			var err error
			_ = retryWhileUnavailable(func(ctx context.Context) error {
				if _, _, err = client.Commit(ctx, kvtest.NewPut("stale", 0, "value")); len(losses) > 0 {
					return nil
				}
				return err
			})
			require.ErrorIs(t, err, ErrCommitsLost)
			require.ErrorIs(t, err, kv.ErrUnavailable)
			require.ErrorIs(t, <-losses, ErrCommitsLost)
			require.Empty(t, listUntilAnswered(t, server, "stale"))
		})
	}
}

func TestLossIsDetectedExactlyFromTheFirstDroppedRevision(t *testing.T) {
	records := []*mvccpb.KeyValue{{Key: []byte("a"), ModRevision: 20}, {Key: []byte("b"), ModRevision: 30}, {Key: []byte("c"), ModRevision: 10}}
	for _, test := range []struct {
		key          string
		seenRevision int64
		isLost       bool
	}{{"", 0, false}, {"", 9, false}, {"", 10, true}, {"c", 19, false}, {"c", 20, true}, {"a", 29, false}, {"dropped", 5, true}} {
		for _, isResponseLate := range []bool{false, true} {
			g := &generation{key: test.key}
			h := &history{current: g}
			if isResponseLate {
				h.endGeneration(g, records)
			}
			_ = h.recordRevision(g, test.seenRevision)
			h.endGeneration(g, records)
			current, err := h.getGeneration()
			require.Equal(t, "b", current.key)
			require.Equal(t, test.isLost, err != nil, "%+v", test)
		}
	}
}
