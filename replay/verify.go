package replay

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"strings"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/jsonl"
)

// A Report says how a set of readings compares with the replay.
type Report struct {
	Reads int     // readings checked
	Wrong []error // one for each that differs
}

// A reading is a player's read line.
type reading struct {
	Op, Doc, By string
	Has         map[string]int
	Delta       *[]struct {
		Insert     string
		Attributes map[string]any
	}
}

// Verify checks every read line that a player printed, and passes over its other lines. A line without "has" claims
// to hold the whole history. The error is for input that cannot be understood, not for wrong readings.
func (h History) Verify(reads io.Reader) (Report, error) {
	var (
		report Report
		last   reading // readers in a row often hold the same edits
		want   []stretch
	)
	err := jsonl.Each(reads, func(line []byte) error {
		var r reading
		if err := decode(string(line), &r); err != nil {
			return fmt.Errorf("not a player's line: %w", err)
		}
		if r.Op != "read" {
			return nil
		}
		if r.Delta == nil {
			return errors.New("a read line needs a delta")
		}
		r.Doc = cmp.Or(r.Doc, "doc")
		if r.Has == nil {
			r.Has = h.Doc(r.Doc).Edits()
		}
		report.Reads++
		wrong := func(err error) {
			report.Wrong = append(report.Wrong, fmt.Errorf("read %d, of %s by %s: %w", report.Reads, r.Doc, r.By, err))
		}
		if r.Doc != last.Doc || !maps.Equal(r.Has, last.Has) {
			replayed, err := h.Doc(r.Doc).ReadHaving(r.Has)
			if err != nil {
				wrong(err)
				return nil
			}
			last, want = r, stretches(replayed)
		}
		var got []stretch
		for _, op := range *r.Delta {
			if op.Insert == "" {
				wrong(errors.New("its delta has an op that inserts nothing"))
				return nil
			}
			got = extend(got, op.Insert, op.Attributes)
		}
		if err := differ(got, want); err != nil {
			wrong(err)
		}
		return nil
	})
	return report, err
}

// decode is json.Unmarshal, but keeps numbers exact.
func decode(text string, v any) error {
	dec := json.NewDecoder(strings.NewReader(text))
	dec.UseNumber()
	if err := dec.Decode(v); err != nil {
		return err
	}
	if dec.InputOffset() < int64(len(text)) {
		return errors.New("there is more after its end")
	}
	return nil
}

// A stretch is text with its attributes as JSON, always spelled the same way.
type stretch struct {
	text   []rune
	format string
}

func extend(s []stretch, text string, attributes map[string]any) []stretch {
	format := []byte("{}")
	if len(attributes) > 0 {
		format, _ = json.Marshal(attributes) // they were decoded from JSON
	}
	if last := len(s) - 1; last >= 0 && s[last].format == string(format) {
		s[last].text = append(s[last].text, []rune(text)...)
		return s
	}
	return append(s, stretch{[]rune(text), string(format)})
}

// stretches shows a reading as JSON does: a type with named marks is the list of their names.
func stretches(d delta.Delta) (s []stretch) {
	for _, op := range d {
		attributes := map[string]any{}
		for _, a := range op.Attributes { // sorted, so an unnamed one comes first
			if a.Name != "" {
				names, _ := attributes[a.Type].([]string)
				attributes[a.Type] = append(names, a.Name)
				continue
			}
			var value any
			if decode(a.Value, &value) != nil {
				value = a.Value
			}
			attributes[a.Type] = value
		}
		s = extend(s, op.Insert, attributes)
	}
	return s
}

// differ describes the first difference between two readings, if there is one.
func differ(got, want []stretch) error {
	position := 0
	for i := range max(len(got), len(want)) {
		g, w, same := rest(got, i), rest(want, i), 0
		if len(g) > 0 && len(w) > 0 && g[0].format == w[0].format {
			for same < min(len(g[0].text), len(w[0].text)) && g[0].text[same] == w[0].text[same] {
				same++
			}
			position += same
			if same == len(g[0].text) && same == len(w[0].text) {
				continue
			}
		}
		return fmt.Errorf("at position %d it has %s, but the replay has %s", position, excerpt(g, same), excerpt(w, same))
	}
	return nil
}

func rest(s []stretch, i int) []stretch { return s[min(i, len(s)):] }

func excerpt(s []stretch, from int) string {
	if len(s) > 0 && from == len(s[0].text) {
		s, from = s[1:], 0
	}
	if len(s) == 0 {
		return "the end of the text"
	}
	return fmt.Sprintf("%.40q formatted %s", string(s[0].text[from:]), s[0].format)
}
