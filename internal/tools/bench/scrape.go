package bench

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
)

// readProcess returns the process_* metrics of a local process, which the kernel reports even if
// the process is paused or overloaded.
func readProcess(processID int) (map[string]float64, bool) {
	process, err := procfs.NewProc(processID)
	if err != nil {
		return nil, false
	}
	stat, err := process.Stat()
	return map[string]float64{
		metricStartTime: float64(stat.Starttime), metricCPUSeconds: stat.CPUTime(), metricRSSBytes: float64(stat.ResidentMemory()),
	}, err == nil
}

func scrapeMetrics(ctx context.Context, client *http.Client, serverURL, adminToken string) (map[string]float64, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, serverURL+"/metrics", nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+adminToken)
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s/metrics has status %d", serverURL, response.StatusCode)
	}
	return sumMetrics(response.Body)
}

// sumMetrics returns the sum over all labels of each metric in a Prometheus text exposition.
func sumMetrics(text io.Reader) (map[string]float64, error) {
	sums := map[string]float64{}
	lines := bufio.NewScanner(text)
	for lines.Scan() {
		line := lines.Text()
		if nameEnd := strings.IndexAny(line, "{ "); nameEnd > 0 && line[0] != '#' {
			value, _ := strconv.ParseFloat(line[strings.LastIndexByte(line, ' ')+1:], 64)
			sums[line[:nameEnd]] += value
		}
	}
	if err := lines.Err(); err != nil {
		return nil, err
	}
	return sums, nil
}
