package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"math"

	"github.com/spf13/cobra"

	"github.com/pocket-arena/sparecast/internal/operations/admin"
	"github.com/pocket-arena/sparecast/internal/platform/asynclog"
	"github.com/pocket-arena/sparecast/internal/platform/host"
	"github.com/pocket-arena/sparecast/internal/platform/wakeup"
	"github.com/pocket-arena/sparecast/internal/server"
)

func newServerCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "server",
		Short: "Run a server, or drain or remove one",
		Long:  "Runs a server until SIGINT or SIGTERM, and then hands its shards and workers over to the others.\nSIGHUP reloads the certificates, log.level and the keys that 'sparecast settings get' lists.",
		Args:  cobra.NoArgs,
	}
	loadConfig := addConfigFlags(command)
	addProfileFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		configuration, err := loadConfig()
		if err != nil {
			return err
		}
		machine, err := host.Open()
		if err != nil {
			return err
		}
		wakeup.AdviseHugeHeap(min(machine.ReadMemoryLimit(), cmp.Or(int64(configuration.Limits.Memory), math.MaxInt64)))
		go wakeup.ScaleProcessors(command.Context())
		go wakeup.LimitCollections(command.Context())
		reloader := &server.Reloader{LoadConfig: loadConfig, LogLevel: new(slog.LevelVar)}
		reloader.LogLevel.Set(configuration.Log.Level)
		logger, flush := asynclog.Start(command.ErrOrStderr(), func(output io.Writer) *slog.Logger { return configuration.Log.NewLogger(output, reloader.LogLevel) })
		defer flush()
		return server.Run(command.Context(), configuration, reloader, logger)
	}
	command.AddCommand(
		newDrainCommand(),
		newRecoverCommand(),
		newServerActionCommand("resume", "End a server's drain", "takes work again", (*admin.Client).ResumeServer),
		newServerActionCommand("remove", "Forget a stopped server for good", "is removed", (*admin.Client).RemoveServer),
	)
	return command
}

// newServerActionCommand returns a command that calls the admin API with a server's name.
func newServerActionCommand(verb, summary, outcome string, call func(*admin.Client, context.Context, string) error) *cobra.Command {
	type result struct {
		Server string `json:"server"`
	}
	return newOperatorCommand(&cobra.Command{Use: verb + " NAME", Short: summary, Args: cobra.ExactArgs(1)},
		func(ctx context.Context, client *admin.Client, arguments []string) (result, error) {
			return result{arguments[0]}, call(client, ctx, arguments[0])
		}, func(w io.Writer, r result) { fmt.Fprintf(w, "Server %s %s.\n", r.Server, outcome) })
}
