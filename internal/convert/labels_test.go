package convert

import (
	"flag"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/convert/document"
	"github.com/stetsync/stet/internal/lab/knownbug"
	"github.com/stetsync/stet/internal/textdiff"
)

var (
	labelRounds = flag.Int("label-rounds", 400, "of the random imports with and without labels; make soak-imports has 10,000")
	office      = flag.Bool("office", false, "take a hundred labelled files through LibreOffice")
)

const someVersion = "0123456789abcdef0123456789abcdef"

func exportOf(f *Format, text delta.Delta) []byte {
	return f.Render(&document.Document{Text: text, Version: someVersion})
}

var (
	labelInHTML = regexp.MustCompile(` data-stet-label="(\w+)"`)
	labelInWord = regexp.MustCompile(`<w:bookmarkStart w:id="\d+" w:name="_stet_(\w+)"/>`)
)

// editedExport returns the export of a text, edited to read as another. Each block of that has the label of one of the first
// text's, by its index, or none for -1.
func editedExport(f *Format, base, edited delta.Delta, sources []int) []byte {
	file := exportOf(f, edited)
	old, labels := must(f.Parse(exportOf(f, base))).Labels, map[string]string{}
	for i, label := range must(f.Parse(file)).Labels {
		if sources[i] >= 0 {
			labels[label] = old[sources[i]]
		}
	}
	relabel := func(pattern *regexp.Regexp, s string) string {
		return pattern.ReplaceAllStringFunc(s, func(tag string) string {
			if label := pattern.FindStringSubmatch(tag)[1]; labels[label] != "" {
				return strings.Replace(tag, label, labels[label], 1)
			}
			return ""
		})
	}
	if f != Word {
		return []byte(relabel(labelInHTML, string(file)))
	}
	for _, part := range []string{"word/document.xml", "word/footnotes.xml"} {
		file = rezip(file, part, func(xml string, w io.Writer) { io.WriteString(w, relabel(labelInWord, xml)) })
	}
	return file
}

// follow returns where each character of a text is after a patch with some moves, or -1. That is where the engine puts an
// edit that somebody has made to it offline.
func follow(text, patch delta.Delta, moves []textdiff.Move) (places []int, result delta.Delta) {
	shifts, rest := textdiff.Shifts(text, patch, moves)
	order := make([]int, text.Len())
	for i := range order {
		order[i] = i
	}
	for _, s := range shifts {
		moved, passage := slices.Clone(order[s.At:s.At+s.N]), text.Slice(s.At, s.At+s.N)
		if s.To > s.At {
			s.To -= s.N
		}
		order = slices.Insert(slices.Delete(order, s.At, s.At+s.N), s.To, moved...)
		text = delta.Compose(text, new(delta.Builder).Retain(s.At, nil).Delete(s.N).Delta())
		text = delta.Compose(text, textdiff.PatchOf([]textdiff.Step{{From: s.To, To: s.To, Insert: passage}}))
	}
	places = slices.Repeat([]int{-1}, len(order))
	at := 0
	for _, op := range append(slices.Clone(rest), delta.Op{Retain: len(order)}) {
		for _, char := range order[:min(op.Retain, len(order))] {
			places[char] = at
			at++
		}
		if order = order[min(op.Retain+op.Delete, len(order)):]; op.Insert != "" {
			at += op.Len()
		}
	}
	return places, delta.Compose(text, rest)
}

// startsOf returns the position of each block's marker.
func startsOf(text delta.Delta) (starts []int) {
	at := 0
	for _, op := range text {
		for _, char := range op.Insert {
			if char == '\n' && op.Attributes.Get("end", "") == "" {
				starts = append(starts, at)
			}
			at++
		}
	}
	return starts
}

// A round is a report, and what a file and the co-editors have made of it.
type round struct {
	seed               uint64
	base, mine, theirs report
	did                [2][]string
}

