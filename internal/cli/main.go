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
	if err := NewRootCommand().ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "sparecast:", err)
		os.Exit(1)
	}
}
