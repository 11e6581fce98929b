package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/pocket-arena/sparecast/internal/operations/admin"
)

func newStatusCommand() *cobra.Command {
	return newOperatorCommand(
		&cobra.Command{Use: "status", Short: "Show the servers, the capacity and what is shed", Args: cobra.NoArgs},
		func(ctx context.Context, client *admin.Client, _ []string) (admin.Status, error) {
			return client.GetStatus(ctx)
		},
		printStatus,
	)
}

func printStatus(w io.Writer, status admin.Status) {
	fmt.Fprintf(w, "Cluster\t%s, %s encoder, as seen by %s\n", status.ClusterID, status.Encoder, status.Server)
	if status.FormatVersion > 0 {
		fmt.Fprintf(w, "Format\tversion %d\n", status.FormatVersion)
	}
	if !status.HasQuorum {
		fmt.Fprintf(w, "Quorum\tLOST: %s cannot reach etcd, so the rest may be outdated\n", status.Server)
	}
	printProblems(w, status)
	if !status.HasQuorum && len(status.Servers) == 0 {
		return // The server has loaded nothing yet, so its counts would be 0.
	}
	fmt.Fprintf(w, "Channels\t%d live, %d disabled, %d total\n", status.Channels.Live, status.Channels.Disabled, status.Channels.Total)
	fmt.Fprintf(w, "Workers\t%d, %s\n", status.CountWorkers(), status.DescribeLoad())
	fmt.Fprintf(w, "Pictures\t%s\n", describeVerification(status.Verification))
	fmt.Fprintf(w, "Shed\t%s\n", status.DescribeCutLine())
	fmt.Fprintln(w, "\nSERVER\tSTATE\tZONE\tETCD\tSHARDS\tWORKERS\tURL")
	for _, server := range status.Servers {
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%d\t%d\t%s\n", server.Name, describeServerState(server, status.Controller),
			cmp.Or(server.Zone, "-"), cmp.Or(server.EtcdRole, "-"), server.ShardCount, server.WorkerCount, server.URL)
	}
	fmt.Fprintln(w, "\nRENDITION\tPUBLISHED\tSHED\tMISSED")
	for _, rendition := range status.Renditions {
		fmt.Fprintf(w, "%s\t%d\t%d\t%d\n", rendition.Name, rendition.Published, rendition.Shed, rendition.Missed)
	}
	fmt.Fprintln(w, "\nPOOL\tSTATE\tWORKERS\tSLOTS")
	for _, pool := range status.Pools {
		fmt.Fprintf(w, "%s\t%s\t%d\t%d\n", pool.Name, describePoolState(pool.Pool), pool.WorkerCount, pool.SlotCount)
	}
}

func printProblems(w io.Writer, status admin.Status) {
	if status.Metadata.Problem != "" {
		fmt.Fprintf(w, "Metadata\twaiting: %s\n", status.Metadata.Problem)
	}
	if status.Metadata.NeedsOperator {
		fmt.Fprintln(w, "Action\tstart the unreachable members, or see `sparecast server recover --help`")
	}
	for _, member := range status.Metadata.Members {
		if member.State != "running" || member.Error != "" {
			fmt.Fprintf(w, "Member\t%s is %s\n", member.Name, strings.TrimSuffix(member.State+": "+member.Error, ": "))
		}
	}
	for _, server := range status.Servers {
		for _, index := range slices.Sorted(maps.Keys(server.FailedShards)) {
			fmt.Fprintf(w, "Shard\t%d has FAILED on %s: %s\n", index, server.Name, server.FailedShards[index])
		}
	}
}

func describeServerState(server admin.ServerStatus, controller string) string {
	switch {
	case !server.Live:
		return "down"
	case server.Error != "":
		return "unreachable"
	case server.Draining:
		return "draining"
	case server.Name == controller:
		return "live, controller"
	}
	return "live"
}

func describeVerification(status admin.VerificationStatus) string {
	const maxNameCount = 5
	text := fmt.Sprintf("%d workers verified", status.VerifiedWorkerCount)
	if status.IsPoolTooSmall {
		text = "too few workers to verify: removing a wrong one takes two others"
	}
	if names := status.Quarantined; len(names) > maxNameCount {
		text += fmt.Sprintf("; %d quarantined, such as %s", len(names), strings.Join(names[:maxNameCount], ", "))
	} else if len(names) > 0 {
		text += "; quarantined: " + strings.Join(names, ", ")
	}
	return text
}
