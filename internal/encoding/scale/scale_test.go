package scale

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func requireInstructions(t testing.TB) {
	if !hasInstructions {
		t.Skip("the CPU lacks AVX-512")
	}
}

// filterSample is the scalar form of both passes.
func filterSample(index, sourceLength, targetLength int, siting Siting, getSample func(int) byte) byte {
	ratio := float64(sourceLength) / float64(targetLength)
	first, weights := computeWeights(index, ratio, siting, 4*int(math.Ceil(ratio)))
	sum := unitWeight / 2
	for tap, weight := range weights {
		sum += int(weight) * int(getSample(min(max(first+tap, 0), sourceLength-1)))
	}
	return byte(min(max(sum>>7, 0), 255))
}

func TestVectorFiltersEqualScalarOnesAndStayInTheirRows(t *testing.T) {
	requireInstructions(t)
	rapid.Check(t, func(t *rapid.T) {
		const padding = 0xa5
		target := Size{rapid.IntRange(1, 90).Draw(t, "width"), rapid.IntRange(1, 8).Draw(t, "height")}
		source := Size{rapid.IntRange(target.Width+1, maxRatio*target.Width).Draw(t, "source width"), rapid.IntRange(target.Height+1, maxRatio*target.Height).Draw(t, "source height")}
		siting := rapid.SampledFrom([]Siting{SitingCenter, SitingLeft}).Draw(t, "siting")
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		input := Plane{Samples: make([]byte, source.Width*source.Height), Stride: source.Width}
		for index := range input.Samples {
			input.Samples[index] = []byte{0, 255, 255, byte(random.Uint32())}[random.IntN(4)]
		}
		actual := Plane{Samples: bytes.Repeat([]byte{padding}, (target.Width+20)*target.Height), Stride: target.Width + 20}
		expected, row := bytes.Clone(actual.Samples), make([]byte, source.Width)
		for y := range target.Height {
			for x := range row {
				row[x] = filterSample(y, source.Height, target.Height, SitingCenter, func(index int) byte { return input.Samples[index*input.Stride+x] })
			}
			for x := range target.Width {
				expected[y*actual.Stride+x] = filterSample(x, source.Width, target.Width, siting, func(index int) byte { return row[index] })
			}
		}
		s, err := New(source, target, siting)
		require.NoError(t, err)
		s.ScalePlane(actual, input)
		require.Equal(t, expected, actual.Samples)
		require.LessOrEqual(t, int(s.blockStarts[len(s.blockStarts)-1])+tapsPerGroup*s.groupCount+vectorSize, len(s.row))
	})
}

func TestFlatPlanesKeepTheirValue(t *testing.T) {
	requireInstructions(t)
	for _, target := range []Size{{852, 478}, {569, 320}, {284, 160}, {54, 30}} {
		s, err := New(Size{854, 480}, target, SitingCenter)
		require.NoError(t, err)
		for _, value := range []byte{0, 16, 235, 255} {
			actual := make([]byte, target.Width*target.Height)
			s.ScalePlane(Plane{actual, target.Width}, Plane{bytes.Repeat([]byte{value}, 854*480), 854})
			require.Equal(t, len(actual), bytes.Count(actual, []byte{value}), "target %v", target)
		}
	}
}

func TestUnsupportedSizesAreRefused(t *testing.T) {
	for _, target := range []Size{{1920, 720}, {1280, 1200}, {100, 720}, {0, 0}} {
		_, err := New(Size{1920, 1080}, target, SitingCenter)
		require.ErrorContains(t, err, "cannot scale")
	}
}

func BenchmarkScalePlane(b *testing.B) {
	requireInstructions(b)
	for _, sizes := range [][2]Size{{{1920, 1080}, {1280, 720}}, {{1280, 720}, {640, 360}}, {{1920, 1080}, {284, 160}}} {
		source, target := sizes[0], sizes[1]
		b.Run(fmt.Sprint(source, target), func(b *testing.B) {
			s, err := New(source, target, SitingCenter)
			require.NoError(b, err)
			input, output := Plane{make([]byte, source.Width*source.Height), source.Width}, Plane{make([]byte, target.Width*target.Height), target.Width}
			for b.Loop() {
				s.ScalePlane(output, input)
			}
		})
	}
}
