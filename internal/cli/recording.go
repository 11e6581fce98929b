package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/pocket-arena/sparecast/internal/archive"
	"github.com/pocket-arena/sparecast/internal/archive/catalog"
	"github.com/pocket-arena/sparecast/internal/operations/admin"
)

func newRecordingCommand() *cobra.Command {
	group := newCommandGroup("recording", "List, clip, export and delete recordings, clips and the evidence of bans",
		newRecordingListCommand(),
		newOperatorCommand(&cobra.Command{Use: "show ID", Short: "Show a recording, a clip or evidence", Args: cobra.ExactArgs(1)},
			func(ctx context.Context, client *admin.Client, arguments []string) (archive.Summary, error) {
				return client.GetRecording(ctx, arguments[0])
			}, printRecording),
		newClipCommand(),
		newOrphansCommand(),
		newOperatorCommand(&cobra.Command{
			Use: "export ID FILE", Short: "Save the source of a recording, a clip or evidence, also of a banned channel",
			Long: "FILE must not exist. Its name ends in .ts, or for a clip or evidence also in .mp4.", Args: cobra.ExactArgs(2),
		}, exportRecording, func(w io.Writer, result map[string]string) { fmt.Fprintf(w, "Wrote %s.\n", result["file"]) }),
		newOperatorCommand(&cobra.Command{
			Use: "delete ID", Short: "Hide a recording with its clips, a clip or evidence, and purge it after 24 hours", Args: cobra.ExactArgs(1),
		}, func(ctx context.Context, client *admin.Client, arguments []string) (map[string]string, error) {
			return map[string]string{"deleted": arguments[0]}, client.DeleteRecording(ctx, arguments[0])
		}, func(w io.Writer, result map[string]string) { fmt.Fprintf(w, "Deleted %s.\n", result["deleted"]) }),
	)
	group.Long = "'sparecast channel update NAME --record' records a channel."
	return group
}

func newRecordingListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list CHANNEL", Short: "List a channel's recordings, newest first", Args: cobra.ExactArgs(1)}
	listsClips := command.Flags().Bool("clips", false, "list the clips instead")
	listsEvidence := command.Flags().Bool("evidence", false, "list the last minutes before each ban instead")
	command.MarkFlagsMutuallyExclusive("clips", "evidence")
	kind := catalog.KindRecording
	return newOperatorCommand(command, func(ctx context.Context, client *admin.Client, arguments []string) (all admin.RecordingPage, err error) {
		if *listsClips {
			kind = catalog.KindClip
		} else if *listsEvidence {
			kind = catalog.KindEvidence
		}
		*all.GetList(kind) = []archive.Summary{}
		for page := (admin.RecordingPage{}); ; {
			page, err = client.ListRecordings(ctx, arguments[0], kind, page.Next, archive.MaxListSize)
			if *all.GetList(kind) = append(*all.GetList(kind), *page.GetList(kind)...); err != nil || page.Next == "" {
				return all, err
			}
		}
	}, func(w io.Writer, all admin.RecordingPage) {
		fmt.Fprintln(w, "ID\tSTATE\tSTARTED\tDURATION\tPLAYLIST")
		for _, item := range *all.GetList(kind) {
			fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\n", item.ID, describeRecordingState(item), item.StartedAt.Format(time.RFC3339), formatSeconds(item.DurationSeconds), item.PlaylistURL)
		}
	})
}

func newClipCommand() *cobra.Command {
	command := &cobra.Command{Use: "clip CHANNEL", Short: "Cut a clip from the live window or from a recording", Args: cobra.ExactArgs(1)}
	duration := command.Flags().Duration("duration", 30*time.Second, fmt.Sprintf("length, up to %v; the clip has whole segments", archive.MaxClipDuration))
	recordingID := command.Flags().String("recording", "", "`ID` of the recording to cut from")
	start := command.Flags().Duration("start", 0, "position in the recording; without it, the clip ends with the newest media")
	return newOperatorCommand(command, func(ctx context.Context, client *admin.Client, arguments []string) (archive.Summary, error) {
		return client.CreateClip(ctx, arguments[0], archive.ClipRequest{
			DurationSeconds: duration.Seconds(), Recording: *recordingID, StartSeconds: selectIfChanged(command, "start", new(start.Seconds())),
		})
	}, printRecording)
}

func exportRecording(ctx context.Context, client *admin.Client, arguments []string) (map[string]string, error) {
	id, path := arguments[0], arguments[1]
	fileName := map[string]string{".ts": "source.ts", ".mp4": "clip.mp4"}[strings.ToLower(filepath.Ext(path))]
	if fileName == "" {
		return nil, fmt.Errorf("FILE is %q, expected a name that ends in .ts or .mp4", path)
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(client.ExportRecording(ctx, id, fileName, file), file.Sync(), file.Close()); err != nil {
		return nil, errors.Join(err, os.Remove(path))
	}
	return map[string]string{"file": path}, nil
}

func formatSeconds(seconds float64) string {
	return time.Duration(seconds * float64(time.Second)).Round(time.Second).String()
}

func describeRecordingState(item archive.Summary) string {
	state := item.State
	if item.GapSeconds > 0 {
		state += ", " + formatSeconds(item.GapSeconds) + " lost"
	}
	if item.Withdrawn {
		state += ", hidden by a ban"
	}
	if item.ChannelDeleted {
		state += ", of a deleted channel"
	}
	return state
}

func printRecording(w io.Writer, item archive.Summary) {
	for _, row := range [][2]string{
		{"ID", item.ID}, {"Channel", item.Channel}, {"State", describeRecordingState(item)}, {"Started", item.StartedAt.Format(time.RFC3339)},
		{"Duration", formatSeconds(item.DurationSeconds)}, {"Cut from", item.Recording}, {"Playlist", item.PlaylistURL}, {"MP4", item.MP4URL},
	} {
		if row[1] != "" {
			fmt.Fprintf(w, "%s:\t%s\n", row[0], row[1])
		}
	}
}
