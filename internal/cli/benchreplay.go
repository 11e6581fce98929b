package cli

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"reflect"

	"github.com/spf13/cobra"

	"github.com/pocket-arena/sparecast/internal/tools/history"
)

func newBenchReplayCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "replay FILE",
		Short:   "Print the events of a file of --history-dir as JSON lines",
		Long:    "Prints the events in the order in which they were recorded. Times are nanoseconds from the start of the run.",
		Example: `  sparecast bench replay history/part-0.history | jq 'select(.Kind == "Upload" and .Event.Status != 201)'`,
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			file, err := os.Open(arguments[0])
			if err != nil {
				return err
			}
			defer file.Close()
			output := bufio.NewWriter(command.OutOrStdout())
			printer := eventPrinter{encoder: json.NewEncoder(output)}
			if err = history.Replay(file, &printer); err != nil {
				err = fmt.Errorf("file %q: %w", arguments[0], err)
			}
			return errors.Join(err, printer.err, output.Flush())
		},
	}
}

// eventPrinter is a history.Recorder for one goroutine. After an error it discards events.
type eventPrinter struct {
	encoder *json.Encoder
	err     error
}

func (p *eventPrinter) Record(event history.Event) {
	line := struct {
		Kind  string
		Event any
	}{reflect.TypeOf(event).Name(), event}
	if response, isPlaylist := event.(history.PlaylistResponse); isPlaylist {
		line.Event = struct {
			history.PlaylistResponse
			Body string // Text instead of Base64.
		}{response, string(response.Body)}
	}
	if p.err == nil {
		p.err = p.encoder.Encode(line)
	}
}
