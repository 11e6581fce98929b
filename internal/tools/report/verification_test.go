package report

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/tools/history"
)

func TestVerificationSeparatesHonestFromWrongWorkers(t *testing.T) {
	require.Nil(t, buildVerification(nil))
	v := buildVerification([]history.WorkerFault{
		{Worker: "removed", IsWrong: true, WrongFrom: 10 * time.Second, RemovedAt: 35 * time.Second, WrongResultCount: 7},
		{Worker: "undetected", IsWrong: true, WrongFrom: 10 * time.Second, WrongResultCount: 20},
		{Worker: "honest", RemovedAt: 20 * time.Second},
		{Worker: "not-yet-wrong", IsWrong: true, WrongFrom: 10 * time.Second, RemovedAt: 5 * time.Second},
	})
	require.Equal(t, []figure{
		{"wrong_results_published", "27"}, {"wrong_workers_removed", "1 of 2"}, {"removal_seconds_max", "25.0"}, {"honest_workers_removed", "2"},
	}, v.listFigures())
	require.Equal(t, VerifiedWorker{Name: "removed", IsWrong: true, WrongFromSecond: 10, RemovedAtSecond: 35, WrongResultCount: 7}, v.Workers[3])
}
