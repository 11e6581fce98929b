package cli

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/pocket-arena/sparecast/internal/operations/admin"
)

func newChannelHealthCommand() *cobra.Command {
	return newOperatorCommand(&cobra.Command{Use: "health NAME", Short: "Show how a channel's source arrives; a read token suffices", Args: cobra.ExactArgs(1)},
		func(ctx context.Context, client *admin.Client, arguments []string) (admin.ChannelHealth, error) {
			return client.GetChannelHealth(ctx, arguments[0])
		}, printChannelHealth)
}

func printChannelHealth(w io.Writer, health admin.ChannelHealth) {
	fmt.Fprintf(w, "Channel\t%s\nState\t%s\n", health.Channel, health.State)
	if health.MeasuredSeconds > 0 {
		fmt.Fprintf(w, "Arrival rate\t%.2f of real time; last segment %.0f s ago\nVideo\t%dx%d, %.2f Mbit/s, %.4g of %.4g fps, keyframe interval %.3g s\n",
			health.ArrivalRate, health.SilenceSeconds, health.Width, health.Height, float64(health.Bitrate)/1e6, health.FrameRate, health.NominalFrameRate, health.KeyframeIntervalSeconds)
		fmt.Fprintf(w, "Drops\t%d frames and %d discontinuities in %.0f s\n", health.DroppedFrameCount, health.DiscontinuityCount, health.MeasuredSeconds)
	}
	for _, warning := range health.Warnings {
		fmt.Fprintf(w, "Warning\t%s\n", escapeText(warning))
	}
	if disconnect := health.LastDisconnect; disconnect != nil {
		fmt.Fprintf(w, "Last disconnect\t%s: %s\n", disconnect.Time.Format(time.RFC3339), escapeText(disconnect.Reason))
	}
}
