// Package conversion runs the costly work of imports, exports and comparisons within bounds on time and memory.
//
//	slots.go    the memory that a request may hold in the server
//	steps.go    the steps that run in child processes
//	suggest.go  those of an import that is only suggested
//	revert.go   that of a revert
//	packed.go   how texts cross to those
//	bulk.go     what a text's marks may cost
//	reading.go  reading a text within that
package conversion

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/confine"
	"github.com/stetsync/stet/internal/convert"
	"github.com/stetsync/stet/internal/convert/document"
	"github.com/stetsync/stet/internal/convert/docx"
	"github.com/stetsync/stet/internal/problem"
	"github.com/stetsync/stet/internal/suggest"
	"github.com/stetsync/stet/internal/textdiff"
	"github.com/stetsync/stet/internal/versions"
	"github.com/stetsync/stet/text"
)

// Whatever parses a file, builds a tree or compares two texts runs in a child process. Those have checks of their own,
// which give better reasons, but only this bounds them all. docs/openapi.yaml gives the limits.
const (
	conversionTime   = 25 * time.Second // less than another request waits for the slot
	comparisonTime   = time.Minute      // for an import's step that writes a file, reads it back, and compares the two
	conversionMemory = 1280 << 20       // of which the full-size manuscript needs about 900; and besides that:
	copiesOfFile     = 6                // so many times the bytes of the file, or of its images
)

// MaxText is the most bytes that a file may have, apart from its images.
const MaxText = 16 << 20

func init() { confine.ServeIfChild() }

// A work is what a step of a conversion is given. Each step uses only some of it.
type work struct {
	Format  string
	Bytes   []byte // of a file
	Texts   []packedText
	Threads []document.Thread
	File    packedDocument
	Earlier document.ExportedComments
	Time    time.Time
	Author  suggest.Author
	Choice  []byte // a versions.Choice as JSON, since gob takes 0 and an empty list for missing
	Ignored map[versions.Key]bool
	Orders  versions.Orders
}

// An outcome is what a step gives back.
type outcome struct {
	Refusal  *problem.Error
	Bytes    []byte
	Text     packedText
	File     packedDocument
	Lost     document.Losses
	Findings document.Findings
	Shifts   []textdiff.Shift
	Blank    bool
	Skipped  []string
	Changes  []versions.Change
}

// A step is a part of a conversion, and the status with which it fails if it takes too much.
type step struct {
	confine.Func[work, outcome]
	tooMuch int
	time    time.Duration
}

func (s step) taking(time time.Duration) step {
	s.time = time
	return s
}

func defineStep(name string, tooMuch int, f func(work) (outcome, error)) step {
	return step{tooMuch: tooMuch, time: conversionTime, Func: confine.Define(name, func(w work) outcome {
		out, err := f(w)
		if refusal, ok := errors.AsType[*problem.Error](err); ok {
			return outcome{Refusal: refusal}
		} else if err != nil {
			return outcome{Refusal: &problem.Error{Status: http.StatusConflict, Message: err.Error()}}
		}
		return out
	})}
}

// A Converter converts for one request, in one format if it needs one.
type Converter struct {
	*convert.Format
	ctx  context.Context
	slot *Slot
}

// Converter returns one that works in the slot.
func (s *Slot) Converter(ctx context.Context, format *convert.Format) Converter {
	return Converter{format, ctx, s}
}

func (c Converter) run(s step, w work) (outcome, error) {
	if c.Format != nil {
		w.Format = c.Name
	}
	out, err := c.call(s, w)
	if limit, ok := errors.AsType[*confine.LimitError](err); ok {
		c.slot.pool.log.Warn("a conversion was ended", "why", limit.What, "output", limit.Output)
		return out, costlyError{&problem.Error{Status: s.tooMuch, Message: "the text cannot be converted, since " + limit.What + "; split it, or simplify its structure and marks"}}
	} else if errors.Is(err, confine.ErrBusy) {
		return out, costlyError{&problem.Error{Status: http.StatusServiceUnavailable, Message: "this server is too busy, or too short of memory, to convert the text; try again, or another server"}}
	} else if out.Refusal != nil {
		return out, out.Refusal
	}
	return out, err
}