func randomRound(seed uint64) (r round) {
	g := reporter{Rand: rand.New(rand.NewPCG(seed, 7))}
	r.seed, r.base = seed, g.report()
	r.mine, r.did[0] = g.revise(r.base, 1+g.IntN(3))
	r.theirs, r.did[1] = g.revise(r.base, g.IntN(3))
	return r
}

func (r round) file(f *Format, labels bool) []byte {
	base, oldIDs := r.base.text()
	mine, ids := r.mine.text()
	if !labels {
		return f.Render(&document.Document{Text: mine})
	}
	var sources []int
	for _, id := range ids {
		sources = append(sources, slices.Index(oldIDs, id))
	}
	return editedExport(f, base, mine, sources)
}

// play imports a file as a server does, and returns what came of it. An error means that something is in the wrong place.
func (r round) play(f *Format, body []byte, labels bool) (outcomes []string, _ error) {
	base, oldIDs := r.base.text()
	wanted, ids := r.mine.text()
	file := must(f.Parse(body))
	patch := must(f.Patch(base, nil, file))
	places, mine := follow(base, patch, file.Moves)
	if !mine.Equal(delta.Compose(base, patch)) || !slices.Equal(linesOf(blocks.Read(mine)), linesOf(blocks.Read(wanted))) {
		return nil, fmt.Errorf("it reads %q", linesOf(blocks.Read(mine)))
	}
	if len(file.Doubts) > 0 {
		outcomes = append(outcomes, "listed")
	}
	starts := startsOf(mine)
	for i, at := range startsOf(base) {
		j := slices.Index(ids, oldIDs[i])
		listed := !labels && len(file.Doubts) > 0 && slices.ContainsFunc(file.Outline.Doubtful, func(s textdiff.Span) bool { return s.Start <= at && at < s.End })
		if j >= 0 && places[at] != starts[j] && !listed {
			return nil, fmt.Errorf("an offline edit in %q is misplaced", r.base[oldIDs[i].line].words)
		}
	}
	current, _ := r.theirs.text()
	if len(r.did[1]) == 0 {
		_, err := MergeFile(base, mine, base, file)
		return append(outcomes, "alone"), err
	}
	merged, once, conflict := mergeReports(r.base, r.mine, r.theirs)
	patch, err := MergeFile(base, mine, current, file)
	if err != nil && conflict {
		return append(outcomes, "conflict"), nil
	} else if err != nil {
		return append(outcomes, "refused needlessly"), nil
	}
	_, result := follow(current, patch, file.Moves)
	want, _ := merged.text()
	got, meant := linesOf(blocks.Read(result)), linesOf(blocks.Read(want))
	if conflict { // where each thing goes is then anybody's guess, but not which line has which words
		got, meant = sortedLines(got), sortedLines(meant)
		if len(got) < len(meant) {
			want, _ = once.text()
			meant = sortedLines(linesOf(blocks.Read(want)))
		}
	}
	if !slices.Equal(got, meant) || !result.Equal(delta.Compose(current, patch)) {
		return nil, fmt.Errorf("the merge is wrong\n%s", difference(strings.Join(got, "/"), strings.Join(meant, "/")))
	}
	return append(outcomes, "merged"), nil
}

// sortedLines joins the three cells of each row, and sorts the result.
func sortedLines(lines []string) (sorted []string) {
	for len(lines) > 0 {
		n := 1
		if lines[0] == "|" {
			n = min(4, len(lines))
		}
		sorted, lines = append(sorted, strings.Join(lines[:n], " ")), lines[n:]
	}
	slices.Sort(sorted)
	return sorted
}

