// Command sparecast is the server, the worker and the tools of a Sparecast cluster.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/pocket-arena/sparecast/internal/cli"
	"github.com/pocket-arena/sparecast/internal/wakeup"
)

func init() {
	if len(os.Args) > 1 && os.Args[1] == "server" {
		if err := wakeup.RestartWithTimerSlack(); err != nil {
			fmt.Fprintln(os.Stderr, "sparecast: warning: the server will use more CPU time:", err)
		}
	}
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// The first signal starts a graceful stop; a second one has its default effect.
	context.AfterFunc(ctx, stop)
	if err := cli.NewRootCommand().ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "sparecast:", err)
		os.Exit(1)
	}
}
