package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"
)

// maxLag is how long after the end of the schedule the last set may complete.
const maxLag = 2 * time.Second

// objectSizes are the bytes of a source segment and of its renditions in the default ladder.
var objectSizes = [...]int{3_000_000, 1_700_000, 700_000, 315_000, 115_000}

// setClient does the storage work of segments. A set is five writes with two copies each, one read of
// the source per rendition, and one read of every object for the CDN.
type setClient struct {
	http.Client
	masterURL  string
	volumeURLs []string
	noise      []byte // Each object is a different window of it.
	buffers    sync.Pool
}

func newSetClient() *setClient {
	c := &setClient{noise: make([]byte, 2*objectSizes[0])}
	c.Client = http.Client{Timeout: 20 * time.Second, Transport: &http.Transport{MaxIdleConnsPerHost: 256, DisableCompression: true}}
	c.buffers.New = func() any { return new(bytes.Buffer) }
	_, _ = rand.Read(c.noise) // It cannot fail.
	return c
}

// runSets starts sets on a fixed schedule, however long earlier ones take.
func (c *setClient) runSets(ctx context.Context, rate int, duration time.Duration) error {
	group, ctx := errgroup.WithContext(ctx)
	start := time.Now()
	for index := 0; index < int(float64(rate)*duration.Seconds()) && ctx.Err() == nil; index++ {
		time.Sleep(time.Until(start.Add(time.Duration(index) * time.Second / time.Duration(rate))))
		group.Go(func() error { return c.runSet(ctx, index) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	if lag := time.Since(start) - duration; lag > maxLag {
		return fmt.Errorf("%d sets per second were not sustained: the last ended %v late", rate, lag)
	}
	return nil
}

func (c *setClient) runSet(ctx context.Context, setIndex int) error {
	var assignment struct{ Fid string }
	url := fmt.Sprintf("%s/dir/assign?replication=001&count=%d", c.masterURL, len(objectSizes))
	if err := c.sendRequest(ctx, http.MethodGet, url, nil, func(body []byte) error { return json.Unmarshal(body, &assignment) }); err != nil {
		return err
	}
	// transfer writes or verifies one object. Successive values of turn alternate between the servers.
	transfer := func(method string, objectIndex, turn int) error {
		url := fmt.Sprintf("%s/%s_%d", c.volumeURLs[(setIndex+turn)%len(c.volumeURLs)], assignment.Fid, objectIndex)
		content := c.noise[xxh3.HashString(fmt.Sprint(assignment.Fid, objectIndex))%uint64(objectSizes[0]):][:objectSizes[objectIndex]]
		if method == http.MethodPut {
			return c.sendRequest(ctx, method, url+"?fsync=true", content, func([]byte) error { return nil })
		}
		return c.sendRequest(ctx, method, url, nil, func(body []byte) error {
			if !bytes.Equal(body, content) {
				return fmt.Errorf("GET %s: the %d bytes differ from the %d written", url, len(body), len(content))
			}
			return nil
		})
	}
	if err := transfer(http.MethodPut, 0, 0); err != nil {
		return err
	}
	var group errgroup.Group
	for index := range objectSizes {
		group.Go(func() error {
			if err := transfer(http.MethodGet, 0, index); err != nil || index == 0 {
				return err
			}
			if err := transfer(http.MethodPut, index, index); err != nil {
				return err
			}
			return transfer(http.MethodGet, index, index+1)
		})
	}
	return group.Wait()
}

func (c *setClient) sendRequest(ctx context.Context, method, url string, content []byte, checkBody func([]byte) error) error {
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(content))
	if err != nil {
		return err
	}
	if content != nil {
		request.Header.Set("Content-Type", "video/mp2t") // Otherwise SeaweedFS tries to compress it.
	}
	response, err := c.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body := c.buffers.Get().(*bytes.Buffer)
	defer c.buffers.Put(body)
	body.Reset()
	if _, err := io.Copy(body, response.Body); err != nil {
		return err
	}
	if response.StatusCode/100 != 2 {
		return fmt.Errorf("%s %s: status %d: %.200s", method, url, response.StatusCode, body)
	}
	return checkBody(body.Bytes())
}