// call runs a step within the limits of the request's slot. One that a small slot cannot hold runs again in a large one.
func (c Converter) call(s step, w work) (out outcome, err error) {
	if c.slot.IsSmall() {
		err = c.slot.pool.steppingSmall.Do(c.ctx, func() (err error) {
			out, err = s.Call(c.ctx, smallStep, w)
			return err
		})
		if _, ended := errors.AsType[*confine.LimitError](err); ended || errors.Is(err, confine.ErrBusy) {
			err = c.slot.Enlarge(c.ctx)
		} else if err == nil {
			return out, nil
		}
		if err != nil {
			return out, fmt.Errorf("converting: %w", err) // which is no verdict
		}
	}
	size := len(w.Bytes)
	for _, image := range w.File.Rest.Images {
		size += len(image)
	}
	memory, release, err := c.slot.pool.childMemory.reserve(c.ctx, conversionMemory+copiesOfFile*int64(size))
	if err != nil {
		return out, confine.ErrBusy
	}
	defer release()
	limits := confine.Limits{Time: s.time, Memory: memory}
	isLong := delta.Delta(w.File.Text).Len() > MaxText
	if isLong { // this process's copies of such a text, and of its file, may take more than its own half
		limits.Together = c.slot.pool.childMemory.withServer()
	}
	if size > MaxText || isLong {
		debug.FreeOSMemory() // reading so much has left garbage, in memory that the child may need
	}
	return s.Call(c.ctx, limits, w)
}

// A costlyError means that a step was ended for taking too much.
type costlyError struct{ answer *problem.Error }

func (e costlyError) Error() string { return e.answer.Message }
func (e costlyError) Unwrap() error { return e.answer }

// IsVerdict reports whether an error is a step's own word on its texts, and not a failure to finish it.
func IsVerdict(err error) bool {
	_, ok := err.(*problem.Error)
	return ok
}

var parsing = defineStep("parsing", http.StatusRequestEntityTooLarge, func(w work) (outcome, error) {
	file, err := convert.Find(w.Format).Parse(w.Bytes)
	if errors.Is(err, blocks.ErrTooLarge) || errors.Is(err, convert.ErrTooLong) || errors.Is(err, convert.ErrTooHeavy) || errors.Is(err, docx.ErrTooLarge) {
		return outcome{}, problem.New(http.StatusRequestEntityTooLarge, "the body is too large: %v", err)
	} else if err != nil {
		return outcome{}, problem.New(http.StatusBadRequest, "the body cannot be imported as %s: %v", w.Format, err)
	}
	if err := toPaste.Affords(versions.PiecesOf(file.Text)); err != nil {
		return outcome{}, problem.New(http.StatusRequestEntityTooLarge, "the body is too heavily marked: %v", err)
	}
	for _, op := range file.Text {
		for _, mark := range op.Attributes {
			if mark.Type == "atom.$content" && len(mark.Value) > text.MaxValue {
				return outcome{}, problem.New(http.StatusBadRequest, "the body cannot be imported as %s: the content of an inline node of type %s is over 16 kB; "+
					"shorten it, or move its text into blocks", w.Format, op.Attributes.Get("atom", ""))
			}
			if mark.Name != "" && text.DefaultTypes[mark.Type].Grows {
				return outcome{}, problem.New(http.StatusBadRequest, "the body cannot be imported as %s: a %s mark has no name", w.Format, mark.Type)
			}
		}
	}
	if _, err := text.New().Edit(text.Author{Replica: 1}, file.Text); err != nil {
		return outcome{}, problem.New(http.StatusBadRequest, "the body cannot be imported as %s: %v", w.Format, err)
	}
	return outcome{File: pack(file), Blank: convert.IsBlank(file.Tree)}, nil
})

// Parse also makes every check of a body that does not need the manuscript. The document has no Tree.
func (c Converter) Parse(body []byte) (_ *document.Document, blank bool, _ error) {
	out, err := c.run(parsing, work{Bytes: body})
	return out.File.unpack(), out.Blank, err
}

var rendering = defineStep("rendering", http.StatusConflict, func(w work) (outcome, error) {
	file := w.File.unpack()
	written := convert.Find(w.Format).ForExport().Render(file)
	return outcome{Bytes: written, Lost: file.Lost}, nil
})

// Render is the format's.
func (c Converter) Render(file *document.Document) ([]byte, error) {
	out, err := c.run(rendering, work{File: pack(file)})
	if err == nil {
		file.Lost = out.Lost
	}
	return out.Bytes, err
}

var patching = defineStep("patching", http.StatusConflict, func(w work) (outcome, error) {
	file := w.File.unpack()
	patch, err := convert.Find(w.Format).Patch(w.text(0), w.Threads, file)
	return outcome{Text: packedText(patch), Lost: file.Lost, Findings: file.Findings}, err
}).taking(comparisonTime)

// Patch is the format's.
func (c Converter) Patch(current delta.Delta, threads []document.Thread, file *document.Document) (delta.Delta, error) {
	out, err := c.run(patching, work{Texts: texts(current), Threads: threads, File: pack(file)})
	if err == nil {
		file.Lost, file.Findings = out.Lost, out.Findings
	}
	return delta.Delta(out.Text), err
}

