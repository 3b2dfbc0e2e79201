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

func equals(subject string) func(string) bool {
	return func(other string) bool { return other == subject }
}

var (
	errSpoils   = errors.New("a commenter may add remarks, but not type into one")
	errReplays  = errors.New("a commenter may not add a remark that somebody else has signed")
	errPrecedes = errors.New("a commenter may not put a remark before the start of its thread")
)

// Admit says why a commenter may not make a patch, which deletes nothing. It may add any text between the notes.
func (n *Notes) Admit(subject string, patch delta.Delta) error {
	if n.touchesNote(patch) {
		return errSpoils
	}
	isNote := func(line *note) bool { return line.Thread != "" }
	old, after := n.filter(isNote), *n
	after.Read(delta.Compose(new(delta.Builder).Insert(n.text, nil).Delta(), patch).Text())
	startsLater := map[string]bool{}
	for _, line := range old {
		startsLater[line.Thread] = true
	}
	for _, line := range after.filter(isNote) {
		switch {
		case len(old) > 0 && line.is(old[0].written):
			old, startsLater[line.Thread] = old[1:], false
		case line.isOthers(equals(subject)):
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

// StartedByOthers returns the ids of the threads whose highlights a commenter may not change. A laptop cannot sign until
// its key is certified, so an unsigned thread goes by its name, which a guest may have changed since.
func (n *Notes) StartedByOthers(subject, name string) map[string]bool {
	others := map[string]bool{}
	for _, line := range n.lines {
		if was, seen := others[line.Thread]; line.Text != "" && (!seen || line.Quote != "") {
			hasOwnName := line.By == name || strings.HasPrefix(subject, guestOf) && strings.Contains(line.By, guestOf)
			others[line.Thread] = was || line.isOthers(equals(subject)) || line.Signature == "" && !hasOwnName
		}
	}
	return others
}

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
