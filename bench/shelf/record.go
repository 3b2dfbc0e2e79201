//go:build linux

package main

import (
	"compress/gzip"
	"encoding/json"
	"fmt"
	"iter"
	"log"
	"math/rand/v2"
	"os"
	"slices"
	"strings"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/lab/book"
	"github.com/stetsync/stet/internal/lab/script"
	"github.com/stetsync/stet/text"
)

// A window is some edits, and the pins of the cut that ends them.
type window struct {
	Batch []byte
	Keep  []uint32
}

// An ending is what may follow the last cut. Its edits are in batches.
type ending struct {
	Held     []uint32 // by the laptops that are away
	Floor    int
	Typing   [3][]byte // windows in a row
	Revision []byte
	Backlogs [2][]byte // of the first laptop
	Unsent   []byte    // by all of them
}

// A writer makes edits as an editor does, which can undo its last 200 deletions.
type writer struct {
	*text.Doc
	text.Author
	hides uint32
	edits []text.Edit
}

func (w *writer) take(s script.Step) {
	var made []text.Edit
	switch {
	case !s.Clamp(w.Len()):
	case s.Op == script.Insert:
		made = get(w.Insert(w.Author, s.At, s.Text))
	case s.Op == script.Delete && (s.Len == 1 || !*hides):
		made = get(w.Delete(w.Author, s.At, s.Len))
	case s.Op == script.Delete:
		w.hides++
		w.Generation = 1 + w.hides/200
		made = get(w.Hide(w.Author, s.At, s.Len, text.Claim{}))
	default:
		name, value := s.MarkValue()
		made = get(w.Mark(w.Author, s.At, s.Len, delta.Attribute{Type: s.Type, Name: name, Value: value}))
	}
	apply(w.Doc, made)
	w.edits = append(w.edits, made...)
}

func (w *writer) batch() []byte {
	defer func() { w.edits = nil }()
	return text.EncodeBatch(w.edits)
}

// typeKeys types sentences of 50 keys, each over a few letters, in a share of the text.
func (w *writer) typeKeys(random *rand.Rand, keys int, share float64) []byte {
	const sentence = "and so it was that nobody came to the house again "
	for range keys / len(sentence) {
		at := int(float64(w.Len()) * ((1-share)/3 + share*random.Float64()))
		w.take(script.Step{Op: script.Delete, At: at, Len: 1 + random.IntN(20)})
		for i := range sentence {
			w.take(script.Step{Op: script.Insert, At: at + i, Text: sentence[i : i+1]})
		}
	}
	return w.batch()
}

func record() {
	random := rand.New(rand.NewPCG(1, 3))
	newWriter := func(d *text.Doc) *writer { return &writer{Doc: d, Author: text.Author{Replica: random.Uint64()}} }
	w, absent, done := newWriter(text.New()), map[string]*writer{}, false
	var windows []window
	var end ending
	var unsent []text.Edit
	var revision, pass []script.Step
	for s := range steps() {
		l := absent[s.By]
		switch {
		case s.Op == script.Cut:
			windows = append(windows, window{w.batch(), slices.Compact(append(slices.Clone(end.Held), w.Cut()))})
			get(w.Compact(nil))
		case s.Op == script.Stats:
			done = *which != "easy" && len(windows) > 2
		case !isAway(s.By) && s.IsEdit():
			w.take(s)
			pass = append(pass, s)
		case !isAway(s.By) && pass != nil:
			revision, pass = pass, nil
		case !isAway(s.By):
		case l == nil:
			for name := range absent {
				absent[name] = new(writer)
			}
			if absent[s.By], end.Held = newWriter(w.Clone()), append(end.Held, w.Cut()); len(absent) == 1 {
				end.Backlogs = [2][]byte{newWriter(w.Clone()).typeKeys(random, 100_000, 1), newWriter(w.Clone()).typeKeys(random, 100_000, 0.05)}
			}
		case s.IsEdit():
			l.take(s)
			unsent, l.edits = append(unsent, l.edits...), nil
		default:
			done = true
		}
		if done {
			break
		}
	}
	if w.edits != nil {
		windows = append(windows, window{w.batch(), append(slices.Clone(end.Held), w.Cut())})
		get(w.Compact(nil))
	}
	end.Floor, end.Unsent = book.Floor(w.Delta()), text.EncodeBatch(unsent)
	again := *w
	again.Doc = w.Clone()
	for _, s := range revision {
		again.take(s)
	}
	end.Revision = again.batch()
	for i := range end.Typing {
		end.Typing[i] = w.typeKeys(random, 2000, 0.01)
		get(w.Compact(nil))
	}
	save("log", windows)
	save("ending", end)
}

func isAway(laptop string) bool { return laptop == "away" || strings.HasPrefix(laptop, "editor") }

func steps() iter.Seq[script.Step] {
	switch *which {
	case "hard":
		return get(book.Hard(1, *scale, *away))
	case "revised":
		return get(book.Revised(1, *scale, *away))
	case "copy-edit":
		return get(book.CopyEdit(1, *scale, *away))
	case "easy":
		return get(book.Steps(book.Options{Seed: 1, Scale: *scale, Cuts: 200, Away: *away > 0}))
	case "paper":
		return slices.Values(paper())
	}
	log.Fatalf("no book is called %s", *which)
	return nil
}

// paper is the real trace of a paper's writing, with visitors at even intervals.
func paper() (all []script.Step) {
	var trace struct{ Txns []struct{ Patches [][3]any } }
	file := get(os.Open("testdata/traces/automerge-paper.json.gz"))
	defer file.Close()
	check(json.NewDecoder(get(gzip.NewReader(file))).Decode(&trace))
	visited, cut := 0, script.Step{Op: script.Cut}
	for i, txn := range trace.Txns {
		for _, patch := range txn.Patches {
			at := int(patch[0].(float64))
			all = append(all, script.Step{Op: script.Delete, At: at, Len: int(patch[1].(float64))}, script.Step{Op: script.Insert, At: at, Text: patch[2].(string)})
		}
		if visited < min(*away, (i+1)*(*away+1)/len(trace.Txns)) {
			visited++
			all = append(all, cut, script.Step{Op: script.Sync, By: fmt.Sprint("editor", visited)})
		}
	}
	return append(all, cut, cut)
}