// String gives the sections that either side has changed, apart from their numbers.
func (r round) String() string {
	changed := map[int]bool{}
	for _, side := range []report{r.mine, r.theirs} {
		for _, l := range slices.Concat(r.base.lines(), side.lines()) {
			was, is := r.base[l.id], side[l.id]
			changed[l.section] = changed[l.section] || was.place != is.place || !l.heading && !slices.Equal(was.words, is.words)
		}
	}
	part := func(all report) report {
		all = maps.Clone(all)
		maps.DeleteFunc(all, func(_ int, l line) bool { return !changed[l.section] && !l.heading })
		return all
	}
	return fmt.Sprintf("seed %d: I %q, and they %q\nbase   %v\nmine   %v\ntheirs %v", r.seed, r.did[0], r.did[1], part(r.base), part(r.mine), part(r.theirs))
}

func TestRandomImportsPutNothingInTheWrongPlace(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		formats []*Format
		labels  bool
		most    float64 // of the merges, that may be refused without a true conflict
	}{
		"labelled":   {[]*Format{Word, HTML}, true, 0.005},
		"unlabelled": {[]*Format{Markdown, Word, HTML, ProseMirror}, false, 0.05},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const workers = 2
			counts := map[string]int{}
			var mu sync.Mutex
			var all sync.WaitGroup
			for worker := range workers {
				all.Go(func() {
					for n := worker; n < *labelRounds; n += workers {
						r := randomRound(*firstSeed + uint64(n))
						f := c.formats[r.seed%uint64(len(c.formats))]
						outcomes, err := r.play(f, r.file(f, c.labels), c.labels)
						mu.Lock()
						if err != nil {
							if counts["wrong"]++; counts["wrong"] <= 5 {
								t.Errorf("%s: %v\n%v", f.Name, err, r)
							}
						}
						for _, outcome := range outcomes {
							counts[outcome]++
						}
						mu.Unlock()
					}
				})
			}
			all.Wait()
			merges := counts["merged"] + counts["conflict"] + counts["refused needlessly"]
			t.Logf("%d rounds: %v", *labelRounds, counts)
			if float64(counts["refused needlessly"]) > c.most*float64(merges) {
				t.Errorf("%d of %d merges were refused without a true conflict", counts["refused needlessly"], merges)
			}
		})
	}
}

func TestLabelsComeThroughLibreOffice(t *testing.T) {
	if !*office {
		t.Skip("it needs soffice; use `make word`")
	}
	dir, rounds := t.TempDir(), map[string]round{}
	for seed := range uint64(100) {
		name, r := filepath.Join(dir, fmt.Sprint(seed, ".docx")), randomRound(*firstSeed+seed)
		rounds[name] = r
		must(0, os.WriteFile(name, r.file(Word, true), 0o600))
	}
	args := []string{"-env:UserInstallation=file://" + dir + "/profile", "--headless", "--convert-to", "docx", "--outdir", dir + "/saved"}
	must(exec.Command("soffice", slices.AppendSeq(args, maps.Keys(rounds))...).Output())
	for name, r := range rounds {
		want, _ := r.play(Word, r.file(Word, true), true)
		if got, err := r.play(Word, must(os.ReadFile(filepath.Join(dir, "saved", filepath.Base(name)))), true); err != nil || !slices.Equal(got, want) {
			t.Errorf("%q, and without LibreOffice %q: %v\n%v", got, want, err, r)
		}
	}
}

