package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"

	"github.com/pocket-arena/sparecast/internal/tools/bench/part"
	"github.com/pocket-arena/sparecast/internal/tools/history"
)

// serveDeclarations records the faults that another program declares, until the end of the run.
func (r *run) serveDeclarations(ctx context.Context, listener net.Listener) error {
	ctx, cancel := r.clock.WithDeadline(ctx, r.options.Plan.Duration+part.TailDuration)
	defer cancel()
	server := &http.Server{Handler: newDeclarationHandler(r.selector.servers, func(faults ...history.ServerFault) error {
		for _, fault := range faults {
			r.printf("declared: %s of %s, recovery %t", fault.Action, fault.Server, fault.IsRecovery)
		}
		return r.recordFaults(ctx, faults...)
	})}
	context.AfterFunc(ctx, func() { server.Close() })
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return fmt.Errorf("serve fault declarations on %s: %w", listener.Addr(), err)
	}
	return nil
}

// newDeclarationHandler answers once record has returned. A client that waits for the answer before
// it injects a fault therefore gets the same order of events as a fault of the scenario.
func newDeclarationHandler(servers []Server, record func(...history.ServerFault) error) http.Handler {
	var mutex sync.Mutex
	actions := map[string]string{} // Of the declared faults, by server name.
	declare := func(w http.ResponseWriter, request *http.Request) {
		mutex.Lock()
		defer mutex.Unlock()
		names, isRecovery := slices.Compact(slices.Sorted(strings.SplitSeq(request.PathValue("servers"), ","))), request.Method == http.MethodDelete
		var faults []history.ServerFault
		for _, name := range names {
			index := slices.IndexFunc(servers, func(server Server) bool { return server.Name == name })
			action, hasFault := actions[name]
			if index < 0 {
				http.Error(w, fmt.Sprintf("server %.80q is not a NAME of --server", name), http.StatusNotFound)
				return
			} else if hasFault != isRecovery {
				http.Error(w, fmt.Sprintf("method is %s, but POST and DELETE must alternate for server %q", request.Method, name), http.StatusConflict)
				return
			}
			faults = append(faults, history.ServerFault{Server: servers[index].URL, Action: cmp.Or(action, request.FormValue("action"), "fault"), IsRecovery: isRecovery})
		}
		if err := record(faults...); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		for index, name := range names {
			if isRecovery {
				delete(actions, name)
			} else {
				actions[name] = faults[index].Action
			}
		}
		w.WriteHeader(http.StatusNoContent)
	}
	router := http.NewServeMux()
	router.HandleFunc("POST /faults/{servers}", declare)
	router.HandleFunc("DELETE /faults/{servers}", declare)
	return router
}
