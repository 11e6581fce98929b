package dispatch

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"

	"github.com/coder/websocket"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/cluster/registry"
	"github.com/pocket-arena/sparecast/internal/platform/socket"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/protocols/httpapi"
	"github.com/pocket-arena/sparecast/internal/protocols/workerproto"
)

const authenticationTimeout = timing.Failure

var errDraining = errors.New("server is starting, draining or stopping; use another server")

// serveSession admits a worker and upgrades its request to the control stream.
func (d *Dispatcher) serveSession(w http.ResponseWriter, r *http.Request) {
	version, err := workerproto.SupportedVersions.Negotiate(r.Header.Get(workerproto.ProtocolHeader))
	if err != nil {
		httpapi.WriteError(w, http.StatusUpgradeRequired, err)
		return
	}
	view, _ := d.options.Membership.GetView()
	identity, status, err := d.admitWorker(r, view)
	if err != nil {
		httpapi.WriteError(w, status, err)
		return
	}
	w.Header().Set(workerproto.ProtocolHeader, strconv.Itoa(int(version)))
	var successor cluster.Server
	if others := view.ListEligible(view.Self); len(others) > 0 {
		successor = others[d.joinCount.Add(1)%uint64(len(others))]
		w.Header().Set(workerproto.SuccessorHeader, successor.Name)
	}
	connection, err := websocket.Accept(w, r, nil)
	if err != nil {
		return // Accept has sent the error response.
	}
	socket.ResetOnClose(socket.GetConn(r)) // On a slow link, the end of a session must not wait behind its messages.
	if err := d.poller.AdoptConn(r); err != nil {
		d.logger.Warn("starting a worker's session failed", "worker", identity.Name, "error", err)
		_ = connection.CloseNow()
		return
	}
	s := &session{
		identity:      identity,
		successor:     successor.ID,
		joinToken:     httpapi.GetBearerToken(r),
		stream:        workerproto.NewStream(connection, version, workerproto.MaxHeartbeatSize),
		signer:        d.signer,
		forbidsHedges: d.options.HasLongQueues,
		isNew:         r.Header.Get(workerproto.NewWorkerHeader) != "",
	}
	for _, server := range view.Servers {
		if server.Name == r.Header.Get(workerproto.UnreachableHeader) && server.ID != view.Self {
			s.unreachable = server.ID
		}
	}
	// Returning from the handler frees the request, which would otherwise last as long as the session.
	go d.runSession(s, d.buildWelcome(view))
}

// admitWorker returns the identity of a worker that may join, or the status and reason of a refusal.
func (d *Dispatcher) admitWorker(r *http.Request, view *cluster.View) (identity workerproto.Identity, status int, err error) {
	if err := checkAvailability(view); err != nil {
		return identity, http.StatusServiceUnavailable, err
	}
	if identity.Pool, status, err = d.authenticateWorker(r.Context(), httpapi.GetBearerToken(r)); err != nil {
		return identity, status, err
	}
	if d.options.HasClusterStatus != nil && !d.options.HasClusterStatus() {
		return identity, http.StatusServiceUnavailable, errDraining
	}
	identity.Name = r.Header.Get(workerproto.WorkerHeader)
	if err := channel.ValidateName("worker", identity.Name); err != nil {
		return identity, http.StatusBadRequest, err
	}
	instance := r.Header.Get(workerproto.InstanceHeader)
	if identity.Instance, err = strconv.ParseUint(instance, 16, 64); err != nil {
		return identity, http.StatusBadRequest, fmt.Errorf("header %s is %.40q, expected a hexadecimal number", workerproto.InstanceHeader, instance)
	}

	d.mutex.Lock()
	defer d.mutex.Unlock()
	if err := d.quarantine.checkWorker(identity); err != nil {
		return identity, http.StatusForbidden, err
	}
	return identity, http.StatusServiceUnavailable, d.checkSessionStart()
}

func (d *Dispatcher) authenticateWorker(ctx context.Context, token string) (pool string, status int, err error) {
	ctx, cancel := context.WithTimeout(ctx, authenticationTimeout)
	defer cancel()
	pool, err = d.options.Pools.AuthenticateWorker(ctx, token)
	switch {
	case err == nil:
		return pool, http.StatusOK, nil
	case errors.Is(err, registry.ErrUnknownToken):
		return "", http.StatusUnauthorized, fmt.Errorf("join %w; %s", err, workerproto.UnknownTokenAdvice)
	case errors.Is(err, registry.ErrInvalidToken):
		return "", http.StatusUnauthorized, fmt.Errorf("join %w", err)
	case errors.Is(err, registry.ErrPoolDisabled):
		return "", http.StatusForbidden, err
	}
	return "", http.StatusServiceUnavailable, fmt.Errorf("check the join token: %w", err)
}

// checkSessionStart returns an error unless another session may start. The caller holds the mutex.
func (d *Dispatcher) checkSessionStart() error {
	if d.isStopped {
		return errDraining
	}
	if len(d.sessions) >= d.options.MaxWorkers {
		return fmt.Errorf("server has reached its limit of %d workers; use another server", d.options.MaxWorkers)
	}
	return nil
}

// checkAvailability returns an error if this server must not hold workers.
func checkAvailability(view *cluster.View) error {
	if !view.HasQuorum {
		return cluster.ErrNoQuorum
	}
	if self, found := view.FindServer(view.Self); !found || self.IsDraining() {
		return errDraining
	}
	return nil
}

func (d *Dispatcher) buildWelcome(view *cluster.View) *workerproto.Welcome {
	welcome := &workerproto.Welcome{Self: describeServer(view.GetSelf()), Encoder: d.options.GetEncoder()}
	for _, server := range view.ListEligible(view.Self) {
		welcome.Others = append(welcome.Others, describeServer(server))
	}
	return welcome
}

func describeServer(server cluster.Server) workerproto.Server {
	return workerproto.Server{Name: server.Name, URL: server.PublicURL}
}
