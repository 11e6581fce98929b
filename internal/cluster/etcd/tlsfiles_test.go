package etcd

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMemberRejoinsAfterTheOthersTLSFilesWereMoved(t *testing.T) {
	t.Parallel()
	specs := createSpecs(t, 3)
	files := createTLSFiles(t, specs)
	servers := startServers(t, specs, func(o *Options) { o.TLS = files })
	waitUntilHealthy(t, servers[0].Store)
	moved := &TLSFiles{CAFile: files.CAFile + ".moved", CertFile: files.CertFile + ".moved", KeyFile: files.KeyFile + ".moved"}
	require.NoError(t, os.Rename(files.CertFile, moved.CertFile))
	require.NoError(t, os.Rename(files.KeyFile, moved.KeyFile))
	servers[2].stop()
	waitUntilHealthy(t, startServer(t, specs[2], func(o *Options) { o.TLS = moved }).Store)
}
