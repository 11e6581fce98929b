package ffmpeg

import (
	"fmt"
	"slices"
	"strings"

	"github.com/pocket-arena/sparecast/internal/encoding/resident"
	"github.com/pocket-arena/sparecast/internal/encoding/scale"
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

// pictureNode is a stream of pictures: the source's, or an output's.
type pictureNode struct {
	size        scale.Size
	outputIndex int
	// The node has every step-th picture of the segment, from firstIndex. With a field-rate output in
	// the tree, a picture is a field.
	step, firstIndex int
	children         []*pictureNode
}

// planReductions returns how outputs are made from frames whose first has index firstFrame in its segment. Each output is
// scaled from the smallest larger one that has its frames, which costs a fraction of scaling the source.
func planReductions(source media.Format, outputs []media.Output, firstFrame int) []resident.Reduction {
	picturesPerFrame := countPicturesPerFrame(outputs)
	root := &pictureNode{size: scale.Size{Width: source.Width, Height: source.Height}, step: 1, firstIndex: firstFrame * picturesPerFrame}
	nodes := []*pictureNode{root}
	for index, output := range slices.Backward(outputs) {
		node, parent := &pictureNode{size: scale.Size{Width: output.Width, Height: output.Height}, outputIndex: index, step: output.FrameDivisor * picturesPerFrame}, root
		if output.IsFieldRate {
			node.step = 1
		}
		for _, candidate := range nodes {
			if node.step%candidate.step == 0 && float64(candidate.size.Width) >= minCascadeRatio*float64(output.Width) {
				parent = candidate
			}
		}
		node.firstIndex = (root.firstIndex + node.step - 1) / node.step * node.step
		parent.children, nodes = append(parent.children, node), append(nodes, node)
	}
	return root.listReductions()
}

func (n *pictureNode) listReductions() (reductions []resident.Reduction) {
	for _, child := range n.children {
		reductions = append(reductions, resident.Reduction{
			OutputIndex: child.outputIndex, FirstIndex: (child.firstIndex - n.firstIndex) / n.step, Step: child.step / n.step,
			Width: child.size.Width, Height: child.size.Height, Reductions: child.listReductions(),
		})
	}
	return reductions
}

func countPicturesPerFrame(outputs []media.Output) int {
	if slices.ContainsFunc(outputs, func(output media.Output) bool { return output.IsFieldRate }) {
		return 2
	}
	return 1
}

// buildSourceFilters returns the start of a graph, which yields progressive pictures in yuv420p.
func buildSourceFilters(inputFilters string, source media.Format, outputs []media.Output) string {
	if source.Interlaced {
		inputFilters += fmt.Sprintf(",yadif=mode=%d", countPicturesPerFrame(outputs)-1)
	}
	return "[0:v:0]" + inputFilters + "," + buildColorFilters(source)
}

// canReduce reports whether package scale can make reductions from pictures of the given size.
func canReduce(source scale.Size, reductions []resident.Reduction) bool {
	return source.Width%2 == 0 && source.Height%2 == 0 && !slices.ContainsFunc(reductions, func(r resident.Reduction) bool {
		target := scale.Size{Width: r.Width, Height: r.Height}
		return !scale.CanScale(source.Halve(), target.Halve()) || !canReduce(target, r.Reductions)
	})
}

// buildGraph returns the filters that make each output, labelled [output0] and so on, as planReductions says.
func (e *Encoder) buildGraph(inputFilters string, source media.Format, outputs []media.Output, firstFrame int) string {
	scaler := e.scaler
	if source.Width%2 != 0 || source.Height%2 != 0 {
		scaler = standardScaler // zscale refuses an odd size in 4:2:0.
	}
	var chains []string
	// addChains splits the pictures of filters among labels and reductions.
	var addChains func(filters string, labels []string, reductions []resident.Reduction)
	addChains = func(filters string, labels []string, reductions []resident.Reduction) {
		for _, r := range reductions {
			inputLabel, scaledLabel := fmt.Sprintf("[input%d]", r.OutputIndex), fmt.Sprintf("[scaled%d]", r.OutputIndex)
			labels = append(labels, inputLabel)
			addChains(fmt.Sprintf("%strim=start_frame=%d,framestep=%d,"+scaler, inputLabel, r.FirstIndex, r.Step, r.Width, r.Height), []string{scaledLabel}, r.Reductions)
			chains = append(chains, fmt.Sprintf("%s%s[output%d]", scaledLabel, strings.TrimSuffix("format=yuv420p,"+e.options.Filter, ","), r.OutputIndex))
		}
		chains = append(chains, fmt.Sprintf("%s,split=%d%s", filters, len(labels), strings.Join(labels, "")))
	}
	addChains(buildSourceFilters(inputFilters, source, outputs), nil, planReductions(source, outputs, firstFrame))
	return strings.Join(chains, ";")
}
