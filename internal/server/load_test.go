package server

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/ingest/admission"
	"github.com/pocket-arena/sparecast/internal/operations/config"
)

func TestCPUEstimatesAreAboutTwoThirdsOfTheMeasuredCosts(t *testing.T) {
	const sourceSize = 3_000_000
	for usesTLS, measuredMilliseconds := range map[bool]float64{false: 20.9, true: 44.1} { // Release 0.2.0; see journal/release-runs.md.
		require.InDelta(t, 2.0/3, 1000*estimateCPUSeconds(sourceSize, usesTLS)/measuredMilliseconds, 0.05, "usesTLS %t", usesTLS)
	}
}

func TestMemoryFitsTheMachineOrTheStartIsRefused(t *testing.T) {
	configuration := config.Config{Storage: config.Storage{MemoryLimit: 1 << 30}}
	for machineMiB, expectedMiB := range map[int64][2]int64{400: {64, 256}, 768: {358, 256}, 10240: {1024, 7168}} {
		bufferBytes, heapBytes, err := divideMemory(&configuration, machineMiB<<20)
		require.NoError(t, err)
		require.Equal(t, expectedMiB, [2]int64{bufferBytes >> 20, heapBytes >> 20})
	}
	_, _, err := divideMemory(&configuration, 399<<20)
	require.ErrorContains(t, err, "has 399 MiB of memory; a server needs at least 400 MiB")
	configuration.Limits.Memory = 2 << 30
	_, _, err = divideMemory(&configuration, 768<<20)
	require.ErrorContains(t, err, "limits.memory is 2048 MiB")
}

func TestDiskUsageCoversTheReconnectWindow(t *testing.T) {
	s := &server{config: config.NewDefault(), environment: Environment{Machine: singleCoreMachine{}}}
	s.capacity.diskBytes.Store(1000)
	require.InDelta(t, 0.12, s.computeUsage(0, 0, 1)[admission.DiskSpace], 1e-9, "the defaults count the retention")
	s.config.ReconnectWindow = 10 * time.Minute
	require.InDelta(t, 0.69, s.computeUsage(0, 0, 1)[admission.DiskSpace], 1e-9)
}

type singleCoreMachine struct{ Machine }

func (singleCoreMachine) GetCores() float64 { return 1 }
