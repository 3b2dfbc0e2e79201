package delta

import (
	"slices"
	"strings"
	"testing"
)

// scrambled says of a text that any order may be a salvage's.
func scrambled(n int) (s Seams) {
	for i := range n {
		s = append(s, Seam{Loose: true, Layer: uint64(i / 3 % 4)})
	}
	return s
}

// seamed reads a text in which [brackets] are a loose gap, (parentheses) a copy, and {braces} alone.
func seamed(marked string) (Delta, Seams) {
	var text strings.Builder
	var seams Seams
	var s Seam
	for i, r := range marked {
		switch r {
		case '[', ']':
			s.Loose = r == '['
		case '{', '}':
			s.Alone = r == '{'
		case '(':
			s.Layer = uint64(i + 1)
		case ')':
			s.Layer = 0
		default:
			text.WriteRune(r)
			seams = append(seams, s)
		}
	}
	return plain(text.String()), seams
}

func TestRestoreComparesLayerByLayer(t *testing.T) {
	for _, c := range []struct{ name, mine, theirs, want string }{
		{"their copy", "So. It rained all day long. We sailed. End.", "So. [(We sailed. )It rained all day long. ]End.",
			"So. We sailed. It rained all day long. End."},
		{"my copy", "So. [It rained all day long. (We sailed. )]End.", "So. We sailed. It rained all day long. End.",
			"So. We sailed. It rained all day long. End."},
		{"new words stay with their sentence", "So. It rained all day long. We sailed home at last. End.",
			"So. [(We sailed home. )It rained all day long. ]End.", "So. We sailed home at last. It rained all day long. End."},
		{"the same word outside the gap is somebody else's", "Zanzibar at last. So it was and so it went. End.",
			"So it was and so it went. [(Zanzibar! )]End.", "Zanzibar at last. So it was and so it went. Zanzibar! End."},
		{"so is one that is out of order within a layer", "Zanzibar at last. So it was and so it went. ",
			"[(So it was and so it went. Zanzibar! )]", "Zanzibar at last. So it was and so it went. Zanzibar! "},
		{"and one that mine cannot have had", "It was Zanzibar, and so it went on. ",
			"[(It was, and so it went on. ){To Zanzibar! }]", "It was Zanzibar, and so it went on. To Zanzibar! "},
		{"and a common word", "It is not as it was and so on. ", "[(It is as it was and so on. )(Why not ask? )]", "It is not as it was and so on. Why not ask? "},
	} {
		mine, inMine := seamed(c.mine)
		theirs, inTheirs := seamed(c.theirs)
		if got := Compose(theirs, Restore(nil, mine, theirs, Origins{Mine: inMine, Theirs: inTheirs})).Text(); got != c.want {
			t.Errorf("%s: got %q, want %q", c.name, got, c.want)
		}
	}
}

func TestFilled(t *testing.T) {
	mine, theirs := plain("one two mine three four"), plain("one two theirs three four")
	patch := new(Builder).Retain(15, nil).Insert("mine ", nil).Delta()
	if got, want := Filled(mine, theirs, patch, nil, nil), [][2]int{{6, 20}}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestOneCopyDoesNotStandForTwoPassages(t *testing.T) {
	const twice, other = "so we sat and waited ", "until the boats came home with the evening tide, one after another "
	layer := func(s string, n uint64) Seams { return slices.Repeat(Seams{{Loose: true, Layer: n}}, len(s)) }
	theirs := plain(other + twice)
	patch := Restore(nil, plain(twice+twice+other), theirs, Origins{
		Mine:   slices.Concat(layer(twice, 1), layer(twice, 2), layer(other, 0)),
		Theirs: slices.Concat(layer(other, 0), layer(twice, 3)),
	})
	if got := Compose(theirs, patch).Text(); strings.Count(got, twice) != 2 {
		t.Errorf("got %q", got)
	}
}
