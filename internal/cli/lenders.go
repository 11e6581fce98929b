package cli

import (
	"context"
	"fmt"
	"io"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/pocket-arena/sparecast/internal/operations/admin"
	"github.com/pocket-arena/sparecast/internal/scheduling/lending"
)

func newWorkerListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List the cluster's workers", Args: cobra.NoArgs}
	query := lending.WorkerQuery{Limit: admin.MaxPageSize}
	command.Flags().StringVar(&query.Pool, "pool", "", "only the workers of the pool with this `name`")
	command.Flags().StringVar(&query.Search, "search", "", "only workers whose name contains this `text`")
	return newOperatorCommand(command, func(ctx context.Context, client *admin.Client, _ []string) (admin.WorkerList, error) {
		for all := (admin.WorkerList{Workers: []lending.Worker{}}); ; {
			page, err := client.ListWorkers(ctx, query)
			all.Workers, all.MissingServers = append(all.Workers, page.Workers...), slices.Compact(slices.Sorted(slices.Values(append(all.MissingServers, page.MissingServers...))))
			if all.Total, query.After = len(all.Workers), page.Next; err != nil || page.Next == "" {
				return all, err
			}
		}
	}, printWorkers)
}

func printWorkers(w io.Writer, list admin.WorkerList) {
	fmt.Fprintln(w, "POOL\tWORKER\tSERVER\tSTATE\tSLOTS\tJOBS\tENCODER\tCONNECTED\tFALLBACK REASON")
	for _, worker := range list.Workers {
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%d\t%d\t%s\t%v\t%s\n", worker.Pool, worker.Name, worker.Server, worker.State, worker.SlotCount, worker.JobCount,
			escapeText(worker.Encoder), time.Duration(worker.ConnectedSeconds)*time.Second, escapeText(worker.FallbackReason))
	}
	if len(list.MissingServers) > 0 {
		fmt.Fprintf(w, "\nWorkers may be missing: no answer from %s.\n", strings.Join(list.MissingServers, ", "))
	}
}

func newPoolUsageCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "usage NAME", Short: "Show the core-seconds that a pool has lent, and what became of them", Args: cobra.ExactArgs(1),
		Example: "  sparecast pool usage ci --from 2027-01-01 --to 2027-02-01",
	}
	command.Flags().String("from", "", "`time` such as 2027-01-31T12:00:00Z, or a date in UTC (default: the first record)")
	command.Flags().String("to", "", "`time` or date, which is excluded (default: now)")
	return newOperatorCommand(command, func(ctx context.Context, client *admin.Client, arguments []string) (admin.PoolUsage, error) {
		interval := url.Values{}
		for _, name := range []string{"from", "to"} {
			if flag := command.Flags().Lookup(name); flag.Changed {
				interval.Set(name, flag.Value.String())
			}
		}
		return client.GetPoolUsage(ctx, arguments[0], interval)
	}, func(w io.Writer, usage admin.PoolUsage) {
		fmt.Fprintf(w, "Pool\t%s\nFrom\t%s\nTo\t%s\nLent\t%.0f core-seconds\nUsed\t%.0f core-seconds\nDiscarded\t%.0f core-seconds\n", usage.Pool,
			usage.From.Format(time.RFC3339), usage.To.Format(time.RFC3339), usage.CoreSeconds.Lent, usage.CoreSeconds.Used, usage.CoreSeconds.Discarded)
	})
}
