package replay

import (
	"errors"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/stetsync/stet/delta"
)

// A character's wording is the strings among the attributes of its node. A cut that erases takes it off a hidden character, as every cut
// does the letter, and the next Keep that has it brings it back. It then ranks as the character does, below any mark that names that.

func isWording(k key, value string) bool {
	base, name, _ := strings.Cut(k.typ, ".")
	isAttribute := (base == "atom" || base == "block") && !slices.Contains([]string{"", "insertion", "deletion", "restyle"}, name)
	return isAttribute && k.name == "" && len(k.typ) <= 247 && strings.HasPrefix(value, `"`)
}

// wordingIn returns what a Keep brings, by its characters' places and then by type.
func wordingIn(l *Line) (map[int]map[string]string, error) {
	var rows [][3]jsontext.Value
	var err error
	if len(l.Value) > 0 {
		err = json.Unmarshal(l.Value, &rows, anyValue)
	}
	all := map[int]map[string]string{}
	for _, row := range slices.Backward(rows) {
		var nth int
		var typ string
		err = errors.Join(err, json.Unmarshal(row[0], &nth), json.Unmarshal(row[1], &typ))
		if all[nth] == nil {
			all[nth] = map[string]string{}
		}
		all[nth][typ] = string(row[2])
	}
	return all, err
}

// A rewording finds what erasures have made of the marks that a reader sees.
type rewording struct {
	*Doc
	reader
	place []int // of each character, in stored order
}

func (d *Doc) newRewording(r reader) rewording {
	w := rewording{d, r, nil}
	if len(d.worded) > 0 {
		w.place = make([]int, len(d.tree.nodes))
		n := 0
		for p := range d.tree.inOrder {
			for _, c := range p.chars {
				w.place[c], n = n, n+1
			}
		}
		w.place[root] = n
	}
	return w
}

// apply returns a shown character's attributes, given those that it would have if nothing were erased.
func (w rewording) apply(c char, attributes delta.Attributes) delta.Attributes {
	if w.tree.nodes[c].plea != 0 {
		for _, k := range w.worded[c] {
			attributes = attributes.Apply(delta.Attributes{{Type: k.typ, Value: w.value(c, k)}})
		}
	}
	return attributes
}

// value follows one key of one character through the history.
func (w rewording) value(c char, k key) string {
	type write struct {
		id    Stamp
		value string
	}
	var on, after write // the character, and the gap that follows it
	own, erased, cut := w.stamp(c), false, int32(0)
	reach := func(window int32) {
		for cut < min(window, w.cut) {
			switch cut++; {
			case !w.hidden(c, func(edit int32) bool { return w.edits[edit].window < cut }):
				erased = false
			case w.erases[cut] && isWording(k, on.value) && after.value == "":
				on, erased = write{id: own}, true
			}
		}
	}
	keeps := slices.Collect(w.pleasOf(c))
	keepUpTo := func(edit int32) {
		for ; len(keeps) > 0 && keeps[len(keeps)-1].edit < edit; keeps = keeps[:len(keeps)-1] {
			if p := keeps[len(keeps)-1]; w.holds(p.edit) {
				if reach(p.window); erased && on == (write{id: own}) {
					on.value = p.wording[k.typ]
				}
			}
		}
	}
	for _, m := range w.marks {
		if m.key != k || !w.holds(m.edit) || w.place[c] < w.place[m.from] || w.place[c] > w.place[m.to] {
			continue
		}
		e := w.edits[m.edit]
		keepUpTo(m.edit)
		reach(e.window)
		if (c != m.to || m.through) && on.id.compare(e.id) < 0 {
			on = write{e.id, m.value}
		}
		if c != m.to || m.through {
			erased = false
		}
		if c != m.to && after.id.compare(e.id) < 0 {
			after = write{e.id, m.value}
		}
	}
	keepUpTo(int32(len(w.edits)))
	reach(w.cut)
	return on.value
}
