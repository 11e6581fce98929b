package cli

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/pocket-arena/sparecast/internal/config"
)

type initFlags struct {
	directory      string
	encoder        string
	servers        []string
	zones          map[string]string
	extraHosts     []string
	memberCount    int
	shardCount     int
	dataDirectory  string
	overrides      []string
	allowPlaintext bool
	isAddition     bool
}

func newInitCommand() *cobra.Command {
	var settings initFlags
	command := &cobra.Command{
		Use:   "init --encoder KIND --server NAME=HOST...",
		Short: "Write the configuration, certificates and tokens of a cluster",
		Long: "Writes one directory for each server, and the operators' files. It never replaces a file.\n" +
			"A server uses the ports 8100 to 8107; HOST:PORT selects another first port.",
		Example: "  sparecast init --encoder ffmpeg --server a=10.0.0.1 --server b=10.0.0.2 --server c=10.0.0.3\n" +
			"  sparecast init --add --server d=10.0.0.4",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return runInit(command.OutOrStdout(), &settings) },
	}
	flags := command.Flags()
	flags.StringVar(&settings.directory, "output-dir", "sparecast-cluster", "`directory` that receives the files")
	flags.StringVar(&settings.encoder, "encoder", "", "ffmpeg for playable video, or synthetic for tests (required for a new cluster)")
	flags.StringSliceVar(&settings.servers, "server", nil, "a server and the address under which others reach it, as `NAME=HOST[:PORT]`; repeatable")
	flags.StringToStringVar(&settings.zones, "zone", nil, "a server's failure domain, as `NAME=ZONE`; repeatable")
	flags.StringSliceVar(&settings.extraHosts, "extra-host", nil, "another `host` for the certificates, such as a load balancer's; repeatable")
	flags.IntVar(&settings.memberCount, "members", 0, "how many of the first servers run etcd (default 3, or 1 with fewer servers)")
	flags.IntVar(&settings.shardCount, "shards", config.NewDefault().ShardCount, "shard count, which cannot change later")
	flags.StringVar(&settings.dataDirectory, "data-dir", "/var/lib/sparecast", "`directory` on the servers, in which each keeps its data under its name")
	flags.StringArrayVar(&settings.overrides, "set", nil, "set a configuration key on all servers, as `key=value`; repeatable")
	flags.BoolVar(&settings.allowPlaintext, "allow-plaintext", false, "use no TLS; only for a network that you trust")
	flags.BoolVar(&settings.isAddition, "add", false, "write only the directories of further servers, for the cluster in --output-dir")
	_ = command.MarkFlagRequired("server") // Fails only for an undefined flag.
	for _, clusterFlag := range []string{"encoder", "members", "shards", "set", "allow-plaintext"} {
		command.MarkFlagsMutuallyExclusive("add", clusterFlag)
	}
	_ = command.RegisterFlagCompletionFunc("encoder", completeEncoder)
	return command
}

var completeEncoder = cobra.FixedCompletions([]string{config.EncoderFFmpeg, config.EncoderSynthetic}, cobra.ShellCompDirectiveNoFileComp)

func runInit(output io.Writer, settings *initFlags) error {
	servers, err := parseInitServers(settings)
	if err != nil {
		return err
	}
	var cluster clusterFiles
	newFiles := map[string][]byte{}
	if settings.isAddition {
		cluster, err = loadClusterFiles(settings.directory)
	} else if cluster, err = createClusterFiles(settings, servers); err == nil {
		maps.Copy(newFiles, cluster.files)
	}
	if err != nil {
		return err
	}
	for _, server := range servers {
		serverFiles, err := cluster.createServerFiles(server, settings)
		if err != nil {
			return fmt.Errorf("server %s: %w", server.name, err)
		}
		for name, data := range serverFiles {
			newFiles[filepath.Join(server.name, name)] = data
		}
	}
	if err := createFiles(settings.directory, newFiles); err != nil {
		return err
	}
	printNextSteps(output, settings, cluster.template, servers)
	return nil
}

// createFiles writes nothing if one of the files exists.
func createFiles(directory string, files map[string][]byte) error {
	names := slices.Sorted(maps.Keys(files))
	for _, name := range names {
		path := filepath.Join(directory, name)
		if _, err := os.Lstat(path); err == nil {
			return fmt.Errorf("%s exists, and init replaces nothing; choose another --output-dir, or pass --add with a new server name", path)
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	for _, name := range names {
		path := filepath.Join(directory, name)
		if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
			return err
		}
		if err := createPrivateFile(path, files[name]); err != nil {
			return err
		}
	}
	return nil
}

func printNextSteps(w io.Writer, settings *initFlags, template config.Config, servers []initServer) {
	fmt.Fprintf(w, "Wrote the files of cluster %s to %s. Keep that directory private: it holds the cluster's secrets.\n\n", template.ClusterID, settings.directory)
	fmt.Fprintln(w, "1. Copy each server's directory to /etc/sparecast on its machine:")
	for _, server := range servers {
		fmt.Fprintf(w, "     %s -> %s (ports %d-%d)\n", filepath.Join(settings.directory, server.name), server.host, server.basePort, server.basePort+rtmpsPortOffset)
	}
	fmt.Fprintf(w, "   and start it there:\n     sparecast server --config /etc/sparecast/%s\n", serverConfigName)
	fmt.Fprintf(w, "2. Check the cluster:\n     export SPARECAST_CLIENT=%s\n     sparecast status\n", filepath.Join(settings.directory, clientFileName))
	if settings.isAddition {
		return
	}
	workerFiles, securityFlag := joinTokenName+" and "+caCertificateName, "--ca-file "+caCertificateName
	if !template.TLS.IsEnabled() {
		workerFiles, securityFlag = joinTokenName, "--allow-plaintext"
	}
	fmt.Fprintf(w, "3. Copy %s to each borrowed machine, and start a worker:\n     sparecast worker --server %s --join-token-file %s %s\n",
		workerFiles, strings.Join(listPublicURLs(template, servers), ","), joinTokenName, securityFlag)
	fmt.Fprintf(w, "4. Create a channel, and publish to rtmp://%s/live/STREAM_KEY:\n     sparecast channel create NAME\n", servers[0].getAddress(rtmpPortOffset))
	if len(template.Members) < 3 {
		fmt.Fprintln(w, "\nWarning: this cluster has one etcd member, and stops when that server fails. Use three servers or more.")
	}
}
