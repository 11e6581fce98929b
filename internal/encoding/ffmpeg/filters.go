package ffmpeg

import (
	"fmt"
	"slices"
	"strings"

	"github.com/pocket-arena/sparecast/internal/media"
)

// minCascadeRatio is how much wider an output must be than one that is scaled from it. With a smaller
// ratio, the second scaling blurs visibly.
const minCascadeRatio = 1.4

// Scalers, as formats for a width and a height. Both are bicubic; zscale takes half the time.
const (
	zimgScaler     = "zscale=%d:%d:filter=bicubic:param_a=0:param_b=0.6"
	standardScaler = "scale=%d:%d"
)

// buildSelectionFilters returns the filters that yield exactly the timeline's frames. Where the
// decoder gave up on a damaged frame, or got none, they repeat the previous picture, as a player would.
// They drop a picture that the decoder returns too late.
// The added tick keeps the last frame even if the stream declares no frame duration.
func (t *timeline) buildSelectionFilters() string {
	rebase := fmt.Sprintf("setpts=PTS-%d+1", t.startTicks)
	if t.prerollCount > 0 && t.frames.End != openEnd {
		// The decoder may return a lookahead frame of the preroll last. Its PTS then ends the stream, so that fps
		// drops the last frame unless a clone follows.
		rebase = fmt.Sprintf("tpad=stop=1:stop_mode=clone,setpts='max(PREV_OUTPTS+%d,PTS-%d+1)'", t.stepTicks, t.startTicks)
	}
	filters := fmt.Sprintf("trim=start_pts=%[1]d,select='not(mod(pts,%[3]d)+lt(pts,prev_selected_pts))',%[4]s,fps=%[2]d/%[3]d:start_time=0:round=down:eof_action=pass",
		t.startTicks, media.TicksPerSecond, t.stepTicks, rebase)
	if t.frames.End == openEnd {
		return filters
	}
	return fmt.Sprintf("%s,tpad=stop=%[2]d:stop_mode=clone,trim=end_frame=%[2]d", filters, t.frames.Count())
}

// filterNode is a stream of pictures in the graph.
type filterNode struct {
	width int
	// The node has every step-th picture of the segment, from firstIndex. With a field-rate output in
	// the graph, a picture is a field.
	step, firstIndex int
	filters          string
	consumers        []string // Labels.
}

// buildGraph returns the filters that make each output, labelled [output0] and so on, from frames
// whose first has index firstFrame in its segment. Each output is scaled from the smallest larger one
// that has its frames, which costs a fraction of scaling the source.
func (e *Encoder) buildGraph(inputFilters string, source media.Format, outputs []media.Output, firstFrame int) string {
	picturesPerFrame := 1
	if slices.ContainsFunc(outputs, func(output media.Output) bool { return output.IsFieldRate }) {
		picturesPerFrame = 2
	}
	if source.Interlaced {
		inputFilters += fmt.Sprintf(",yadif=mode=%d", picturesPerFrame-1)
	}
	root := &filterNode{width: source.Width, step: 1, firstIndex: firstFrame * picturesPerFrame, filters: "[0:v:0]" + inputFilters + "," + buildColorFilters(source)}
	nodes, scaler := []*filterNode{root}, e.scaler
	if source.Width%2 != 0 || source.Height%2 != 0 {
		scaler = standardScaler // zscale refuses an odd size in 4:2:0.
	}
	var chains []string
	for index, output := range slices.Backward(outputs) {
		node, parent := &filterNode{width: output.Width, step: output.FrameDivisor * picturesPerFrame}, root
		if output.IsFieldRate {
			node.step = 1
		}
		for _, candidate := range nodes {
			if node.step%candidate.step == 0 && float64(candidate.width) >= minCascadeRatio*float64(node.width) {
				parent = candidate
			}
		}
		node.firstIndex = (root.firstIndex + node.step - 1) / node.step * node.step
		inputLabel, scaledLabel := fmt.Sprintf("[input%d]", index), fmt.Sprintf("[scaled%d]", index)
		node.filters = fmt.Sprintf("%strim=start_frame=%d,framestep=%d,"+scaler,
			inputLabel, (node.firstIndex-parent.firstIndex)/parent.step, node.step/parent.step, output.Width, output.Height)
		parent.consumers, node.consumers, nodes = append(parent.consumers, inputLabel), []string{scaledLabel}, append(nodes, node)
		chains = append(chains, fmt.Sprintf("%s%s[output%d]", scaledLabel, strings.TrimSuffix("format=yuv420p,"+e.options.Filter, ","), index))
	}
	for _, node := range nodes {
		chains = append(chains, fmt.Sprintf("%s,split=%d%s", node.filters, len(node.consumers), strings.Join(node.consumers, "")))
	}
	return strings.Join(chains, ";")
}
