package cli

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/pocket-arena/sparecast/internal/cluster/registry"
	"github.com/pocket-arena/sparecast/internal/operations/admin"
	"github.com/pocket-arena/sparecast/internal/operations/provision"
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
			"work again. An interrupted restore can be repeated.",
		Args: cobra.ExactArgs(1),
	}
	policy := command.Flags().String("on-conflict", string(registry.ConflictFail),
		"for a channel or pool that exists with other settings: fail (and change nothing), skip or overwrite")
	return newOperatorCommand(command, func(ctx context.Context, client *admin.Client, arguments []string) (result registry.RestoreResult, err error) {
		var backup []byte
		if arguments[0] == "-" {
			backup, err = io.ReadAll(command.InOrStdin())
		} else {
			backup, err = os.ReadFile(arguments[0])
		}
		if err != nil {
			return result, err
		}
		return client.RestoreBackup(ctx, backup, registry.ConflictPolicy(*policy))
	}, func(w io.Writer, result registry.RestoreResult) {
		fmt.Fprintf(w, "Channels, pools and tokens: %d created, %d unchanged, %d skipped, %d overwritten.\n",
			result.Created, result.Unchanged, result.Skipped, result.Overwritten)
	})
}
