package asynclog

import (
	"bufio"
	"io"
	"log/slog"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func newTextLogger(output io.Writer) *slog.Logger { return slog.New(slog.NewTextHandler(output, nil)) }

func TestEveryRecordIsWrittenOrCountedAsDropped(t *testing.T) {
	reader, writer := io.Pipe()
	logger, flush := Start(writer, newTextLogger)
	defer flush()
	const recordCount = queueLength + 100
	for range recordCount {
		logger.Info("event")
	}
	droppedPattern, lines := regexp.MustCompile(`dropped.* record_count=(\d+)`), bufio.NewScanner(reader)
	var writtenCount, droppedCount int
	for writtenCount+droppedCount < recordCount && lines.Scan() {
		if match := droppedPattern.FindStringSubmatch(lines.Text()); match != nil {
			count, _ := strconv.Atoi(match[1])
			droppedCount += count
		} else {
			writtenCount++
		}
	}
	require.Equal(t, recordCount, writtenCount+droppedCount)
	require.GreaterOrEqual(t, writtenCount, queueLength)
	require.Positive(t, droppedCount)
}

func TestFlushWritesTheLastRecord(t *testing.T) {
	var output strings.Builder
	logger, flush := Start(&output, newTextLogger)
	logger.Info("last")
	flush()
	require.Contains(t, output.String(), "msg=last")
}
