package fallback

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/text"
)

var cases = flag.Int("cases", 5000, "random cases in each test; a tenth as many are compared with diff3")

// doc reads a text in which "|" is a line break, and brackets are around what is marked as recovered.
func doc(s string) delta.Delta {
	var b delta.Builder
	var format delta.Attributes
	for _, r := range strings.ReplaceAll(s, "|", "\n") {
		switch r {
		case '[':
			format = setMark
		case ']':
			format = nil
		default:
			b.Insert(string(r), format)
		}
	}
	return b.Delta()
}

func TestMerge(t *testing.T) {
	for _, c := range []struct{ name, base, mine, current, want string }{
		{"changed apart", "|a|b|c", "|A|b|c", "|a|b|C", "|A|b|C"},
		{"changed by both", "|a|b|c", "|a|mine|c", "|a|theirs|c", "|a|theirs[|mine]|c"},
		{"changed alike", "|a|b|c", "|a|B|c", "|a|B|c", "|a|B|c"},
		{"deleted here, changed there", "|a|b|c", "|a|c", "|a|B|c", "|a|B|c"},
		{"changed here, deleted there", "|a|b|c", "|a|B|c", "|a|c", "|a[|B]|c"},
		{"added by both, partly alike", "|a", "|a|x|y", "|a|x|z", "|a|x|z[|y]"},
		{"recovered once before", "|a", "|A", "|b[|A]", "|b[|A]"},
		{"settling a conflict is a change", "|a[|b]|c|d", "|a|b|c|d", "|a[|b]|c|D", "|a|b|c|D"},
		{"added before a first paragraph without a marker", "a|b|c", "x|a|b|c", "a|b|C", "x|a|b|C"},
		{"that first paragraph deleted", "a|b|c", "b|c", "a|b|C", "b|C"},
		{"that first paragraph in conflict", "a|b", "mine|b", "theirs|b", "theirs[|mine]|b"},
		{"recovered before that first paragraph", "a|b", "A|b", "b", "[|A]|b"},
		{"all deleted there", "a", "A", "", "[|A]"},
		{"both started from nothing", "", "|mine", "|theirs", "|theirs[|mine]"},
	} {
		got := delta.Compose(doc(c.current), merged(doc(c.base), doc(c.mine), doc(c.current)))
		if !got.Equal(doc(c.want)) {
			t.Errorf("%s: got %v, want %s", c.name, got, c.want)
		}
	}
}

func TestMergeMarking(t *testing.T) {
	for _, c := range []struct{ base, mine, current, want string }{
		{"|a|b|c", "|A|b|c", "|a|b|C", "|A|b|C"},
		{"|a|b|c", "|a|x|b|c", "|a|b|c|x", "|a[|x]|b|c|x"},
		{"|a|b", "|a|x|b", "|a|x|b", "|a|x|b"},
		{"", "w|x y", "|x z", "|x z[|w|x y]"},
	} {
		patch, _ := Retrace(doc(c.base), doc(c.mine), doc(c.current), nil).MergeMarking()
		if got := delta.Compose(doc(c.current), patch); !got.Equal(doc(c.want)) {
			t.Errorf("%s into %s: got %v, want %s", c.mine, c.current, got, c.want)
		}
	}
}

func TestAddMissing(t *testing.T) {
	for _, c := range []struct{ mine, current, want string }{
		{"|a|x|b", "|a|y|b|c", "|a|y[|x]|b|c"},
		{"|a|b|c", "|c|b|a", "|c|b|a"},
		{"|yes|a|yes", "|yes|a", "|yes|a[|yes]"},
		{"x|a", "a", "[|x]|a"},
		{"|x", "a", "a[|x]"},
		{"", "a", "a"},
	} {
		got := delta.Compose(doc(c.current), AddMissing(doc(c.mine), doc(c.current)))
		if !got.Equal(doc(c.want)) {
			t.Errorf("%s into %s: got %v, want %s", c.mine, c.current, got, c.want)
		}
	}
}

