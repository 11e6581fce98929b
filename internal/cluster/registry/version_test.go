package registry

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/cluster/kv"
	"github.com/pocket-arena/sparecast/internal/cluster/kv/kvtest"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

// anyPresent is the precondition of a test's write whose order does not matter.
var anyPresent = Precondition{RequiresPresence: true}

func requireVersion(version Version) Precondition { return Precondition{Versions: []Version{version}} }

// versionedWrite changes the channel news, the default pool or the drain of server a.
type versionedWrite struct {
	readVersion func(context.Context, testServer) (Version, error)
	send        func(context.Context, testServer, Precondition) error
}

func (w versionedWrite) readPrecondition(t *testing.T, s testServer) Precondition {
	version, err := w.readVersion(t.Context(), s)
	if !errors.Is(err, channel.ErrNotFound) {
		require.NoError(t, err)
	}
	return requireVersion(version)
}

func (w versionedWrite) requireSuccess(t *testing.T, s testServer) {
	require.NoError(t, w.send(t.Context(), s, w.readPrecondition(t, s)))
}

func readChannelVersion(ctx context.Context, s testServer) (Version, error) {
	found, err := s.ReadChannel(ctx, "news")
	return found.Version, err
}

func newChannelWrite(update ChannelUpdate) versionedWrite {
	return versionedWrite{readChannelVersion, func(ctx context.Context, s testServer, precondition Precondition) error {
		conditional := update
		conditional.Precondition = precondition
		return getError(s.PutChannel(ctx, "news", conditional))
	}}
}

func newPoolWrite(isDisabled bool) versionedWrite {
	return versionedWrite{
		func(ctx context.Context, s testServer) (Version, error) {
			pool, err := s.ReadPool(ctx, DefaultPool)
			return pool.Version, err
		},
		func(ctx context.Context, s testServer, precondition Precondition) error {
			return getError(s.SetPoolDisabled(ctx, DefaultPool, isDisabled, precondition))
		},
	}
}

func newDrainWrite(isDraining bool) versionedWrite {
	return versionedWrite{
		func(ctx context.Context, s testServer) (Version, error) {
			drain, err := s.ReadDrain(ctx, "a")
			return drain.Version, err
		},
		func(ctx context.Context, s testServer, precondition Precondition) error {
			return getError(s.SetDrain(ctx, "a", Drain{IsDraining: isDraining}, precondition, func(Drains) error { return nil }))
		},
	}
}

var (
	createChannel = newChannelWrite(ChannelUpdate{})
	ban           = newChannelWrite(ChannelUpdate{Disabled: new(true)})
	liftBan       = newChannelWrite(ChannelUpdate{Disabled: new(false)})
	changeKey     = newChannelWrite(ChannelUpdate{StreamKey: new("chosen-key")})
	rotateKey     = versionedWrite{readChannelVersion, func(ctx context.Context, s testServer, precondition Precondition) error {
		return getError(s.RotateStreamKey(ctx, "news", precondition))
	}}
	deleteChannel = versionedWrite{readChannelVersion, func(ctx context.Context, s testServer, precondition Precondition) error {
		return getError(s.DeleteChannel(ctx, "news", precondition))
	}}
	// restoreUnchanged restores a backup of the present state.
	restoreUnchanged = versionedWrite{readChannelVersion, func(ctx context.Context, s testServer, _ Precondition) error {
		backup, err := s.CreateBackup(ctx)
		return errors.Join(err, getError(s.Restore(ctx, backup, RestoreOptions{OnConflict: ConflictFail})))
	}}
)

