package usage

import (
	"encoding/json"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster/kv/kvtest"
)

func TestRestoredUsageCountsOnceWhicheverBackupsAreRestored(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(24*time.Hour - 20*time.Minute) // The usage spans midnight.
		start := time.Now()
		createBackup := func(ledger *Ledger) (decoded []Day) {
			days, err := ledger.CreateBackup(t.Context(), []string{"ci", "unused"})
			require.NoError(t, err)
			text, err := json.Marshal(days)
			require.NoError(t, err)
			require.NoError(t, json.Unmarshal(text, &decoded))
			require.NoError(t, ValidateBackup(decoded))
			return decoded
		}
		requireLent := func(ledger *Ledger, expected time.Duration, backups ...[]Day) {
			t.Helper()
			for _, backup := range backups {
				require.NoError(t, ledger.RestoreBackup(t.Context(), backup))
			}
			total, err := ledger.ReadUsage(t.Context(), "ci", start, time.Now())
			require.NoError(t, err)
			require.Equal(t, expected.Seconds(), total.Lent)
		}
		original, stop := startLedger(t, "a", kvtest.NewStore().NewClient(), "ci")
		time.Sleep(30*time.Minute + time.Second)
		older := createBackup(original)
		time.Sleep(10 * time.Minute)
		stop()
		newer := createBackup(original)
		requireLent(original, 40*time.Minute, older, newer)

		restored, stop := startLedger(t, "a", kvtest.NewStore().NewClient(), "ci")
		time.Sleep(5 * time.Minute)
		stop()
		requireLent(restored, 35*time.Minute, older)
		requireLent(restored, 45*time.Minute, newer, older, newer, createBackup(restored))
		third, _ := startLedger(t, "a", kvtest.NewStore().NewClient())
		requireLent(third, 45*time.Minute, createBackup(restored), newer)
	})
}
