package registry

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/cluster/kv"
	"github.com/pocket-arena/sparecast/internal/cluster/kv/kvtest"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

type adminWrite func(context.Context, testServer) error

func newChannelWrite(update ChannelUpdate) adminWrite {
	return func(ctx context.Context, s testServer) error { return getError(s.PutChannel(ctx, "news", update)) }
}

func newPoolWrite(isDisabled bool) adminWrite {
	return func(ctx context.Context, s testServer) error {
		return getError(s.SetPoolDisabled(ctx, DefaultPool, isDisabled))
	}
}

func newViewersWrite(count int) adminWrite {
	return func(ctx context.Context, s testServer) error {
		return getError(s.UpdateViewers(ctx, map[string]int{"news": count}))
	}
}

func (s testServer) receiveRequest(t *testing.T) context.Context {
	return s.WithCaller(t.Context(), testAdminToken, time.Now())
}

func TestAbandonedWriteUndoesNoLaterWrite(t *testing.T) {
	rotateKey := func(ctx context.Context, s testServer) error { return getError(s.RotateStreamKey(ctx, "news")) }
	deleteChannel := func(ctx context.Context, s testServer) error { return s.DeleteChannel(ctx, "news") }
	ban, liftBan := newChannelWrite(ChannelUpdate{Disabled: new(true)}), newChannelWrite(ChannelUpdate{Disabled: new(false)})
	restore := func(ctx context.Context, s testServer) error {
		backup := Backup{Version: BackupVersion, Channels: []ChannelSettings{{Name: "news", KeyHash: hashSecret("saved")}}}
		return getError(s.Restore(ctx, backup, RestoreOptions{OnConflict: ConflictOverwrite}))
	}
	restorePool := func(ctx context.Context, s testServer) error {
		return getError(s.Restore(ctx, Backup{Version: BackupVersion, Pools: []Pool{{Name: DefaultPool}}}, RestoreOptions{OnConflict: ConflictOverwrite}))
	}
	createOther := func(ctx context.Context, s testServer) error {
		return getError(s.PutChannel(ctx, "other", ChannelUpdate{}))
	}
	restoreOther := func(ctx context.Context, s testServer) error {
		backup := Backup{Version: BackupVersion, Channels: []ChannelSettings{{Name: "other", KeyHash: hashSecret("other")}}}
		return getError(s.Restore(ctx, backup, RestoreOptions{OnConflict: ConflictFail}))
	}
	deleteAbsent := func(ctx context.Context, s testServer) error {
		if err := s.DeleteChannel(ctx, "other"); !errors.Is(err, channel.ErrNotFound) {
			return errors.Join(errors.New("expected channel.ErrNotFound"), err)
		}
		return nil
	}
	// Each delay starts the abandoned write, calls sendLater, and returns the abandoned write's result.
	delays := map[string]func(t *testing.T, s testServer, abandoned adminWrite, sendLater func()) error{
		"handler": func(t *testing.T, s testServer, abandoned adminWrite, sendLater func()) error {
			ctx := s.receiveRequest(t)
			sendLater()
			return abandoned(ctx, s)
		},
		"commit": func(t *testing.T, s testServer, abandoned adminWrite, sendLater func()) error {
			s.client.SetFaultHook(func(kvtest.Call) kvtest.Fault { return kvtest.Fault{RequestDelay: 2 * timing.Failure} })
			result := make(chan error)
			go func() { result <- abandoned(s.receiveRequest(t), s) }()
			sendLater()
			return <-result
		},
		"retransmission": func(t *testing.T, s testServer, abandoned adminWrite, sendLater func()) error {
			sentAfter := time.Now()
			s.client.SetPartitioned(true)
			sendLater()
			s.client.SetPartitioned(false)
			time.Sleep(time.Minute)
			return abandoned(s.WithCaller(t.Context(), testAdminToken, sentAfter), s)
		},
		"socket": func(t *testing.T, s testServer, abandoned adminWrite, sendLater func()) error {
			s.client.SetPartitioned(true)
			sendLater()
			s.client.SetPartitioned(false)
			time.Sleep(timing.Failure)
			return abandoned(s.receiveRequest(t), s)
		},
	}
	for name, writes := range map[string]struct{ earlier, abandoned, later adminWrite }{
		"ban":               {ban, newChannelWrite(ChannelUpdate{Disabled: new(false), Priority: new(1)}), ban},
		"rotation":          {liftBan, rotateKey, rotateKey},
		"deletion":          {liftBan, liftBan, deleteChannel},
		"repeated deletion": {deleteChannel, liftBan, deleteChannel},
		"creation":          {liftBan, deleteChannel, liftBan},
		"pool":              {newPoolWrite(true), newPoolWrite(false), newPoolWrite(true)},
		"restore":           {liftBan, restore, ban},
		"viewers":           {liftBan, newViewersWrite(1), newViewersWrite(2)},

		// The later request finds its result in place.
		"same count":                {liftBan, newViewersWrite(1), newViewersWrite(0)},
		"same count in bulk":        {liftBan, newChannelWrite(ChannelUpdate{Viewers: new(1)}), newViewersWrite(0)},
		"same count of one channel": {liftBan, newViewersWrite(1), newChannelWrite(ChannelUpdate{Viewers: new(0)})},
		"ban before restore":        {restore, ban, restore},
		"deletion before restore":   {restore, deleteChannel, restore},
		"pool before restore":       {liftBan, newPoolWrite(true), restorePool},
		"creation before 404":       {liftBan, createOther, deleteAbsent},
		"restore before 404":        {liftBan, restoreOther, deleteAbsent},
	} {
		for delayName, delay := range delays {
			t.Run(name+"/"+delayName, func(t *testing.T) {
				runWithServers(t, func(t *testing.T, store *kvtest.Store, a, b testServer) {
					a.putChannel(t, "news", ChannelUpdate{})
					require.NoError(t, writes.earlier(t.Context(), a))
					time.Sleep(timing.Failure)
					var expectedRevision int64
					err := delay(t, b, writes.abandoned, func() {
						time.Sleep(timing.Failure)
						require.NoError(t, writes.later(a.receiveRequest(t), a))
						expectedRevision = store.GetRevision()
					})
					require.ErrorIs(t, err, errSuperseded)
					require.Equal(t, expectedRevision, store.GetRevision())

					b.client.SetFaultHook(nil)
					time.Sleep(2 * monotonic.BacklogDuration)
					require.NoError(t, writes.abandoned(b.receiveRequest(t), b), "a retry succeeds")
				})
			})
		}
	}
}

