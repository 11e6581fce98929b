// Package provision writes the configurations, certificates and secrets of a cluster, for 'sparecast init'.
package provision

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"path/filepath"
	"strings"

	"github.com/pocket-arena/sparecast/internal/operations/config"
)

// Options describes a cluster, or the servers to add to one. Errors name the flags of init.
type Options struct {
	Directory     string            // Receives the files.
	Servers       []string          // NAME=HOST or NAME=HOST:PORT, where PORT is the base port.
	Zones         map[string]string // By server name.
	ExtraHosts    []string          // Further hosts in each certificate.
	DataDirectory string            // On the servers. Empty selects that of the first init, or DefaultDataDirectory.
	// IsAddition takes the fields below from the cluster in Directory.
	IsAddition bool

	Encoder        string
	MemberCount    int      // 0 leaves it to selectMembers.
	ShardCount     int      // 0 selects it from the number of servers.
	Overrides      []string // See config.Config.Set.
	AllowPlaintext bool
	// AllowPlaintextIngest opens RTMP and plain SRT in a cluster with TLS. AllowPlaintext implies it.
	AllowPlaintextIngest bool
}

// WriteCluster writes the files, and tells the operator on output what to do with them. It replaces
// no file but the record of a zone and the authority's certificate, and writes none if an option is invalid.
func WriteCluster(output io.Writer, options Options) error {
	servers, err := parseServers(options)
	if err != nil {
		return err
	}
	var cluster clusterFiles
	newFiles := map[string][]byte{}
	if options.IsAddition {
		if cluster, err = loadClusterFiles(options.Directory); err == nil {
			err = errors.Join(options.inheritFlags(output), options.inheritZones(servers))
		}
	} else if cluster, err = createClusterFiles(options, servers); err == nil {
		maps.Copy(newFiles, cluster.files)
	}
	if err != nil {
		return err
	}
	isAuthorityExtended, err := cluster.extendAuthority(options, servers)
	if err != nil {
		return err
	}
	missingNames, err := cluster.readSharedFiles(options.Directory)
	if err != nil {
		return err
	}
	for _, server := range servers {
		serverFiles, err := cluster.createServerFiles(server, options)
		if err != nil {
			return fmt.Errorf("server %s: %w", server.name, err)
		}
		for name, data := range serverFiles {
			newFiles[filepath.Join(server.name, name)] = data
		}
	}
	if err := createFiles(options.Directory, newFiles); err != nil {
		return err
	}
	if err := options.recordZones(); err != nil {
		return err
	}
	printNextSteps(output, options, cluster.template, servers)
	if isAuthorityExtended {
		if err := cluster.replaceAuthorityFile(options.Directory); err != nil {
			return err
		}
		fmt.Fprintf(output, "\n%s has new hosts or a later expiry, and the same key. Browsers, proxies and Prometheus need it now; servers and workers, before the old one expires.\n",
			filepath.Join(options.Directory, caCertificateName))
	}
	for _, name := range missingNames {
		fmt.Fprintf(output, "\nWarning: %s names %s, which %s does not hold. Copy that file into each server's directory.\n", templateName, name, options.Directory)
	}
	return nil
}

func printNextSteps(w io.Writer, options Options, template config.Config, servers []serverLocation) {
	fmt.Fprintf(w, "Wrote the files of cluster %s to %s. Keep that directory private: it holds the cluster's secrets.\n\n", template.ClusterID, options.Directory)
	fmt.Fprintln(w, "1. Copy each server's directory to /etc/sparecast on its machine:")
	for _, server := range servers {
		fmt.Fprintf(w, "     %s -> %s (ports %d-%d)\n", filepath.Join(options.Directory, server.name), server.Host, server.BasePort, server.BasePort+config.PortsPerServer-1)
	}
	fmt.Fprintf(w, "   and start it there:\n     sparecast server --config /etc/sparecast/%s\n", serverConfigName)
	fmt.Fprintf(w, "2. Check the cluster:\n     export SPARECAST_CLIENT=%s\n     sparecast status\n", filepath.Join(options.Directory, clientFileName))
	if options.IsAddition {
		return
	}
	workerFiles, securityFlag := joinTokenName+" and "+caCertificateName, "--ca-file "+caCertificateName
	if !template.TLS.IsEnabled() {
		workerFiles, securityFlag = joinTokenName, "--allow-plaintext"
	}
	fmt.Fprintf(w, "3. Copy %s to each borrowed machine, and start a worker:\n     sparecast worker --server %s --join-token-file %s %s\n",
		workerFiles, strings.Join(listPublicURLs(template, servers), ","), joinTokenName, securityFlag)
	printPublishingStep(w, template, servers[0])
	printEdgeStep(w, template, servers)
	warnAboutMembers(w, options, template, servers)
}

func printEdgeStep(w io.Writer, template config.Config, servers []serverLocation) {
	if template.Listen.Viewer != derivedViewerAddress || template.Secrets.OriginSecretFile == "" {
		return
	}
	var urls []string
	for _, server := range servers {
		urls = append(urls, server.getURL(template, config.ViewerPortOffset))
	}
	fmt.Fprintf(w, "5. For real viewers, give a CDN or the nginx edge the secret in %s and these origins:\n     %s\n", template.Secrets.OriginSecretFile, strings.Join(urls, " "))
	if template.AllowDirectPlayback {
		fmt.Fprintln(w, "   Then keep viewers from bypassing it:\n     sparecast settings set allow_direct_playback=false")
	}
}

func printPublishingStep(w io.Writer, template config.Config, server serverLocation) {
	output := fmt.Sprintf("-f flv rtmp://%s", server.GetAddress(config.RTMPPortOffset))
	if template.TLS.IsEnabled() {
		output = fmt.Sprintf("-f flv -tls_verify 1 -ca_file %s rtmps://%s", caCertificateName, server.GetAddress(config.RTMPSPortOffset))
	}
	fmt.Fprintf(w, "4. Create a channel, and publish with its stream key:\n     sparecast channel create NAME\n"+
		"     ffmpeg -re -i FILE -c:v libx264 -preset veryfast -pix_fmt yuv420p -g 60 -c:a aac -ac 2 %s/live/STREAM_KEY\n", output)
	if template.TLS.IsEnabled() {
		fmt.Fprintf(w, "   OBS trusts only a public authority. Set tls.public_certificate, or give it this server and no stream key:\n"+
			"     srt://%s?streamid=NAME&passphrase=SRT_PASSPHRASE\n", server.GetAddress(config.SRTPortOffset))
	}
}
