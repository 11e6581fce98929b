package cli

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/pocket-arena/sparecast/internal/cluster/etcd"
	"github.com/pocket-arena/sparecast/internal/operations/admin"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
)

const drainPollInterval = 500 * time.Millisecond

func newDrainCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "drain NAME",
		Short: "Move a server's work to the others, and wait until it can be stopped",
		Long: "Fails the server's /readyz, hands over its shards and workers, and copies its segments to other servers.\n" +
			"Connected publishers stay until they leave or drain_timeout passes. The server keeps running.\n" +
			"It refuses if fewer than two servers would store segments, or if the stop would end the etcd quorum.",
		Args: cobra.ExactArgs(1),
	}
	return newOperatorCommand(command, func(ctx context.Context, client *admin.Client, arguments []string) (admin.ServerStatus, error) {
		if err := client.DrainServer(ctx, arguments[0]); err != nil {
			return admin.ServerStatus{}, err
		}
		return waitUntilDrained(ctx, client, arguments[0], command.ErrOrStderr())
	}, func(w io.Writer, server admin.ServerStatus) {
		fmt.Fprintf(w, "Server %s is drained and can be stopped.\n", server.Name)
	})
}

func waitUntilDrained(ctx context.Context, client *admin.Client, name string, progress io.Writer) (admin.ServerStatus, error) {
	var previousLine string
	for {
		if !monotonic.Sleep(ctx, drainPollInterval) {
			return admin.ServerStatus{}, fmt.Errorf("server %s is still draining: %w", name, ctx.Err())
		}
		status, err := client.GetStatus(ctx)
		if err != nil {
			return admin.ServerStatus{}, err
		}
		server, line, err := describeDrain(status, name)
		if err != nil || line == "" {
			return server, err
		}
		if line != previousLine {
			fmt.Fprintln(progress, line)
		}
		previousLine = line
	}
}

// describeDrain returns what the drain is waiting for, or an empty line if the server can be stopped.
func describeDrain(status admin.Status, name string) (server admin.ServerStatus, line string, err error) {
	// A member with metadata_only is not among the servers, and has no work.
	isRunningMember := slices.ContainsFunc(status.Metadata.Members, func(member admin.MemberStatus) bool {
		return member.Name == name && member.State != string(etcd.StateUnreachable)
	})
	server = admin.ServerStatus{Name: name, Live: isRunningMember, Draining: true}
	var draining []string
	for _, other := range status.Servers {
		if other.Name == name {
			server = other
		} else if other.Draining {
			draining = append(draining, other.Name)
		}
	}
	if !server.Live {
		return admin.ServerStatus{}, "", fmt.Errorf("server %s stopped or was silent before it was drained; repeat the command once it is live", name)
	}
	var blockedCount int
	if server.Archive != nil {
		blockedCount = server.Archive.FilesWithoutRoom
	}
	if !server.Draining || server.Error != "" || server.ShardCount+server.WorkerCount+server.PublisherCount > 0 || server.UnderReplicated > blockedCount {
		line = fmt.Sprintf("Waiting for %d shards, %d workers, %d publishers and %d segments",
			server.ShardCount, server.WorkerCount, server.PublisherCount, server.UnderReplicated)
		if blockedCount > 0 {
			line += "; the drain will fail, because the other spools lack room: " + admin.SpoolRoomAdvice
		}
		if server.PublisherCount > 0 {
			line += "; publishers are disconnected after drain_timeout, or when you stop the server"
		}
	} else if err := status.Metadata.CheckStop(name, draining); err != nil {
		line = "Waiting for the other etcd members: " + err.Error()
	} else if blockedCount > 0 {
		return admin.ServerStatus{}, "", fmt.Errorf("server %s has handed over its work, but the other spools lack room for %d of its files, so its disk is still needed. "+
			"Restart it now, and they have one copy until it is back; or %s, and repeat the command; or run 'sparecast server resume %[1]s'", name, blockedCount, admin.SpoolRoomAdvice)
	}
	return server, line, nil
}
