package main

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
)

const (
	channelCount = 3000
	minSlotCount = 5000
	// A run lasts 110 s. Events start from second 25 and are reverted by second 75, so that the report shows the recovery.
	durationSeconds, firstEventSecond, lastRevertSecond = 110, 25, 75
)

// generator builds the scenario of one seed. Results are compared by seed, so the order of its draws must not change.
type generator struct {
	random    *rand.Rand
	text      strings.Builder
	traits    []string
	poolNames []string
}

// generateScenario returns the text of a scenario file and a short description of what it contains.
func generateScenario(seed int) (text, traits string) {
	g := &generator{random: rand.New(rand.NewPCG(uint64(seed), 0))}
	load := selectValue(g, 0.7, 0.75, 0.8, 0.85, 0.85, 0.9, 0.95, 1, 1.1, 1.25, 1.4, 1.6)
	g.addTrait("load=%g", load)
	g.writeLine("duration: %ds\nseed: %d\nload: %g\ndecode_cost: 0.15", durationSeconds, seed, load)
	g.writeChannels()
	coresPerChannel := g.drawBetween(1.3, 1.9) // docs/sizing.md has 1.75 for a 1080p60 source.
	g.writeWorkers(max(minSlotCount, channelCount*coresPerChannel/load))
	g.writeLine("viewers: {count: 400000, zipf: %.2f, link_mbps: [2, 30]}", g.drawBetween(1.1, 1.4))
	g.writeEvents()
	traits = strings.Join(g.traits, " ")
	return fmt.Sprintf("# Seed %d of benchmarks/search: %s\n%s", seed, traits, g.text.String()), traits
}

func (g *generator) writeChannels() {
	g.writeLine("channels:")
	remainingCount := channelCount
	if g.drawBool(0.4) {
		count := selectValue(g, 10, 30, 100)
		g.writeLine("  - {name: protected, count: %d, protected: true}", count)
		g.addTrait("protected=%d", count)
		remainingCount -= count
	}
	if g.drawBool(0.4) {
		count := selectValue(g, 60, 150, 300, 600)
		g.writeLine("  - {name: low_latency, count: %d, latency_mode: low, source: %s, keyframe_interval: %s}",
			count, selectValue(g, "1080p60", "1080p60", "720p60"), selectValue(g, "1s", "2s", "2s", "4s"))
		g.addTrait("low_latency=%d", count)
		remainingCount -= count
	}
	bitrates := map[string]string{"1080p60": "[4, 8]", "720p60": "[3, 5]", "720p30": "[1.5, 3]"}
	for index, share := range g.drawShares(selectValue(g, 2, 3, 3, 4)) {
		count, source := int(math.Round(share*float64(remainingCount))), "1080p60"
		if index > 0 {
			source = selectValue(g, "1080p60", "720p60", "720p60", "720p30")
		}
		keyframeInterval, phase := selectValue(g, "1s", "2s", "2s", "2s", "4s", "4s"), "uniform"
		trait := fmt.Sprintf("%dx%s/%s", count, source, keyframeInterval)
		if g.drawBool(0.12) {
			phase, trait = "aligned", trait+"/aligned"
		}
		g.writeLine("  - {name: group%d, count: %d, source: %s, bitrate_mbps: %s, keyframe_interval: %s, phase: %s, jitter: %s%s}",
			index, count, source, bitrates[source], keyframeInterval, phase, selectValue(g, "0s", "50ms", "100ms", "200ms"),
			selectValue(g, "", "", ", lifetime: 30m, exit: notice"))
		g.addTrait("%s", trait)
	}
}

