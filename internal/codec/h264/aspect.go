package h264

// sampleAspectRatios is indexed by aspect_ratio_idc (ITU-T H.264, table E-1).
var sampleAspectRatios = [][2]int{
	{1, 1}, {1, 1}, {12, 11}, {10, 11}, {16, 11}, {40, 33}, {24, 11}, {20, 11}, {32, 11}, {80, 33}, {18, 11}, {15, 11}, {64, 33}, {160, 99}, {4, 3}, {3, 2}, {2, 1},
}

// GetSampleAspectRatio returns the shape of a pixel in the active SPS, which is square unless that declares another.
func (p *ParameterSets) GetSampleAspectRatio() (width, height int) {
	if p.active == nil || p.active.fields == nil || p.active.fields.VUI == nil {
		return 1, 1
	}
	switch vui := p.active.fields.VUI; {
	case vui.SarWidth > 0 && vui.SarHeight > 0:
		return int(vui.SarWidth), int(vui.SarHeight)
	case int(vui.AspectRatioIdc) < len(sampleAspectRatios):
		return sampleAspectRatios[vui.AspectRatioIdc][0], sampleAspectRatios[vui.AspectRatioIdc][1]
	}
	return 1, 1
}

// GetSampleFormat returns chroma_format_idc and the bit depths of the active SPS. It requires GetFormat to succeed.
func (p *ParameterSets) GetSampleFormat() (chromaFormat, lumaDepth, chromaDepth int) {
	sps := p.active.fields
	return int(sps.ChromaFormatIdc), int(sps.BitDepthLumaMinus8) + 8, int(sps.BitDepthChromaMinus8) + 8
}
