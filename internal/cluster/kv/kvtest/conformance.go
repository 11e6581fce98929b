package kvtest

import (
	"context"
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pocket-arena/sparecast/internal/cluster/kv"
)

// RunConformanceTests checks the contract of kv.Store on a store without faults or other writers.
func RunConformanceTests(t *testing.T, store kv.Store) {
	t.Run("Conditions", func(t *testing.T) { testConditions(t, store) })
	t.Run("IndependentTransactions", func(t *testing.T) { testIndependentTransactions(t, store) })
	t.Run("ListAndDelete", func(t *testing.T) { testListAndDelete(t, store) })
	t.Run("InvalidCommit", func(t *testing.T) { testInvalidCommit(t, store) })
	t.Run("Watch", func(t *testing.T) { testWatch(t, store) })
	t.Run("ConcurrentWriters", func(t *testing.T) { testConcurrentWriters(t, store) })
}

// NewPut returns a transaction that writes key if it was last modified at revision.
func NewPut(key string, revision int64, value string) kv.Transaction {
	return kv.Transaction{Conditions: []kv.Condition{{Key: key, Revision: revision}}, Puts: []kv.Entry{{Key: key, Value: []byte(value)}}}
}

// commitPut commits a transaction whose first put has a condition, and returns the revision of that
// put. As the contract requires, it recognizes a failure caused by its own earlier submission.
func commitPut(t *testing.T, store kv.Store, transaction kv.Transaction) int64 {
	t.Helper()
	results, revision, err := store.Commit(t.Context(), transaction)
	require.NoError(t, err)
	if !results[0].Succeeded {
		require.Equal(t, transaction.Puts[0].Value, results[0].Actual[0].Value)
		return results[0].Actual[0].Revision
	}
	return revision
}

func newEntry(key, value string, revision int64) kv.Entry {
	return kv.Entry{Key: key, Value: []byte(value), Revision: revision}
}

func testConditions(t *testing.T, store kv.Store) {
	entry, initial, err := store.Get(t.Context(), "conditions/a")
	require.NoError(t, err)
	require.Equal(t, kv.Entry{Key: "conditions/a"}, entry)
	first := commitPut(t, store, NewPut("conditions/a", 0, "first"))
	require.Equal(t, initial+1, first)

	stale := NewPut("conditions/b", 0, "refused")
	stale.Conditions = append(stale.Conditions, kv.Condition{Key: "conditions/a"})
	results, revision, err := store.Commit(t.Context(), stale)
	require.NoError(t, err)
	require.Equal(t, []kv.Result{{Actual: []kv.Entry{{Key: "conditions/b"}, newEntry("conditions/a", "first", first)}}}, results)
	require.Equal(t, first, revision, "a failed transaction does not advance the revision")

	second := commitPut(t, store, NewPut("conditions/a", first, "second"))
	entry, revision, err = store.Get(t.Context(), "conditions/a")
	require.NoError(t, err)
	require.Equal(t, newEntry("conditions/a", "second", second), entry)
	require.Equal(t, second, revision)

	results, revision, err = store.Commit(t.Context())
	require.NoError(t, err)
	require.Empty(t, results)
	require.Equal(t, second, revision)
}

func testIndependentTransactions(t *testing.T, store kv.Store) {
	var transactions []kv.Transaction
	for index := range 300 { // Odd transactions expect a revision that their key does not have.
		transactions = append(transactions, NewPut(fmt.Sprintf("batch/%03d", index), int64(index%2), "value"))
	}
	transactions[0].Puts[0].Value = make([]byte, 2<<20)
	results, revision, err := store.Commit(t.Context(), transactions...)
	require.NoError(t, err)
	entries, _, err := store.List(t.Context(), "batch/")
	require.NoError(t, err)
	require.Len(t, entries, 150)
	for index, entry := range entries {
		expected := transactions[2*index].Puts[0]
		expected.Revision = revision
		require.Equal(t, expected, entry)
		require.True(t, results[2*index].Succeeded || results[2*index].Actual[0].Revision == revision)
		require.Equal(t, kv.Result{Actual: []kv.Entry{{Key: transactions[2*index+1].Puts[0].Key}}}, results[2*index+1])
	}
}

func testListAndDelete(t *testing.T, store kv.Store) {
	transaction := NewPut("list/e", 0, "e")
	for _, key := range []string{"list/d", "list/c", "list/b", "list/a", "list0", "list"} {
		transaction.Puts = append(transaction.Puts, newEntry(key, key, 0))
	}
	first := commitPut(t, store, transaction)
	transaction = NewPut("list/e", first, "e2")
	transaction.Deletes = []kv.Range{{Start: "list/a", End: "list/c"}, {Start: "list/d"}}
	second := commitPut(t, store, transaction)
	entries, revision, err := store.List(t.Context(), "list/")
	require.NoError(t, err)
	require.Equal(t, []kv.Entry{newEntry("list/c", "list/c", first), newEntry("list/e", "e2", second)}, entries)
	require.Equal(t, second, revision)
}

func testInvalidCommit(t *testing.T, store kv.Store) {
	overlapping := NewPut("invalid/a", 0, "value")
	overlapping.Deletes = []kv.Range{{Start: "invalid/", End: "invalid0"}}
	for _, transactions := range [][]kv.Transaction{{overlapping}, {NewPut("invalid/a", 0, "1"), NewPut("invalid/a", 0, "2")}} {
		_, _, err := store.Commit(t.Context(), transactions...)
		require.Error(t, err)
		require.NotErrorIs(t, err, kv.ErrUnavailable)
	}
}

func testWatch(t *testing.T, store kv.Store) {
	first := commitPut(t, store, NewPut("watch/a", 0, "a"))
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	changes := make(chan kv.Change, 10)
	go func() {
		defer close(changes)
		store.Watch(ctx, "watch/", func(change kv.Change) { changes <- change })
	}()
	require.Equal(t, kv.Change{Revision: first, IsSnapshot: true, Entries: []kv.Entry{newEntry("watch/a", "a", first)}}, <-changes)
	commitPut(t, store, NewPut("unwatched", 0, "value"))
	transaction := NewPut("watch/b", 0, "b")
	transaction.Deletes = []kv.Range{{Start: "watch/a"}}
	second := commitPut(t, store, transaction)
	third := commitPut(t, store, NewPut("watch/b", second, "b2"))
	require.Equal(t, kv.Change{Revision: second, Entries: []kv.Entry{{Key: "watch/a"}, newEntry("watch/b", "b", second)}}, <-changes)
	require.Equal(t, kv.Change{Revision: third, Entries: []kv.Entry{newEntry("watch/b", "b2", third)}}, <-changes)
	cancel()
	_, isOpen := <-changes
	require.False(t, isOpen)
}

// testConcurrentWriters increments a counter by compare-and-swap. No revision may be lost or reused.
func testConcurrentWriters(t *testing.T, store kv.Store) {
	const target = 50
	initial := commitPut(t, store, NewPut("counter", 0, "0"))
	var writers errgroup.Group
	for range 4 {
		writers.Go(func() error {
			for {
				entry, _, err := store.Get(t.Context(), "counter")
				count, _ := strconv.Atoi(string(entry.Value))
				if err != nil || count == target {
					return err
				}
				if _, _, err := store.Commit(t.Context(), NewPut("counter", entry.Revision, strconv.Itoa(count+1))); err != nil {
					return err
				}
			}
		})
	}
	require.NoError(t, writers.Wait())
	entry, _, err := store.Get(t.Context(), "counter")
	require.NoError(t, err)
	require.Equal(t, newEntry("counter", strconv.Itoa(target), initial+target), entry)
}
