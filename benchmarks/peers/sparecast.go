package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"

	"github.com/pocket-arena/sparecast/internal/tools/report"
)

// scenarioFormat has the proportions of scenarios/steady.yaml, whose workers have one slot each.
const scenarioFormat = `duration: %v
seed: 1
load: 0.8
channels: [{name: streams, count: %d}]
workers: [{name: runners, count: %d, speed: [0.6, 1.4]}]
`

// minWorkShare refuses a run that was cheap because segments or renditions were missing.
const minWorkShare = 0.97

func writeScenario(o options) (path string, err error) {
	path, channelCount := filepath.Join(o.dataDirectory, "cost.yaml"), 4*o.rate
	text := fmt.Appendf(nil, scenarioFormat, report.WarmUp+o.duration+report.CoolDown, channelCount, channelCount*5/3)
	return path, os.WriteFile(path, text, 0o600)
}

// measureSparecast runs three servers under the load tool, which checks every answer.
func measureSparecast(ctx context.Context, o options, flags ...string) (float64, error) {
	scenarioPath, err := writeScenario(o)
	if err != nil {
		return 0, err
	}
	reportPath := filepath.Join(o.dataDirectory, "report.json")
	command := exec.CommandContext(ctx, o.sparecastProgram, append([]string{
		"bench", scenarioPath, "--report", reportPath, "--viewer-sample", "0", "--server-cpus", o.serverCPUs, "--data-dir", o.dataDirectory,
	}, flags...)...)
	if output, err := command.CombinedOutput(); err != nil {
		return 0, fmt.Errorf("%v: %w; its output ends with:\n%s", command, err, output[max(0, len(output)-600):])
	}
	var result struct {
		CPUMilliseconds float64 `json:"server_cpu_ms_per_segment"`
		WriteRate       float64 `json:"storage_writes_per_second"`
	}
	data, err := os.ReadFile(reportPath)
	if err == nil {
		err = json.Unmarshal(data, &result)
	}
	if expected := float64(2 * len(objectSizes) * o.rate); err == nil && result.WriteRate < minWorkShare*expected {
		err = fmt.Errorf("storage_writes_per_second is %.0f, expected %.0f", result.WriteRate, expected)
	}
	return result.CPUMilliseconds, err
}
