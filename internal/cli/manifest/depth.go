package manifest

import (
	"image"
	"image/color"
	"math"
	"math/bits"
	"slices"

	"golang.org/x/image/draw"
)

// These are the agent's, in python/src/logitx/_agent/depth.py.
const (
	unmarkedShare   = 0.97
	markerFactor    = 4
	sampledSide     = 256
	greysOfASubject = 64
)

// scaleDeep scales an image of 16 bits, and says whether the agent takes the result to use as many bits as the original.
//
// The agent clips a burnt-in marker before it scales an image, at a level that only the site's settings give.
// So a marker must not be averaged with its neighbours here: around one, each pixel takes the nearest value.
func scaleDeep(large *image.Gray16, bounds image.Rectangle) (small *image.Gray16, isReadAlike bool) {
	scale := func(scaler draw.Scaler, from *image.Gray16) *image.Gray16 {
		to := image.NewGray16(bounds)
		scaler.Scale(to, bounds, from, from.Rect, draw.Src, nil)
		return to
	}
	small = scale(draw.BiLinear, large)
	depth, marker, hasMarker := bitsUsed(large), image.NewGray16(large.Rect), false
	eachPixel(large, func(x, y int, value uint16) {
		if bits.Len16(value) > depth {
			marker.SetGray16(x, y, color.White)
			hasMarker = true
		}
	})
	if hasMarker {
		nearest := scale(draw.NearestNeighbor, large)
		eachPixel(scale(draw.BiLinear, marker), func(x, y int, share uint16) {
			if share > 0 {
				small.SetGray16(x, y, nearest.Gray16At(x, y))
			}
		})
	}
	return small, bitsUsed(small) == depth
}

// bitsUsed is the length of what the agent calls an image's reach: its largest value, apart from a marker's or a flat border's.
// The agent compares the reach only with powers of two, so this decides the image's gain under any setting.
func bitsUsed(picture *image.Gray16) int {
	step := max(1, min(picture.Rect.Dx(), picture.Rect.Dy())/sampledSide)
	var highest uint16
	var sample []uint16
	eachPixel(picture, func(x, y int, value uint16) {
		highest = max(highest, value)
		if value > 0 && y%step == 0 && x%step == 0 {
			sample = append(sample, value)
		}
	})
	if len(sample) == 0 {
		return bits.Len16(highest)
	}
	slices.Sort(sample)
	belowHighest, _ := slices.BinarySearch(sample, highest)
	inLowerHalf, _ := slices.BinarySearch(sample, highest/2+1)
	subject := sample
	hasSubject := len(slices.Compact(slices.Clone(sample[:belowHighest]))) >= greysOfASubject
	if hasSubject {
		subject = sample[:belowHighest]
	}
	most := subject[int(math.Ceil(unmarkedShare*float64(len(subject)-1)))]
	isWhite := highest == math.MaxUint16 || highest == math.MaxInt16
	standsApart := hasSubject && isWhite && belowHighest-inLowerHalf < len(sample)-belowHighest
	switch {
	case markerFactor*int(most) < int(highest):
		return bits.Len16(most)
	case standsApart && most <= highest/2:
		return bits.Len16(sample[inLowerHalf-1])
	}
	return bits.Len16(highest)
}

func eachPixel(picture *image.Gray16, visit func(x, y int, value uint16)) {
	for y := picture.Rect.Min.Y; y < picture.Rect.Max.Y; y++ {
		for x := picture.Rect.Min.X; x < picture.Rect.Max.X; x++ {
			visit(x, y, picture.Gray16At(x, y).Y)
		}
	}
}