func TestAbandonedWriteUndoesNoLaterWrite(t *testing.T) {
	// Each delay starts the abandoned write, calls sendLater, and returns the abandoned write's result.
	delays := map[string]func(s testServer, sendAbandoned func() error, sendLater func()) error{
		"request": func(_ testServer, sendAbandoned func() error, sendLater func()) error {
			sendLater()
			return sendAbandoned()
		},
		"commit": func(s testServer, sendAbandoned func() error, sendLater func()) error {
			s.client.SetFaultHook(func(kvtest.Call) kvtest.Fault { return kvtest.Fault{RequestDelay: timing.Failure} })
			result := make(chan error)
			go func() { result <- sendAbandoned() }()
			synctest.Wait()
			sendLater()
			return <-result
		},
		"mirror": func(s testServer, sendAbandoned func() error, sendLater func()) error {
			s.client.SetWatchPaused(true)
			sendLater()
			time.AfterFunc(timing.Failure, func() { s.client.SetWatchPaused(false) })
			return sendAbandoned()
		},
	}
	type writes = []versionedWrite
	for name, history := range map[string]struct {
		earlier   writes
		abandoned versionedWrite
		later     writes
	}{
		"repeated ban":         {writes{ban}, liftBan, writes{ban}},
		"lift and ban":         {writes{ban}, liftBan, writes{liftBan, ban}},
		"ban before lift":      {writes{createChannel}, ban, writes{liftBan}},
		"rotation":             {writes{createChannel}, rotateKey, writes{rotateKey}},
		"update":               {writes{createChannel}, liftBan, writes{deleteChannel}},
		"first creation":       {nil, createChannel, writes{createChannel, deleteChannel}},
		"repeated deletion":    {writes{createChannel, deleteChannel}, createChannel, writes{deleteChannel}},
		"deletion":             {writes{createChannel}, deleteChannel, writes{deleteChannel, createChannel}},
		"viewers":              {writes{createChannel}, newChannelWrite(ChannelUpdate{Viewers: new(1)}), writes{newChannelWrite(ChannelUpdate{Viewers: new(0)})}},
		"pool":                 {writes{newPoolWrite(true)}, newPoolWrite(false), writes{newPoolWrite(true)}},
		"drain":                {writes{newDrainWrite(true)}, newDrainWrite(false), writes{newDrainWrite(true)}},
		"restore of a channel": {writes{ban}, liftBan, writes{restoreUnchanged}},
		"restore of a pool":    {nil, newPoolWrite(true), writes{restoreUnchanged}},
	} {
		for delayName, delay := range delays {
			t.Run(name+"/"+delayName, func(t *testing.T) {
				runWithServers(t, func(t *testing.T, store *kvtest.Store, a, b testServer) {
					for _, write := range history.earlier {
						write.requireSuccess(t, a)
					}
					precondition := history.abandoned.readPrecondition(t, b)
					var expectedRevision int64
					err := delay(b, func() error { return history.abandoned.send(t.Context(), b, precondition) }, func() {
						for _, write := range history.later {
							write.requireSuccess(t, a)
						}
						expectedRevision = store.GetRevision()
					})
					require.ErrorIs(t, err, ErrPreconditionFailed)
					require.Equal(t, expectedRevision, store.GetRevision())
					b.client.SetFaultHook(nil)
					history.abandoned.requireSuccess(t, b)
				})
			})
		}
	}
}

