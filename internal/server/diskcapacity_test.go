package server

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/storage/replica"
	"github.com/pocket-arena/sparecast/internal/tools/knownbug"
)

func TestFullDiskLimitsAdmissionOnlyIfNoOtherTakesItsWrites(t *testing.T) {
	capacity := diskCapacity{storageTime: time.Minute}
	var status replica.Status
	status.DiskBytes = 10
	require.EqualValues(t, 100, capacity.addSample(0, status, 90))
	require.EqualValues(t, 30, capacity.addSample(time.Second, status, 20), "a smaller disk")
	require.EqualValues(t, 100, capacity.addSample(time.Second, status, 0), "only spare files")
	status.Full = true
	require.EqualValues(t, 100, capacity.addSample(2*time.Second, status, 0), "a full disk")
	status.Full = false
	require.EqualValues(t, 100, capacity.addSample(3*time.Second, status, 1), "after an expiry")
	require.EqualValues(t, 11, capacity.addSample(2*time.Minute, status, 1), "no longer full")
	status.Full, status.LacksSpace = true, true
	require.EqualValues(t, 10, capacity.addSample(3*time.Minute, status, 0), "other disks are full too")
	status.LacksSpace = false
	require.EqualValues(t, 10, capacity.addSample(3*time.Minute+10*time.Second, status, 0), "between refused writes")
}

func TestDiskThatIsFullAtTheStartLimitsNoAdmission(t *testing.T) {
	knownbug.ExpectFailure(t, "the full disk limits admission", func(t *testing.T) {
		capacity := diskCapacity{storageTime: time.Minute}
		var status replica.Status
		status.DiskBytes = 10
		require.Zero(t, capacity.addSample(0, status, 0), "the full disk limits admission")
		require.Zero(t, capacity.addSample(time.Second, status, 1))
	})
}
