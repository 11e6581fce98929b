// Command sparecast is the server, the worker and the tools of a Sparecast cluster.
package main

import (
	"fmt"
	"os"

	"github.com/pocket-arena/sparecast/internal/cli"
	"github.com/pocket-arena/sparecast/internal/platform/wakeup"
)

func init() {
	if len(os.Args) > 1 && os.Args[1] == "server" {
		if err := wakeup.RestartWithTimerSlack(); err != nil {
			fmt.Fprintln(os.Stderr, "sparecast: warning: the server will use more CPU time:", err)
		}
	}
}

func main() { cli.Main() }
