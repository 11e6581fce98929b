package cli

import (
	"context"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/pocket-arena/sparecast/internal/cluster/registry"
	"github.com/pocket-arena/sparecast/internal/operations/admin"
	"github.com/pocket-arena/sparecast/internal/platform/strictyaml"
)

const ladderPutHelp = `Create or replace a ladder from a YAML or JSON file, or with '-' from standard input.
It applies to each channel's next broadcast; select it with 'channel update --ladder'.

  renditions: # Video lowest first. The first is never shed, and may not exceed the default ladder's first.
    - {name: 160p30, width: 284, height: 160, frame_rate: 30, bitrate: 230000}
    - {name: 1080p60, width: 1920, height: 1080, frame_rate: 60, bitrate: 6000000}
    - {name: audio, audio_only: true}`

func newLadderCommand() *cobra.Command {
	printLadder := func(w io.Writer, ladder registry.Ladder) { printLadders(w, ladder) }
	put := &cobra.Command{Use: "put NAME FILE", Short: "Create or replace a ladder", Long: ladderPutHelp, Args: cobra.ExactArgs(2)}
	return newCommandGroup("ladder", "Manage named ladders",
		newOperatorCommand(&cobra.Command{Use: "list", Short: "List the ladders with their renditions", Args: cobra.NoArgs},
			func(ctx context.Context, client *admin.Client, _ []string) (admin.LadderList, error) {
				return client.ListLadders(ctx)
			},
			func(w io.Writer, list admin.LadderList) { printLadders(w, list.Ladders...) }),
		newOperatorCommand(&cobra.Command{Use: "show NAME", Short: "Show a ladder; with --json, as a file for 'put'", Args: cobra.ExactArgs(1)},
			func(ctx context.Context, client *admin.Client, arguments []string) (registry.Ladder, error) {
				return client.GetLadder(ctx, arguments[0])
			}, printLadder),
		newOperatorCommand(put, func(ctx context.Context, client *admin.Client, arguments []string) (registry.Ladder, error) {
			ladder, err := readLadder(arguments[1], put.InOrStdin())
			if err != nil {
				return ladder, fmt.Errorf("ladder file %q: %w", arguments[1], err)
			}
			ladder.Name = arguments[0]
			return client.PutLadder(ctx, ladder)
		}, printLadder),
		newOperatorCommand(&cobra.Command{Use: "delete NAME", Short: "Delete a ladder that no channel has", Args: cobra.ExactArgs(1)},
			func(ctx context.Context, client *admin.Client, arguments []string) (map[string]string, error) {
				return map[string]string{"deleted": arguments[0]}, client.DeleteLadder(ctx, arguments[0])
			},
			func(w io.Writer, result map[string]string) { fmt.Fprintf(w, "Deleted ladder %s.\n", result["deleted"]) }),
	)
}

func readLadder(path string, standardInput io.Reader) (ladder registry.Ladder, err error) {
	var data []byte
	if path == "-" {
		data, err = io.ReadAll(standardInput)
	} else {
		data, err = os.ReadFile(path)
	}
	if err == nil {
		err = strictyaml.Decode(data, &ladder)
	}
	return ladder, err
}

func printLadders(w io.Writer, ladders ...registry.Ladder) {
	fmt.Fprintln(w, "LADDER\tRENDITION\tSIZE\tFRAME RATE\tKBIT/S")
	for _, ladder := range ladders {
		for _, r := range ladder.Renditions {
			if r.AudioOnly {
				fmt.Fprintf(w, "%s\t%s\taudio only\t-\t-\n", ladder.Name, r.Name)
			} else {
				fmt.Fprintf(w, "%s\t%s\t%dx%d\t%v\t%d\n", ladder.Name, r.Name, r.Width, r.Height, r.FrameRate, r.Bitrate/1000)
			}
		}
	}
}
