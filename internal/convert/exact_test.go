package convert

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/convert/document"
	"github.com/stetsync/stet/internal/lab/slow"
)

// These tests edit a model of a manuscript, and render that as the file which somebody has edited. So the model says what
// they meant, also of all that the format lacks.

var (
	firstSeed    = flag.Uint64("first-seed", 0, "of the random imports")
	importRounds = flag.Int("import-rounds", 2500, "of the slow test of random imports, for each format; make soak-imports has 10,000")
)

// A draft is a manuscript's outermost blocks and containers. Each is its markers, words and inline nodes, without spaces.
type draft [][]delta.Op

func (d draft) text() delta.Delta {
	var out delta.Builder
	var last delta.Op
	for _, op := range slices.Concat(d...) {
		if isWord(op) && last.Insert != "" && last.Insert != blocks.Marker {
			out.Insert(" ", slices.DeleteFunc(slices.Clone(op.Attributes), func(a delta.Attribute) bool { return !slices.Contains(last.Attributes, a) }))
		}
		out.Push(op)
		last = op
	}
	return out.Delta()
}

func isWord(op delta.Op) bool { return op.Insert != blocks.Marker && op.Insert != blocks.Placeholder }

func (d draft) clone() draft {
	d = slices.Clone(d)
	for i := range d {
		d[i] = slices.Clone(d[i])
	}
	return d
}

// find returns where a word is, or -1.
func (d draft) find(word string) (part, at int) {
	for part := range d {
		if at := slices.IndexFunc(d[part], func(op delta.Op) bool { return op.Insert == word }); at >= 0 {
			return part, at
		}
	}
	return -1, -1
}

// A drafter makes drafts and revisions. Most words occur once, and only those are revised.
type drafter struct {
	*rand.Rand
	count   int
	threads []document.Thread
	heads   []string   // the first word of each part, which is never revised
	runs    [][]string // the other words of each block
}

func marksIn(object string, args ...any) delta.Attributes {
	return doc(`[{"insert":"x","attributes":{` + fmt.Sprintf(object, args...) + `}}]`)[0].Attributes
}

func (g *drafter) word() string {
	g.count++
	word := ""
	for range 5 {
		word += string(rune('a' + g.IntN(26)))
	}
	return fmt.Sprint(word, g.count)
}

func (g *drafter) formatting() delta.Attributes {
	switch g.IntN(14) {
	case 0:
		return marksIn(`"color":"#e6%04d","size":%d`, g.IntN(9999), 10+g.IntN(20))
	case 1:
		id := g.word()
		g.threads = append(g.threads, document.Thread{ID: id, Remarks: []document.Remark{{By: "Ann", Text: "Source?", At: time.Unix(int64(1799141400+60*g.count), 0)}}})
		return marksIn(`"comment":[%q]`, id)
	case 2:
		return marksIn(`%q:["{\"author\":\"Ben\"}"]`, []string{"insertion", "deletion"}[g.IntN(2)])
	case 3:
		return marksIn(`"italic":true,"spell":false,"lang.code":"fr"`)
	case 4:
		return marksIn(`"link":"/a","link.class":"x","glow":true,"glow.id":9007199254740993`)
	}
	return nil
}

func (g *drafter) block(marker string, args ...any) []delta.Op {
	ops := []delta.Op{{Insert: blocks.Marker, Attributes: marksIn(marker, args...)}, {Insert: g.word()}}
	var run []string
	for range 2 + g.IntN(4) {
		marks := g.formatting()
		for range 1 + g.IntN(3) {
			run = append(run, g.word())
			ops = append(ops, delta.Op{Insert: run[len(run)-1], Attributes: marks})
		}
		if g.IntN(8) == 0 {
			ops = append(ops, delta.Op{Insert: blocks.Placeholder, Attributes: marksIn(`"atom":"citation","atom.page":%d`, g.count)})
		}
		if g.IntN(2) == 0 {
			ops = append(ops, delta.Op{Insert: []string{"the", "and", "of"}[g.IntN(3)]})
		}
	}
	g.runs = append(g.runs, run)
	return ops
}

