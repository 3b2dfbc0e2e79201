package threads

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/text"
)

// Limits on a note.
const (
	MaxText  = 100_000 // bytes of a remark
	maxQuote = 200     // characters that a thread keeps of its words
)

// Each refusal of an action wraps one of these.
var (
	ErrInvalid  = errors.New("invalid comment")
	ErrNotFound = errors.New("that thread or remark does not exist, or has been deleted")
	ErrNotOwn   = errors.New("only its author can reword a remark, and only its author or a writer can delete it")
	ErrConflict = errors.New("conflict")
)

var errInUse = fmt.Errorf("%w: that id is in use", ErrConflict)

// A Kind says what an action does.
type Kind string

const (
	Start   Kind = "start"
	Reply   Kind = "reply"
	Resolve Kind = "resolve"
	Reopen  Kind = "reopen"
	Reword  Kind = "reword"
	Delete  Kind = "delete" // one remark, or with none the thread
)

// An Action is one change to a thread. Making it twice changes nothing more.
type Action struct {
	Kind   Kind
	Thread string
	Remark string // the id of the one that it adds, rewords or deletes
	Text   string
	Quote  string // the words that a new thread is about
	Book   uint64 // and the id of the book that has them, or 0
	Time   time.Time
}

// NewID returns a random id for a thread or a remark.
func NewID() string { return strings.ToLower(rand.Text()[:12]) }

// Check reports what is wrong with the action, whatever the comments say.
func (a Action) Check() error {
	isID := func(id string) bool {
		return len(id) <= text.MaxLabel && utf8.ValidString(id) && id != "." && id != ".." && id != "/" // no URL could name those
	}
	says := a.Kind == Start || a.Kind == Reply || a.Kind == Reword
	switch {
	case !says && a.Kind != Resolve && a.Kind != Reopen && a.Kind != Delete:
		return fmt.Errorf("%w: unknown action %q", ErrInvalid, a.Kind)
	case a.Thread == "" || says && !(isID(a.Thread) && isID(a.Remark)) || a.Kind == Reword && a.Remark == "":
		return fmt.Errorf(`%w: an id must be 1 to %d bytes of UTF-8, and not ".", ".." or "/"`, ErrInvalid, text.MaxLabel)
	case says && (strings.TrimSpace(a.Text) == "" || len(a.Text) > MaxText || !utf8.ValidString(a.Text)):
		return fmt.Errorf("%w: a remark must say something, in at most %d bytes of UTF-8", ErrInvalid, MaxText)
	}
	return nil
}

func (a Action) note(by string) *note {
	return &note{Thread: a.Thread, ID: a.Remark, At: float64(a.Time.UnixMilli()), By: by, Text: a.Text, Quote: a.Quote, Resolved: a.Kind == Resolve}
}

// A Person is who makes an action.
type Person struct {
	Name   string
	Writes bool // their token may write to the comments, and not only add to them

	// Desks says where they write, and is signed with each note, since an owner knows who sends an edit only by its token and its
	// laptop. It is their laptop's desks in the comments and in the book, with a space between, or a digest of their token.
	Desks string

	// Sign returns their signature, or "" if they have no key. A remark is better unverified than lost.
	Sign func(message string) string
}

// A Plan is how to make an action. It is empty if there is nothing to do.
type Plan struct {
	Patch delta.Delta `json:"patch,omitempty"` // to the text that was read

	// Retraction is set if the patch deletes, and the person is no writer. Their laptop then sends it to the service, in place of
	// making the patch. That has arrived once the text no longer has the line Gone.
	Retraction *Retraction `json:"retraction,omitempty"`
	Gone       string      `json:"gone,omitempty"`
}

// Plan decides whether the reader may make an action, and says how.
func (n *Notes) Plan(a Action, by Person) (Plan, error) {
	if err := a.Check(); err != nil {
		return Plan{}, err
	}
	if a.Kind == Start {
		a.Remark = cmp.Or(a.Remark, a.Thread)
	}
	thread, exists := n.thread(a.Thread)
	same := n.filter(func(line *note) bool { return line.Thread == a.Thread && line.ID == a.Remark && line.Text != "" })
	var own *note
	for _, line := range same {
		if n.isOwn(line) && (own == nil || line.Reworded > own.Reworded) {
			own = line
		}
	}
	settlings := n.filter(func(line *note) bool { return line.Thread == a.Thread && line.Text == "" })
	isRepeat := a.Remark != "" && slices.ContainsFunc(settlings, func(line *note) bool { return line.ID == a.Remark })
	// A thread that only a reply has opened would be resolved again if that were deleted.
	staysOpen := !thread.Resolved && (len(settlings) == 0 || !settlings[len(settlings)-1].Resolved)
	switch {
	case a.Kind == Delete && a.Remark != "" && exists && thread.Remarks[0].ID == a.Remark && (same[0].Quote != "" || len(thread.Remarks) == 1):
		return Plan{}, fmt.Errorf("%w: that remark starts its thread; delete the thread instead", ErrConflict)
	case a.Kind == Delete:
		return n.planRetraction(Retraction{Thread: a.Thread, Note: a.Remark}, by)
	case !exists && a.Kind != Start, a.Kind == Reword && len(same) == 0:
		return Plan{}, ErrNotFound
	case own != nil && own.Text == a.Text, a.Kind == Resolve && (thread.Resolved || isRepeat), a.Kind == Reopen && (staysOpen || isRepeat):
		return Plan{}, nil
	case a.Kind == Reword && own == nil:
		return Plan{}, ErrNotOwn
	case a.Kind == Reword:
		reworded := *own
		reworded.By, reworded.Text, reworded.Edited = by.Name, a.Text, true
		reworded.Reworded = max(float64(a.Time.UnixMilli()), own.Reworded+1)
		return n.planRetraction(Retraction{Thread: a.Thread, Note: a.Remark, Replacement: strings.TrimSpace(n.sign(&reworded, by))}, by)
	case exists && a.Kind == Start, len(same) > 0 && a.Kind == Reply:
		return Plan{}, errInUse
	}
	if quote := []rune(a.Quote[:min(len(a.Quote), utf8.UTFMax*(maxQuote+1))]); len(quote) > maxQuote {
		a.Quote = string(quote[:maxQuote])
	}
	line := a.note(by.Name)
	if a.Kind == Resolve {
		line.Saw = sightOf(thread.Remarks)
	}
	return Plan{Patch: n.Append(n.Tie(n.sign(line, by), a.Book))}, nil
}

