package cli

import (
	"github.com/spf13/cobra"

	"github.com/pocket-arena/sparecast/internal/admin"
	"github.com/pocket-arena/sparecast/internal/server"
	"github.com/pocket-arena/sparecast/internal/wakeup"
)

func newServerCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "server",
		Short: "Run a server, or drain or remove one",
		Long:  "Runs a server until SIGINT or SIGTERM, and then hands its shards and workers over to the others.",
		Args:  cobra.NoArgs,
	}
	loadConfig := AddConfigFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		configuration, err := loadConfig()
		if err != nil {
			return err
		}
		go wakeup.ScaleProcessors(command.Context())
		return server.Run(command.Context(), configuration, configuration.Log.NewLogger(command.ErrOrStderr()))
	}
	command.AddCommand(
		newDrainCommand(),
		newServerActionCommand("resume", "End a server's drain", "takes work again", (*admin.Client).ResumeServer),
		newServerActionCommand("remove", "Forget a stopped server and its etcd member for good", "is removed", (*admin.Client).RemoveServer),
	)
	return command
}
