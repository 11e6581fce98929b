package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"github.com/pocket-arena/sparecast/internal/cluster/registry"
	"github.com/pocket-arena/sparecast/internal/operations/admin"
	"github.com/pocket-arena/sparecast/internal/operations/config"
	"github.com/pocket-arena/sparecast/internal/platform/atomicfile"
	"github.com/pocket-arena/sparecast/internal/protocols/httpapi"
)

// operatorDirectory is the directory of a client file, which init and dev write beside the cluster's secrets.
type operatorDirectory string

func openRevocations(directory string) registry.RevocationsFile {
	return registry.RevocationsFile{Directory: directory, ReadFile: os.ReadFile, ReplaceFile: atomicfile.Replace}
}

// loadRevocations also reads those in the servers' directories, which a server may have written.
func (d operatorDirectory) loadRevocations() (all registry.Revocations, _ error) {
	names, _ := fs.Glob(os.DirFS(string(d)), "*/"+registry.RevocationsFileName) // Fails only for a malformed pattern.
	for _, name := range append(names, registry.RevocationsFileName) {
		revocations, err := openRevocations(filepath.Join(string(d), filepath.Dir(name))).Read()
		if err != nil {
			return nil, err
		}
		all = all.Merge(revocations)
	}
	return all, nil
}

// sendRevocations precedes a restore, whose backup may be older than they are.
func (d operatorDirectory) sendRevocations(ctx context.Context, client *admin.Client) error {
	revocations, err := d.loadRevocations()
	if err != nil || len(revocations) == 0 {
		return err
	}
	err = client.AddRevocations(ctx, revocations)
	if status := httpapi.GetErrorStatus(err); status == http.StatusNotFound || status == http.StatusMethodNotAllowed {
		return nil // Release 0.3 has no such route, and keeps only the revocations in its metadata.
	}
	return err
}

// loadSeed returns the directory's tokens that are not known to be revoked. The join token is optional.
func (d operatorDirectory) loadSeed(adminTokenFile string) (credentials admin.SeedCredentials, _ error) {
	var errs [4]error
	seed := &credentials.Seed
	seed.Revocations, errs[0] = d.loadRevocations()
	credentials.ClusterSecret, errs[1] = config.ReadSecret(filepath.Join(string(d), "cluster.secret"))
	if seed.AdminToken, errs[2] = config.ReadSecret(adminTokenFile); !seed.Revocations.IsValid(seed.AdminToken) {
		errs[2] = fmt.Errorf("the token in %s is revoked; write a new random one to that file", adminTokenFile)
	}
	if seed.JoinToken, errs[3] = config.ReadSecret(filepath.Join(string(d), "join.token")); errors.Is(errs[3], fs.ErrNotExist) || !seed.Revocations.IsValid(seed.JoinToken) {
		seed.JoinToken, errs[3] = "", nil
	}
	return credentials, errors.Join(errs[:]...)
}

// recordRevocation also writes beside each server's copy of the token, so that a machine that is set up from one does not revive it.
func (d operatorDirectory) recordRevocation(tokenID string) error {
	revocations := registry.Revocations{tokenID: {RevokedAt: time.Now().UTC().Truncate(time.Second)}}
	err := openRevocations(string(d)).Add(revocations)
	names, _ := fs.Glob(os.DirFS(string(d)), "*/*.token") // Fails only for a malformed pattern.
	for _, name := range names {
		path := filepath.Join(string(d), name)
		if secret, readErr := config.ReadSecret(path); readErr == nil && registry.ComputeTokenID(secret) == tokenID {
			err = errors.Join(err, openRevocations(filepath.Dir(path)).Add(revocations))
		}
	}
	return err
}
