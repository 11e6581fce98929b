package main

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
)

const (
	zipfExponent = 1.1
	// connectDuration spreads the connections, so that they do not overflow a listener's backlog.
	connectDuration = time.Second
)

var errFinished = errors.New("the measurement has finished")

// audience requests playlists with Zipf popularity over channels, and a uniform choice of rendition.
type audience struct {
	playlists     [][]*playlistLog // By channel rank and rendition.
	responseCount atomic.Int64
}

func newAudience(channelNames, renditions []string) *audience {
	a := &audience{playlists: make([][]*playlistLog, len(channelNames))}
	for rank, name := range channelNames {
		for _, rendition := range renditions {
			a.playlists[rank] = append(a.playlists[rank], newPlaylistLog("/hls/"+name+"/"+rendition+"/filled.m3u8"))
		}
	}
	return a
}

// sendRequestsDuring offers rate requests per second until measure returns or a response is wrong.
func (a *audience) sendRequestsDuring(ctx context.Context, addresses []string, connectionCount int, rate float64, measure func(context.Context) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		if err := measure(ctx); err != nil {
			return err
		}
		return errFinished
	})
	// Connections take their send times from one schedule, so a slow response does not lower the rate.
	// The schedule begins when all are open.
	var requestCount atomic.Int64
	start := monotonic.Now() + connectDuration
	waitForSendTime := func() {
		time.Sleep(start + time.Duration(float64(requestCount.Add(1))/rate*float64(time.Second)) - monotonic.Now())
	}
	for index := range connectionCount {
		group.Go(func() error {
			time.Sleep(connectDuration * time.Duration(index) / time.Duration(connectionCount))
			random := rand.New(rand.NewPCG(uint64(start), uint64(index)))
			for {
				if err := a.runConnection(ctx, addresses[index%len(addresses)], random, waitForSendTime); err != nil {
					return err
				}
			}
		})
	}
	if err := group.Wait(); !errors.Is(err, errFinished) {
		return err
	}
	return nil
}

// runConnection returns nil when the server announces the end of the connection.
func (a *audience) runConnection(ctx context.Context, address string, random *rand.Rand, waitForSendTime func()) error {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	ranks, reader := rand.NewZipf(random, zipfExponent, 1, uint64(len(a.playlists)-1)), bufio.NewReader(conn)
	var request, body []byte
	for isLast := false; !isLast; a.responseCount.Add(1) {
		waitForSendTime()
		renditions := a.playlists[ranks.Uint64()]
		log := renditions[random.IntN(len(renditions))]
		minSequence := log.getNextSequence()
		request = append(append(append(request[:0], "GET "...), log.path...), " HTTP/1.1\r\nHost: viewers\r\n\r\n"...)
		if _, err = conn.Write(request); err == nil {
			body, isLast, err = readResponse(reader, body)
		}
		if err == nil {
			err = log.checkResponse(body, minSequence, monotonic.Now())
		}
		if err != nil {
			return fmt.Errorf("GET %s from %s: %w", log.path, address, err)
		}
	}
	return nil
}

// readResponse reads a body of known length into buffer. net/http would take more CPU time than the servers.
func readResponse(reader *bufio.Reader, buffer []byte) (body []byte, isLast bool, err error) {
	status, size := "", 0
	for isFirst := true; ; isFirst = false {
		line, err := reader.ReadSlice('\n')
		if err != nil {
			return nil, false, err
		}
		line = bytes.TrimSpace(line)
		value, isLength := bytes.CutPrefix(line, []byte("Content-Length: "))
		switch {
		case isFirst && string(line) != "HTTP/1.1 200 OK":
			status = string(line)
		case isLength:
			if size, err = strconv.Atoi(string(value)); err != nil {
				return nil, false, err
			}
		case string(line) == "Connection: close":
			isLast = true
		case len(line) == 0:
			body = slices.Grow(buffer[:0], size)[:size]
			if _, err = io.ReadFull(reader, body); err == nil && status != "" {
				err = fmt.Errorf("%s: %.200s", status, body)
			}
			return body, isLast, err
		}
	}
}
