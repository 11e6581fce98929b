package cli

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/pocket-arena/sparecast/internal/operations/admin"
)

const recoveryRisk = "If a reachable member's disk is an old copy, or was lost, the commits that only an unreachable member holds\n" +
	"are lost for good: saved segments, channels, stream keys and revocations. Start that member instead if you can"

func newRecoverCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "recover --accept-data-loss",
		Short: "Resume without an etcd member that may hold the last commits",
		Long:  "Restarts the metadata store from the newest reachable disk, when `sparecast status` says that it needs an operator.\n" + recoveryRisk + ".",
		Args:  cobra.NoArgs,
	}
	acceptsDataLoss := command.Flags().Bool("accept-data-loss", false, "confirm that the last commits may be lost")
	return newOperatorCommand(command, func(ctx context.Context, client *admin.Client, _ []string) (struct{}, error) {
		if !*acceptsDataLoss {
			return struct{}{}, errors.New("--accept-data-loss is required.\n" + recoveryRisk)
		}
		return struct{}{}, client.ForceRecovery(ctx)
	}, func(w io.Writer, _ struct{}) { fmt.Fprintln(w, "The metadata store has resumed.") })
}
