package thumbnail

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/cluster/peer"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/protocols/httpapi"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
)

const (
	holderCount = 2

	// callsPath has its own streams, so that no commit or playlist waits behind a picture.
	callsPath                     = "/peer/v1/thumbnails/calls"
	writeProcedure, readProcedure = "write", "read"
	// callTimeout leaves time to ask the second holder before an edge gives up.
	callTimeout = timing.Failure / 2
)

// findHolders ranks the eligible servers by rendezvous hashing, so a failure changes only one holder of a channel. The
// second is in another zone than the first, if there is one.
func findHolders(view *cluster.View, id channel.ID) []cluster.Server {
	holders := make([]cluster.Server, 0, holderCount)
	for range holderCount {
		var best *cluster.Server
		var bestScore uint64
		for index := range view.Servers {
			server := &view.Servers[index]
			if !server.IsEligible() || len(holders) > 0 && server.ID == holders[0].ID {
				continue
			}
			var random rand.PCG
			random.Seed(uint64(id), uint64(server.ID))
			score := random.Uint64() >> 1
			if len(holders) > 0 && server.Zone != holders[0].Zone {
				score |= 1 << 63
			}
			if score >= bestScore {
				best, bestScore = server, score
			}
		}
		if best != nil {
			holders = append(holders, *best)
		}
	}
	return holders
}

// holderSet identifies processes, since a restart empties a server's memory.
type holderSet [holderCount]struct {
	id            cluster.ServerID
	startRevision int64
}

func identifyHolders(holders []cluster.Server) (set holderSet) {
	for index, holder := range holders {
		set[index].id, set[index].startRevision = holder.ID, holder.StartRevision
	}
	return set
}

// writeCopies returns the number of holders that have the picture or a newer one, and the errors of the others.
func (s *Store) writeCopies(ctx context.Context, view *cluster.View, picture Picture) (copyCount int, err error) {
	holders := findHolders(view, picture.Channel)
	failures := make([]error, len(holders))
	var calls sync.WaitGroup
	for index, holder := range holders {
		if holder.ID == view.Self {
			failures[index] = s.putLocal(picture)
		} else {
			calls.Go(func() { _, failures[index] = s.callHolder(ctx, holder, writeProcedure, picture) })
		}
	}
	calls.Wait()
	failures = slices.DeleteFunc(failures, func(err error) bool { return err == nil })
	return len(holders) - len(failures), errors.Join(failures...)
}

type readReply struct {
	Picture
	isFresh bool // The holder has received it within refreshInterval.
}

func (r *readReply) CodeFields(c *wire.Codec) {
	r.Picture.CodeFields(c)
	wire.Bool(c, &r.isFresh)
}

// readNewest asks the holders, this server first, until one has a fresh picture. It also returns the error of one that has not answered.
func (s *Store) readNewest(ctx context.Context, view *cluster.View, id channel.ID) (newest Picture, err error) {
	reply := s.getLocal(id)
	newest = reply.Picture
	for _, holder := range findHolders(view, id) {
		if reply.isFresh || holder.ID == view.Self {
			continue
		}
		var callErr error
		if reply, callErr = s.readFromHolder(ctx, holder, id); callErr != nil {
			err = callErr
		} else if reply.isNewerThan(&newest) {
			newest = reply.Picture
		}
	}
	return newest, err
}

type readKey struct {
	holder  cluster.ServerID
	channel channel.ID
}

// readFromHolder shares its call, and the picture's memory, with concurrent reads.
func (s *Store) readFromHolder(ctx context.Context, holder cluster.Server, id channel.ID) (readReply, error) {
	return s.reads.Do(ctx, readKey{holder.ID, id}, func(ctx context.Context) (reply readReply, _ error) {
		body, err := s.callHolder(ctx, holder, readProcedure, Picture{Channel: id})
		if err != nil {
			return reply, err
		} else if err := wire.Decode(body, wire.LatestVersion, &reply); err != nil {
			return readReply{}, err
		}
		return reply, nil
	})
}

func (s *Store) callHolder(ctx context.Context, holder cluster.Server, procedure string, picture Picture) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return s.options.Calls.Call(ctx, holder.PeerURL+callsPath, procedure, encodeMessage(&picture, len(picture.File)))
}

func encodeMessage(message wire.Message, fileSize int) []byte {
	const maxHeaderSize = 64
	return wire.Append(make([]byte, 0, maxHeaderSize+fileSize), FormatVersion, message)
}

func (s *Store) listProcedures() peer.Procedures {
	return peer.Procedures{
		writeProcedure: func(_ context.Context, request []byte) ([]byte, error) {
			var picture Picture
			if err := wire.Decode(request, wire.LatestVersion, &picture); err != nil {
				return nil, err
			}
			return nil, s.putLocal(picture)
		},
		readProcedure: func(_ context.Context, request []byte) ([]byte, error) {
			var query Picture
			err := wire.Decode(request, wire.LatestVersion, &query)
			reply := s.getLocal(query.Channel)
			return encodeMessage(&reply, len(reply.File)), err
		},
	}
}

// RegisterPeerRoutes serves the calls of the other servers.
func (s *Store) RegisterPeerRoutes(router httpapi.Router) {
	router.HandleFunc("GET "+callsPath, s.listProcedures().ServeHTTP)
}
