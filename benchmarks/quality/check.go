package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"os"

	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
)

// measureCheck verifies one slice of each result in a directory, and returns the mean CPU seconds.
// None may be found wrong.
func measureCheck(c *clip, directory string) (float64, error) {
	e, err := newEncoder(*residentProgram)
	if err != nil {
		return 0, err
	}
	start := readCPUSeconds()
	for sequence, segment := range c.segments {
		for index, output := range c.outputs {
			sample := encoder.Sample{
				Description: encoder.Description{Info: segment.Info, Output: output, Slice: getSlice(rand.N(*sliceCount))},
				Preroll:     c.listPreroll(sequence), Source: segment.Data, Seed: rand.Uint64(),
			}
			if sample.Result, err = os.ReadFile(formatSegmentPath(directory, index, sequence)); err != nil {
				return 0, err
			}
			if err := e.Verify(context.Background(), sample); errors.Is(err, encoder.ErrWrongPictures) {
				return 0, fmt.Errorf("verify output %d of segment %d: %w", index, sequence, err)
			} else if err != nil {
				log.Printf("the check of output %d of segment %d was inconclusive: %v", index, sequence, err)
			}
		}
	}
	e.StopIdleProcesses()
	return (readCPUSeconds() - start) / float64(len(c.segments)*len(c.outputs)), nil
}