func TestOnlyWritesThatCanDoHarmLateNeedAPrecondition(t *testing.T) {
	type writes = []versionedWrite
	for name, testCase := range map[string]struct {
		earlier  writes
		write    versionedWrite
		expected error
	}{
		"lift":                         {writes{ban}, liftBan, ErrPreconditionRequired},
		"enabling of a pool":           {writes{newPoolWrite(true)}, newPoolWrite(false), ErrPreconditionRequired},
		"new key":                      {writes{createChannel}, changeKey, ErrPreconditionRequired},
		"rotation":                     {writes{createChannel}, rotateKey, ErrPreconditionRequired},
		"second creation":              {writes{createChannel, deleteChannel}, createChannel, ErrPreconditionRequired},
		"deletion of the second":       {writes{createChannel, deleteChannel, createChannel, ban}, deleteChannel, ErrPreconditionRequired},
		"first creation":               {write: changeKey},
		"repeated first creation":      {earlier: writes{changeKey}, write: changeKey},
		"ban":                          {earlier: writes{createChannel}, write: ban},
		"lift of no ban":               {earlier: writes{createChannel}, write: liftBan},
		"first deletion":               {earlier: writes{createChannel}, write: deleteChannel},
		"repeated second deletion":     {earlier: writes{createChannel, deleteChannel, createChannel, deleteChannel}, write: deleteChannel},
		"disabling of a pool":          {write: newPoolWrite(true)},
		"enabling of an enabled pool":  {write: newPoolWrite(false)},
		"end of a drain":               {earlier: writes{newDrainWrite(true)}, write: newDrainWrite(false)},
		"update of a banned channel":   {earlier: writes{ban}, write: newChannelWrite(ChannelUpdate{Priority: new(1)})},
		"update of the second channel": {earlier: writes{createChannel, deleteChannel, createChannel}, write: createChannel},
	} {
		t.Run(name, func(t *testing.T) {
			runWithServers(t, func(t *testing.T, _ *kvtest.Store, a, b testServer) {
				for _, write := range testCase.earlier {
					write.requireSuccess(t, a)
				}
				previous := testCase.write.readPrecondition(t, a).Versions[0]
				require.ErrorIs(t, testCase.write.send(t.Context(), b, Precondition{}), testCase.expected)
				current := testCase.write.readPrecondition(t, a).Versions[0]
				require.Equal(t, testCase.expected == nil, current > previous, "the version went from %d to %d", previous, current)
			})
		})
	}
}

func TestViewerCountsKeepTheVersion(t *testing.T) {
	runWithServers(t, func(t *testing.T, _ *kvtest.Store, a, b testServer) {
		expected := a.putChannel(t, "news", ChannelUpdate{}).Version
		require.Equal(t, expected, b.putChannel(t, "news", ChannelUpdate{Viewers: new(1)}).Version)
		require.NoError(t, getError(a.UpdateViewers(t.Context(), map[string]int{"news": 2})))
		found, err := b.ReadChannel(t.Context(), "news")
		require.NoError(t, err)
		require.Equal(t, expected, found.Version)
		require.Equal(t, 2, found.Viewers)
	})
}

func TestOneOfSimultaneousWritesWithOneVersionSucceeds(t *testing.T) {
	runWithServers(t, func(t *testing.T, _ *kvtest.Store, a, b testServer) {
		precondition := requireVersion(a.putChannel(t, "news", ChannelUpdate{}).Version)
		a.countCalls(kvtest.MethodCommit) // The latency makes the writes share commits.
		var successCount atomic.Int64
		var group sync.WaitGroup
		for _, server := range []testServer{a, a, a, a, b, b} {
			group.Go(func() {
				if err := rotateKey.send(t.Context(), server, precondition); err == nil {
					successCount.Add(1)
				} else {
					assert.ErrorIs(t, err, ErrPreconditionFailed)
				}
			})
		}
		group.Wait()
		require.Equal(t, int64(1), successCount.Load())
	})
}

func TestRetryOfAnAppliedWriteSucceedsUntilTheNextWrite(t *testing.T) {
	for name, testCase := range map[string]struct{ write, other versionedWrite }{
		"lift": {liftBan, ban}, "key": {changeKey, newChannelWrite(ChannelUpdate{StreamKey: new("another-key")})}, "deletion": {deleteChannel, createChannel},
		"pool": {newPoolWrite(false), newPoolWrite(true)}, "drain": {newDrainWrite(false), newDrainWrite(true)},
	} {
		t.Run(name, func(t *testing.T) {
			runWithServers(t, func(t *testing.T, store *kvtest.Store, a, b testServer) {
				testCase.other.requireSuccess(t, a)
				precondition := testCase.write.readPrecondition(t, a)
				precondition.RequestID = "request"
				require.NoError(t, testCase.write.send(t.Context(), a, precondition))
				expectedRevision := store.GetRevision()
				require.NoError(t, testCase.write.send(t.Context(), b, precondition))
				require.Equal(t, expectedRevision, store.GetRevision())
				require.ErrorIs(t, testCase.other.send(t.Context(), b, precondition), ErrPreconditionFailed, "another write with the same ID")
				testCase.other.requireSuccess(t, a)
				require.ErrorIs(t, testCase.write.send(t.Context(), b, precondition), ErrPreconditionFailed)
			})
		})
	}
}

