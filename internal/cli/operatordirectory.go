package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/pocket-arena/sparecast/internal/cluster/registry"
	"github.com/pocket-arena/sparecast/internal/operations/admin"
	"github.com/pocket-arena/sparecast/internal/operations/config"
	"github.com/pocket-arena/sparecast/internal/platform/atomicfile"
)

// operatorDirectory is the directory of a client file, which init and dev write beside the cluster's secrets.
type operatorDirectory string

func openRevocations(directory string) registry.RevocationsFile {
	return registry.RevocationsFile{Directory: directory, ReadFile: os.ReadFile, ReplaceFile: atomicfile.Replace}
}

// loadSeed returns the directory's tokens that are not known to be revoked. The join token is optional.
func (d operatorDirectory) loadSeed(adminTokenFile string) (credentials admin.SeedCredentials, _ error) {
	var errs [4]error
	var revocations registry.Revocations
	seed := &credentials.Seed
	revocations, errs[0] = openRevocations(string(d)).Read()
	credentials.ClusterSecret, errs[1] = config.ReadSecret(filepath.Join(string(d), "cluster.secret"))
	if seed.AdminToken, errs[2] = config.ReadSecret(adminTokenFile); !revocations.IsValid(seed.AdminToken) {
		errs[2] = fmt.Errorf("the token in %s is revoked; write a new random one to that file", adminTokenFile)
	}
	if seed.JoinToken, errs[3] = config.ReadSecret(filepath.Join(string(d), "join.token")); errors.Is(errs[3], fs.ErrNotExist) || !revocations.IsValid(seed.JoinToken) {
		seed.JoinToken, errs[3] = "", nil
	}
	return credentials, errors.Join(errs[:]...)
}

// recordRevocation writes beside each copy of the token, so that a machine that is set up from one does not revive it.
func (d operatorDirectory) recordRevocation(tokenID string) (err error) {
	for _, pattern := range []string{"*.token", "*/*.token"} {
		names, _ := fs.Glob(os.DirFS(string(d)), pattern) // Fails only for a malformed pattern.
		for _, name := range names {
			path := filepath.Join(string(d), name)
			if secret, readErr := config.ReadSecret(path); readErr == nil && registry.ComputeTokenID(secret) == tokenID {
				err = errors.Join(err, openRevocations(filepath.Dir(path)).Add(registry.Revocations{tokenID: {RevokedAt: time.Now().UTC().Truncate(time.Second)}}))
			}
		}
	}
	return err
}
