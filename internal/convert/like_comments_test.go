package convert

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/convert/document"
)

// A queried is a paragraph whose word has a comment that starts as all the others do.
type queried struct {
	word, rest string
	thread     document.Thread // with no remarks once it is deleted
	ending     delta.Delta     // a tracked change and a footnote, or neither
}

func documentOf(book []queried) *document.Document {
	var text delta.Builder
	d := new(document.Document)
	for _, p := range book {
		var marks delta.Attributes
		if len(p.thread.Remarks) > 0 {
			marks, d.Threads = delta.Attributes{{Type: "comment", Name: p.thread.ID, Value: "true"}}, append(d.Threads, p.thread)
		}
		text.Insert("\nThe ", nil).Insert(p.word, marks).Insert(p.rest, nil)
		for _, op := range p.ending {
			text.Push(op)
		}
	}
	d.Text = text.Delta()
	return d
}

// From this seed on, paragraphs have endings.
const withNotes = 1 << 20

func endingOf(i int, random *rand.Rand) delta.Delta {
	change := []string{"", `<ins data-author="Cy"> Again.</ins>`, `<del data-author="Di"> Twice.</del>`}[random.IntN(3)]
	note := []string{"", fmt.Sprintf("[^%d]\n\n[^%[1]d]: Ibid.", i), fmt.Sprintf("[^%d]\n\n[^%[1]d]: Page %[1]d.", i)}[random.IntN(3)]
	return delta.Compose(must(Markdown.Parse([]byte("x"+change+note))).Text, delta.Delta{{Delete: 2}})
}

// withoutIDs leaves out those of notes, which a Word file does not have.
func withoutIDs(text delta.Delta) delta.Delta {
	var out delta.Builder
	for _, op := range text {
		out.Insert(op.Insert, slices.DeleteFunc(slices.Clone(op.Attributes), func(a delta.Attribute) bool { return a.Type == "in" || strings.HasSuffix(a.Type, ".id") }))
	}
	return out.Delta()
}

// seedsFor returns so many of each kind.
func seedsFor(rounds uint64) (seeds []uint64) {
	for seed := range rounds {
		seeds = append(seeds, seed, withNotes+seed)
	}
	return seeds
}

// likeComments returns a file, what its author meant, and the manuscript as a co-editor has left it.
func likeComments(seed uint64) (file []byte, meant, current *document.Document) {
	random, at := rand.New(rand.NewPCG(seed, 0)), time.Unix(1.8e9, 0).UTC()
	var book []queried
	for i, rest := range []string{" ran down the wall.", " dried by noon.", " was her favourite.", " faded in the sun.", " came from Delft."} {
		remarks := []document.Remark{{By: "Ann", Text: "US?", At: at}, {By: "Bo", Text: []string{"Yes.", "No."}[random.IntN(2)], At: at}}
		book = append(book, queried{"colour", rest, document.Thread{ID: fmt.Sprint("t", i), Remarks: remarks[:1+random.IntN(2)]}, nil})
		if seed >= withNotes {
			book[i].ending = endingOf(i, random)
		}
	}
	revised := func() *document.Document {
		own := slices.Clone(book)
		for range random.IntN(3) {
			switch i, j := random.IntN(len(own)), random.IntN(len(own)); random.IntN(3) {
			case 0:
				own[i].word = "color"
			case 1:
				own[i].thread.Remarks = nil
			default:
				own[i], own[j] = own[j], own[i]
			}
		}
		return documentOf(own)
	}
	meant, current = revised(), revised()
	meant.Exported = document.ExportedCommentsOf("book", documentOf(book).Threads)
	return Word.Render(meant), meant, current
}

// checkLikeComments judges each file as some program has saved it.
func checkLikeComments(t *testing.T, rounds uint64, mayList bool, saved func(seed uint64, file []byte) *document.Document) {
	outcomes := map[string]int{}
	for _, seed := range seedsFor(rounds) {
		written, meant, current := likeComments(seed)
		file := saved(seed, written)
		delete(file.Lost, document.LostLooks)
		must(0, MatchThreads(file, current.Text, current.Threads))
		switch added := file.Exported.NewLines(current.Threads, file.Threads, "", time.Now()); {
		case withoutIDs(file.Text).Equal(withoutIDs(meant.Text)) && added == "":
			outcomes["exact"]++
		case mayList && len(file.Lost) > 0:
			outcomes["listed"]++
		default:
			if outcomes["wrong"]++; outcomes["wrong"] <= 2 {
				t.Errorf("seed %d: against %v\nit reads %v\nand not  %v\nand adds %q", seed, current.Text, file.Text, meant.Text, added)
			}
		}
	}
	t.Log(outcomes)
}

func TestLikeCommentsKeepTheirPlacesAndReplies(t *testing.T) {
	t.Parallel()
	checkLikeComments(t, 1000, false, func(_ uint64, file []byte) *document.Document { return must(Word.Parse(file)) })
}

func TestLikeCommentsWithoutTagsAreRightOrListed(t *testing.T) {
	t.Parallel()
	checkLikeComments(t, 1000, true, func(_ uint64, file []byte) *document.Document {
		d := must(Word.Parse(file))
		d.RemarkTags, d.PlaceTags = nil, nil
		return d
	})
}

func TestLikeCommentsComeThroughLibreOffice(t *testing.T) {
	if !*office {
		t.Skip("it needs soffice; use `make word`")
	}
	const rounds = 100
	dir := t.TempDir()
	args := []string{"-env:UserInstallation=file://" + dir + "/profile", "--headless", "--convert-to", "docx", "--outdir", dir + "/saved"}
	for _, seed := range seedsFor(rounds) {
		file, _, _ := likeComments(seed)
		args = append(args, filepath.Join(dir, fmt.Sprint(seed, ".docx")))
		must(0, os.WriteFile(args[len(args)-1], file, 0o600))
	}
	must(exec.Command("soffice", args...).Output())
	checkLikeComments(t, rounds, false, func(seed uint64, _ []byte) *document.Document {
		return must(Word.Parse(must(os.ReadFile(filepath.Join(dir, "saved", fmt.Sprint(seed, ".docx"))))))
	})
}
