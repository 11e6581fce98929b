package media

import "fmt"

// h264Levels is part of table A-1 of ITU-T H.264, in macroblocks of 16x16 pixels.
var h264Levels = []struct{ id, macroblockRate, frameMacroblocks int }{
	{30, 40_500, 1_620},
	{31, 108_000, 3_600},
	{32, 216_000, 5_120},
	{40, 245_760, 8_192},
	{42, 522_240, 8_704},
	{51, 983_040, 36_864},
}

// FindLevel returns the H.264 level_idc that an encoder signals for the output.
func (o Output) FindLevel(sourceFrameRate float64) int {
	macroblocks := ((o.Width + 15) / 16) * ((o.Height + 15) / 16)
	rate := int(float64(macroblocks) * o.GetFrameRate(sourceFrameRate))
	for _, level := range h264Levels {
		if rate <= level.macroblockRate && macroblocks <= level.frameMacroblocks {
			return level.id
		}
	}
	return 52
}

// FormatVideoCodec returns the RFC 6381 name of the output's codec: H.264 High profile at FindLevel.
func (o Output) FormatVideoCodec(sourceFrameRate float64) string {
	return fmt.Sprintf("avc1.6400%02x", o.FindLevel(sourceFrameRate))
}
