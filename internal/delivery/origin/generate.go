package origin

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/platform/buffer"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
)

// maxCopyJoins bounds the CPU and the memory that the archive's copies of joined segments take.
const maxCopyJoins = 4

// Generator describes a response that is computed from stored data, once for all its viewers.
type Generator struct {
	// Key is equal only for equal results. It must not depend on the viewer, whose access is checked before.
	Key string
	// Size is about the most memory that Generate holds, in bytes.
	Size int
	// Generate calls waitForCore between its reads and its computation.
	Generate func(ctx context.Context, waitForCore func() error) ([]byte, error)
}

// generation is a Generator that is bound to its class in the request queue.
type generation struct {
	key      string
	size     int
	generate func(context.Context) ([]byte, error)
}

func (o *Origin) paceGenerator(generator Generator, isForArchive bool) generation {
	return generation{generator.Key, generator.Size, func(ctx context.Context) ([]byte, error) {
		return generator.Generate(ctx, func() error { return o.options.Pacer.WaitToGenerate(ctx, generator.Size, isForArchive) })
	}}
}

func (o *Origin) newMediaGenerator(response mediaResponse) generation {
	return o.paceGenerator(Generator{response.formatKey(), sumSizes(response.refs), func(ctx context.Context, waitForCore func() error) ([]byte, error) {
		return o.generateMedia(ctx, response, waitForCore)
	}}, false)
}

// generateMedia returns the bytes of a response that is not stored. They share no memory with its objects.
func (o *Origin) generateMedia(ctx context.Context, response mediaResponse, waitForCore func() error) (data []byte, err error) {
	contents := make([][]byte, len(response.refs))
	for index, ref := range response.refs {
		stored, err := o.readObject(ctx, ref)
		if err != nil {
			return nil, err
		}
		defer stored.Release()
		contents[index] = stored.Bytes()
	}
	if err := waitForCore(); err != nil {
		return nil, err
	}
	switch last := len(contents) - 1; {
	case response.joinsPieces():
		data, err = joinPieces(response.pieces, contents)
	case last > 0 || response.needsIDR:
		data, err = mpegts.JoinPreroll(contents[:last], contents[last], response.needsIDR)
	default:
		if data = response.selectRange(contents[0]); !response.isAudio {
			data = bytes.Clone(data)
		}
	}
	if err == nil && response.isAudio {
		data, err = extractAudio(data, response.isPart || response.refs[0].IsChained())
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errNotFound, err)
	}
	return data, nil
}

// extractAudio returns the audio of a segment or part, so no worker or stored copy is needed.
func extractAudio(data []byte, hasParts bool) ([]byte, error) {
	extract := mpegts.ExtractAudio
	if hasParts || mpegts.HasOwnTables(data) { // The segmenter stores the parts of a stream's first segment as one object.
		extract = mpegts.ExtractPartAudio
	}
	audio, err := extract(data)
	if err != nil {
		return nil, fmt.Errorf("audio of the segment: %w", err)
	}
	return audio, nil
}

// ReadSegment returns what a viewer gets for the last path element of a segment's URI. isFound is false if that is 404.
func (o *Origin) ReadSegment(ctx context.Context, id channel.ID, name string) (content *buffer.Buffer, isFound bool, err error) {
	switch response, isValid := parseSegmentName(name, id); {
	case !isValid:
		return nil, false, fmt.Errorf("channel %s has no segment %.80q", id, name)
	case response.pieces == nil && response.isStored():
		content, err = o.readObject(ctx, response.refs[0])
	default:
		content, err = o.copyJoinedSegment(ctx, response)
	}
	if errors.Is(err, errNotFound) {
		return nil, false, nil
	}
	return content, err == nil, err
}

func (o *Origin) copyJoinedSegment(ctx context.Context, response mediaResponse) (*buffer.Buffer, error) {
	select {
	case o.copyJoins <- struct{}{}:
		defer func() { <-o.copyJoins }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	data, err := o.generateMedia(ctx, response, func() error { return nil })
	if err != nil {
		return nil, err
	}
	return buffer.Wrap(data), nil
}
