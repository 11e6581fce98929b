// Package cli defines the commands of the sparecast binary, one file per command.
package cli

import (
	"fmt"

	"github.com/spf13/cobra"
)

// NewRootCommand returns the command tree. Cancelling a command's context requests a graceful stop.
func NewRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "sparecast",
		Short:         "Live transcoding to HLS on preemptible workers",
		Version:       getVersion(),
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.SetFlagErrorFunc(appendHelpHint)
	root.AddCommand(
		newServerCommand(),
		newWorkerCommand(),
		newSimCommand(),
		newDevCommand(),
		newInitCommand(),
		newPushCommand(),
		newStatusCommand(),
		newChannelCommand(),
		newRecordingCommand(),
		newSettingsCommand(),
		newLadderCommand(),
		newPoolCommand(),
		newTokenCommand(),
		newSigningKeyCommand(),
		newBackupCommand(),
		newRestoreCommand(),
		newBenchCommand(),
		newVersionCommand(),
	)
	refuseOctalFlags(root)
	return root
}

func appendHelpHint(command *cobra.Command, err error) error {
	return fmt.Errorf("%w; see '%s --help'", err, command.CommandPath())
}

// newCommandGroup returns a command that fails for an unknown subcommand.
func newCommandGroup(name, summary string, subcommands ...*cobra.Command) *cobra.Command {
	group := &cobra.Command{
		Use: name, Short: summary, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	group.AddCommand(subcommands...)
	return group
}
