package catalog

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/archive/recording"
	"github.com/pocket-arena/sparecast/internal/cluster/kv"
)

type callbackWriter func()

func (w callbackWriter) Write(data []byte) (int, error) {
	w()
	return len(data), nil
}

// The log line of a malformed item marks a moment during the decoding.
func TestReadersDoNotWaitWhileASnapshotIsDecoded(t *testing.T) {
	var c *Catalog
	var isReadable bool
	c = New(nil, nil, slog.New(slog.NewTextHandler(callbackWriter(func() {
		if isReadable = c.mutex.TryRLock(); isReadable {
			c.mutex.RUnlock()
		}
	}), nil)))
	c.applyChange(kv.Change{IsSnapshot: true, Entries: []kv.Entry{{Key: itemPrefix + recording.ID(1).String(), Revision: 1, Value: []byte{0xff}}}})
	require.True(t, isReadable)
}