var checking = defineStep("checking", http.StatusConflict, func(w work) (outcome, error) {
	file := w.File.unpack()
	convert.Find(w.Format).Check(w.text(0), w.Threads, file)
	return outcome{Lost: file.Lost}, nil
}).taking(comparisonTime)

// Check is the format's.
func (c Converter) Check(patched delta.Delta, threads []document.Thread, file *document.Document) error {
	out, err := c.run(checking, work{Texts: texts(patched), Threads: threads, File: pack(file)})
	if err == nil {
		file.Lost = out.Lost
	}
	return err
}

var matching = defineStep("matching", http.StatusConflict, func(w work) (outcome, error) {
	file := w.File.unpackWithTree()
	err := convert.MatchThreads(file, w.text(0), w.Threads)
	return outcome{File: pack(file)}, err
})

// MatchThreads is package convert's.
func (c Converter) MatchThreads(file *document.Document, current delta.Delta, threads []document.Thread) error {
	return c.rework(file, matching, work{Texts: texts(current), Threads: threads})
}

var matchingEarlier = defineStep("matching earlier", http.StatusConflict, func(w work) (outcome, error) {
	file := w.File.unpackWithTree()
	err := convert.MatchEarlier(file, w.Threads, w.Earlier, w.text(0))
	return outcome{File: pack(file)}, err
})

// MatchEarlier is package convert's.
func (c Converter) MatchEarlier(file *document.Document, threads []document.Thread, earlier document.ExportedComments, text delta.Delta) error {
	return c.rework(file, matchingEarlier, work{Texts: texts(text), Threads: threads, Earlier: earlier})
}

var recalling = defineStep("recalling", http.StatusConflict, func(w work) (outcome, error) {
	file := w.File.unpackWithTree()
	err := convert.RecallExported(file, w.text(0), w.text(1), w.Time, w.Threads)
	return outcome{File: pack(file)}, err
})

// RecallExported is package convert's.
func (c Converter) RecallExported(file *document.Document, exported, current delta.Delta, at time.Time, threads []document.Thread) error {
	return c.rework(file, recalling, work{Texts: texts(exported, current), Time: at, Threads: threads})
}

// rework runs a step that changes a file, apart from its images.
func (c Converter) rework(file *document.Document, s step, w work) error {
	images := file.Images
	w.File = pack(file)
	w.File.Rest.Images = nil
	out, err := c.run(s, w)
	if err == nil {
		*file = *out.File.unpack()
		file.Images = images
	}
	return err
}

func (w work) textsFrom(i int) (all []delta.Delta) {
	for _, text := range w.Texts[i:] {
		all = append(all, delta.Delta(text))
	}
	return all
}

var merging = defineStep("merging", http.StatusConflict, func(w work) (outcome, error) {
	file := w.File.unpack()
	patch, err := convert.MergeFile(w.text(0), w.text(1), w.text(2), file, w.textsFrom(3)...)
	return outcome{Text: packedText(patch), Lost: file.Lost, Findings: file.Findings}, err
})

// Merge is package convert's, and adds to a file's Lost. A conflict is a verdict.
func (c Converter) Merge(base, mine, current delta.Delta, file *document.Document, earlier ...delta.Delta) (delta.Delta, error) {
	return c.merge(merging, base, mine, current, file, earlier)
}

func (c Converter) merge(s step, base, mine, current delta.Delta, file *document.Document, earlier []delta.Delta) (delta.Delta, error) {
	all := append(texts(base, mine, current), texts(earlier...)...)
	out, err := c.run(s, work{Texts: all, File: pack(&document.Document{Lost: file.Lost, Findings: file.Findings})})
	if err == nil {
		file.Lost, file.Findings = out.Lost, out.Findings
	}
	return delta.Delta(out.Text), err
}

var shifting = defineStep("shifting", http.StatusConflict, func(w work) (outcome, error) {
	shifts, rest := textdiff.Shifts(w.text(0), w.text(1), w.File.Rest.Moves)
	return outcome{Shifts: shifts, Text: packedText(rest)}, nil
})

// Shifts is package textdiff's.
func (c Converter) Shifts(text, patch delta.Delta, moves []textdiff.Move) (_ []textdiff.Shift, rest delta.Delta, _ error) {
	if len(moves) == 0 || len(patch) == 0 {
		return nil, patch, nil
	}
	out, err := c.run(shifting, work{Texts: texts(text, patch), File: pack(&document.Document{Findings: document.Findings{Moves: moves}})})
	return out.Shifts, delta.Delta(out.Text), err
}

var looking = defineStep("looking", http.StatusConflict, func(w work) (outcome, error) {
	return outcome{Blank: convert.IsBlank(blocks.Read(w.text(0)))}, nil
})