// merge is the owner's late merge, as one plain patch.
func merge(base, mine, current delta.Delta, origins ...text.Origin) (delta.Delta, []Skipped) {
	r := Retrace(base, mine, current, origins)
	patch, skipped := r.Merge()
	return delta.Compose(delta.Diff(current, r.Current), patch), skipped
}

func merged(base, mine, current delta.Delta) delta.Delta {
	patch, _ := merge(base, mine, current)
	return patch
}

// The random tests spell a paragraph as a line of letters. A capital is a bold letter, "@" is an image, and "#" at
// the start makes a heading. In a plain text, the first paragraph has no line break before it.
type version []string

var (
	bold    = delta.Attributes{{Type: "bold", Value: "true"}}
	heading = delta.Attributes{{Type: "header", Value: "1"}}
)

func (v version) delta(plain bool) delta.Delta {
	var b delta.Builder
	for i, line := range v {
		line, isHeading := strings.CutPrefix(line, "#")
		if isHeading {
			b.Insert("\n", heading)
		} else if i > 0 || !plain {
			b.Insert("\n", nil)
		}
		for _, r := range strings.ReplaceAll(line, "@", "\ufffc") {
			if 'A' <= r && r <= 'Z' {
				b.Insert(strings.ToLower(string(r)), bold)
			} else {
				b.Insert(string(r), nil)
			}
		}
	}
	return b.Delta()
}

// spell is the reverse of version.delta. It puts "+" before a recovered paragraph, and fails if one is only partly marked.
func spell(t *testing.T, d delta.Delta) (v version) {
	for _, op := range d {
		marked := op.Attributes.Get(MarkType, "") != ""
		for _, r := range op.Insert {
			if r == '\n' || v == nil {
				v = append(v, "")
			}
			line := &v[len(v)-1]
			if r == '\n' && marked {
				*line = "+"
			}
			if marked != strings.HasPrefix(*line, "+") {
				t.Fatalf("a paragraph is partly marked in %v", d)
			}
			switch {
			case op.Attributes.Get("header", "") != "":
				*line += "#"
			case op.Attributes.Get("bold", "") != "":
				*line += strings.ToUpper(string(r))
			case r == '\ufffc':
				*line += "@"
			case r != '\n':
				*line += string(r)
			}
		}
	}
	return v
}

// A writer makes random versions, in which paragraphs are either all different or often the same.
type writer struct {
	*rand.Rand
	unique, plain bool
	serial        int
}

func (w *writer) paragraph() string {
	line := []string{"a", "A", "a b", "é@", "#a", ""}[w.IntN(6)]
	if w.plain && (line == "" || line[0] == '#') {
		line = "c" // at the start of a plain text these two could not be spelled back
	}
	if w.unique || w.IntN(2) == 0 {
		w.serial++
		line += fmt.Sprint(" ", w.serial)
	}
	return line
}

func (w *writer) change(v version, times int, mayMove bool) version {
	v = slices.Clone(v)
	for range times {
		switch at, kind := w.IntN(len(v)), w.IntN(4); {
		case kind == 0:
			v = slices.Insert(v, w.IntN(len(v)+1), w.paragraph())
		case kind == 1 && len(v) > 1:
			v = slices.Delete(v, at, at+1)
		case kind == 2 && mayMove:
			moved := v[at]
			v = slices.Delete(v, at, at+1)
			v = slices.Insert(v, w.IntN(len(v)+1), moved)
		default:
			v[at] = w.paragraph()
		}
	}
	return v
}

func (w *writer) versions(length int, mayMove bool) (base, mine, current version) {
	for range 1 + w.IntN(length) {
		base = append(base, w.paragraph())
	}
	common := w.change(base, w.IntN(2), mayMove)
	return base, w.change(common, w.IntN(2+length/4), mayMove), w.change(common, w.IntN(2+length/4), mayMove)
}

func newWriter(seed int) *writer {
	return &writer{Rand: rand.New(rand.NewPCG(uint64(seed), 0)), plain: seed%2 == 0}
}