// rewriteAsRelease03 stores the record at key again, without the fields that release 0.3 does not know.
func rewriteAsRelease03(t *testing.T, store *kvtest.Store, key string) {
	client := store.NewClient()
	entry, _, err := client.Get(t.Context(), key)
	require.NoError(t, err)
	var fields map[string]json.RawMessage
	require.NoError(t, json.Unmarshal(entry.Value, &fields))
	knownNames := []string{"id", "name", "viewers", "priority", "protected", "disabled", "stream_key_sha256", "deleted_at"}
	maps.DeleteFunc(fields, func(name string, _ json.RawMessage) bool { return !slices.Contains(knownNames, name) })
	entry.Value, err = json.Marshal(fields)
	require.NoError(t, err)
	_, _, err = client.Commit(t.Context(), kv.Transaction{Puts: []kv.Entry{entry, {Key: headKey, Value: []byte(`"old"`)}}})
	require.NoError(t, err)
}

func TestVersionRisesThroughWritesOfRelease03(t *testing.T) {
	for key, write := range map[string]versionedWrite{"channels/news": ban, "pools/" + DefaultPool: newPoolWrite(true)} {
		runWithServers(t, func(t *testing.T, store *kvtest.Store, a, b testServer) {
			var previous Version
			for _, isOldWriter := range []bool{false, true, true, false, false, true, false} {
				if isOldWriter {
					rewriteAsRelease03(t, store, settingsPrefix+key)
				} else {
					write.requireSuccess(t, a)
				}
				current := write.readPrecondition(t, b).Versions[0]
				require.Greater(t, current, previous)
				require.NoError(t, getError(a.UpdateViewers(t.Context(), map[string]int{"news": int(current)})))
				require.Equal(t, requireVersion(current), write.readPrecondition(t, startServer(t, store)))
				previous = current
			}
		})
	}
}

func TestVersionOutlastsItsTombstone(t *testing.T) {
	runWithServers(t, func(t *testing.T, store *kvtest.Store, a, _ testServer) {
		createChannel.requireSuccess(t, a)
		tombstoneVersion, err := a.DeleteChannel(t.Context(), "news", Precondition{})
		require.NoError(t, err)
		expireTombstone(t, store, "news")
		require.Greater(t, a.putChannel(t, "news", ChannelUpdate{}).Version, tombstoneVersion)
	})
}

func expireTombstone(t *testing.T, store *kvtest.Store, name string) {
	_, _, err := store.NewClient().Commit(t.Context(), kv.Transaction{
		Deletes: []kv.Range{{Start: settingsPrefix + "channels/" + name}}, Puts: []kv.Entry{{Key: headKey, Value: []byte(`"other"`)}},
	})
	require.NoError(t, err)
}

func TestEachDrainIsApprovedAgainstAllOthers(t *testing.T) {
	runWithServers(t, func(t *testing.T, _ *kvtest.Store, a, b testServer) {
		a.countCalls(kvtest.MethodCommit)
		b.countCalls(kvtest.MethodCommit)
		var successCount atomic.Int64
		var group sync.WaitGroup
		for name, server := range map[string]testServer{"a": a, "b": b, "c": b} {
			group.Go(func() {
				_, err := server.SetDrain(t.Context(), name, Drain{IsDraining: true}, Precondition{}, func(drains Drains) error {
					if len(drains) > 0 {
						return ErrConflict
					}
					return nil
				})
				if err == nil {
					successCount.Add(1)
				}
			})
		}
		group.Wait()
		require.Equal(t, int64(1), successCount.Load())
	})
}