// The server cannot tell an idle connection from one whose packets were dropped.
func TestWriteOnASilentConnectionWaitsForItsClose(t *testing.T) {
	for _, write := range []adminWrite{newChannelWrite(ChannelUpdate{Disabled: new(false)}), func(ctx context.Context, s testServer) error { return s.ConfirmCaller(ctx) }} {
		runWithServers(t, func(t *testing.T, store *kvtest.Store, a, b testServer) {
			sentAfter := time.Now()
			time.Sleep(timing.Session)
			a.putChannel(t, "news", ChannelUpdate{Disabled: new(true)})
			expectedRevision := store.GetRevision()
			ctx, closeConnection := context.WithCancel(t.Context())
			time.AfterFunc(timing.Heartbeat, closeConnection)
			require.ErrorIs(t, write(b.WithCaller(ctx, testAdminToken, sentAfter), b), context.Canceled)
			require.Equal(t, expectedRevision, store.GetRevision())
			require.NoError(t, write(b.WithCaller(t.Context(), testAdminToken, sentAfter), b))
		})
	}
}

func TestDelayedWriteSucceedsBesideOtherWrites(t *testing.T) {
	runWithServers(t, func(t *testing.T, _ *kvtest.Store, a, b testServer) {
		a.putChannel(t, "news", ChannelUpdate{})
		a.putChannel(t, "sport", ChannelUpdate{})
		ctx := b.receiveRequest(t)
		time.Sleep(timing.Failover)
		a.putChannel(t, "news", ChannelUpdate{Priority: new(3)})
		require.NoError(t, getError(b.PutChannel(ctx, "sport", ChannelUpdate{Disabled: new(true)})))
		require.NoError(t, newViewersWrite(5)(ctx, b))

		backup := Backup{Version: BackupVersion}
		for index := range 1000 {
			backup.Channels = append(backup.Channels, ChannelSettings{Name: fmt.Sprint(index), KeyHash: hashSecret(fmt.Sprint(index))})
		}
		require.NoError(t, getError(b.Restore(ctx, backup, RestoreOptions{OnConflict: ConflictFail})))
	})
}

func TestLaggingServerRefusesARevokedAdminToken(t *testing.T) {
	for name, call := range map[string]adminWrite{
		"write": func(ctx context.Context, s testServer) error {
			_, _, err := s.CreateToken(ctx, Token{Role: RoleAdmin})
			return err
		},
		"read":    func(ctx context.Context, s testServer) error { return getError(s.CreateBackup(ctx)) },
		"confirm": func(ctx context.Context, s testServer) error { return s.ConfirmCaller(ctx) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithServers(t, func(t *testing.T, store *kvtest.Store, a, b testServer) {
				created, secret, err := a.CreateToken(t.Context(), Token{Role: RoleAdmin})
				require.NoError(t, err)
				synctest.Wait()
				b.client.SetWatchPaused(true)
				require.NoError(t, a.RevokeToken(t.Context(), created.ID))
				expectedRevision := store.GetRevision()
				time.AfterFunc(timing.Poll, func() { b.client.SetWatchPaused(false) })
				require.ErrorIs(t, call(b.WithCaller(t.Context(), secret, time.Now()), b), ErrInvalidToken)
				require.Equal(t, expectedRevision, store.GetRevision())
			})
		})
	}
}

func TestRequestOfUnknownAgeIsNotConfirmed(t *testing.T) {
	runWithServers(t, func(t *testing.T, _ *kvtest.Store, a, _ testServer) {
		require.NoError(t, a.ConfirmCaller(a.receiveRequest(t)))
		a.client.SetFaultHook(func(kvtest.Call) kvtest.Fault { return kvtest.Fault{ResponseDelay: 3 * timing.Heartbeat} })
		require.NoError(t, a.ConfirmCaller(a.receiveRequest(t)), "on a distant server")
		a.client.SetFaultHook(nil)
		a.client.SetPartitioned(true)
		time.Sleep(timing.Failover)
		a.client.SetPartitioned(false)
		require.ErrorIs(t, a.ConfirmCaller(a.receiveRequest(t)), kv.ErrUnavailable)
		time.Sleep(monotonic.BacklogDuration)
		require.NoError(t, a.ConfirmCaller(a.receiveRequest(t)))
	})
}

func TestViewerUpdateOfUnknownAgeIsRefused(t *testing.T) {
	runWithServers(t, func(t *testing.T, _ *kvtest.Store, a, b testServer) {
		a.putChannel(t, "news", ChannelUpdate{})
		time.Sleep(timing.Failure)
		b.client.SetPartitioned(true)
		time.Sleep(timing.Failover)
		require.NoError(t, newViewersWrite(0)(a.receiveRequest(t), a))
		b.client.SetPartitioned(false)
		time.Sleep(timing.Failure)
		require.ErrorIs(t, newViewersWrite(900)(b.receiveRequest(t), b), errSuperseded)
	})
}