func (g *drafter) part() []delta.Op {
	id := g.word()
	end := func(path string) []delta.Op {
		return []delta.Op{{Insert: blocks.Marker, Attributes: marksIn(`"end":true,"in":"table:%s%s"`, id, path)}}
	}
	cell := func(row, column string) []delta.Op {
		path := fmt.Sprintf("/tableRow:%s/tableCell:%s", row, column)
		return append(g.block(`"in":"table:%s%s"`, id, path), end(path)...)
	}
	switch g.IntN(14) {
	case 0:
		return g.block(`"block":"heading","block.level":%d`, 1+g.IntN(2))
	case 1:
		return g.block(`"block":"verse","block.metre":"free"`)
	case 2:
		return g.block(`"in":"callout:%s","in.%[1]s.tone":"dry"`, id)
	case 3:
		return slices.Concat(g.block(`"in":"bulletList:%s/listItem:a"`, id), g.block(`"in":"bulletList:%s/checkItem:b"`, id))
	case 4:
		return g.block(`"in":"taskList:%s","block":"taskItem","block.checked":true`, id)
	case 5: // the second row lacks a cell
		return slices.Concat(cell("r", "a"), cell("r", "b"), end("/tableRow:r"), cell("s", "a"), end("/tableRow:s"), end(""))
	}
	return g.block(``)
}

func (g *drafter) draft() (d draft) {
	for range 4 + g.IntN(4) {
		d = append(d, g.part())
		g.heads = append(g.heads, d[len(d)-1][1].Insert)
	}
	return append(d, g.block(``)) // so that no table is last, where Word adds a paragraph
}

// A revision changes a draft, and reports whether what it is about was still there.
type revision struct {
	name    string
	apply   func(*draft) bool
	deletes bool
	whole   bool      // it is about a whole part
	besides *revision // what it does apart from moving one
	along   *revision // the same move of words, with the inline node after them
}

func (g *drafter) atWord(name string, change func(part []delta.Op, at int) []delta.Op) revision {
	run := g.runs[g.IntN(len(g.runs))]
	word := run[g.IntN(len(run))]
	return revision{name: name + " at " + word, apply: func(d *draft) bool {
		part, at := d.find(word)
		if part >= 0 {
			(*d)[part] = change((*d)[part], at)
		}
		return part >= 0
	}}
}

func (g *drafter) replacement() revision {
	word := g.word()
	return g.atWord("replace", func(part []delta.Op, at int) []delta.Op {
		part[at].Insert = word
		return part
	})
}

func (g *drafter) emphasis() revision {
	return g.atWord("bold", func(part []delta.Op, at int) []delta.Op {
		part[at].Attributes = part[at].Attributes.Apply(marksIn(`"bold":true`))
		return part
	})
}

func (g *drafter) revision() revision {
	order := g.Perm(len(g.heads))
	head, other := g.heads[order[0]], g.heads[order[1]]
	switch g.IntN(8) {
	case 0:
		return g.replacement()
	case 1:
		return g.emphasis()
	case 2:
		r := g.atWord("delete", func(part []delta.Op, at int) []delta.Op { return slices.Delete(part, at, at+1) })
		r.deletes = true
		return r
	case 3:
		return revision{name: "delete all of " + head, deletes: true, whole: true, apply: func(d *draft) bool {
			part, _ := d.find(head)
			if part >= 0 {
				*d = slices.Delete(*d, part, part+1)
			}
			return part >= 0
		}}
	case 4:
		run := g.runs[g.IntN(len(g.runs))]
		first, last := run[0], run[min(len(run)-1, 4)]
		move := func(d *draft, withNode bool) bool {
			part, from := d.find(first)
			_, to := d.find(last)
			if target, _ := d.find(other); from < 0 || to < from || target < 0 || to >= len((*d)[part]) || (*d)[part][to].Insert != last {
				return false
			}
			for marks := (*d)[part][to].Attributes; marks != nil && to+1 < len((*d)[part]) && (*d)[part][to+1].Attributes.Equal(marks); {
				to++ // a Word file cannot have a comment in two places
			}
			if withNode && to+1 < len((*d)[part]) && (*d)[part][to+1].Insert == blocks.Placeholder {
				to++
			}
			passage := slices.Clone((*d)[part][from : to+1])
			(*d)[part] = slices.Delete((*d)[part], from, to+1)
			target, at := d.find(other)
			(*d)[target] = slices.Insert((*d)[target], at+1, passage...)
			return true
		}
		return revision{name: "move " + first + " to " + last + " after " + other, apply: func(d *draft) bool { return move(d, false) },
			along: &revision{apply: func(d *draft) bool { return move(d, true) }}}
	}
	also := revision{apply: func(*draft) bool { return true }}
	if g.IntN(2) == 0 {
		also = g.replacement()
	}
	return revision{name: "move all of " + head + " before " + other + "; " + also.name, whole: true, besides: &also, apply: func(d *draft) bool {
		from, _ := d.find(head)
		if from < 0 {
			return false
		}
		part := (*d)[from]
		*d = slices.Delete(*d, from, from+1)
		to, _ := d.find(other)
		if to < 0 {
			to = min(from, len(*d))
		}
		*d = slices.Insert(*d, to, part)
		return also.apply(d)
	}}
}

