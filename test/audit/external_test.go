package audit

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/tools/localcluster"
)

// externalCluster is the content of -audit.cluster: a running cluster, whose faults another program injects.
type externalCluster struct {
	URLs           []string `json:"urls"`
	CAFile         string   `json:"ca_file"`
	AdminTokenFile string   `json:"admin_token_file"`
	Faults         []struct {
		Name string `json:"name"`
		// Target is the name of a server, "workers", or "all" for several servers.
		Target string `json:"target"`
		// The times count from the start of the test, and include the recovery.
		StartSeconds float64 `json:"start_seconds"`
		EndSeconds   float64 `json:"end_seconds"`
	} `json:"faults"`
}

func openExternalCluster(t *testing.T) *testCluster {
	readFile := func(path string) []byte {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		return data
	}
	external := &externalCluster{}
	require.NoError(t, json.Unmarshal(readFile(*externalPath), external))
	require.GreaterOrEqual(t, len(external.URLs), 3, "urls in -audit.cluster")
	require.NotEmpty(t, external.Faults, "faults in -audit.cluster")
	tlsConfig := &tls.Config{RootCAs: x509.NewCertPool()}
	require.True(t, tlsConfig.RootCAs.AppendCertsFromPEM(readFile(external.CAFile)), "ca_file %q has no certificate", external.CAFile)
	c := &testCluster{external: external, directory: createLogDirectory(t), client: newClient(tlsConfig, false)}
	c.Cluster = &localcluster.Cluster{AdminToken: strings.TrimSpace(string(readFile(external.AdminTokenFile))), CAFile: external.CAFile, TLSConfig: tlsConfig}
	for _, url := range external.URLs {
		c.servers = append(c.servers, &localcluster.Server{URL: url})
	}
	return c
}

func (t *traffic) waitForFaults() (faults []fault) {
	for _, planned := range t.cluster.external.Faults {
		span := interval{time.Duration(planned.StartSeconds * float64(time.Second)), time.Duration(planned.EndSeconds * float64(time.Second))}
		f := fault{span, planned.Name + " (" + planned.Target + ")", scopeServerFailure, []string{planned.Target}}
		switch planned.Target {
		case "workers":
			f.Scope = scopeWorkers
		case "all":
			f.Scope = scopeCluster
		}
		faults = append(faults, f)
		sleep(t.ctx, f.End-t.getTime())
	}
	return faults
}
