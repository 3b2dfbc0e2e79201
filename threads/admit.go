package threads

import (
	"encoding/base64"
	"encoding/json"
	"errors"
	"strings"
	"unicode/utf8"

	"github.com/stetsync/stet/delta"
)

// These are the rules by which the service judges the edits of a token that may only comment. They go by the subject that a
// signature claims, and verify none. A false claim gains nothing, since readers do verify.

// isOthers reports whether the note has a signature that is not a subject's.
func (n *note) isOthers(isSubject func(string) bool) bool {
	if n.Signature == "" {
		return false
	}
	var certificate struct{ Sub string }
	_, rest, _ := strings.Cut(n.Signature, ".")
	encoded, _, _ := strings.Cut(rest, ".")
	claims, err := base64.RawURLEncoding.DecodeString(encoded)
	return err != nil || json.Unmarshal(claims, &certificate) != nil || !isSubject(certificate.Sub)
}

// SpeaksFor returns whose signatures a subject's laptop may hold. A guest's may have been certified under any sharer's link.
func SpeaksFor(subject string) func(string) bool {
	return func(other string) bool {
		return other == subject || strings.HasPrefix(subject, guestOf) && strings.HasPrefix(other, guestOf)
	}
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
func Admit(comments, subject string, patch delta.Delta) error {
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
		case line.isOthers(SpeaksFor(subject)):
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
// its key is certified, so an unsigned thread goes by its name, which a guest may have changed since.
func StartedByOthers(comments string, among map[string]bool, subject, name string) map[string]bool {
	others := map[string]bool{}
	for _, line := range skim(comments).filter(func(line *note) bool { return among[line.Thread] }) {
		line = parse("", line.written)
		if line.Text != "" && (line.Quote != "" || line.ID == line.Thread) { // a reply may outlast its thread
			hasOwnName := line.By == name || strings.HasPrefix(subject, guestOf) && strings.Contains(line.By, guestOf)
			others[line.Thread] = others[line.Thread] || line.isOthers(SpeaksFor(subject)) || line.Signature == "" && !hasOwnName
		}
	}
	return others
}

// Text returns what was last read.
func (n *Notes) Text() string { return n.text }

// Disown returns some lines as a commenter may add them: without the signatures of other subjects.
func Disown(lines string, isSubject func(string) bool) string {
	var out strings.Builder
	for written := range linesOf(lines) {
		if line := parse("", written); line.Thread != "" && line.isOthers(isSubject) {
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
