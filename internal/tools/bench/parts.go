package bench

import (
	"context"
	"fmt"
	"net"
	"net/rpc"
	"os"
	"os/exec"
	"slices"
	"sync"
	"syscall"

	"golang.org/x/sync/errgroup"
)

// connectParts waits for count parts. Unless they are remote, it starts them as child processes.
// The returned function disconnects the parts, which ends them, and waits for the children.
func (r *run) connectParts(ctx context.Context, count int) (disconnect func(), err error) {
	if connection := r.options.PartConnection; connection != nil {
		r.parts = []*rpc.Client{rpc.NewClient(connection)}
		return func() { _ = connection.Close() }, nil
	}
	address := r.options.ListenAddress
	if address == "" {
		address = "127.0.0.1:0"
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("listen for parts: %w", err)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	context.AfterFunc(ctx, func() { _ = listener.Close() })

	var children sync.WaitGroup
	disconnect = func() {
		for _, client := range r.parts {
			_ = client.Close()
		}
		children.Wait()
	}
	if r.options.ListenAddress != "" {
		r.printf("waiting for %d parts on %s", count, listener.Addr())
	} else {
		for range count {
			children.Go(func() { cancel(fmt.Errorf("a part exited: %w", r.runChild(listener.Addr().String()))) })
		}
	}
	for len(r.parts) < count {
		connection, err := listener.Accept()
		if err != nil {
			cancel(err)
			disconnect()
			return nil, fmt.Errorf("%d of %d parts connected: %w", len(r.parts), count, context.Cause(ctx))
		}
		r.parts = append(r.parts, rpc.NewClient(connection))
	}
	return disconnect, nil
}

func (r *run) runChild(coordinatorAddress string) error {
	arguments := slices.Concat(r.options.PartCommand, []string{"--coordinator", coordinatorAddress})
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Stderr = os.Stderr
	// In its own process group it gets no SIGINT from the terminal; it ends with its connection.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	return command.Run()
}

// callParts calls a method of all parts concurrently, and returns the replies by part index.
func callParts[Reply any](ctx context.Context, parts []*rpc.Client, method string, getArgument func(partIndex int) any) ([]Reply, error) {
	replies := make([]Reply, len(parts))
	group, ctx := errgroup.WithContext(ctx)
	for index, client := range parts {
		group.Go(func() error {
			select {
			case <-ctx.Done():
				return context.Cause(ctx)
			case call := <-client.Go(method, getArgument(index), &replies[index], nil).Done:
				if call.Error != nil {
					return fmt.Errorf("part %d: %s: %w", index, method, call.Error)
				}
				return nil
			}
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return replies, nil
}

func sendToAll(argument any) func(int) any { return func(int) any { return argument } }
