package timeline

// The tests read a channel as clients do. Package hls imports this one, so render_test.go sets these.
var (
	RenderMedia        func(c *Channel, rendition int, view View) []byte
	RenderMultivariant func(c *Channel, view View) []byte
	RenderParts        func(p PartPlaylist, view View) []byte
)

func (c *Channel) RenderMedia(rendition int, view View) []byte {
	return RenderMedia(c, rendition, view)
}

func (c *Channel) RenderMultivariant(view View) []byte { return RenderMultivariant(c, view) }
