// Package kv declares the linearizable key-value store that holds the cluster's decisions.
// Package etcd implements it on etcd.
package kv

import (
	"context"
	"errors"
)

// ErrUnavailable is wrapped when the store did not answer. The outcome of a commit is then unknown:
// it may have been applied, or may still be applied later.
var ErrUnavailable = errors.New("metadata store is unavailable")

// Entry is a key with its value. In a Change, a deleted key has Revision 0.
type Entry struct {
	Key      string
	Value    []byte
	Revision int64 // Revision of the last modification.
}

// LatestRecoveryKey is rewritten by each recovery of a Store, which may have dropped commits.
const LatestRecoveryKey = "latest-recovery"

// Condition holds if Key was last modified at Revision. Revision 0 requires that Key is absent.
type Condition struct {
	Key      string
	Revision int64
}

// Range is the half-open key interval [Start, End). An empty End selects only Start.
type Range struct {
	Start, End string
}

// Transaction applies its deletes and puts atomically if all its conditions hold.
type Transaction struct {
	Conditions []Condition
	Deletes    []Range
	Puts       []Entry // Entry.Revision is ignored.
}

// Result is the outcome of one Transaction.
type Result struct {
	Succeeded bool
	// Actual holds the current entry of each condition's key if the transaction failed.
	Actual []Entry
}

// Change is a set of modifications under a prefix, up to Revision.
type Change struct {
	Revision int64
	// IsSnapshot is set if Entries holds every key under the prefix, replacing all earlier state.
	IsSnapshot bool
	Entries    []Entry
}

// Store is a linearizable key-value store with one increasing revision. Get, List and Commit try
// other members by themselves, return within a few seconds, and also return the store's revision.
// The revision never decreases for one Store: if a recovery drops a commit that it has seen, all its later calls fail.
type Store interface {
	// Get reads one key. An absent key has Revision 0.
	Get(ctx context.Context, key string) (Entry, int64, error)
	// List reads every key under prefix at one revision, in key order.
	List(ctx context.Context, prefix string) ([]Entry, int64, error)
	// Commit evaluates independent transactions, which must write disjoint keys, in one revision.
	// It may submit them more than once, so a transaction can fail because of its own earlier
	// submission; callers recognize that from Result.Actual.
	Commit(ctx context.Context, transactions ...Transaction) ([]Result, int64, error)
	// Watch calls apply with a snapshot of prefix, then with every change in order, until ctx ends.
	// It recovers from failures by itself, with a new snapshot if necessary.
	Watch(ctx context.Context, prefix string, apply func(Change))
}
