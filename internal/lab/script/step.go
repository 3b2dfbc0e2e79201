// Package script reads and writes workload scripts, and the lines that their players print.
// bench/workloads.md describes the formats.
package script

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"iter"
	"strconv"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/jsonl"
	"github.com/stetsync/stet/text"
)

// An Op is the kind of a step.
type Op string

// The steps. Move, Undo and those from Push to Stats are for stepped scripts, and Offline and Online for timed ones.
const (
	Insert  Op = "insert"
	Delete  Op = "delete"
	Mark    Op = "mark"
	Unmark  Op = "unmark"
	Move    Op = "move"
	Undo    Op = "undo"
	Restart Op = "restart"
	Push    Op = "push"
	Pull    Op = "pull"
	Sync    Op = "sync"
	Cut     Op = "cut"
	Read    Op = "read"
	Stats   Op = "stats"
	Offline Op = "offline"
	Online  Op = "online"
)

// DefaultDoc is the manuscript of a step that names none.
const DefaultDoc = "doc"

// A Step is one line of a script.
type Step struct {
	Op      Op
	By, Doc string
	Timed   bool    // the line has a time:
	T       float64 // milliseconds from the start
	At, Len int     // in code points
	To      int     // of a move: a position in the text before it
	Text    string
	Type    string
	Value   string // a link's URL or a comment's id
}

// IsEdit reports whether the step is one that EditIn takes.
func (s *Step) IsEdit() bool {
	return s.Op == Insert || s.Op == Delete || s.Op == Mark || s.Op == Unmark
}

// Clamp fits an edit to a text of the given length, and reports whether it still has anything to do.
func (s *Step) Clamp(length int) bool {
	s.At = min(s.At, length)
	s.Len = min(s.Len, length-s.At)
	s.To = min(s.To, length)
	if s.Op == Move && s.At <= s.To && s.To <= s.At+s.Len {
		return false
	}
	if s.Op == Insert {
		return s.Text != ""
	}
	return s.Len > 0
}

// An Editor makes edits at positions in a text.
type Editor interface {
	Insert(at int, s string) ([]text.Edit, error)
	Delete(at, n int) ([]text.Edit, error)
	Mark(at, n int, a delta.Attribute) ([]text.Edit, error)
}

// EditIn clamps an edit and makes it in a text of the given length.
func (s *Step) EditIn(l Editor, length int) ([]text.Edit, error) {
	switch {
	case !s.Clamp(length):
		return nil, nil
	case s.Op == Insert:
		return l.Insert(s.At, s.Text)
	case s.Op == Delete:
		return l.Delete(s.At, s.Len)
	}
	name, value := s.MarkValue()
	return l.Mark(s.At, s.Len, delta.Attribute{Type: s.Type, Name: name, Value: value})
}

// MarkValue returns the name and the JSON value that a mark or unmark step sets. An empty value removes the mark.
func (s *Step) MarkValue() (name, value string) {
	if s.Type == "comment" {
		name = s.Value
	}
	switch {
	case s.Op == Unmark || s.Type == "link" && s.Value == "":
		return name, ""
	case s.Type == "link":
		return name, string(quote(nil, s.Value))
	}
	return name, "true"
}

// Each calls f with every step of a script, plain or gzipped, and stops at the first error, which it returns with
// the number of its line. Doc is always set.
func Each(r io.Reader, f func(Step) error) error {
	var w wire
	return jsonl.Each(r, func(line []byte) error {
		w = wire{Value: w.Value[:0]}
		if err := json.Unmarshal(line, &w); err != nil {
			return fmt.Errorf("not a step: %w", err)
		}
		s, err := w.step()
		if err != nil {
			return err
		}
		return f(s)
	})
}

// wire is a step as JSON has it. Positions are floats so that any number, however large, can be clamped.
type wire struct {
	Op    Op             `json:"op"`
	By    string         `json:"by"`
	Doc   string         `json:"doc"`
	T     *float64       `json:"t"`
	At    float64        `json:"at"`
	Len   float64        `json:"len"`
	To    float64        `json:"to"`
	Text  string         `json:"text"`
	Type  string         `json:"type"`
	Value jsontext.Value `json:"value"`
}

func (w *wire) step() (Step, error) {
	const far = 1 << 30
	at, length, to := min(w.At, far), min(w.Len, far), min(w.To, far)
	s := Step{Op: w.Op, By: w.By, Doc: cmp.Or(w.Doc, DefaultDoc), At: int(at), Len: int(length), To: int(to), Text: w.Text, Type: w.Type}
	if at < 0 || length < 0 || to < 0 || float64(s.At) != at || float64(s.Len) != length || float64(s.To) != to {
		return s, errors.New("at, len and to must be whole numbers, and not negative")
	}
	if w.T != nil {
		s.Timed, s.T = true, *w.T
	}
	if (s.Type == "link" || s.Type == "comment") && len(w.Value) > 0 && json.Unmarshal(w.Value, &s.Value) != nil {
		return s, fmt.Errorf("a %s's value must be a string", s.Type)
	}
	return s, s.check()
}

func (s *Step) check() error {
	switch s.Op {
	case Cut, Stats:
		return nil
	case Insert, Delete, Move, Undo, Restart, Push, Pull, Sync, Read, Offline, Online:
	case Mark, Unmark:
		if s.Type != "bold" && s.Type != "italic" && s.Type != "link" && s.Type != "comment" {
			return fmt.Errorf("unknown mark type %q", s.Type)
		}
		if s.Type == "comment" && s.Value == "" {
			return errors.New("a comment needs its id as the value")
		}
	default:
		return fmt.Errorf("unknown op %q", s.Op)
	}
	if s.By == "" {
		return fmt.Errorf("%s needs a laptop in \"by\"", s.Op)
	}
	return nil
}

// Append appends the step to b as a line of JSON.
func (s *Step) Append(b []byte) []byte {
	field := func(prefix, value string) {
		if value != "" {
			b = quote(append(b, prefix...), value)
		}
	}
	b = quote(append(b, `{"op":`...), string(s.Op))
	field(`,"by":`, s.By)
	if s.Doc != DefaultDoc {
		field(`,"doc":`, s.Doc)
	}
	if s.Timed {
		b = strconv.AppendFloat(append(b, `,"t":`...), s.T, 'f', -1, 64)
	}
	if s.IsEdit() || s.Op == Move || s.At != 0 {
		b = strconv.AppendInt(append(b, `,"at":`...), int64(s.At), 10)
	}
	if s.Len != 0 {
		b = strconv.AppendInt(append(b, `,"len":`...), int64(s.Len), 10)
	}
	if s.Op == Move {
		b = strconv.AppendInt(append(b, `,"to":`...), int64(s.To), 10)
	}
	field(`,"text":`, s.Text)
	field(`,"type":`, s.Type)
	field(`,"value":`, s.Value)
	return append(b, '}', '\n')
}

func quote(b []byte, s string) []byte {
	b, _ = jsontext.AppendQuote(b, s) // invalid UTF-8 is replaced
	return b
}

// Write writes the steps as a script.
func Write(w io.Writer, steps iter.Seq[Step]) error {
	var line []byte
	for s := range steps {
		line = s.Append(line[:0])
		if _, err := w.Write(line); err != nil {
			return err
		}
	}
	return nil
}