// IsBlank reports whether a manuscript has only white space, so that replacing it loses nothing.
func (c Converter) IsBlank(d delta.Delta) bool {
	return strings.TrimSpace(d.Text()) == "" && convert.CheckSize(d) == nil && c.showsNothing(d)
}

// showsNothing reports whether a text's tree is known to be blank.
func (c Converter) showsNothing(d delta.Delta) bool {
	if len(d) == 0 {
		return true
	}
	out, err := c.run(looking, work{Texts: texts(d)})
	return err == nil && out.Blank
}

var comparing = defineStep("comparing", http.StatusConflict, func(w work) (outcome, error) {
	return outcome{Changes: versions.Compare(w.text(0), w.text(1), w.Orders)}, nil
})

// Compare is package versions'.
func (c Converter) Compare(first, second delta.Delta, orders versions.Orders) ([]versions.Change, error) {
	out, err := c.run(comparing, work{Texts: texts(first, second), Orders: orders})
	for i, change := range out.Changes { // an empty list must not be null in JSON
		out.Changes[i].Parts = append([]versions.Part{}, change.Parts...)
	}
	return append([]versions.Change{}, out.Changes...), err
}

var showing = defineStep("showing", http.StatusConflict, func(w work) (outcome, error) {
	shown, _ := versions.Unpack(w.text(0)).WithoutDropped()
	return outcome{Text: packedText(shown.Pack())}, nil
})

// WithoutDropped is the reading's.
func (c Converter) WithoutDropped(reading versions.Reading) (versions.Reading, error) {
	if !blocks.HasDropped(reading.Text) {
		return reading, nil
	}
	out, err := c.run(showing, work{Texts: texts(reading.Pack())})
	return versions.Unpack(delta.Delta(out.Text)), err
}

var clearing = defineStep("clearing", http.StatusConflict, func(w work) (outcome, error) {
	return outcome{Text: packedText(blocks.ClearLapsed(w.text(0)))}, nil
})

// ClearingLapsed keeps a patch from making a verdict that has lapsed hide some text again.
func (c Converter) ClearingLapsed(current, patch delta.Delta) (delta.Delta, error) {
	patch = blocks.WithoutDropping(patch)
	if len(patch) == 0 || !blocks.HasDropped(current) {
		return patch, nil
	}
	out, err := c.run(clearing, work{Texts: texts(current)})
	return delta.Compose(delta.Delta(out.Text), patch), err
}

var restoring = defineStep("restoring", http.StatusConflict, func(w work) (outcome, error) {
	shown, hidden := blocks.WithoutDropped(w.text(0))
	var choice versions.Choice
	if err := json.Unmarshal(w.Choice, &choice); err != nil {
		return outcome{}, err
	}
	change, err := versions.ChangeBack(w.text(1), shown, w.Orders, w.Ignored, choice)
	if errors.Is(err, versions.ErrTorn) {
		return outcome{}, problem.New(http.StatusConflict, "nothing was restored, since %v", err)
	} else if err != nil {
		return outcome{}, problem.New(http.StatusConflict, "%v, so nothing was restored; compare it again", err)
	}
	if len(hidden) > 0 { // which would shift their positions
		change.Moves = nil
	}
	return outcome{Text: packedText(delta.Transform(hidden, change.Patch, false)), Findings: document.Findings{Moves: change.Moves}}, nil
})

// Restore returns the patch that brings back a version, or a part of it, and what that moves. A text that is too costly to compare is
// replaced, since a restore is how one gets rid of such a text.
func (c Converter) Restore(version, present delta.Delta, orders versions.Orders, ignored map[versions.Key]bool, choice versions.Choice) (delta.Delta, []textdiff.Move, error) {
	w := work{Texts: texts(present, version), Orders: orders, Ignored: ignored}
	w.Choice, _ = json.Marshal(choice)
	out, err := c.run(restoring, w)
	patch := delta.Delta(out.Text)
	if err == nil {
		patch, err = c.ClearingLapsed(present, patch)
	}
	if costly, ok := err.(costlyError); ok && costly.answer.Status == restoring.tooMuch && choice.IsWhole() {
		return append(slices.Clip(version), delta.Op{Delete: present.Len()}), nil, nil
	}
	return patch, out.Findings.Moves, err
}

var aligning = defineStep("aligning", http.StatusConflict, func(w work) (outcome, error) {
	return outcome{Text: packedText(delta.Diff(w.text(0), w.text(1)))}, nil
})

// Align returns a patch from one plain text to another.
func (c Converter) Align(from, to string) (delta.Delta, error) {
	if from == to {
		return nil, nil
	}
	out, err := c.run(aligning, work{Texts: texts(delta.Delta{{Insert: from}}, delta.Delta{{Insert: to}})})
	return delta.Delta(out.Text), err
}
