package manuscriptlog

import (
	"cmp"
	"crypto/sha256"
	"encoding/base64"
	"strings"
	"unicode/utf8"

	"github.com/stetsync/stet/text"
)

// A trail outlasts cuts, so it must not keep what those erase. Its letters become x, and its marks' names and values become hashes.
// The text beside the trail gives them back. That holds the archive's pin, and so has every later mark that any older pin can need.
// A hash that it does not explain is of a mark that the trail's own cuts drop.
//
// The exception is a mark that was made under a cold pin. It may lie on text that only other cold pins have, so it stays as it is.

func (e *Entry) blank(isCold bool) {
	for i := range e.Edits {
		edit := &e.Edits[i]
		edit.Text = strings.Repeat("x", utf8.RuneCountInString(edit.Text))
		if !isCold || edit.IsDetail() { // the ledger has those
			relabel(edit, blanked)
		}
	}
}

// A hash is written as a JSON string, which will do for a name too.
const (
	hashPrefix = `"#`
	hashBytes  = 9
	hashLength = len(hashPrefix) + hashBytes/3*4 + len(`"`)
)

func isHash(label string) bool {
	return len(label) == hashLength && strings.HasPrefix(label, hashPrefix)
}

// blanked returns what stands for a name or a value. That stands for itself, since a trail is blanked again at each cut.
func blanked(label string) string {
	if label == "" || label == "true" || isHash(label) {
		return label
	}
	sum := sha256.Sum256([]byte(label))
	return hashPrefix + base64.RawURLEncoding.EncodeToString(sum[:hashBytes]) + `"`
}

// labels are a text's names and values, by what stands for them.
type labels map[string]string

func labelsOf(doc *text.Doc) labels {
	all := labels{}
	for a := range doc.Attributes() {
		all[blanked(a.Name)], all[blanked(a.Value)] = a.Name, a.Value
	}
	return all
}

// restore undoes the blanking of an entry's marks, as far as it can.
func (l labels) restore(e *Entry) {
	for i := range e.Edits {
		relabel(&e.Edits[i], func(label string) string { return cmp.Or(l[label], label) })
	}
}

// relabel changes each name and value of a mark that an edit has.
func relabel(edit *text.Edit, change func(string) string) {
	if edit.Kind != text.Keep {
		edit.Key.Name, edit.Value = change(edit.Key.Name), change(edit.Value)
		return
	}
	wording, room := edit.Wording(), text.MaxWording-len(edit.Value)
	for _, lengthens := range []bool{false, true} { // a value stays if its hash would not fit
		for i, mark := range wording {
			value := change(mark.Value)
			if growth := len(value) - len(mark.Value); (growth > 0) == lengthens && growth <= room {
				wording[i].Value, room = value, room-growth
			}
		}
	}
	edit.SetWording(wording)
}