func count(v version, line string) (n int) {
	for _, other := range v {
		if strings.TrimPrefix(other, "+") == line {
			n++
		}
	}
	return n
}

func withoutRecovered(v version) version {
	return slices.DeleteFunc(slices.Clone(v), func(line string) bool { return strings.HasPrefix(line, "+") })
}

func TestMergeKeepsWhatEitherSideChanged(t *testing.T) {
	t.Parallel()
	for seed := range *cases {
		w := newWriter(seed)
		base, mine, current := w.versions(16, true)
		b, m, c := base.delta(w.plain), mine.delta(w.plain), current.delta(w.plain)
		got := spell(t, delta.Compose(c, merged(b, m, c)))
		fail := func(what, line string) {
			t.Fatalf("seed %d: %s %q\nbase    %q\nmine    %q\ncurrent %q\nresult  %q", seed, what, line, base, mine, current, got)
		}
		for _, line := range mine {
			if count(got, line) < count(mine, line)-count(base, line) {
				fail("lost the laptop's", line)
			}
		}
		for _, line := range current {
			if count(withoutRecovered(got), line) < count(current, line)-count(base, line) {
				fail("lost the others'", line)
			}
		}
		for _, line := range got {
			line = strings.TrimPrefix(line, "+")
			if count(got, line) > count(mine, line)+count(current, line) {
				fail("invented", line)
			}
		}
		if !delta.Compose(b, merged(b, m, b)).Equal(m) {
			fail("with no other changes the result is not the laptop's text", "")
		}
		if merged(b, b, c) != nil || merged(b, m, m) != nil {
			fail("a patch with nothing to bring in", "")
		}
	}
}

func TestAddMissingAddsJustWhatIsMissing(t *testing.T) {
	for seed := range *cases {
		w := newWriter(seed)
		_, mine, current := w.versions(16, true)
		m, c := mine.delta(w.plain), current.delta(w.plain)
		patch := AddMissing(m, c)
		result := delta.Compose(c, patch)
		got := spell(t, result)
		ok := slices.Equal(withoutRecovered(got), current) && Count(patch) == len(got)-len(current)
		ok = ok && !slices.ContainsFunc(patch, func(op delta.Op) bool { return op.Delete > 0 })
		for _, line := range slices.Concat(mine, current) {
			ok = ok && count(got, line) == max(count(mine, line), count(current, line))
		}
		if !ok || AddMissing(m, result) != nil {
			t.Fatalf("seed %d\nmine    %q\ncurrent %q\nresult  %q", seed, mine, current, got)
		}
	}
}

// BenchmarkMerge has a full-size book, and texts of that size that make a plain diff quadratic.
func BenchmarkMerge(b *testing.B) {
	w := newWriter(1)
	lines := func(n int, line func(i int) string) (v version) {
		for i := range n {
			v = append(v, line(i))
		}
		return v
	}
	book := lines(3000, func(i int) string { return fmt.Sprint(i, strings.Repeat(" some Words", 18)) })
	coinTosses := func() version { return lines(300_000, func(int) string { return []string{"a", "b"}[w.IntN(2)] }) }
	shuffled := func() version {
		order := w.Perm(100_000)
		return lines(len(order), func(i int) string { return fmt.Sprint(order[i]) })
	}
	tosses := coinTosses()
	for _, c := range []struct {
		name                string
		base, mine, current version
	}{
		{"book", book, w.change(book, 500, true), w.change(book, 500, true)},
		{"two paragraphs repeated", coinTosses(), coinTosses(), coinTosses()},
		{"the same, changed by the laptop alone", tosses, coinTosses(), tosses},
		{"shuffled", shuffled(), shuffled(), shuffled()},
	} {
		base, mine, current := c.base.delta(false), c.mine.delta(false), c.current.delta(false)
		b.Run(c.name, func(b *testing.B) {
			for b.Loop() {
				merge(base, mine, current)
			}
		})
	}
}
