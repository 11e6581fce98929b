package membership

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/pocket-arena/sparecast/internal/cluster/kv"
)

const (
	addressPrefix = "v1/addresses/"
	// maxFormerURLCount bounds the record of a server that gets a new address at each start.
	maxFormerURLCount = 16
)

// ErrFormerAddress refuses a machine from which its server has moved.
var ErrFormerAddress = errors.New("server has moved")

// Address is where a server last started.
type Address struct {
	PeerURL string `json:"peer_url"`
	// MemberURL is the peer URL in the server's own list of etcd members. It is empty for another server.
	MemberURL string `json:"member_url,omitempty"`
	// ClaimID is random, and changes with PeerURL. The server keeps a copy on its disk.
	ClaimID    string   `json:"claim_id"`
	FormerURLs []string `json:"former_peer_urls,omitempty"` // Oldest first.
}

// CheckSuccessor fails if the server name has left next.PeerURL, unless the disk there is the current one.
func (a Address) CheckSuccessor(name string, next Address) error {
	if slices.Contains(a.FormerURLs, next.PeerURL) && next.ClaimID != a.ClaimID {
		return fmt.Errorf("%w: %q has left %s for %s; disable this machine's service, or to move back, stop the other and run 'sparecast server remove %[2]s'",
			ErrFormerAddress, name, next.PeerURL, a.PeerURL)
	}
	return nil
}

// Addresses holds the committed address of each server. Servers of release 0.3 have none.
type Addresses struct {
	Store  kv.Store
	byName atomic.Pointer[map[string]Address]
}

// Run maintains what Find returns, until ctx ends.
func (a *Addresses) Run(ctx context.Context) {
	a.Store.Watch(ctx, addressPrefix, func(change kv.Change) {
		byName := map[string]Address{}
		if previous := a.byName.Load(); previous != nil && !change.IsSnapshot {
			maps.Copy(byName, *previous)
		}
		for _, entry := range change.Entries {
			var address Address
			if name := strings.TrimPrefix(entry.Key, addressPrefix); json.Unmarshal(entry.Value, &address) == nil {
				byName[name] = address
			} else {
				delete(byName, name)
			}
		}
		a.byName.Store(&byName)
	})
}

// Find returns the address of the server name from memory, or the zero Address.
func (a *Addresses) Find(name string) Address {
	if byName := a.byName.Load(); byName != nil {
		return (*byName)[name]
	}
	return Address{}
}

// Check applies CheckSuccessor to the committed address of the server name.
func (a *Addresses) Check(ctx context.Context, name string, own Address) error {
	_, _, err := a.readPredecessor(ctx, name, own)
	return err
}

func (a *Addresses) readPredecessor(ctx context.Context, name string, own Address) (stored Address, revision int64, _ error) {
	entry, _, err := a.Store.Get(ctx, addressPrefix+name)
	if err != nil || entry.Revision == 0 {
		return Address{}, 0, err
	}
	if err := json.Unmarshal(entry.Value, &stored); err != nil {
		return Address{}, 0, fmt.Errorf("decode key %q: %w", entry.Key, err)
	}
	return stored, entry.Revision, stored.CheckSuccessor(name, own)
}

// Claim commits PeerURL and MemberURL of own, whose ClaimID is the one on the server's disk. It returns the
// ID to keep there. After an error other than ErrFormerAddress, it can be repeated.
func (a *Addresses) Claim(ctx context.Context, name string, own Address) (claimID string, _ error) {
	for {
		stored, revision, err := a.readPredecessor(ctx, name, own)
		if err != nil {
			return "", err
		}
		if stored.PeerURL == own.PeerURL && stored.MemberURL == own.MemberURL {
			return stored.ClaimID, nil
		}
		value, _ := json.Marshal(stored.moveTo(own)) // No field can fail.
		if _, _, err := a.Store.Commit(ctx, kv.Transaction{
			Conditions: []kv.Condition{{Key: addressPrefix + name, Revision: revision}},
			Puts:       []kv.Entry{{Key: addressPrefix + name, Value: value}},
		}); err != nil {
			return "", err
		}
	}
}

func (a Address) moveTo(next Address) Address {
	former := slices.DeleteFunc(append(slices.Clone(a.FormerURLs), a.PeerURL), func(url string) bool { return url == "" || url == next.PeerURL })
	next.ClaimID, next.FormerURLs = rand.Text(), former[max(0, len(former)-maxFormerURLCount):]
	return next
}

// Release lets the server name start at any address.
func (a *Addresses) Release(ctx context.Context, name string) error {
	entry, _, err := a.Store.Get(ctx, addressPrefix+name)
	if err == nil {
		_, _, err = a.Store.Commit(ctx, kv.Transaction{
			Conditions: []kv.Condition{{Key: addressPrefix + name, Revision: entry.Revision}}, Deletes: []kv.Range{{Start: addressPrefix + name}},
		})
	}
	return err
}
