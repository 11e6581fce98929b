package cli

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/url"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/pocket-arena/sparecast/internal/operations/config"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/tools/bench"
	"github.com/pocket-arena/sparecast/internal/tools/bench/part"
)

// benchAccessFlags say how a part reaches a running cluster.
type benchAccessFlags struct {
	servers                       []string
	adminTokenFile, joinTokenFile string
	caFile                        string
	allowPlaintext                bool
	historyDirectory              string
}

func (f *benchAccessFlags) addFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.StringSliceVar(&f.servers, "server", nil, "`[NAME=]URL` of each server of a running cluster; NAME defaults to the host")
	flags.StringVar(&f.adminTokenFile, "admin-token-file", "", "`file` with the admin token of --server")
	flags.StringVar(&f.joinTokenFile, "join-token-file", "", "`file` with a join token of --server")
	flags.StringVar(&f.caFile, "ca-file", "", "PEM `file` with the certificate authority of --server")
	flags.BoolVar(&f.allowPlaintext, "allow-plaintext", false, "allow http:// addresses other than loopback, which exposes the tokens")
	flags.StringVar(&f.historyDirectory, "history-dir", "", "save each part's recorded history in this `directory`")
}

// listArguments returns the flags for a child process.
func (f *benchAccessFlags) listArguments() []string {
	return []string{
		"--server=" + strings.Join(f.servers, ","), "--admin-token-file=" + f.adminTokenFile, "--join-token-file=" + f.joinTokenFile,
		"--ca-file=" + f.caFile, "--allow-plaintext=" + strconv.FormatBool(f.allowPlaintext), "--history-dir=" + f.historyDirectory,
	}
}

func (f *benchAccessFlags) listServers() (servers []bench.Server) {
	for _, value := range f.servers {
		name, address, hasName := strings.Cut(value, "=")
		if !hasName {
			address = value
			if parsed, err := url.Parse(value); err == nil && parsed.Host != "" {
				name = parsed.Hostname()
			}
		}
		servers = append(servers, bench.Server{Name: name, URL: strings.TrimSuffix(address, "/")})
	}
	return servers
}

func (f *benchAccessFlags) buildPartOptions() (options part.Options, err error) {
	for _, server := range f.listServers() {
		options.Servers = append(options.Servers, server.URL)
	}
	transport, err := newTransport(options.Servers, f.caFile, f.allowPlaintext)
	if err != nil {
		return options, err
	}
	options.TLSConfig = transport.TLSClientConfig
	if len(f.servers) == 0 || f.adminTokenFile == "" {
		return options, errors.New("a running cluster needs --server and --admin-token-file")
	}
	if options.AdminToken, err = config.ReadSecret(f.adminTokenFile); err != nil {
		return options, fmt.Errorf("--admin-token-file: %w", err)
	}
	if f.joinTokenFile != "" {
		if options.JoinToken, err = config.ReadSecret(f.joinTokenFile); err != nil {
			return options, fmt.Errorf("--join-token-file: %w", err)
		}
	}
	if options.HistoryDirectory = f.historyDirectory; f.historyDirectory != "" {
		if err := os.MkdirAll(f.historyDirectory, 0o755); err != nil {
			return options, fmt.Errorf("--history-dir: %w", err)
		}
	}
	return options, nil
}

func newBenchPartCommand() *cobra.Command {
	var access benchAccessFlags
	var coordinator string
	command := &cobra.Command{
		Use:   "part --coordinator HOST:PORT --server URL,...",
		Short: "Generate one share of the load of 'sparecast bench --listen'",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			options, err := access.buildPartOptions()
			if err != nil {
				return err
			}
			connection, err := dialCoordinator(command.Context(), coordinator)
			if err != nil {
				return err
			}
			return part.Serve(command.Context(), connection, options)
		},
	}
	command.Flags().StringVar(&coordinator, "coordinator", "", "the --listen `address` of the run")
	_ = command.MarkFlagRequired("coordinator") // Fails only for an undefined flag.
	access.addFlags(command)
	addProfileFlag(command)
	return command
}

// dialCoordinator retries for a while, so that the processes of a run can start in any order.
func dialCoordinator(ctx context.Context, address string) (net.Conn, error) {
	const timeout, retryDelay = 30 * time.Second, 250 * time.Millisecond
	for deadline := time.Now().Add(timeout); ; monotonic.Sleep(ctx, retryDelay) {
		connection, err := (&net.Dialer{Timeout: timeout}).DialContext(ctx, "tcp", address)
		if err == nil {
			return connection, nil
		} else if ctx.Err() != nil || time.Now().After(deadline) {
			return nil, fmt.Errorf("connect to --coordinator %s: %w", address, err)
		}
	}
}
