package document

import (
	"encoding/json"
	"strings"

	"github.com/stetsync/stet/delta"
)

// A Vouch reports whether the person with a name has signed a message.
type Vouch func(by, message, signature string) bool

// ReadSignedThreads is ReadThreads for the manuscript of comments with a name. It says which remarks are Unverified.
func ReadSignedThreads(name, text string, vouch Vouch) []Thread {
	seen := map[[2]string]bool{} // a copy of a signed "Yes" must not pass as the answer to a later question
	return readThreads(text, func(written string, l line) bool {
		message, signature, ok := signedPart(name, written, l)
		identity := [2]string{l.Thread, l.ID}
		if !ok || seen[identity] || !vouch(l.By, message, signature) {
			return false
		}
		seen[identity] = true
		return true
	})
}

// signedPart returns the message that a line's signature covers, as web/editor/comments/threads.ts makes it. It fails if that
// does not say what l does: Go ignores the case of keys, so "TEXT" could stand in for the "text" that was signed.
func signedPart(name, written string, l line) (message, signature string, ok bool) {
	var fields map[string]json.RawMessage
	if json.Unmarshal([]byte(written), &fields) != nil || json.Unmarshal(fields["signature"], &signature) != nil {
		return "", "", false
	}
	var signed line
	values := []string{`"stet note"`, delta.Quote(name)}
	for _, field := range []struct {
		key  string
		into any
	}{
		{"thread", &signed.Thread}, {"id", &signed.ID}, {"at", &signed.At}, {"by", &signed.By},
		{"text", &signed.Text}, {"quote", &signed.Quote}, {"resolved", &signed.Resolved},
	} {
		value := fields[field.key]
		if value == nil {
			value = json.RawMessage("null")
		}
		if json.Unmarshal(value, field.into) != nil {
			return "", "", false
		}
		values = append(values, string(value))
	}
	return "[" + strings.Join(values, ",") + "]", signature, signed == l
}

// unverifiedPrefix comes first, where no padding of the name can hide it.
const unverifiedPrefix = "(unverified) "

// Author returns the name that a file gives as a remark's author.
func (r Remark) Author() string {
	if r.Unverified || strings.HasPrefix(r.By, unverifiedPrefix) {
		return unverifiedPrefix + r.By
	}
	return r.By
}

// ByAuthor is the inverse of Remark.Author.
func ByAuthor(author string) string { return strings.TrimPrefix(author, unverifiedPrefix) }
