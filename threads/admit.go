package threads

import (
	"encoding/base64"
	"encoding/json"
	"errors"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/stetsync/stet/delta"
)

// These are the rules by which the service judges the edits of a token that may only comment. They go by the subject and the desks
// that a note claims, and verify no signature. A false claim gains nothing, since readers do verify.

// A Sender is who makes an edit.
type Sender struct {
	Subject, Name string // as their token says
	Desk          string // see Person.Desks
}

func (s Sender) isGuest() bool { return strings.HasPrefix(s.Subject, guestOf) }

func (s Sender) hasWritten(n *note) bool { return slices.Contains(strings.Fields(n.Desks), s.Desk) }

// isOthers reports whether the note has a signature that is not the sender's. Guests share subjects, and a guest's changes with
// their link, so only its desk says that a note is a guest's own. Those from before release 1.3 name none.
func (n *note) isOthers(s Sender) bool {
	if n.Signature == "" || s.hasWritten(n) {
		return false
	}
	subject, ok := n.claimedSubject()
	return s.isGuest() || !ok || subject != s.Subject
}

func (n *note) claimedSubject() (_ string, ok bool) {
	var certificate struct{ Sub string }
	_, rest, _ := strings.Cut(n.Signature, ".")
	encoded, _, _ := strings.Cut(rest, ".")
	claims, err := base64.RawURLEncoding.DecodeString(encoded)
	ok = err == nil && json.Unmarshal(claims, &certificate) == nil
	return certificate.Sub, ok
}

// skim is Read, but of a line with the usual form it takes only the thread. That is many times faster.
func skim(text string) *Notes {
	n := &Notes{text: text}
	for written := range linesOf(text) {
		rest, isUsual := strings.CutPrefix(written, noteStart+`"`)
		thread, _, _ := strings.Cut(rest, `"`)
		if isUsual && thread != "" && !strings.Contains(thread, `\`) && strings.HasSuffix(strings.TrimSpace(written), "}") {
			n.lines = append(n.lines, &note{Thread: thread, written: written, length: utf8.RuneCountInString(written)})
		} else {
			n.lines = append(n.lines, parse("", written))
		}
	}
	return n
}

var (
	errSpoils   = errors.New("a commenter may add remarks, but not type into one")
	errReplays  = errors.New("a commenter may not add a remark that somebody else has signed")
	errPrecedes = errors.New("a commenter may not put a remark before the start of its thread")
)

// Admit says why a commenter may not make a patch to some comments, which deletes nothing. It may add any text between the notes.
func Admit(comments string, from Sender, patch delta.Delta) error {
	n := skim(comments)
	if n.touchesNote(patch) {
		return errSpoils
	}
	isNote := func(line *note) bool { return line.Thread != "" }
	old := n.filter(isNote)
	after := skim(delta.Compose(new(delta.Builder).Insert(n.text, nil).Delta(), patch).Text())
	startsLater := map[string]bool{}
	for _, line := range old {
		startsLater[line.Thread] = true
	}
	for _, line := range after.filter(isNote) {
		if len(old) > 0 && line.is(old[0].written) {
			old, startsLater[line.Thread] = old[1:], false
			continue
		}
		switch line = parse("", line.written); {
		case line.isOthers(from):
			return errReplays
		case startsLater[line.Thread]:
			return errPrecedes
		}
	}
	if len(old) > 0 {
		return errSpoils
	}
	return nil
}

// touchesNote reports whether a patch inserts within a note, or formats any of one.
func (n *Notes) touchesNote(patch delta.Delta) bool {
	start, at := 0, 0 // of the line, and of the patch's next step
	for _, line := range n.lines {
		end := start + utf8.RuneCountInString(strings.TrimSuffix(line.written, "\n"))
		for ; line.Thread != "" && len(patch) > 0 && at < end; patch = patch[1:] {
			op := patch[0]
			if at+op.Retain > start && (op.Insert != "" || len(op.Attributes) > 0) {
				return true
			} else if at+op.Retain > end {
				break
			}
			at += op.Retain
		}
		start += line.length
	}
	return false
}

// guestOf is in the subject and the name of each shared link.
const guestOf = "guest of "

// StartedByOthers returns those of some threads whose highlights a commenter may not change. A laptop cannot sign until
// its key is certified, so an unsigned thread goes by its desk or its name. A guest's goes by its desk alone, since guests choose their names.
func StartedByOthers(comments string, among map[string]bool, from Sender) map[string]bool {
	others := map[string]bool{}
	for _, line := range skim(comments).filter(func(line *note) bool { return among[line.Thread] }) {
		line = parse("", line.written)
		if line.Text != "" && (line.Quote != "" || line.ID == line.Thread) { // a reply may outlast its thread
			hasOwnName := line.By == from.Name && !from.isGuest()
			others[line.Thread] = others[line.Thread] || line.isOthers(from) || line.Signature == "" && !hasOwnName && !from.hasWritten(line)
		}
	}
	return others
}

// Quotes returns how the words of some threads began.
func Quotes(comments string, among map[string]bool) map[string]string {
	quotes := map[string]string{}
	for _, line := range slices.Backward(skim(comments).filter(func(line *note) bool { return among[line.Thread] })) {
		quotes[line.Thread] = parse("", line.written).Quote // only the first line's counts, since anybody may add a later one
	}
	return quotes
}

// Text returns what was last read.
func (n *Notes) Text() string { return n.text }

// Disown returns some lines as a commenter may add them: without the signatures of others. A ledger may have only the start of
// the sender's subject, so isSubject tells.
func Disown(lines string, from Sender, isSubject func(string) bool) string {
	var out strings.Builder
	for written := range linesOf(lines) {
		line := parse("", written)
		if subject, ok := line.claimedSubject(); ok && isSubject(subject) {
			from.Subject = subject
		}
		if line.Thread != "" && line.isOthers(from) {
			line.Signature = ""
			written = line.line()
		}
		out.WriteString(written)
	}
	return out.String()
}

// CheckReplacement fails unless a retraction puts nothing, or the reader's own wording of the same remark, in a note's place.
func (n *Notes) CheckReplacement(r Retraction) error {
	line := parse(n.Name, r.Replacement)
	isOneNote := strings.LastIndex(r.Replacement, noteStart) <= 0
	if r.Replacement != "" && !(isOneNote && line.Thread == r.Thread && line.ID == r.Note && n.isOwn(line)) {
		return ErrNotOwn
	}
	return nil
}
