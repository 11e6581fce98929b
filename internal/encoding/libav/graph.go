//go:build libav

package libav

/*
#include <libavfilter/avfilter.h>
#include <libavfilter/buffersink.h>
#include <libavfilter/buffersrc.h>
*/
import "C"

import "fmt"

type pictureFormat struct{ width, height, pixelFormat C.int }

func getPictureFormat(picture *C.AVFrame) pictureFormat {
	return pictureFormat{width: picture.width, height: picture.height, pixelFormat: picture.format}
}

// graph holds the filters between the decoder and the outputs.
type graph struct {
	filters  *C.AVFilterGraph
	source   *C.AVFilterContext
	format   pictureFormat
	sinks    []sink
	filtered *C.AVFrame
}

// sink is the end of one of a graph's outputs.
type sink struct {
	filter  *C.AVFilterContext
	writers []pictureWriter
}

// newGraph returns a graph for pictures of the same format as firstPicture. writersByLabel consume its outputs.
func newGraph(text string, firstPicture *C.AVFrame, writersByLabel map[string][]pictureWriter) (_ *graph, err error) {
	g := &graph{filters: C.avfilter_graph_alloc(), format: getPictureFormat(firstPicture), filtered: C.av_frame_alloc()}
	g.filters.nb_threads = 1
	var input, outputPads *C.AVFilterInOut
	if err := checkStatus("parse the filters", C.avfilter_graph_parse2(g.filters, C.CString(text), &input, &outputPads)); err != nil {
		return nil, err
	}
	if input == nil {
		return nil, fmt.Errorf("graph %q has no input", text)
	}
	aspect := firstPicture.sample_aspect_ratio
	if g.source, err = g.addFilter("buffer", fmt.Sprintf("video_size=%dx%d:pix_fmt=%d:time_base=%d/%d:pixel_aspect=%d/%d",
		g.format.width, g.format.height, g.format.pixelFormat, tickTimeBase.num, tickTimeBase.den, aspect.num, max(1, aspect.den))); err != nil {
		return nil, err
	}
	if err := checkStatus("link the input", C.avfilter_link(g.source, 0, input.filter_ctx, C.uint(input.pad_idx))); err != nil {
		return nil, err
	}
	for pad := outputPads; pad != nil; pad = pad.next {
		if err := g.connectOutput(pad, writersByLabel); err != nil {
			return nil, err
		}
	}
	return g, checkStatus("configure the filters", C.avfilter_graph_config(g.filters, nil))
}

func (g *graph) addFilter(name, arguments string) (filter *C.AVFilterContext, err error) {
	status := C.avfilter_graph_create_filter(&filter, C.avfilter_get_by_name(C.CString(name)), C.CString(name), C.CString(arguments), nil, g.filters)
	return filter, checkStatus("create filter "+name, status)
}

func (g *graph) connectOutput(pad *C.AVFilterInOut, writersByLabel map[string][]pictureWriter) error {
	label := C.GoString(pad.name)
	if len(writersByLabel[label]) == 0 {
		return fmt.Errorf("graph has the output [%s], for which the pipeline has no encoder", label)
	}
	filter, err := g.addFilter("buffersink", "")
	if err != nil {
		return err
	}
	g.sinks = append(g.sinks, sink{filter: filter, writers: writersByLabel[label]})
	return checkStatus("link "+label, C.avfilter_link(pad.filter_ctx, C.uint(pad.pad_idx), filter, 0))
}

// writePicture takes over the reference of picture.
func (g *graph) writePicture(picture *C.AVFrame) error {
	defer C.av_frame_unref(picture)
	if format := getPictureFormat(picture); format != g.format {
		return fmt.Errorf("picture has format %+v, expected %+v as the first", format, g.format)
	}
	return g.runFilters(C.av_buffersrc_add_frame_flags(g.source, picture, C.AV_BUFFERSRC_FLAG_PUSH))
}

func (g *graph) flush(endPTS int64) error {
	return g.runFilters(C.av_buffersrc_close(g.source, C.int64_t(endPTS), C.AV_BUFFERSRC_FLAG_PUSH))
}

// runFilters encodes pictures until the graph needs input or has ended. inputStatus is that of the last input.
func (g *graph) runFilters(inputStatus C.int) error {
	for status := inputStatus; ; status = C.avfilter_graph_request_oldest(g.filters) {
		if status < 0 && !isDrained(status) {
			return checkStatus("filter", status)
		}
		for _, s := range g.sinks {
			if err := g.drainSink(s); err != nil {
				return err
			}
		}
		if status < 0 && inputStatus >= 0 {
			return nil
		}
		inputStatus = 0 // A graph that takes no more input may still have output.
	}
}

func (g *graph) drainSink(s sink) error {
	for {
		if status := C.av_buffersink_get_frame_flags(s.filter, g.filtered, C.AV_BUFFERSINK_FLAG_NO_REQUEST); isDrained(status) {
			return nil
		} else if status < 0 {
			return checkStatus("filter", status)
		}
		err := writeToAll(s.writers, g.filtered, timing{frameRate: C.av_buffersink_get_frame_rate(s.filter), timeBase: C.av_buffersink_get_time_base(s.filter)})
		if C.av_frame_unref(g.filtered); err != nil {
			return err
		}
	}
}
