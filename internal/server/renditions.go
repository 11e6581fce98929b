package server

import (
	"cmp"
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/operations/admin"
	"github.com/pocket-arena/sparecast/internal/shard"
)

// mergedLadders holds each rendition name of the cluster's ladders once. The configured ladder's meaning of a name comes first.
type mergedLadders struct {
	// steps is the configured lowest rendition, followed by those that can be shed, by rising pixel rate.
	steps media.Ladder
	// otherLowest are the other names of lowest renditions.
	otherLowest []string
}

func (s *server) mergeLadders() mergedLadders {
	merged := mergedLadders{steps: slices.Clone(s.config.Ladder)}
	for _, ladder := range s.registry.GetLadders() {
		for index, rendition := range ladder.Video {
			switch {
			case merged.steps.FindIndex(rendition.Name) >= 0 || slices.Contains(merged.otherLowest, rendition.Name):
			case index == 0:
				merged.otherLowest = append(merged.otherLowest, rendition.Name)
			default:
				merged.steps = append(merged.steps, rendition)
			}
		}
	}
	slices.SortStableFunc(merged.steps[1:], func(a, b media.Rendition) int { return cmp.Compare(a.GetPixelRate(), b.GetPixelRate()) })
	return merged
}

// convertOutcomes returns one element for each name, those that are shed last first.
func (s *server) convertOutcomes(merged mergedLadders, statistics shard.Statistics) (renditions []admin.RenditionStatus) {
	names := slices.Concat([]string{merged.steps[0].Name}, merged.otherLowest)
	for _, step := range merged.steps[1:] {
		names = append(names, step.Name)
	}
	for position, name := range names {
		counts := statistics.OtherRenditions[name]
		if index := s.config.Ladder.FindIndex(name); index >= 0 && index < len(statistics.Renditions) {
			counts = statistics.Renditions[index]
		}
		renditions = append(renditions, admin.RenditionStatus{
			Name: name, IsLowest: position <= len(merged.otherLowest), Published: int64(counts[timeline.NoGap]), Shed: int64(counts[timeline.GapShed]),
			Missed: int64(counts[timeline.GapDeadline]), InputErrors: int64(counts[timeline.GapInput]), NotApplicable: int64(counts[timeline.GapNotApplicable]),
		})
	}
	return renditions
}

var ladderIndexDescription = prometheus.NewDesc("sparecast_ladder_index", "Position of a rendition in the first ladder with its name; 0 is the lowest.", []string{"rendition"}, nil)

// ladderCollector follows the named ladders, so that the alerts include their lowest renditions.
type ladderCollector struct{ server *server }

func (ladderCollector) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- ladderIndexDescription
}

func (c ladderCollector) Collect(samples chan<- prometheus.Metric) {
	isListed := map[string]bool{}
	for _, ladder := range append([]*media.NamedLadder{{Video: c.server.config.Ladder}}, c.server.registry.GetLadders()...) {
		for index, rendition := range ladder.Video {
			if !isListed[rendition.Name] {
				isListed[rendition.Name] = true
				samples <- prometheus.MustNewConstMetric(ladderIndexDescription, prometheus.GaugeValue, float64(index), rendition.Name)
			}
		}
	}
}