func revised(d draft, all ...revision) (_ draft, ok bool) {
	d = d.clone()
	for _, r := range all {
		if !r.apply(&d) {
			return nil, false
		}
	}
	return d, true
}

// importDraft does what a server does with a file that was exported from base, and then edited to be like mine.
func (g *drafter) importDraft(f *Format, base, mine, current delta.Delta) (result delta.Delta, lost document.Losses, err error) {
	export := &document.Document{Text: mine}
	if f.HoldsThreads {
		export.Threads, export.Exported = g.threads, document.ExportedCommentsOf("book", document.Anchored(g.threads, base))
	}
	file := must(f.Parse(f.Render(export)))
	if f.HoldsThreads {
		must(0, MatchThreads(file, current, g.threads))
	}
	patch := must(f.Patch(base, g.threads, file))
	body := delta.Compose(base, patch)
	f.Check(body, g.threads, file)
	if !current.Equal(base) {
		patch, err = MergeFile(base, body, current, file)
	}
	return delta.Compose(current, patch), file.Lost, err
}

func TestAFileChangedInOnePlaceChangesNothingElse(t *testing.T) {
	t.Parallel()
	for _, f := range formats {
		for seed := range uint64(documents() / 5) {
			g := drafter{Rand: rand.New(rand.NewPCG(*firstSeed+seed, 1))}
			base := g.draft()
			r := []revision{g.replacement(), g.emphasis()}[seed%2]
			mine, _ := revised(base, r)
			got, lost, _ := g.importDraft(f, base.text(), mine.text(), base.text())
			if want := mine.text(); !got.Equal(want) || len(lost) > 0 {
				t.Fatalf("%s, seed %d, %s: %q\n%s", f.Name, seed, r.name, lost.Lines(), difference(got.String(), want.String()))
			}
		}
	}
}

// meaning returns each block of a text as it reads, with the stored marks of its words. It ignores the marks on spaces,
// of which the model has no opinion, and the ids of containers.
func meaning(text delta.Delta) (lines []string) {
	var visit func(n *blocks.Node, path string)
	visit = func(n *blocks.Node, path string) {
		if n.Type == "heading" && n.Attrs.Int("level", 1) == 1 {
			n.Attrs = nil
		}
		path += fmt.Sprint(n.Type, n.Attrs, "/")
		if !n.IsContainer() {
			lines = append(lines, path)
			for _, inline := range n.Content {
				if inline.Type == "text" {
					lines[len(lines)-1] += inline.Text
				} else {
					lines[len(lines)-1] += fmt.Sprint(inline.Attrs)
				}
			}
			return
		}
		for _, child := range n.Content {
			visit(child, path)
		}
	}
	var spelled delta.Builder
	for _, op := range text {
		for _, char := range op.Insert {
			if spelled.Insert(string(char), op.Attributes); isWord(delta.Op{Insert: string(char)}) && char != ' ' && len(op.Attributes) > 0 {
				spelled.Insert(fmt.Sprint("~", document.NewID(op.Attributes)[:3]), nil)
			}
		}
	}
	visit(blocks.Read(spelled.Delta()), "")
	return lines
}

func TestMovesAndConcurrentEditsAreExactListedOrRefused(t *testing.T) {
	t.Parallel()
	checkRevisions(t, documents()/4)
}

func TestThousandsOfImportsAreExactListedOrRefused(t *testing.T) {
	slow.Test(t)
	checkRevisions(t, *importRounds)
}

