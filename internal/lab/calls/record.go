//go:build linux

package calls

import (
	"bufio"
	"encoding/json"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/text"
)

// An event is one line of a record. A laptop's edit is written before the laptop can store it, and a call once it has ended.
type event struct {
	Kind       string
	Doc        string     `json:",omitempty"`
	Who        string     `json:",omitempty"` // the laptop, or the server that was called
	Start, End int64      `json:",omitempty"` // microseconds, on the machine's monotonic clock
	Status     int        `json:",omitempty"` // of HTTP; 0 if there was no answer
	Run        int64      `json:",omitempty"` // one opening of the manuscript on a laptop
	Action     uint64     `json:",omitempty"`
	Stamp      text.Stamp `json:",omitzero"`
	From, To   rune       `json:",omitempty"` // an insert's neighbours, or a mark's ends; 0 is the edge
	Through    bool       `json:",omitempty"`
	Text       string     `json:",omitempty"`
	Key        string     `json:",omitempty"`
	Note       string     `json:",omitempty"`
	Pieces     []piece    `json:",omitempty"`
	List       []string   `json:",omitempty"`
}

func (e *event) ok() bool { return e.Status/100 == 2 }

// unknown reports whether a call may or may not have had its effect.
func (e *event) unknown() bool { return e.Status == 0 || e.Status >= 500 || e.Status == 429 }

type piece struct {
	Text   string
	Format string `json:",omitempty"`
}

func piecesOf(d delta.Delta) (pieces []piece) {
	for _, op := range d {
		var marks []string
		for _, a := range op.Attributes {
			marks = append(marks, a.Type+"/"+a.Name+"="+a.Value)
		}
		slices.Sort(marks)
		pieces = append(pieces, piece{op.Insert, strings.Join(marks, " ")})
	}
	return pieces
}

// piecesOfJSON reads a Quill Delta by the documents alone.
func piecesOfJSON(body string) (pieces []piece, err error) {
	type op struct {
		Insert     string
		Attributes map[string]json.RawMessage
	}
	var wrapped struct{ Ops []op }
	if strings.HasPrefix(body, "[") {
		err = json.Unmarshal([]byte(body), &wrapped.Ops)
	} else {
		err = json.Unmarshal([]byte(body), &wrapped)
	}
	for _, o := range wrapped.Ops {
		var marks, names []string
		for typ, value := range o.Attributes {
			if json.Unmarshal(value, &names) != nil {
				marks = append(marks, typ+"/="+string(value))
				continue
			}
			for _, name := range names {
				marks = append(marks, typ+"/"+name+"=true")
			}
		}
		slices.Sort(marks)
		pieces = append(pieces, piece{o.Insert, strings.Join(marks, " ")})
	}
	return pieces, err
}

func textOf(pieces []piece) string {
	var b strings.Builder
	for _, p := range pieces {
		b.WriteString(p.Text)
	}
	return b.String()
}

func now() int64 {
	var t unix.Timespec
	unix.ClockGettime(unix.CLOCK_MONOTONIC, &t)
	return t.Nano() / 1000
}

const second, never = int64(1e6), int64(1) << 60

type recorder struct{ file *os.File }

func openRecord(path string) recorder {
	f := must(os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600))
	must(f.WriteString("\n")) // a kill can tear the last line
	return recorder{f}
}

func (r recorder) write(e event) {
	if e.Start == 0 {
		e.Start = now()
	}
	must(r.file.Write(append(must(json.Marshal(e)), '\n')))
}

func readEvents(file string) (events []event) {
	f, err := os.Open(file)
	if err != nil {
		return nil
	}
	defer f.Close()
	lines := bufio.NewScanner(f)
	lines.Buffer(nil, 64<<20)
	for lines.Scan() {
		var e event
		if json.Unmarshal(lines.Bytes(), &e) == nil {
			events = append(events, e)
		}
	}
	return events
}

// Every character typed in a manuscript, but for white space, is a different code point. So the record needs none of the
// engine's names. Each typist has a seat, which is a range of code points.
const firstRune, runesEach = 0x20000, 0x8000

func seatStart(seat int) rune { return rune(firstRune + seat*runesEach) }
func unique(c rune) bool      { return c >= firstRune }
