package cli

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"github.com/pocket-arena/sparecast/internal/cluster/registry"
	"github.com/pocket-arena/sparecast/internal/operations/admin"
	"github.com/pocket-arena/sparecast/internal/operations/provision"
	"github.com/pocket-arena/sparecast/internal/protocols/httpapi"
)

func newBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "backup [FILE]",
		Short: "Save the channels, pools and the hashes of stream keys and tokens",
		Long:  "Writes a backup as JSON to FILE, which must not exist, or to standard output. It holds no video.",
		Args:  cobra.MaximumNArgs(1),
	}
	newClient := addClientFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		client, err := newClient()
		if err != nil {
			return err
		}
		backup, err := client.CreateBackup(command.Context())
		if err != nil {
			return err
		}
		var indented bytes.Buffer
		if err := json.Indent(&indented, append(backup, '\n'), "", "  "); err != nil {
			return fmt.Errorf("server sent a malformed backup: %w", err)
		}
		if len(arguments) == 0 || arguments[0] == "-" {
			_, err = indented.WriteTo(command.OutOrStdout())
			return err
		}
		return provision.CreatePrivateFile(arguments[0], indented.Bytes())
	}
	return command
}

func newRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore FILE",
		Short: "Add a backup's channels, pools and tokens to a cluster",
		Long: "Adds the contents of FILE (- for standard input) and deletes nothing. The old stream keys and tokens\n" +
			"work again. Unless the cluster is new, the channels that it lacks are listed first, and nothing is changed\n" +
			"without --revive. An interrupted restore can be repeated with --revive.",
		Args: cobra.ExactArgs(1),
	}
	policy := command.Flags().String("on-conflict", string(registry.ConflictFail),
		"for a channel or pool that exists with other settings: fail (and change nothing), skip or overwrite")
	revivesChannels := command.Flags().Bool("revive", false, "create the channels that a cluster in use lacks, with their old stream keys")
	return newOperatorCommand(command, func(ctx context.Context, client *admin.Client, arguments []string) (result registry.RestoreResult, err error) {
		var backup []byte
		if arguments[0] == "-" {
			backup, err = io.ReadAll(command.InOrStdin())
		} else {
			backup, err = os.ReadFile(arguments[0])
		}
		if err == nil && !*revivesChannels {
			err = refuseRevival(ctx, client, backup, command.ErrOrStderr())
		}
		if path := getClientPath(command); err == nil && path != "" {
			err = operatorDirectory(filepath.Dir(path)).sendRevocations(ctx, client)
		}
		if err == nil {
			result, err = client.RestoreBackup(ctx, backup, registry.RestoreOptions{OnConflict: registry.ConflictPolicy(*policy), RevivesDeleted: *revivesChannels})
		}
		if httpapi.GetErrorStatus(err) == http.StatusUnauthorized {
			err = fmt.Errorf("%w; if the cluster has added the token in its servers' secrets.admin_token_file, pass that with --admin-token-file", err)
		}
		return result, err
	}, func(w io.Writer, result registry.RestoreResult) {
		fmt.Fprintf(w, "Channels, pools and tokens: %d created, %d unchanged, %d skipped, %d overwritten.\n",
			result.Created, result.Unchanged, result.Skipped, result.Overwritten)
	})
}

// refuseRevival prints the backup's channels that the cluster lacks, and then fails. A cluster forgets a deletion
// after a day, so it passes only a new cluster: one with no channel, and no token that the backup was taken with.
func refuseRevival(ctx context.Context, client *admin.Client, data []byte, output io.Writer) error {
	var backup struct {
		Channels []struct{ Name string }
		Tokens   []registry.Token
	}
	if json.Unmarshal(bytes.TrimPrefix(data, []byte("\ufeff")), &backup) != nil {
		return nil //nolint:nilerr // The server refuses it too, and names the line.
	}
	channels, err := listAllChannels(ctx, client, admin.ChannelQuery{})
	if err != nil {
		return err
	}
	list, err := client.ListTokens(ctx)
	if err != nil {
		return err
	}
	isOrigin := slices.ContainsFunc(backup.Tokens, func(saved registry.Token) bool {
		return slices.ContainsFunc(list.Tokens, func(current registry.Token) bool {
			return current.ID == saved.ID && current.CreatedAt.Equal(saved.CreatedAt)
		})
	})
	if len(channels) == 0 && !isOrigin {
		return nil
	}
	exists := make(map[string]bool, len(channels))
	for _, channel := range channels {
		exists[channel.Name] = true
	}
	missing := slices.DeleteFunc(backup.Channels, func(saved struct{ Name string }) bool { return exists[saved.Name] })
	if len(missing) == 0 {
		return nil
	}
	for _, saved := range missing {
		fmt.Fprintln(output, escapeText(saved.Name))
	}
	return fmt.Errorf("nothing was restored: the %d channels above are not in this cluster, and may have been deleted; "+
		"pass --revive to create them with their old stream keys, or remove them from the file", len(missing))
}
