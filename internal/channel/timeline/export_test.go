package timeline

// The tests read a channel as clients do. Package hls imports this one, so render_test.go sets these.
var (
	RenderPlaylist     func(p PartPlaylist) []byte
	RenderMultivariant func(c *Channel, view View) []byte
	RenderParts        func(p PartPlaylist, view View) []byte
)

func (c *Channel) RenderMedia(rendition int, view View) []byte {
	return RenderPlaylist(PartPlaylist{Channel: c, Rendition: rendition, IsVariant: rendition != SourceIndex, View: view})
}

// GetVariant returns a playlist as the multivariant playlist refers to it.
func (c *Channel) GetVariant(rendition int, view View) PartPlaylist {
	return PartPlaylist{Channel: c, Rendition: rendition, IsVariant: true, View: view}
}

func (c *Channel) IsReady(rendition int, view View) bool {
	return c.GetVariant(rendition, view).IsReady()
}

func (c *Channel) RenderMultivariant(view View) []byte { return RenderMultivariant(c, view) }
