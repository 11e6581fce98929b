package replica

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pocket-arena/sparecast/internal/platform/buffer"
	"github.com/pocket-arena/sparecast/internal/platform/priority"
	"github.com/pocket-arena/sparecast/internal/protocols/httpapi"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
	"github.com/pocket-arena/sparecast/internal/storage/object"
	"github.com/pocket-arena/sparecast/internal/storage/store"
)

// maxDiskReads bounds the threads that a stalled disk can block.
const maxDiskReads = 512

// RegisterPeerRoutes registers the route that other servers call. It needs http.Hijacker.
func (r *Replica) RegisterPeerRoutes(router httpapi.Router) {
	router.HandleFunc("GET "+streamPath+"{server}", r.handleUpgrade)
}

func (r *Replica) handleUpgrade(w http.ResponseWriter, request *http.Request) {
	// Without this check, a reused address could count as two servers.
	if view, _ := r.options.Membership.GetView(); request.PathValue("server") != view.Self.String() {
		httpapi.WriteError(w, http.StatusMisdirectedRequest, fmt.Errorf("server ID is %.16q, expected %s", request.PathValue("server"), view.Self))
		return
	}
	if protocol := request.Header.Get("Upgrade"); protocol != upgradeProtocol {
		httpapi.WriteError(w, http.StatusUpgradeRequired, fmt.Errorf("header Upgrade is %.40q, expected %q", protocol, upgradeProtocol))
		return
	}
	// The client sends nothing before the response, so the hijacked reader is empty.
	conn, _, err := http.NewResponseController(w).Hijack()
	if err != nil {
		httpapi.WriteError(w, http.StatusInternalServerError, err)
		return
	}
	upgraded := newLink(conn, fromServer)
	defer upgraded.Close()
	if err = conn.SetDeadline(time.Time{}); err == nil {
		_, err = io.WriteString(conn, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: "+upgradeProtocol+"\r\n"+versionHeader+": "+fmt.Sprint(frameVersion)+"\r\n\r\n")
	}
	if err == nil {
		err = r.serveStream(upgraded)
	}
	r.options.Logger.Debug("object stream ended", "remote_address", request.RemoteAddr, "error", err)
}

func (r *Replica) serveStream(conn link) error {
	ctx, cancel := context.WithCancel(r.ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { conn.Close() })
	responses := newSender(nil)
	defer responses.close()
	go func() {
		_ = responses.run(ctx, conn) // The receiver reports the closed connection.
		cancel()
	}()
	var request frame
	calls := &cancelableCalls{cancels: map[uint64]func(){}}
	defer calls.cancelAll()
	for requests := newReceiver(conn, r.pool); ; {
		payloadErr, err := requests.receiveFrame(&request)
		if err != nil {
			return err
		} else if payloadErr != nil {
			responses.sendFrame(newResponse(request.callID, payloadErr))
			continue
		}
		r.handleRequest(&request, responses, calls)
		request.releasePayload()
	}
}

// cancelableCalls are the puts of one stream that wait for the disk, and its gets that wait for the link. A saturated
// disk would otherwise spend its time on single copies, and a full link on the objects of reads that have ended.
type cancelableCalls struct {
	mutex   sync.Mutex
	cancels map[uint64]func() // By call ID.

	sendingBytes atomic.Int64 // This stream's part of Replica.sendingBytes.
}

func (p *cancelableCalls) addCall(callID uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.cancels[callID] = nil
}

// setCancel has no effect if the call has ended.
func (p *cancelableCalls) setCancel(callID uint64, cancel func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if _, isPending := p.cancels[callID]; isPending {
		p.cancels[callID] = cancel
	}
}

func (p *cancelableCalls) takeCancel(callID uint64) (cancel func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	cancel = p.cancels[callID]
	delete(p.cancels, callID)
	return cancel
}

func (p *cancelableCalls) cancelAll() {
	p.mutex.Lock()
	cancels := slices.Collect(maps.Values(p.cancels))
	p.mutex.Unlock()
	for _, cancel := range cancels {
		cancel()
	}
}

// handleRequest never waits for the disk, which would delay the requests behind it.
func (r *Replica) handleRequest(request *frame, responses *sender, calls *cancelableCalls) {
	callID, ref := request.callID, request.ref
	switch {
	case request.kind == kindPut && request.payload != nil:
		r.pool.AddToCache(ref, request.payload)
		r.reportArrival(ref)
		calls.addCall(callID)
		calls.setCancel(callID, r.store.Put(ref, request.payload, request.level, func(err error) {
			calls.takeCancel(callID)
			responses.sendFrame(newResponse(callID, err))
		}))
	case request.kind == kindHolders:
		r.repair.holders.recordHolders(ref)
		responses.sendFrame(newResponse(callID, nil))
	case request.kind == kindCancel:
		if cancel := calls.takeCancel(callID); cancel != nil {
			cancel()
		}
	case request.kind == kindGet:
		level := request.level
		r.getLocally(ref, func(content *buffer.Buffer, err error) {
			if err == nil {
				err = r.sendObject(frame{kind: kindSuccess, callID: callID, ref: ref, level: level, payload: content}, responses, calls)
			}
			if err != nil {
				responses.sendFrame(newResponse(callID, err))
			}
		})
	case request.kind == kindQuery && request.payload != nil:
		var refs refList
		response := newResponse(callID, wire.Decode(request.payload.Bytes(), refListVersion, &refs))
		if response.kind == kindSuccess && len(refs) == 0 {
			response.payload = r.encodeSpaceReport()
		} else if response.kind == kindSuccess {
			response.payload = buffer.Wrap(r.queryLocally(refs))
		}
		responses.sendFrame(response)
	default:
		responses.sendFrame(newResponse(callID, fmt.Errorf("request kind %d with %d payload bytes is not supported", request.kind, request.payloadSize)))
	}
}

// sendObject queues the response to a get, and takes over the reference to its payload. The queued objects
// of all streams share a limit. A stream's own count twice, so that a slow peer leaves room for the others.
func (r *Replica) sendObject(response frame, responses *sender, calls *cancelableCalls) error {
	callID, size, limit := response.callID, int64(response.ref.Size), r.options.MaxMemoryBytes/2
	if response.level == priority.Highest {
		limit += limit / 4
	}
	response.onRelease = func() {
		r.sendingBytes.Add(-size)
		calls.sendingBytes.Add(-size)
		calls.takeCancel(callID)
	}
	if r.sendingBytes.Add(size)+calls.sendingBytes.Add(size)-2*size >= limit {
		response.releasePayload()
		return fmt.Errorf("objects that wait for peers hold their limit of %d bytes", limit)
	}
	calls.addCall(callID)
	item := responses.sendFrame(response)
	calls.setCancel(callID, func() {
		if responses.withdrawFrame(item) {
			responses.sendFrame(newResponse(callID, context.Canceled))
		}
	})
	return nil
}

func newResponse(callID uint64, err error) frame {
	switch {
	case err == nil:
		return frame{kind: kindSuccess, callID: callID}
	case errors.Is(err, ErrNotFound) || errors.Is(err, store.ErrExpired):
		return frame{kind: kindNotFound, callID: callID}
	}
	return frame{kind: kindFailure, callID: callID, payload: buffer.Wrap([]byte(err.Error()))}
}

// getLocally passes the object from memory or disk to done, which owns the reference. It does not wait.
func (r *Replica) getLocally(ref object.Ref, done func(*buffer.Buffer, error)) {
	if content := r.pool.FindCached(ref); content != nil {
		done(content, nil)
		return
	}
	if !r.store.HasObject(ref) {
		done(nil, ErrNotFound)
		return
	}
	cost := max(int64(ref.Size), r.options.getMaxDiskReadBytes()/maxDiskReads)
	if !r.diskReadBytes.TryAcquire(cost) {
		done(nil, store.ErrBusy)
		return
	}
	go func() {
		content, err := r.store.Get(ref)
		r.diskReadBytes.Release(cost)
		switch {
		case err == nil:
			r.pool.AddToCache(ref, content)
		case errors.Is(err, store.ErrNotFound):
			err = ErrNotFound
		case errors.Is(err, store.ErrCorrupt):
			r.options.Logger.Error("dropped a corrupt copy", "channel", ref.Channel.String(), "error", err)
			r.repair.reportLoss(ref)
			r.scrub.RequestUrgentPass()
		}
		done(content, err)
	}()
}

// queryLocally does not count the copies on a failing disk, so that repair replaces them.
func (r *Replica) queryLocally(refs []object.Ref) []byte {
	present := make([]byte, len(refs))
	if r.store.GetStatus().Failing {
		return present
	}
	for index, ref := range refs {
		if r.store.HasObject(ref) {
			present[index] = 1
		}
	}
	return present
}
