package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/operations/admin"
)

func newStatusCommand() *cobra.Command {
	return newOperatorCommand(
		&cobra.Command{Use: "status", Short: "Show the problems, the servers, the capacity and what is shed", Args: cobra.NoArgs},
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
	// A server that is starting has loaded nothing, so its counts would be 0.
	if !status.IsStarting {
		fmt.Fprintf(w, "Channels\t%d live (%d protected), %d disabled, %d total\n",
			status.Channels.Live, status.CutLine.ProtectedChannelCount, status.Channels.Disabled, status.Channels.Total)
		fmt.Fprintf(w, "Workers\t%s, %s\n", describeWorkers(status), status.DescribeLoad())
		fmt.Fprintf(w, "Order\t%s\n", describeShedOrder(status))
		fmt.Fprintf(w, "Shed\t%s\n", status.DescribeCutLine())
	}
	for _, problem := range status.Diagnose() {
		fmt.Fprintf(w, "%s\t%s. %s\n", strings.ToUpper(problem.Severity), problem.Title, escapeText(problem.Text))
	}
	if len(status.Metadata.Members) > 0 {
		fmt.Fprintln(w, "\nETCD MEMBER\tSTATE\tROLE")
	}
	for _, member := range status.Metadata.Members {
		fmt.Fprintf(w, "%s\t%s\t%s\n", member.Name, member.State, member.Role)
	}
	if !status.IsStarting {
		printStatusTables(w, status)
	}
}

func printStatusTables(w io.Writer, status admin.Status) {
	fmt.Fprintln(w, "\nSERVER\tSTATE\tZONE\tSHARDS\tWORKERS\tURL")
	slices.SortFunc(status.Servers, func(a, b admin.ServerStatus) int { return channel.CompareNames(a.Name, b.Name) })
	for _, server := range status.Servers {
		fmt.Fprintf(w, "%s\t%s\t%s\t%d\t%d\t%s\n", server.Name, describeServerState(server, status), cmp.Or(server.Zone, "-"), server.ShardCount, server.WorkerCount, server.URL)
	}
	fmt.Fprintln(w, "\nRENDITION\tPUBLISHED\tSHED\tMISSED\tINPUT ERRORS\tNOT APPLICABLE")
	for _, counts := range status.Renditions {
		fmt.Fprintf(w, "%s\t%d\t%d\t%d\t%d\t%d\n", counts.Name, counts.Published, counts.Shed, counts.Missed, counts.InputErrors, counts.NotApplicable)
	}
	fmt.Fprintln(w, "\nPOOL\tSTATE\tWORKERS\tSLOTS")
	for _, pool := range status.Pools {
		fmt.Fprintf(w, "%s\t%s\t%d\t%d\n", pool.Name, describePoolState(pool.Pool), pool.WorkerCount, pool.SlotCount)
	}
}

func describeShedOrder(status admin.Status) string {
	var steps []string
	if status.CutLine.HasEconomy {
		steps = append(steps, "economy settings")
	}
	for index := len(status.Renditions) - 1; index > 0 && !status.Renditions[index].IsLowest; index-- {
		steps = append(steps, status.Renditions[index].Name)
	}
	text := cmp.Or(strings.Join(steps, ", then "), "nothing can be shed")
	if status.CutLine.ProtectedChannelCount > 0 && len(steps) > 0 {
		text += "; then the same on protected channels"
	}
	return text
}

func describeWorkers(status admin.Status) string {
	text := fmt.Sprintf("%d (%d with verified pictures", status.CountWorkers(), status.Verification.VerifiedWorkerCount)
	if count := status.CountWorkersWithoutSlots(); count > 0 && status.HasQuorum {
		text += fmt.Sprintf("; %d without a slot: on a busy host, stopping or suspended", count)
	}
	return text + ")"
}

func describeServerState(server admin.ServerStatus, status admin.Status) string {
	state := status.DescribeServerState(server)
	if state == "live" && server.Name == status.Controller {
		return "live, controller"
	}
	return state
}
