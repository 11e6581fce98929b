package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/pocket-arena/sparecast/internal/cluster/registry"
	"github.com/pocket-arena/sparecast/internal/operations/admin"
)

func newPoolCommand() *cobra.Command {
	return newCommandGroup("pool", "Manage worker pools; a pool is created with its first join token",
		newOperatorCommand(&cobra.Command{Use: "list", Short: "List pools", Args: cobra.NoArgs},
			func(ctx context.Context, client *admin.Client, _ []string) (admin.PoolList, error) {
				return client.ListPools(ctx)
			},
			func(w io.Writer, list admin.PoolList) { printPools(w, list.Pools...) }),
		newPoolUsageCommand(),
		newPoolSwitchCommand("disable", "Disconnect a pool's workers and refuse its join tokens", true),
		newPoolSwitchCommand("enable", "Accept a pool's workers again", false),
	)
}

func newPoolSwitchCommand(verb, summary string, isDisabled bool) *cobra.Command {
	return newOperatorCommand(&cobra.Command{Use: verb + " NAME", Short: summary, Args: cobra.ExactArgs(1)},
		func(ctx context.Context, client *admin.Client, arguments []string) (registry.Pool, error) {
			return client.SetPoolDisabled(ctx, arguments[0], isDisabled)
		}, func(w io.Writer, pool registry.Pool) { printPools(w, pool) })
}

func printPools(w io.Writer, pools ...registry.Pool) {
	fmt.Fprintln(w, "POOL\tSTATE")
	for _, pool := range pools {
		fmt.Fprintf(w, "%s\t%s\n", pool.Name, describePoolState(pool))
	}
}

func describePoolState(pool registry.Pool) string {
	if pool.Disabled {
		return "disabled"
	}
	return "enabled"
}
