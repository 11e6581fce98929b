package cli

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/signal"
	"syscall"

	"github.com/pocket-arena/sparecast/internal/platform/resolver"
)

// Main runs the command in os.Args, and exits with status 1 if it fails.
func Main() {
	net.DefaultResolver = resolver.New(new(net.Resolver).LookupNetIP)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// The first signal starts a graceful stop; a second one has its default effect.
	context.AfterFunc(ctx, stop)
	root := NewRootCommand()
	// SIGHUP stops every command but a server, unless nohup has disabled it. Its handler stays, because a closing terminal sends two.
	if command, _, err := root.Find(os.Args[1:]); err == nil && command.CommandPath() != "sparecast server" && !signal.Ignored(syscall.SIGHUP) {
		ctx, _ = signal.NotifyContext(ctx, syscall.SIGHUP)
	}
	if err := root.ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "sparecast:", err)
		os.Exit(1)
	}
}
