package report

import (
	_ "embed" // For page.html.
	"html/template"
	"io"
	"slices"
)

//go:embed page.html
var pageSource string

var pageTemplate = template.Must(template.New("page").Parse(pageSource))

// WriteHTML writes the report as one page that loads nothing else.
func (r *Report) WriteHTML(output io.Writer) error {
	namesHighestFirst := slices.Clone(r.RenditionNames)
	slices.Reverse(namesHighestFirst)
	return pageTemplate.Execute(output, map[string]any{
		"Report":         r,
		"Description":    r.describeRun(),
		"Figures":        r.listFigures(),
		"RenditionNames": namesHighestFirst,
		"Chart":          template.HTML(r.drawChart()), // drawChart escapes all text.
	})
}
