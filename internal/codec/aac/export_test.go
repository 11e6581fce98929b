package aac

// DecodeBlocks returns interleaved samples from -1 to 1.
func DecodeBlocks(blocks []Block) (samples []float32) {
	decoder, channels := newDecoder(blocks[0].Config), make([][]float64, blocks[0].Config.GetChannelCount())
	for _, block := range blocks {
		decoder.appendSamples(channels, block.Data)
	}
	for index := range channels[0] {
		for _, channel := range channels {
			samples = append(samples, float32(channel[index]/(1<<15)))
		}
	}
	return samples
}
