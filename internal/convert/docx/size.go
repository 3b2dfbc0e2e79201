package docx

import (
	"bytes"
	"image"
	_ "image/gif" // for their sizes only; no image is ever decoded
	_ "image/jpeg"
	_ "image/png"

	"github.com/stetsync/stet/blocks"
)

// Word must be told each image's size, in these units. A manuscript gives one only where somebody has chosen it.
const (
	unitsPerPixel = 9525
	textWidth     = 600 // in pixels, between a page's margins
	largestSide   = 10_000
)

// ownSizes remembers each image's own size by its src, since finding that can mean reading all of it.
type ownSizes map[string]image.Config

func (o *ownSizes) of(src string, data []byte) image.Config {
	own, known := (*o)[src]
	if known {
		return own
	}
	own, _, err := image.DecodeConfig(bytes.NewReader(data))
	if err != nil || own.Width == 0 || own.Height == 0 {
		own.Width, own.Height = 400, 300
	}
	if *o == nil {
		*o = ownSizes{}
	}
	(*o)[src] = own
	return own
}

// sizeOf returns the size in pixels at which an image is shown, given the sides that are set, or 0 for those that are not.
func sizeOf(own image.Config, width, height int) (int, int) {
	width = min(width, largestSide)
	height = min(height, largestSide)
	switch {
	case width > 0 && height > 0:
		return width, height
	case height > 0:
		return min(max(height*own.Width/own.Height, 1), largestSide), height
	case width <= 0:
		width = min(own.Width, textWidth)
	}
	return width, min(max(width*own.Height/own.Width, 1), largestSide)
}

// setSize sets as few of an image's sides as give it the size that it has in Word.
func setSize(n *blocks.Node, own image.Config, widthUnits, heightUnits int) {
	width, height := (widthUnits+unitsPerPixel/2)/unitsPerPixel, (heightUnits+unitsPerPixel/2)/unitsPerPixel
	gives := func(setWidth int) bool {
		w, h := sizeOf(own, setWidth, 0)
		return w == width && height-1 <= h && h <= height+1
	}
	if width <= 0 || height <= 0 || gives(0) {
		return
	}
	n.Set("width", float64(width))
	if !gives(width) {
		n.Set("height", float64(height))
	}
}
