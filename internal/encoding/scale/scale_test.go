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
		t.Skip("the CPU lacks AVX2")
	}
}

// newScalarFilter returns the scalar form of a pass, for one target line.
func newScalarFilter(index, sourceCount, targetCount int, siting Siting) func(samples []byte, stride int) byte {
	ratio := float64(sourceCount) / float64(targetCount)
	first, weights := computeWeights(index, ratio, siting, int(math.Ceil(4*ratio)))
	return func(samples []byte, stride int) byte {
		sum := unitWeight / 2
		for tap, weight := range weights {
			sum += int(weight) * int(samples[stride*min(max(first+tap, 0), sourceCount-1)])
		}
		return byte(min(max(sum>>7, 0), 255))
	}
}

func TestVectorFiltersEqualScalarOnesAndStayInTheirRows(t *testing.T) {
	requireInstructions(t)
	rapid.Check(t, func(t *rapid.T) {
		const padding = 0xa5
		target := Size{rapid.IntRange(4, 140).Draw(t, "width"), rapid.IntRange(1, 70).Draw(t, "height")}
		source := Size{rapid.IntRange(max(stripSize, target.Width+1), maxRatio*target.Width).Draw(t, "source width"), rapid.IntRange(target.Height+1, maxRatio*target.Height).Draw(t, "source height")}
		siting := rapid.SampledFrom([]Siting{SitingCenter, SitingLeft}).Draw(t, "siting")
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		input := Plane{Samples: make([]byte, source.Width*source.Height), Stride: source.Width}
		for index := range input.Samples {
			input.Samples[index] = []byte{0, 255, 255, byte(random.Uint32())}[random.IntN(4)]
		}
		actual := Plane{Samples: bytes.Repeat([]byte{padding}, (target.Width+20)*target.Height), Stride: target.Width + 20}
		expected, row := bytes.Clone(actual.Samples), make([]byte, source.Width)
		for y := range target.Height {
			filterColumn := newScalarFilter(y, source.Height, target.Height, SitingCenter)
			for x := range row {
				row[x] = filterColumn(input.Samples[x:], input.Stride)
			}
			for x := range target.Width {
				expected[y*actual.Stride+x] = newScalarFilter(x, source.Width, target.Width, siting)(row, 1)
			}
		}
		s, err := New(source, target, siting)
		require.NoError(t, err)
		s.ScalePlane(actual, input)
		require.Equal(t, expected, actual.Samples)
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
