package timeline

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"path"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

// requireFFmpegFindsAllVariants opens the multivariant playlist while the last undecidedCount segments have no rendition entry.
func requireFFmpegFindsAllVariants(t *testing.T, undecidedCount int64) {
	const segmentCount = 6
	ffmpeg, pattern := testenv.RequireProgram(t, "ffmpeg"), filepath.Join(t.TempDir(), "%d.ts")
	testenv.RunProgram(t, "ffmpeg", "-f", "lavfi", "-i", "testsrc2=size=64x64:rate=30", "-f", "lavfi", "-i", "sine", "-t", fmt.Sprint(4*segmentCount),
		"-c:v", "libx264", "-preset", "ultrafast", "-g", "60", "-c:a", "aac", "-f", "segment", "-segment_time", "4", pattern)
	o := newOwner(t)
	for index := range int64(segmentCount) {
		o.advance(4 * time.Second)
		o.saveSegment(4*time.Second, 3_000_000, len(testSettings.Ladder))
		for rendition := 0; index < segmentCount-undecidedCount && rendition < len(testSettings.Ladder); rendition++ {
			require.NoError(t, o.deliver(index, rendition))
		}
	}

	mux := http.NewServeMux()
	serveText := func(target string, text []byte) {
		mux.HandleFunc(target, func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(text) })
	}
	serveText("/master.m3u8", o.RenderMultivariant(ViewFilled))
	for rendition := SourceIndex; rendition < len(testSettings.Ladder); rendition++ {
		directory, text := "/source/", RenderPlaylist(o.GetVariant(rendition, ViewFilled))
		if rendition != SourceIndex {
			directory = "/" + testSettings.Ladder[rendition].Name + "/"
		}
		serveText(directory+fmt.Sprintf("b%d-filled.m3u8", o.GetWindowID()), text)
		for index, uri := range regexp.MustCompile(`(?m)^[^#\n].*$`).FindAllString(string(text), -1) {
			mux.HandleFunc(path.Join(directory, uri), func(w http.ResponseWriter, r *http.Request) { http.ServeFile(w, r, fmt.Sprintf(pattern, index)) })
		}
	}
	server := httptest.NewServer(mux)
	defer server.Close()

	output, err := exec.CommandContext(t.Context(), ffmpeg, "-i", server.URL+"/master.m3u8", "-frames:v", "1", "-an", "-f", "null", "-").CombinedOutput()
	require.NotContains(t, string(output), "Could not find codec parameters")
	require.NoError(t, err, "%s", output)
}

func TestFFmpegFindsASourceThatIsOneSegmentAhead(t *testing.T) { requireFFmpegFindsAllVariants(t, 1) }

func TestFFmpegFindsASourceThatIsTwoSegmentsAhead(t *testing.T) { requireFFmpegFindsAllVariants(t, 2) }