func TestLabelsAreAHelpAndNeverANeed(t *testing.T) {
	t.Parallel()
	const first, second, twin = "The storm came in the night.", "A calm followed it at dawn.", "He nodded."
	base := sketch(t, strings.Join([]string{first, twin, twin, second}, ","))
	for name, c := range map[string]struct {
		file    []string
		sources []int
		doubts  bool
	}{
		"they are right":               {[]string{first, twin, second}, []int{0, 2, 3}, false},
		"they are lost":                {[]string{first, twin, second}, []int{-1, -1, -1}, true},
		"they are mixed up":            {[]string{first, twin, second}, []int{3, 2, 0}, true},
		"one recurs":                   {[]string{first, twin, twin, second, twin}, []int{0, 1, 2, 3, 1}, true},
		"one was left behind by a cut": {[]string{"", twin, twin, second, first}, []int{0, 1, 2, 3, -1}, false},
		"a block is split":             {[]string{"The storm came", "in the night.", twin, twin, second}, []int{0, 0, 1, 2, 3}, false},
		"half of one has none":         {[]string{"The storm came", "in the night.", twin, twin, second}, []int{0, -1, 1, 2, 3}, false},
		"two are joined":               {[]string{first + " " + twin, twin, second}, []int{0, 2, 3}, false},
	} {
		for _, f := range []*Format{Word, HTML} {
			edited := sketch(t, strings.Join(c.file, ","))
			file := must(f.Parse(editedExport(f, base, edited, c.sources)))
			places, got := follow(base, must(f.Patch(base, nil, file)), file.Moves)
			if !got.Equal(edited) || len(file.Doubts) > 0 != c.doubts {
				t.Errorf("%s, %s: it reads %q, and doubts %v", f.Name, name, got.Text(), file.Doubts)
			}
			for _, word := range []string{"storm", "night", "dawn"} {
				if places[strings.Index(base.Text(), word)] != strings.Index(edited.Text(), word) {
					t.Errorf("%s, %s: %q was typed again", f.Name, name, word)
				}
			}
		}
	}
}

func TestOnlyAnExportWithAVersionHasLabelsAndThoseOfAnotherTextAreIgnored(t *testing.T) {
	t.Parallel()
	base, other, edited := sketch(t, "A.,A.,End."), sketch(t, "A.,B.,End."), sketch(t, "A.,End.")
	for _, f := range []*Format{Word, HTML} {
		if plain := must(f.Parse(f.Render(&document.Document{Text: base}))); plain.Labels != nil {
			t.Errorf("%s has %q", f.Name, plain.Labels)
		}
		file := must(f.Parse(editedExport(f, other, edited, []int{1, 2})))
		if must(f.Patch(base, nil, file)); len(file.Doubts) == 0 || file.NextLabels != nil || !file.Text.Equal(edited) {
			t.Errorf("%s: it reads %v, and doubts %v", f.Name, file.Text, file.Doubts)
		}
	}
}

// Word stretches a bookmark over a split, keeps both over a join, and leaves an empty one where it has deleted a paragraph.
func TestBookmarksAsWordLeavesThem(t *testing.T) {
	t.Parallel()
	body := regexp.MustCompile(`\[(\d)`).ReplaceAllString(`<w:p>[1 A</w:p><w:p>B 1]</w:p><w:p>[2 C 2][3 D 3]</w:p><w:p>[4 4][5 E</w:p>5]<w:p>F</w:p>`+
		`<w:tbl><w:tr><w:tc><w:p>[6 G</w:p></w:tc>6]<w:tc><w:p>[7 7]</w:p></w:tc></w:tr></w:tbl>`, `<w:bookmarkStart w:id="$1" w:name="_stet_$1"/>`)
	body = regexp.MustCompile(`(\d)\]`).ReplaceAllString(body, `<w:bookmarkEnd w:id="$1"/>`)
	body = regexp.MustCompile(`\b[A-G]\b`).ReplaceAllString(body, `<w:r><w:t>$0</w:t></w:r>`)
	if got := must(Word.Parse(leastWordFile(body))).Labels; !slices.Equal(got, []string{"1", "1", "2 3", "5", "", "6", "7"}) {
		t.Errorf("the labels are %q", got)
	}
}

func TestNoImportIsRefusedWithoutAConflict(t *testing.T) {
	knownbug.Open(t, "KN129", "was refused needlessly")
	for seed := range uint64(1000) {
		r := randomRound(seed)
		if slices.Contains(must(r.play(Markdown, r.file(Markdown, false), false)), "refused needlessly") {
			t.Fatalf("this was refused needlessly: %v", r)
		}
	}
}