func (g *generator) writeWorkers(slotCount float64) {
	g.writeLine("workers:")
	for index, share := range g.drawShares(selectValue(g, 1, 2, 2, 3)) {
		name, slots := fmt.Sprintf("pool%d", index), selectValue(g, 1, 1, 2, 4, 4, 8, 16)
		speed, roundTrip, link := selectValue(g, "[0.6, 1.4]", "[0.6, 1.3]", "[0.8, 1.2]"), selectValue(g, "2ms", "10ms", "10ms", "30ms"), "1000"
		trait := fmt.Sprintf("%.0fx%d", math.Ceil(share*slotCount/float64(slots)), slots)
		if index > 0 {
			switch g.random.IntN(4) {
			case 0:
				speed, trait = "[0.35, 0.65]", trait+"/slow"
			case 1:
				roundTrip, link, trait = "100ms", fmt.Sprintf("[%d, 1000]", min(1000, 50*slots)), trait+"/distant"
			case 2:
				speed, trait = "[1.3, 1.9]", trait+"/fast"
			}
		}
		churn := ""
		if g.drawBool(0.5) {
			lifetime := selectValue(g, "3m", "10m", "10m", "30m")
			churn, trait = fmt.Sprintf(", lifetime: %s, exit: %s", lifetime, g.drawExit()), trait+"/churn"+lifetime
		}
		g.writeLine("  - {name: %s, count: %.0f, slots: %d, speed: %s, round_trip: %s, link_mbps: %s%s}",
			name, math.Ceil(share*slotCount/float64(slots)), slots, speed, roundTrip, link, churn)
		g.poolNames = append(g.poolNames, name)
		g.addTrait("%s", trait)
	}
}

func (g *generator) writeEvents() {
	g.writeLine("events:")
	for range selectValue(g, 1, 1, 2) {
		g.writeWorkerEvent()
	}
	if g.drawBool(0.25) {
		start, target := g.drawStart(), selectValue(g, "ingest_server", "job_server", "random_server")
		g.writeLine("  - {at: %ds, action: kill, target: %s, duration: %ds}", start, target, min(selectValue(g, 15, 30), lastRevertSecond-start))
		g.addTrait("server_loss@%d", start)
	}
}

func (g *generator) writeWorkerEvent() {
	start, target := g.drawStart(), selectValue(g, "workers", selectValue(g, g.poolNames...))
	fraction, duration := selectValue(g, 0.16, 0.3, 0.5, 0.6), min(selectValue(g, 10, 15, 20, 30), lastRevertSecond-start)
	kind := selectValue(g, "slow", "slow", "preempt", "preempt", "decline", "pause", "swing")
	var keys string
	switch kind {
	case "slow":
		keys = fmt.Sprintf("action: slow, factor: %g", selectValue(g, 0.3, 0.4, 0.6))
	case "preempt":
		keys = "action: kill, exit: " + g.drawExit()
	case "decline":
		duration /= 2
		keys = fmt.Sprintf("action: kill, exit: %s, ramp: %ds", g.drawExit(), duration)
	case "pause":
		duration, keys = selectValue(g, 1, 2, 5, 10), "action: pause"
	case "swing":
		fraction, duration = fraction/2, selectValue(g, 3, 5, 7)
		keys = fmt.Sprintf("%s, period: %ds, repeat_count: %d", selectValue(g, "action: kill", "action: slow, factor: 0.4"), 2*duration, (lastRevertSecond-start)/(2*duration))
	}
	g.writeLine("  - {at: %ds, target: %s, fraction: %g, duration: %ds, %s}", start, target, fraction, duration, keys)
	g.addTrait("%s(%s,%g)@%d+%d", kind, target, fraction, start, duration)
}

func (g *generator) writeLine(format string, arguments ...any) {
	fmt.Fprintf(&g.text, format+"\n", arguments...)
}

func (g *generator) addTrait(format string, arguments ...any) {
	g.traits = append(g.traits, fmt.Sprintf(format, arguments...))
}

func (g *generator) drawBool(probability float64) bool { return g.random.Float64() < probability }

func (g *generator) drawBetween(low, high float64) float64 {
	return low + g.random.Float64()*(high-low)
}

func (g *generator) drawStart() int { return firstEventSecond + g.random.IntN(25) }

func (g *generator) drawExit() string { return selectValue(g, "silent", "silent", "reset", "notice") }

// drawShares returns count shares whose sum is 1. The first tends to be the largest.
func (g *generator) drawShares(count int) []float64 {
	shares, sum := make([]float64, count), 0.0
	for index := range shares {
		shares[index] = g.drawBetween(1, 3)
		if index == 0 {
			shares[index] += 2
		}
		sum += shares[index]
	}
	for index := range shares {
		shares[index] /= sum
	}
	return shares
}

func selectValue[T any](g *generator, values ...T) T { return values[g.random.IntN(len(values))] }
