package cli

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/pocket-arena/sparecast/internal/archive"
	"github.com/pocket-arena/sparecast/internal/cluster/registry"
	"github.com/pocket-arena/sparecast/internal/operations/admin"
	"github.com/pocket-arena/sparecast/internal/operations/provision"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/protocols/httpapi"
)

// orphanTimeout bounds the search that follows a restore.
const orphanTimeout = 3 * timing.Session

func newBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "backup [FILE]",
		Short:   "Save the channels, pools and the hashes of stream keys and tokens",
		Long:    "Writes a backup as JSON to FILE, which must not exist, or to standard output. It holds no video and no secret.",
		Example: `  sparecast backup "backup-$(date +%FT%H%M%S).json"`,
		Args:    cobra.MaximumNArgs(1),
	}
	newClient := addClientFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		client, err := newClient()
		if err != nil {
			return err
		}
		isFile := len(arguments) > 0 && arguments[0] != "-"
		if isFile {
			if _, err := os.Lstat(arguments[0]); err == nil {
				return fmt.Errorf(`%s: %w, and a backup replaces none; on a schedule, use a name such as "backup-$(date +%%FT%%H%%M%%S).json"`, arguments[0], syscall.EEXIST)
			}
		}
		backup, err := client.CreateBackup(command.Context())
		if err != nil {
			return err
		}
		var omitted struct {
			Unfinished     []archive.ItemRef `json:"unfinished_recordings"`
			UnverifiedBans []string          `json:"unverified_bans"`
		}
		_ = json.Unmarshal(backup, &omitted) // Indent reports a malformed backup.
		if len(omitted.UnverifiedBans) > 0 {
			fmt.Fprintf(command.ErrOrStderr(), admin.UnverifiedBansFormat+"\n", omitted.UnverifiedBans)
		}
		if len(omitted.Unfinished) > 0 {
			fmt.Fprintf(command.ErrOrStderr(), "%d recordings are in progress, and this backup cannot restore them; it lists them under unfinished_recordings.\n"+
				"To keep them, take another after they have ended ('channel update NAME --record=false' ends one), or use 'recording export'.\n", len(omitted.Unfinished))
		}
		var indented bytes.Buffer
		if err := json.Indent(&indented, append(backup, '\n'), "", "  "); err != nil {
			return fmt.Errorf("server sent a malformed backup: %w", err)
		}
		if !isFile {
			_, err = indented.WriteTo(command.OutOrStdout())
			return err
		}
		return provision.CreatePrivateFile(arguments[0], indented.Bytes())
	}
	return command
}

func newRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore {FILE | --replace-original [FILE]}",
		Short: "Add a backup's channels, pools and tokens to a cluster",
		Long: "Adds the contents of FILE (- for standard input). The old stream keys and tokens\n" +
			"work again. Unless the cluster is new, the channels that it lacks are listed first, and nothing is changed\n" +
			"without --revive. An interrupted restore can be repeated with --revive, and continues.\n\n" +
			"The original cluster may still run, as in a rehearsal. So no restored recording is purged until 24 hours after\n" +
			"--replace-original, and without that flag a new or emptied cluster does not get the backup's webhook.url.",
		Args: cobra.MaximumNArgs(1),
	}
	policy := command.Flags().String("on-conflict", string(registry.ConflictFail),
		"for a channel, pool, ladder or setting that has another value: fail (and change nothing), skip, or overwrite (also a ban, and a deletion that a recovery has lost)")
	revivesChannels := command.Flags().Bool("revive", false, "create the channels that a cluster in use lacks, with their old stream keys, and the recordings that a newer backup lacks")
	replacesOriginal := command.Flags().Bool("replace-original", false, "confirm that the backup's cluster is gone, so that this one purges its recordings when they expire or are deleted")
	hasFile := false
	return newOperatorCommand(command, func(ctx context.Context, client *admin.Client, arguments []string) (result admin.RestoreResult, err error) {
		if hasFile = len(arguments) > 0; !hasFile && !*replacesOriginal {
			return result, errors.New("FILE is missing")
		} else if !hasFile {
			return client.ConfirmReplacement(ctx)
		}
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
			result, err = client.RestoreBackup(ctx, backup, registry.RestoreOptions{
				OnConflict: registry.ConflictPolicy(*policy), RevivesDeleted: *revivesChannels, ReplacesOriginal: *replacesOriginal,
			})
		}
		if err == nil {
			result.Warnings = append(result.Warnings, describeOrphans(ctx, client)...)
		}
		if httpapi.GetErrorStatus(err) == http.StatusUnauthorized {
			err = fmt.Errorf("%w; if the cluster has added the token in its servers' secrets.admin_token_file, pass that with --admin-token-file", err)
		}
		return result, err
	}, func(w io.Writer, result admin.RestoreResult) {
		const countFormat = "%s: %d created, %d unchanged, %d skipped, %d overwritten.\n"
		if hasFile {
			fmt.Fprintf(w, countFormat, "Channels, pools and tokens", result.Created, result.Unchanged, result.Skipped, result.Overwritten)
		}
		if counts := result.Recordings; counts != (registry.RestoreResult{}) {
			fmt.Fprintf(w, countFormat, "Those counts include the recordings, clips and evidence", counts.Created, counts.Unchanged, counts.Skipped, counts.Overwritten)
		}
		if *replacesOriginal {
			fmt.Fprintln(w, "This cluster replaces the original. In 24 hours it begins to purge the restored recordings that have expired or were deleted.")
		}
		for _, warning := range result.Warnings {
			fmt.Fprintln(w, escapeText(warning))
		}
	})
}

// describeOrphans returns a warning if the archive has files that the restored catalog lacks, or may have.
func describeOrphans(ctx context.Context, client *admin.Client) []string {
	ctx, cancel := context.WithTimeout(ctx, orphanTimeout)
	defer cancel()
	switch orphans, err := client.ListOrphans(ctx); {
	case len(orphans.Directories) > 0:
		return []string{fmt.Sprintf("The archive has files that this cluster neither plays nor purges, such as %s/. 'sparecast recording orphans' lists them.", orphans.Directories[0])}
	case err != nil && httpapi.GetErrorStatus(err) != http.StatusNotFound: // Release 0.4 has no such route.
		return []string{"The archive may have files that this cluster neither plays nor purges. 'sparecast recording orphans' lists them."}
	}
	return nil
}

func newOrphansCommand() *cobra.Command {
	return newOperatorCommand(&cobra.Command{
		Use: "orphans", Short: "List the archive's directories that belong to no recording, clip or evidence", Args: cobra.NoArgs,
		Long: "They were written after the restored backup, or by another cluster with the same archive.url. This cluster neither plays nor\n" +
			"purges them. Restore a backup that has them, or delete them with the bucket's own tools once no cluster uses them.",
	}, func(ctx context.Context, client *admin.Client, _ []string) (archive.OrphanPage, error) {
		return client.ListOrphans(ctx)
	}, func(w io.Writer, orphans archive.OrphanPage) {
		for _, directory := range orphans.Directories {
			fmt.Fprintln(w, directory+"/")
		}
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
