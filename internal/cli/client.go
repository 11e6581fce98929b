package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/pocket-arena/sparecast/internal/operations/admin"
	"github.com/pocket-arena/sparecast/internal/operations/config"
)

// addClientFlags declares the connection flags of an operator command, and returns the function that
// builds the client. A flag takes precedence over its variable, and both over the client file.
func addClientFlags(command *cobra.Command) func() (*admin.Client, error) {
	flags := command.Flags()
	flags.String("client", "", "client `file` from init or dev (SPARECAST_CLIENT)")
	servers := flags.StringSlice("server", nil, "base `URL` of a server; repeatable (SPARECAST_SERVER)")
	tokenFile := flags.String("admin-token-file", "", "`file` that holds the admin token (or the token in SPARECAST_ADMIN_TOKEN)")
	caFile := flags.String("ca-file", "", "`file` with the cluster's CA certificate (SPARECAST_CA_FILE)")
	allowPlaintext := flags.Bool("allow-plaintext", false, "permit http:// servers off loopback, which exposes the admin token")
	return func() (_ *admin.Client, err error) {
		var settings config.Client
		var loadSeed func() (admin.SeedCredentials, error)
		if path := getClientPath(command); path != "" {
			if settings, err = config.LoadClient(path); err != nil {
				return nil, err
			}
			loadSeed = func() (admin.SeedCredentials, error) {
				return operatorDirectory(filepath.Dir(path)).loadSeed(settings.AdminTokenFile)
			}
		}
		if list := cmp.Or(strings.Join(*servers, ","), os.Getenv("SPARECAST_SERVER")); list != "" {
			settings.Servers = strings.Split(list, ",")
		}
		settings.CAFile = cmp.Or(*caFile, os.Getenv("SPARECAST_CA_FILE"), settings.CAFile)
		settings.AllowPlaintext = settings.AllowPlaintext || *allowPlaintext
		token, err := config.ReadSecretVariable("SPARECAST_ADMIN_TOKEN")
		if path := cmp.Or(*tokenFile, settings.AdminTokenFile); *tokenFile != "" || (token == "" && err == nil && path != "") {
			token, err = config.ReadSecret(path)
		}
		if err != nil {
			return nil, fmt.Errorf("admin token: %w", err)
		}
		return newAdminClient(settings, token, loadSeed)
	}
}

// getClientPath returns the client file of an operator command, or "".
func getClientPath(command *cobra.Command) string {
	return cmp.Or(command.Flag("client").Value.String(), os.Getenv("SPARECAST_CLIENT"))
}

func newAdminClient(settings config.Client, token string, loadSeed func() (admin.SeedCredentials, error)) (*admin.Client, error) {
	if len(settings.Servers) == 0 || token == "" {
		return nil, errors.New("no server or no admin token: pass --client with the client.yaml that init or dev wrote, " +
			"or set SPARECAST_CLIENT, or SPARECAST_SERVER and SPARECAST_ADMIN_TOKEN")
	}
	transport, err := newTransport(settings.Servers, settings.CAFile, settings.AllowPlaintext)
	if err != nil {
		return nil, err
	}
	return admin.NewClient(admin.ClientOptions{Servers: settings.Servers, Token: token, HTTPClient: &http.Client{Transport: transport}, LoadSeed: loadSeed})
}

// newOperatorCommand makes command call the admin API, and print the result as JSON or with
// printText, whose tab-separated columns are aligned.
func newOperatorCommand[Result any](
	command *cobra.Command,
	call func(ctx context.Context, client *admin.Client, arguments []string) (Result, error),
	printText func(io.Writer, Result),
) *cobra.Command {
	newClient := addClientFlags(command)
	printsJSON := command.Flags().Bool("json", false, "print the result as JSON")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		client, err := newClient()
		if err != nil {
			return err
		}
		result, err := call(command.Context(), client, arguments)
		if err != nil {
			return err
		}
		if *printsJSON {
			encoder := json.NewEncoder(command.OutOrStdout())
			encoder.SetIndent("", "  ")
			return encoder.Encode(result)
		}
		table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
		printText(table, result)
		return table.Flush()
	}
	return command
}
