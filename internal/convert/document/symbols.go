package document

import (
	"fmt"
	"strings"
)

// A symbol font draws its own pictures for the codes of ordinary letters: in Symbol, "m" is μ. Word stores those codes
// either as they are, or added to symbolArea.
const symbolArea = 0xf000

// symbolFonts has, by a font's name in lower case, what it draws for each code that is known.
var symbolFonts = map[string]map[rune]rune{
	"symbol": codesFrom(map[rune]string{
		0x21: "!∀#∃%&∋()∗+,−./0123456789:;<=>?≅ΑΒΧΔΕΦΓΗΙϑΚΛΜΝΟΠΘΡΣΤΥςΩΞΨΖ[∴]⊥_‾αβχδεφγηιϕκλμνοπθρστυϖωξψζ{|}∼",
		0xa1: "ϒ′≤⁄∞ƒ♣♦♥♠↔←↑→↓°±″≥×∝∂•÷≠≡≈…⏐⎯↵ℵℑℜ℘⊗⊕∅∩∪⊃⊇⊄⊂⊆∈∉∠∇®©™∏√⋅¬∧∨⇔⇐⇑⇒⇓◊⟨®©™∑⎛⎜⎝⎡⎢⎣⎧⎨⎩⎪",
		0xf1: "⟩∫⌠⎮⌡⎞⎟⎠⎤⎥⎦⎫⎬⎭",
	}),
	// Those that Word's autocorrection types, and ticks.
	"wingdings":   codesFrom(map[rune]string{0x4a: "☺😐☹", 0xdf: "←→↑↓", 0xfb: "✗✓☒☑"}),
	"wingdings 2": nil, "wingdings 3": nil, "webdings": nil, "zapfdingbats": nil, "zapf dingbats": nil, "mt extra": nil,
}

func codesFrom(series map[rune]string) map[rune]rune {
	codes := map[rune]rune{}
	for first, chars := range series {
		for i, char := range []rune(chars) {
			codes[first+rune(i)] = char
		}
	}
	return codes
}

// IsSymbolFont reports whether a font is a well-known one of symbols.
func IsSymbolFont(name string) bool {
	_, known := symbolFonts[strings.ToLower(name)]
	return known
}

// InSymbolFont returns what a font of symbols shows for some text. A code that it does not know is listed, and becomes a
// private character, so that nobody reads it as a letter.
func (d *Document) InSymbolFont(font, text string) string {
	codes := symbolFonts[strings.ToLower(font)]
	return strings.Map(func(char rune) rune {
		code := char
		if char&^0xff == symbolArea {
			code -= symbolArea
		}
		if code <= ' ' || code == '\u00a0' || code > 0xff {
			return code
		} else if shown, known := codes[code]; known {
			return shown
		}
		d.Lost.Add(fmt.Sprintf("symbols of the font %.40q cannot be shown", font))
		return symbolArea + code
	}, text)
}

// What several formats list.
const (
	LostLooks     = "colours, fonts and sizes were left out"
	LostHiding    = "hidden text is now shown"
	LostDirection = "the direction of right-to-left text was left out"
	LostCapitals  = "text that was shown in capitals has the case in which it was typed"
	LostGuides    = "phonetic guides were left out"
)
