package cli

import (
	"github.com/spf13/cobra"

	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/operations/provision"
)

func newInitCommand() *cobra.Command {
	var options provision.Options
	command := &cobra.Command{
		Use:   "init --encoder KIND --server NAME=HOST...",
		Short: "Write the configuration, certificates and tokens of a cluster",
		Long: "Writes one directory for each server, and the operators' files. It never replaces a server's file or a secret.\n" +
			"A server uses the ports 8100 to 8107; HOST:PORT selects another first port.",
		Example: "  sparecast init --encoder ffmpeg --server a=10.0.0.1 --server b=10.0.0.2 --server c=10.0.0.3\n" +
			"  sparecast init --add --server d=10.0.0.4",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return provision.WriteCluster(command.OutOrStdout(), options)
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.Directory, "output-dir", "sparecast-cluster", "`directory` that receives the files")
	flags.StringVar(&options.Encoder, "encoder", "", "ffmpeg for playable video, or synthetic for tests (required for a new cluster)")
	flags.StringSliceVar(&options.Servers, "server", nil, "a server and the address under which others reach it, as `NAME=HOST[:PORT]`; repeatable")
	flags.StringToStringVar(&options.Zones, "zone", nil, "a server's failure domain, as `NAME=ZONE`; repeatable")
	flags.StringSliceVar(&options.ExtraHosts, "extra-host", nil, "another `host` for the certificates, such as a load balancer's; repeatable")
	flags.IntVar(&options.MemberCount, "members", 0, "how many servers run etcd, spread over zones and hosts (default 5, or 3 or 1 with fewer servers or hosts)")
	flags.IntVar(&options.ShardCount, "shards", 0, "initial shard count; shards split as the cluster grows (default 6 per server, and at least 64)")
	flags.StringVar(&options.DataDirectory, "data-dir", "", "`directory` on the servers, in which each keeps its data under its name (default "+provision.DefaultDataDirectory+")")
	flags.StringArrayVar(&options.Overrides, "set", nil, "set a configuration key on all servers, as `key=value`; repeatable")
	flags.BoolVar(&options.AllowPlaintext, "allow-plaintext", false, "use no TLS; only for a network that you trust")
	// This admits encoders that have neither RTMPS nor an SRT passphrase. It is off because anyone on their network path can
	// read the stream key and publish with it. Turn it on if that path is private. See journal/encrypted-srt.md.
	flags.BoolVar(&options.AllowPlaintextIngest, "allow-plaintext-ingest", false, "also accept RTMP and SRT without a passphrase, which expose stream keys to the network")
	flags.BoolVar(&options.IsAddition, "add", false, "write only the directories of further servers, for the cluster in --output-dir, with its --extra-host and --data-dir")
	_ = command.MarkFlagRequired("server") // Fails only for an undefined flag.
	for _, clusterFlag := range []string{"encoder", "members", "shards", "set", "allow-plaintext", "allow-plaintext-ingest"} {
		command.MarkFlagsMutuallyExclusive("add", clusterFlag)
	}
	_ = command.RegisterFlagCompletionFunc("encoder", completeEncoder)
	return command
}

var completeEncoder = cobra.FixedCompletions([]string{encoder.KindFFmpeg, encoder.KindSynthetic}, cobra.ShellCompDirectiveNoFileComp)
