package blocks

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/stetsync/stet/delta"
)

// ImagePrefix starts the src of an image that is stored beside a manuscript. The rest is its SHA-256, in hexadecimal.
const ImagePrefix = "stet:sha256:"

// MaxImage is the most bytes that a stored image may have.
const MaxImage = 10 << 20

// Why an image cannot be stored.
var (
	ErrImageSize = errors.New("an image may have at most 10 MiB")
	ErrImageType = errors.New("an image must be a PNG, JPEG, GIF, WebP or AVIF file")
)

// ImageSource returns the src by which a text refers to an image.
func ImageSource(data []byte) string {
	sum := sha256.Sum256(data)
	return ImagePrefix + hex.EncodeToString(sum[:])
}

const sourceLength = len(ImagePrefix) + 2*sha256.Size

// IsStoredImage reports whether src is one that ImageSource could return.
func IsStoredImage(src string) bool {
	hash, ok := strings.CutPrefix(src, ImagePrefix)
	return ok && len(src) == sourceLength && strings.Trim(hash, "0123456789abcdef") == ""
}

// ImageType returns the media type of an image that can be stored. SVG cannot, since it may hold scripts.
func ImageType(data []byte) (string, error) {
	has := func(at int, magic string) bool { return len(data) > at && bytes.HasPrefix(data[at:], []byte(magic)) }
	switch {
	case len(data) > MaxImage:
		return "", ErrImageSize
	case has(0, "\x89PNG\r\n\x1a\n"):
		return "image/png", nil
	case has(0, "\xff\xd8\xff"):
		return "image/jpeg", nil
	case has(0, "GIF87a"), has(0, "GIF89a"):
		return "image/gif", nil
	case has(0, "RIFF") && has(8, "WEBP"):
		return "image/webp", nil
	case has(4, "ftypavif"), has(4, "ftypavis"):
		return "image/avif", nil
	}
	return "", ErrImageType
}

// Images returns the stored images that a document or a patch refers to, sorted. It looks in every mark, so it also
// finds those of types that it does not know.
func Images(d delta.Delta) []string {
	var found map[string]bool
	search := func(s string) {
		for i := strings.Index(s, ImagePrefix); i >= 0; i = strings.Index(s, ImagePrefix) {
			if src := s[i:min(i+sourceLength, len(s))]; IsStoredImage(src) {
				if found == nil {
					found = map[string]bool{}
				}
				found[src] = true
			}
			s = s[i+len(ImagePrefix):]
		}
	}
	for _, op := range d {
		for _, a := range op.Attributes {
			search(a.Name)
			search(a.Value)
		}
	}
	if found == nil {
		return nil
	}
	return slices.Sorted(maps.Keys(found))
}
