package report

import (
	"fmt"
	"html"
	"io"
	"math"
	"slices"
	"strings"
)

// Sizes are in SVG user units.
const (
	wideChartWidth   = 960.0
	narrowChartWidth = 360.0
	plotLeft         = 44.0
	ratePanelTop     = 62.0
	ratePanelHeight  = 180.0
	sharePanelTop    = ratePanelTop + ratePanelHeight + 76
	shareHeight      = 64.0
	sharePitch       = shareHeight + 26

	// smoothingSeconds is one segment period, so that channels with aligned phases plot evenly.
	smoothingSeconds = 4

	publishedColor = "#4c9f70"
	shedColor      = "#f0c05a"
	missedColor    = "#c8283c"
	capacityColor  = "#2563b0"
	demandColor    = "#22272e"
	gridColor      = "#d8dde3"
)

type chart struct {
	strings.Builder
	report    *Report
	plotRight float64
}

// WriteSVG writes a standalone image of capacity, demand and each rendition's shares over time.
func (r *Report) WriteSVG(output io.Writer) error {
	_, err := io.WriteString(output, r.drawChart(wideChartWidth))
	return err
}

func (r *Report) drawChart(chartWidth float64) string {
	c := &chart{report: r, plotRight: chartWidth - 16}
	bottom := sharePanelTop + float64(len(r.RenditionNames))*sharePitch - (sharePitch - shareHeight)
	fmt.Fprintf(c, `<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %g %g" role="img" font-family="sans-serif" font-size="12" fill="%s">`+"\n",
		chartWidth, bottom+28, demandColor)
	fmt.Fprintf(c, `<title>%s</title><rect width="100%%" height="100%%" fill="#fff"/>`+"\n", html.EscapeString(r.describeRun()))
	c.drawRates()
	c.drawLegend(sharePanelTop-44, "Share of segments, by time of save", []string{"published", "shed", "missed"}, []string{publishedColor, shedColor, missedColor})
	getTop := func(index int) float64 { return sharePanelTop + float64(len(r.RenditionNames)-1-index)*sharePitch }
	for index, name := range r.RenditionNames {
		c.drawShares(name, getTop(index))
	}
	c.drawTimeAxis(bottom)
	for index, name := range r.RenditionNames { // After the time axis, which would fade them.
		c.drawText(plotLeft, getTop(index)-5, "start", name)
	}
	c.drawEvents(bottom)
	c.WriteString("</svg>\n")
	return c.String()
}

func (c *chart) scaleTime(seconds float64) float64 {
	return plotLeft + (c.plotRight-plotLeft)*seconds/float64(max(len(c.report.Timeline), 1))
}

func (c *chart) drawText(x, y float64, anchor, text string) {
	fmt.Fprintf(c, `<text x="%.1f" y="%.1f" text-anchor="%s">%s</text>`+"\n", x, y, anchor, html.EscapeString(text))
}

func (c *chart) drawLegend(y float64, title string, labels, colors []string) {
	const itemWidth = 92
	c.drawText(plotLeft, y, "start", title)
	y += 17
	for index, label := range labels {
		x := plotLeft + float64(index)*itemWidth
		fmt.Fprintf(c, `<rect x="%g" y="%g" width="12" height="10" fill="%s"/>`, x, y-9, colors[index])
		c.drawText(x+17, y, "start", label)
	}
}

// drawSeries plots one value per second, where 1 is the full height: as an area, or else as a line.
func (c *chart) drawSeries(top, height float64, isArea bool, color string, getValue func(second int) float64) {
	bottom := top + height
	var steps strings.Builder
	previousY := math.NaN()
	for second := range c.report.Timeline {
		if y := math.Round(10*(bottom-height*getValue(second))) / 10; second == 0 {
			fmt.Fprintf(&steps, "M%g %g", plotLeft, y)
			previousY = y
		} else if y != previousY {
			fmt.Fprintf(&steps, "H%.1fV%g", c.scaleTime(float64(second)), y)
			previousY = y
		}
	}
	if isArea {
		fmt.Fprintf(c, `<path d="%sH%gV%gH%gZ" fill="%s"/>`+"\n", steps.String(), c.plotRight, bottom, plotLeft, color)
	} else {
		fmt.Fprintf(c, `<path d="%sH%g" fill="none" stroke="%s" stroke-width="1.8"/>`+"\n", steps.String(), c.plotRight, color)
	}
}

// getWindow returns the rows that are averaged for a second.
func (c *chart) getWindow(second int) []Row {
	rows := c.report.Timeline
	end := min(len(rows), max(smoothingSeconds, second+smoothingSeconds/2))
	return rows[max(0, end-smoothingSeconds):end]
}