func (n *Notes) filter(keep func(*note) bool) []*note {
	return slices.DeleteFunc(slices.Clone(n.lines), func(line *note) bool { return !keep(line) })
}

// thread reads one, and checks no signature.
func (n *Notes) thread(id string) (_ Thread, exists bool) {
	only := Notes{lines: n.filter(func(line *note) bool { return line.Thread == id })}
	for _, thread := range only.Threads(nil) {
		return thread, true
	}
	return Thread{}, false
}

// sign returns a note's line, with a new signature.
func (n *Notes) sign(line *note, by Person) string {
	line.Desks = cmp.Or(line.Desks, by.Desks)
	line.Signature = by.Sign(parse(n.Name, line.line()).message)
	return line.line()
}

// Append returns the patch that adds some whole lines.
func (n *Notes) Append(lines string) delta.Delta {
	if lines != "" && n.text != "" && !strings.HasSuffix(n.text, "\n") {
		lines = "\n" + lines
	}
	return new(delta.Builder).Retain(utf8.RuneCountInString(n.text), nil).Insert(lines, nil).Delta()
}

// A Retraction deletes a thread, or deletes or replaces one note in it. A commenter's laptop can only add to the comments, since
// an owner does not read the text and so cannot tell whose words an edit deletes. So it sends this to the API, which can.
type Retraction struct {
	Thread      string `json:"thread"`
	Note        string `json:"note,omitempty"`
	Replacement string `json:"replacement,omitempty"` // a line, without its line break

	// Signature is made as a note's is, and shows that the caller has the author's key.
	Signature string `json:"signature"`
}

// Message returns what the signature covers, in the manuscript of comments with a name.
func (r Retraction) Message(name string) string {
	return `["stet retraction",` + delta.Quote(name) + "," + delta.Quote(r.Thread) + "," + delta.Quote(r.Note) + "]"
}

func (n *Notes) planRetraction(r Retraction, by Person) (Plan, error) {
	plan, err := n.Retract(r, by.Writes && r.Replacement == "")
	if len(plan.Patch) > 0 && !by.Writes {
		r.Signature = by.Sign(r.Message(n.Name))
		plan.Retraction = &r
	}
	return plan, err
}

// Retract plans a retraction by the reader, who must be the author of what it names unless anybodys is set.
func (n *Notes) Retract(r Retraction, anybodys bool) (plan Plan, _ error) {
	isNamed := func(line *note) bool { return line.Thread == r.Thread && (r.Note == "" || line.ID == r.Note) }
	// Anybody can write a line with another's id. That must not keep the author from their own.
	goes := func(line *note) bool { return isNamed(line) && (anybodys || r.Note == "" || n.isOwn(line)) }
	switch named := n.filter(isNamed); {
	case len(named) == 0 && r.Replacement != "":
		return plan, fmt.Errorf("%w: that remark has been deleted", ErrConflict)
	case len(named) > 0 && !slices.ContainsFunc(named, goes), r.Note == "" && !anybodys && !n.hasStarted(named):
		return plan, ErrNotOwn
	}
	var patch delta.Builder
	afterFragment := false // which must not be joined to the next line, since the two may be halves of anybody's note
	for _, line := range n.lines {
		if !goes(line) {
			patch.Retain(line.length, nil)
			afterFragment = line.Thread == "" && !strings.HasSuffix(line.written, "\n")
			continue
		}
		if afterFragment {
			patch.Insert("\n", nil)
			afterFragment = false
		}
		if plan.Gone == "" && r.Replacement != "" {
			patch.Insert(r.Replacement+"\n", nil)
		}
		plan.Gone = line.written
		patch.Delete(line.length)
	}
	plan.Patch = patch.Delta()
	return plan, nil
}

// hasStarted reports whether a thread is the reader's. Anybody can put a line first, but only the starter's has the quote.
func (n *Notes) hasStarted(thread []*note) bool {
	disowned := n.disowned()
	thread = slices.DeleteFunc(slices.Clone(thread), func(line *note) bool { return disowned[line] })
	first := slices.IndexFunc(thread, func(line *note) bool { return line.Text != "" })
	for i, line := range thread {
		if (i == first || line.Quote != "") && !n.isOwn(line) {
			return false
		}
	}
	return true
}