func checkRevisions(t *testing.T, rounds int) {
	for _, f := range formats {
		t.Run(f.Name, func(t *testing.T) {
			t.Parallel()
			outcomes := map[string]int{}
			for seed := range uint64(rounds) {
				outcomes[checkRevision(t, f, *firstSeed+seed)]++
			}
			if t.Log(outcomes); outcomes["exact"] < rounds/2 {
				t.Error("too few were made")
			}
		})
	}
}

func checkRevision(t *testing.T, f *Format, seed uint64) (outcome string) {
	g := drafter{Rand: rand.New(rand.NewPCG(seed, 2))}
	base := g.draft()
	my, their := g.revision(), g.revision()
	if seed%4 == 0 {
		their = revision{name: "nothing", apply: func(*draft) bool { return true }}
	}
	mine, _ := revised(base, my)
	theirs, _ := revised(base, their)
	result, lost, err := g.importDraft(f, base.text(), mine.text(), theirs.text())
	switch {
	case err != nil:
		if apart(base, mine, theirs) {
			t.Errorf("seed %d: I %s, and they %s, far from that: %v", seed, my.name, their.name, err)
		}
		return "refused"
	case len(lost) > 0:
		return "listed"
	}
	got := meaning(result)
	first, ok1 := revised(base, my, their)
	second, ok2 := revised(base, their, my)
	var meant []draft
	if ok1 && ok2 || my.deletes && their.deletes {
		meant = []draft{first, second}
	}
	// Two neighbours that change places look the same whichever was moved. So if one is deleted too, the move may be moot.
	for _, sides := range [][2]revision{{my, their}, {their, my}} {
		if mover, other := sides[0], sides[1]; mover.besides != nil && other.whole && other.deletes {
			moot, _ := revised(base, other, *mover.besides)
			meant = append(meant, moot)
		}
	}
	// A file that does not show a citation is the same whether or not that was meant to go with its words.
	if my.along != nil && ok1 && ok2 {
		asFile := func(d draft) delta.Delta { return must(f.Parse(f.Render(&document.Document{Text: d.text()}))).Text }
		if other, _ := revised(base, *my.along); asFile(other).Equal(asFile(mine)) {
			first, _ := revised(base, *my.along, their)
			second, _ := revised(base, their, *my.along)
			meant = append(meant, first, second)
		}
	}
	if my.name == their.name {
		meant = append(meant, mine)
	}
	if mine.text().Equal(base.text()) {
		meant = append(meant, theirs)
	} else if theirs.text().Equal(base.text()) {
		meant = append(meant, mine)
	}
	var want []string
	for _, d := range meant {
		if d == nil {
			continue
		}
		want = meaning(d.text())
		if my.whole && their.whole { // a place beside a part that the other has moved or deleted is anybody's guess
			slices.Sort(got)
			slices.Sort(want)
		}
		if slices.Equal(got, want) {
			return "exact"
		}
	}
	t.Errorf("seed %d: I %s, and they %s\n%s", seed, my.name, their.name, difference(strings.Join(got, "\n"), strings.Join(want, "\n")))
	return "wrong"
}

// apart reports whether two revisions of a draft move or delete no whole part, and change no part that the other does.
func apart(base, mine, theirs draft) bool {
	if len(mine) != len(base) || len(theirs) != len(base) {
		return false
	}
	for i := range base {
		same := func(d draft) bool { return d[i : i+1].text().Equal(base[i : i+1].text()) }
		moved := func(d draft) bool { return d[i][1].Insert != base[i][1].Insert }
		if !same(mine) && !same(theirs) || moved(mine) || moved(theirs) {
			return false
		}
	}
	return true
}

// In these, a comparison finds that a block's first word has moved, with a marker whose type Word does not show.
func TestABlockThatLosesItsTypeInAMoveIsListed(t *testing.T) {
	for _, seed := range []uint64{2387, 2668, 3548} {
		checkRevision(t, Word, seed)
	}
}

func TestAWordThatLosesAnUnsaidMarkInAMovedBlockOrRowIsListed(t *testing.T) {
	for _, f := range formats {
		checkRevision(t, f, 7190)
		checkRevision(t, f, 8857)
	}
}

func TestACitationThatWordDoesNotShowMayFollowItsWords(t *testing.T) {
	for _, seed := range []uint64{6022, 7899, 7991, 9994} {
		checkRevision(t, Word, seed)
	}
}
