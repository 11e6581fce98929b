package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/cluster/registry"
	"github.com/pocket-arena/sparecast/internal/operations/admin"
)

func newChannelCommand() *cobra.Command {
	return newCommandGroup("channel", "Manage channels and stream keys",
		newChannelPutCommand("create", "Create a channel and print its stream key", createChannel),
		newChannelPutCommand("update", "Change a channel's settings", updateChannel),
		newChannelSwitchCommand("disable", "Ban a channel: disconnect its publisher, stop serving it, and hide the broadcasts of the last retention (2 minutes) for good", true),
		newChannelSwitchCommand("enable", "Lift a channel's ban; the broadcasts of the retention before it stay hidden, with their recordings and clips", false),
		newChannelListCommand(),
		newChannelHealthCommand(),
		newPlaybackTokenCommand(),
		newOperatorCommand(
			&cobra.Command{Use: "get NAME", Aliases: []string{"show", "status"}, Short: "Show a channel's input and recent segments", Args: cobra.ExactArgs(1)},
			func(ctx context.Context, client *admin.Client, arguments []string) (admin.ChannelDetail, error) {
				return client.GetChannel(ctx, arguments[0])
			}, printChannelDetail),
		newOperatorCommand(
			&cobra.Command{Use: "history NAME", Short: "Show what became of a channel's segments in the last 15 minutes", Args: cobra.ExactArgs(1)},
			func(ctx context.Context, client *admin.Client, arguments []string) (admin.ChannelHistory, error) {
				return client.GetChannelHistory(ctx, arguments[0])
			}, printChannelHistory),
		newOperatorCommand(
			&cobra.Command{Use: "rotate-key NAME", Short: "Replace the stream key and disconnect the old key's publisher", Args: cobra.ExactArgs(1)},
			func(ctx context.Context, client *admin.Client, arguments []string) (admin.Channel, error) {
				return client.RotateStreamKey(ctx, arguments[0])
			}, printChannel),
		newOperatorCommand(
			&cobra.Command{Use: "delete NAME", Short: "Delete a channel, its stream key and its playlists", Args: cobra.ExactArgs(1)},
			func(ctx context.Context, client *admin.Client, arguments []string) (map[string]string, error) {
				return map[string]string{"deleted": arguments[0]}, client.DeleteChannel(ctx, arguments[0])
			}, func(w io.Writer, result map[string]string) {
				fmt.Fprintf(w, "Deleted channel %s.\n", result["deleted"])
			}),
	)
}

type putChannelFunction func(ctx context.Context, client *admin.Client, name string, update registry.ChannelUpdate) (admin.Channel, error)

func newChannelPutCommand(verb, summary string, putChannel putChannelFunction) *cobra.Command {
	command := &cobra.Command{Use: verb + " NAME", Short: summary, Args: cobra.ExactArgs(1)}
	flags := command.Flags()
	viewers := flags.Int("viewers", 0, "viewer count; among equal priorities, channels with fewer viewers are shed first")
	priority := flags.Int("priority", 0, "channels with a higher priority lose each rendition later")
	isProtected := flags.Bool("protected", false, "shed this channel only after all others have only their lowest rendition; --protected=false ends that")
	latencyMode := flags.String("latency-mode", "", "`mode` from the next broadcast on: standard, low, or default for the servers' latency_mode")
	isRecorded := flags.Bool("record", false, "record each broadcast to the servers' archive.url; --record=false ends that")
	playbackPolicy := flags.String("playback-policy", "", "`policy` for viewers: public, or signed to require a playback token; what is saved while signed keeps needing one")
	opensSavedMedia := flags.Bool("open-saved-media", false, "make public the recordings and clips that a public channel saved while it was signed")
	ladder := flags.String("ladder", "", "`name` of the ladder from the next broadcast on, or default")
	maxBitrate := flags.Int("max-bitrate", 0, "refuse a source above this many `bits` per second; 0 for no limit")
	return newOperatorCommand(command, func(ctx context.Context, client *admin.Client, arguments []string) (admin.Channel, error) {
		return putChannel(ctx, client, arguments[0], registry.ChannelUpdate{
			Viewers:        selectIfChanged(command, "viewers", viewers),
			Priority:       selectIfChanged(command, "priority", priority),
			Protected:      selectIfChanged(command, "protected", isProtected),
			LatencyMode:    selectIfChanged(command, "latency-mode", (*channel.LatencyMode)(latencyMode)),
			Record:         selectIfChanged(command, "record", isRecorded),
			PlaybackPolicy: selectIfChanged(command, "playback-policy", (*channel.PlaybackPolicy)(playbackPolicy)),
			OpenSavedMedia: *opensSavedMedia,
			Ladder:         selectIfChanged(command, "ladder", ladder),
			MaxBitrate:     selectIfChanged(command, "max-bitrate", maxBitrate),
		})
	}, printChannel)
}

// selectIfChanged returns value if the command line has the flag, and otherwise nil.
func selectIfChanged[T any](command *cobra.Command, flagName string, value *T) *T {
	if command.Flags().Changed(flagName) {
		return value
	}
	return nil
}

func newChannelSwitchCommand(verb, summary string, isDisabled bool) *cobra.Command {
	return newOperatorCommand(&cobra.Command{Use: verb + " NAME", Short: summary, Args: cobra.ExactArgs(1)},
		func(ctx context.Context, client *admin.Client, arguments []string) (admin.Channel, error) {
			return updateChannel(ctx, client, arguments[0], registry.ChannelUpdate{Disabled: &isDisabled})
		}, printChannel)
}

func createChannel(ctx context.Context, client *admin.Client, name string, update registry.ChannelUpdate) (admin.Channel, error) {
	return client.CreateChannel(ctx, name, update)
}

// updateChannel creates no channel for a mistyped or deleted name.
func updateChannel(ctx context.Context, client *admin.Client, name string, update registry.ChannelUpdate) (admin.Channel, error) {
	update.MustExist = true
	return client.PutChannel(ctx, name, update)
}

func newChannelListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List channels", Args: cobra.NoArgs}
	search := command.Flags().String("search", "", "only channels whose name contains this `text`")
	isLive := command.Flags().Bool("live", false, "only live channels; with --live=false, only the others")
	return newOperatorCommand(command, func(ctx context.Context, client *admin.Client, _ []string) (admin.ChannelPage, error) {
		query := admin.ChannelQuery{Search: *search}
		if command.Flags().Changed("live") {
			query.Live = isLive
		}
		channels, err := listAllChannels(ctx, client, query)
		return admin.ChannelPage{Channels: channels, Total: len(channels)}, err
	}, printChannelList)
}

func listAllChannels(ctx context.Context, client *admin.Client, query admin.ChannelQuery) ([]admin.Channel, error) {
	query.Limit = admin.MaxPageSize
	for channels := []admin.Channel{}; ; {
		page, err := client.ListChannels(ctx, query)
		if channels = append(channels, page.Channels...); err != nil || page.Next == "" {
			return channels, err
		}
		query.After = page.Next
	}
}
