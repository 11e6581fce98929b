package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"sync"

	"github.com/pocket-arena/sparecast/internal/tools/bench/part"
	"github.com/pocket-arena/sparecast/internal/tools/history"
)

// serveDeclarations records the faults that another program declares, until the end of the run.
func (r *run) serveDeclarations(ctx context.Context, listener net.Listener) error {
	ctx, cancel := r.clock.WithDeadline(ctx, r.options.Plan.Duration+part.TailDuration)
	defer cancel()
	server := &http.Server{Handler: newDeclarationHandler(r.selector.servers, func(fault history.ServerFault) error {
		r.printf("declared: %s of %s, recovery %t", fault.Action, fault.Server, fault.IsRecovery)
		return r.recordFault(ctx, fault)
	})}
	context.AfterFunc(ctx, func() { server.Close() })
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return fmt.Errorf("serve fault declarations on %s: %w", listener.Addr(), err)
	}
	return nil
}

// newDeclarationHandler answers once record has returned. A client that waits for the answer before
// it injects a fault therefore gets the same order of events as a fault of the scenario.
func newDeclarationHandler(servers []Server, record func(history.ServerFault) error) http.Handler {
	var mutex sync.Mutex
	actions := map[string]string{} // Of the declared faults, by server name.
	declare := func(w http.ResponseWriter, request *http.Request) {
		mutex.Lock()
		defer mutex.Unlock()
		name, isRecovery := request.PathValue("server"), request.Method == http.MethodDelete
		index := slices.IndexFunc(servers, func(server Server) bool { return server.Name == name })
		action, hasFault := actions[name]
		if index < 0 {
			http.Error(w, fmt.Sprintf("server %.80q is not a NAME of --server", name), http.StatusNotFound)
			return
		} else if hasFault != isRecovery {
			http.Error(w, fmt.Sprintf("method is %s, but POST and DELETE must alternate for server %q", request.Method, name), http.StatusConflict)
			return
		}
		action = cmp.Or(action, request.FormValue("action"), "fault")
		if err := record(history.ServerFault{Server: servers[index].URL, Action: action, IsRecovery: isRecovery}); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		if isRecovery {
			delete(actions, name)
		} else {
			actions[name] = action
		}
		w.WriteHeader(http.StatusNoContent)
	}
	router := http.NewServeMux()
	router.HandleFunc("POST /faults/{server}", declare)
	router.HandleFunc("DELETE /faults/{server}", declare)
	return router
}
