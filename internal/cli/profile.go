package cli

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/pprof"
	"net/netip"
	"time"

	"github.com/spf13/cobra"
)

// addProfileFlag adds --profile-listen, which shows where a process spends its time (journal/time-budget.md). It is off by
// default, because every user of the machine can then read the process's stacks. Turn it on to find a bottleneck.
func addProfileFlag(command *cobra.Command) {
	address := command.Flags().String("profile-listen", "", "serve Go's profiles, for 'go tool pprof', on this loopback `address`")
	command.PreRunE = func(*cobra.Command, []string) error {
		if *address == "" {
			return nil
		}
		if parsed, err := netip.ParseAddrPort(*address); err != nil || !parsed.Addr().IsLoopback() {
			return errors.Join(fmt.Errorf("--profile-listen is %q, expected a loopback address such as 127.0.0.1:6060", *address), err)
		}
		listener, err := net.Listen("tcp", *address)
		if err != nil {
			return fmt.Errorf("--profile-listen: %w", err)
		}
		mux := http.NewServeMux()
		mux.HandleFunc("GET /debug/pprof/", pprof.Index)
		mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
		mux.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
		server := &http.Server{Handler: mux, ReadHeaderTimeout: time.Minute}
		go func() { _ = server.Serve(listener) }() // It ends with the process.
		return nil
	}
}