func (c *chart) drawRates() {
	rows, peak := c.report.Timeline, 1.0
	for _, row := range rows {
		peak = max(peak, row.Capacity, row.Demand)
	}
	step := chooseTickStep(peak / 4)
	limit := step * math.Ceil(peak*1.02/step)
	c.drawLegend(ratePanelTop-46, "Gigapixels per second", []string{"capacity", "demand", "published"}, []string{capacityColor, demandColor, publishedColor})
	for tick := 0.0; tick < limit+step/2; tick += step {
		y := ratePanelTop + ratePanelHeight*(1-tick/limit)
		fmt.Fprintf(c, `<path d="M%g %.1fH%g" stroke="%s"/>`, plotLeft, y, c.plotRight, gridColor)
		c.drawText(plotLeft-8, y+4, "end", fmt.Sprintf("%.4g", tick/1e9))
	}
	c.drawSeries(ratePanelTop, ratePanelHeight, true, publishedColor, func(second int) float64 {
		sum, window := 0.0, c.getWindow(second)
		for _, row := range window {
			sum += row.PublishedPixels
		}
		return min(1, sum/float64(len(window))/limit)
	})
	c.drawSeries(ratePanelTop, ratePanelHeight, false, demandColor, func(second int) float64 { return rows[second].Demand / limit })
	c.drawSeries(ratePanelTop, ratePanelHeight, false, capacityColor, func(second int) float64 { return rows[second].Capacity / limit })
}

// drawShares stacks missed on shed on published, by painting the tallest area first.
func (c *chart) drawShares(name string, top float64) {
	for _, percent := range []float64{0, 50, 100} {
		c.drawText(plotLeft-6, top+shareHeight*(1-percent/100)+4, "end", fmt.Sprintf("%g%%", percent))
	}
	for layer, color := range []string{missedColor, shedColor, publishedColor} {
		c.drawSeries(top, shareHeight, true, color, func(second int) float64 {
			var sum Counts
			for _, row := range c.getWindow(second) {
				sum.add(row.Renditions[name])
			}
			stacked := [...]int64{sum.Published + sum.Shed + sum.Missed, sum.Published + sum.Shed, sum.Published}
			return divide(float64(stacked[layer]), float64(sum.countEntries()))
		})
	}
}

// drawTimeAxis also fades the periods that the shares exclude.
func (c *chart) drawTimeAxis(bottom float64) {
	r, duration := c.report, len(c.report.Timeline)
	for _, period := range [][2]int{{0, r.MeasuredFromSecond}, {r.MeasuredToSecond, duration}} {
		from, to := c.scaleTime(float64(period[0])), c.scaleTime(float64(period[1]))
		for _, span := range [][2]float64{{ratePanelTop, ratePanelTop + ratePanelHeight}, {sharePanelTop, bottom}} {
			fmt.Fprintf(c, `<path d="M%.1f %gH%.1fV%gH%.1fZ" fill="#fff" opacity="0.5"/>`, from, span[0], to, span[1], from)
		}
	}
	for tick := 0.0; tick <= float64(duration); tick += chooseTickStep(max(1, float64(duration)*64/(c.plotRight-plotLeft))) {
		fmt.Fprintf(c, `<path d="M%.1f %gv5" stroke="%s"/>`, c.scaleTime(tick), bottom, demandColor)
		c.drawText(c.scaleTime(tick), bottom+18, "middle", fmt.Sprintf("%g s", tick))
	}
}

// drawEvents marks each start of an event. Its label is the event's number on the page, if there is room for it.
func (c *chart) drawEvents(bottom float64) {
	const labelWidth = 14
	var labelPositions []float64
	for index, event := range c.report.listEvents() {
		for _, start := range event.StartSeconds {
			x := c.scaleTime(start)
			fmt.Fprintf(c, `<path d="M%.1f %gv%gM%.1f %gV%g" stroke="%s" stroke-dasharray="3 3" opacity="0.6"><title>%s</title></path>`,
				x, ratePanelTop, ratePanelHeight, x, sharePanelTop, bottom, demandColor, html.EscapeString(event.Description))
			if !slices.ContainsFunc(labelPositions, func(other float64) bool { return math.Abs(other-x) < labelWidth }) {
				labelPositions = append(labelPositions, x)
				c.drawText(x, ratePanelTop-5, "middle", fmt.Sprint(index+1))
			}
		}
	}
}

// chooseTickStep returns the least of 1, 2 and 5 times a power of ten that is at least minimum.
func chooseTickStep(minimum float64) float64 {
	power := math.Pow(10, math.Floor(math.Log10(minimum)))
	for _, factor := range []float64{1, 2, 5} {
		if factor*power >= minimum {
			return factor * power
		}
	}
	return 10 * power
}
