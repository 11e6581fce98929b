package etcd

import (
	"context"
	"errors"
	"io"
	"os"
	"os/exec"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.uber.org/zap"
)

func TestCopiedLogIsUnlockedWhileTheProcessStartsChildren(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	var children sync.WaitGroup
	defer children.Wait()
	defer cancel()
	for range 2 {
		children.Go(func() {
			for ctx.Err() == nil {
				_ = exec.Command("true").Run()
			}
		})
	}
	member := &disk{root: t.TempDir()}
	for range 100 {
		directory, err := member.createDirectory()
		require.NoError(t, err)
		require.NoError(t, (&raftLog{id: 1}).copyTo(zap.NewNop(), directory, 1, io.Discard))
		paths, err := listLogFiles(directory)
		require.NoError(t, err)
		file, err := fileutil.TryLockFile(paths[0], os.O_RDWR, 0)
		require.NoError(t, err)
		require.NoError(t, errors.Join(file.Close(), os.RemoveAll(directory)))
	}
}
