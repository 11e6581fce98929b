package kvtest

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster/kv"
)

func TestConformance(t *testing.T) { RunConformanceTests(t, NewStore().NewClient()) }

func TestFaults(t *testing.T) {
	for name, test := range map[string]struct {
		fault                             Fault
		isError, isSucceeded              bool
		isAppliedOnReturn, isAppliedLater bool
	}{
		"delay":         {fault: Fault{RequestDelay: time.Second, ResponseDelay: time.Second}, isSucceeded: true, isAppliedOnReturn: true, isAppliedLater: true},
		"drop request":  {fault: Fault{DropRequest: true}, isError: true},
		"drop response": {fault: Fault{DropResponse: true}, isError: true, isAppliedOnReturn: true, isAppliedLater: true},
		"apply late":    {fault: Fault{DropRequest: true, ApplyAfter: time.Minute}, isError: true, isAppliedLater: true},
		"apply twice":   {fault: Fault{ApplyTwice: true}, isAppliedOnReturn: true, isAppliedLater: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				store, start := NewStore(), time.Now()
				client := store.NewClient()
				client.SetFaultHook(func(Call) Fault { return test.fault })
				results, _, err := client.Commit(t.Context(), NewPut("key", 0, "value"))
				if test.isError {
					require.ErrorIs(t, err, kv.ErrUnavailable)
				} else {
					require.Equal(t, test.isSucceeded, results[0].Succeeded)
				}
				require.Equal(t, test.fault.RequestDelay+test.fault.ResponseDelay, time.Since(start))
				require.Equal(t, test.isAppliedOnReturn, store.GetRevision() == 2)
				time.Sleep(time.Hour)
				require.Equal(t, test.isAppliedLater, store.GetRevision() == 2)
			})
		})
	}
}

func TestStallAndPartition(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, start := NewStore(), time.Now()
		connected, partitioned := store.NewClient(), store.NewClient()
		changes := make(chan kv.Change, 10)
		go partitioned.Watch(t.Context(), "", func(change kv.Change) { changes <- change })
		require.True(t, (<-changes).IsSnapshot)
		partitioned.SetPartitioned(true)
		store.SetStalled(true)
		time.AfterFunc(time.Second, func() { store.SetStalled(false) })
		_, revision, err := connected.Commit(t.Context(), NewPut("key", 0, "value"))
		require.NoError(t, err)
		require.Equal(t, time.Second, time.Since(start))

		_, _, err = partitioned.Get(t.Context(), "key")
		require.ErrorIs(t, err, kv.ErrUnavailable)
		require.Empty(t, changes)
		partitioned.SetPartitioned(false)
		require.Equal(t, revision, (<-changes).Revision)
	})
}
