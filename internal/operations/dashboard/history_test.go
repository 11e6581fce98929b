package dashboard

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/operations/admin"
)

const noAnswer = -1

func buildStatus(publishedByServer map[string]int64) admin.Status {
	status := admin.Status{HasQuorum: true, Renditions: []admin.RenditionStatus{{Name: "160p30"}}}
	for name, published := range publishedByServer {
		server := admin.ServerStatus{Name: name}
		if published != noAnswer {
			server.Renditions = []admin.RenditionStatus{{Name: "160p30", Published: published}}
		}
		status.Servers = append(status.Servers, server)
	}
	return status
}

func TestHistoryCountsEachEntryOnce(t *testing.T) {
	var history History
	for index, step := range []struct {
		name     string
		counters map[string]int64
		expected int64
	}{
		{"the first counters are only a baseline", map[string]int64{"a": 100, "b": 500}, 0},
		{"both servers advance", map[string]int64{"a": 103, "b": 504}, 7},
		{"b does not answer", map[string]int64{"a": 106, "b": noAnswer}, 3},
		{"b answers again", map[string]int64{"a": 109, "b": 512}, 11},
		{"b has restarted", map[string]int64{"a": 112, "b": 2}, 5},
		{"c replaces b", map[string]int64{"a": 115, "c": 900}, 3},
	} {
		history.record(buildStatus(step.counters))
		expected := []admin.RenditionStatus{{Name: "160p30", Published: step.expected}}
		require.Equal(t, expected, history.GetTimeline().Samples[index].Renditions, step.name)
	}
}

func TestHistoryOmitsOutdatedFigures(t *testing.T) {
	var history History
	for _, status := range []admin.Status{{}, {HasQuorum: true, IsStarting: true}, {HasQuorum: true, LoadAgeSeconds: 30}} {
		history.record(status)
		require.Empty(t, history.GetTimeline().Samples, "%+v", status)
	}
}

func TestHistoryKeepsTenMinutes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var history History
		require.NotNil(t, history.GetTimeline().Samples)
		go history.Run(t.Context(), func(context.Context) *admin.Status { return &admin.Status{HasQuorum: true, Capacity: 5} })
		time.Sleep(time.Hour + time.Second)
		samples := history.GetTimeline().Samples
		require.Len(t, samples, 150)
		require.Equal(t, 597.0, samples[0].AgeSeconds)
		require.Equal(t, 1.0, samples[149].AgeSeconds)
		require.Equal(t, 5.0, samples[149].Capacity)
	})
}
