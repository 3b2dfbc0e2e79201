package delta

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/stetsync/stet/internal/timeslice"
)

// MarshalJSON writes d as an array of Quill ops. The marks of a named type are an object, "comment":{"c1":true,"c2":null},
// or on an insert, if all are true, a sorted list of names, "comment":["c1"]. In such an object the name "" stands for the
// type's unnamed mark. That is written so if the type has named marks too, or if its value is an array or an object.
// Note that json.Marshal adds HTML escaping of its own.
func (d Delta) MarshalJSON() ([]byte, error) { return d.AppendJSON(nil), nil }

// MarshalJSON writes one Quill op.
func (o Op) MarshalJSON() ([]byte, error) { return o.appendJSON(nil), nil }

// String returns d as JSON.
func (d Delta) String() string { return string(d.AppendJSON(nil)) }

// AppendJSON appends what MarshalJSON returns to b.
func (d Delta) AppendJSON(b []byte) []byte {
	size := 0
	for i := range d {
		size += 32 + len(d[i].Insert) + 20*len(d[i].Attributes) // a guess, to save most of the regrowing
	}
	b = append(slices.Grow(b, size), '[')
	for i, o := range d {
		timeslice.Check()
		if i > 0 {
			b = append(b, ',')
		}
		b = o.appendJSON(b)
	}
	return append(b, ']')
}

func (o Op) appendJSON(b []byte) []byte {
	switch {
	case o.Insert != "":
		b = appendString(append(b, `{"insert":`...), o.Insert)
	case o.Delete > 0:
		b = strconv.AppendInt(append(b, `{"delete":`...), int64(o.Delete), 10)
	default:
		b = strconv.AppendInt(append(b, `{"retain":`...), int64(o.Retain), 10)
	}
	if len(o.Attributes) > 0 {
		b = o.Attributes.appendJSON(append(b, `,"attributes":`...), o.Insert != "")
	}
	return append(b, '}')
}

func (a Attributes) appendJSON(b []byte, isInsert bool) []byte {
	for sep := byte('{'); len(a) > 0; sep = ',' {
		n := 1
		for n < len(a) && a[n].Type == a[0].Type {
			n++
		}
		same := a[:n]
		a = a[n:]
		b = append(appendString(append(b, sep), same[0].Type), ':')
		if v := same[0].Value; n == 1 && same[0].Name == "" && (v == "" || v[0] != '[' && v[0] != '{') {
			b = appendValue(b, v)
			continue
		}
		asList := isInsert && !slices.ContainsFunc(same, func(m Attribute) bool { return m.Name == "" || m.Value != "true" })
		next := byte('{')
		end := byte('}')
		if asList {
			next, end = '[', ']'
		}
		for _, m := range same {
			b = appendString(append(b, next), m.Name)
			next = ','
			if !asList {
				b = appendValue(append(b, ':'), m.Value)
			}
		}
		b = append(b, end)
	}
	return append(b, '}')
}

// AppendValue appends the value of an attribute to b, as a Delta's JSON has it.
func AppendValue(b []byte, v string) []byte { return appendValue(b, v) }

// AppendQuoted appends what Quote returns to b.
func AppendQuoted(b []byte, s string) []byte { return appendString(b, s) }

func appendValue(b []byte, v string) []byte {
	switch {
	case v == "":
		return append(b, "null"...)
	case v == "true", len(v) > 1 && v[0] == '"' && v[len(v)-1] == '"' && isPlain(v[1:len(v)-1]), json.Valid([]byte(v)):
		return append(b, v...)
	}
	return appendString(b, v) // a peer's malformed value must not break out of its place
}

// isPlain reports whether s is ASCII that needs no escape.
func isPlain(s string) bool {
	for i := range len(s) {
		if c := s[i]; c < ' ' || c > '~' || c == '"' || c == '\\' {
			return false
		}
	}
	return true
}

// Quote returns a string as the JSON value of an attribute.
func Quote(s string) string { return string(appendString(nil, s)) }

func appendString(b []byte, s string) []byte {
	b = append(b, '"')
	if isPlain(s) {
		return append(append(b, s...), '"')
	}
	for _, r := range s {
		switch {
		case r == '"' || r == '\\':
			b = append(b, '\\', byte(r))
		case r == '\n':
			b = append(b, `\n`...)
		case r == '\t':
			b = append(b, `\t`...)
		case r == '\r':
			b = append(b, `\r`...)
		case r < ' ':
			b = fmt.Appendf(b, `\u%04x`, r)
		default:
			b = utf8.AppendRune(b, r)
		}
	}
	return append(b, '"')
}

type wireOp struct {
	Insert         string
	Retain, Delete int
	Attributes     json.RawMessage
}

// UnmarshalJSON reads an array of Quill ops, or an object that holds one as "ops". Either form of a named type is
// accepted on any op. Embeds are an error.
func (d *Delta) UnmarshalJSON(data []byte) error {
	var doc struct{ Ops []wireOp }
	var into any = &doc.Ops
	wrapped := bytes.HasPrefix(bytes.TrimSpace(data), []byte("{"))
	if wrapped {
		into = &doc
	}
	if err := json.Unmarshal(data, into); err != nil {
		return fmt.Errorf("delta: %w", err)
	}
	if wrapped && doc.Ops == nil {
		return errors.New(`delta: want an array of ops, or an object with "ops"`)
	}
	out := make(Delta, 0, len(doc.Ops))
	formats := map[string]Attributes{} // a long document has few distinct formats
	for i, w := range doc.Ops {
		o := Op{Insert: w.Insert, Retain: w.Retain, Delete: w.Delete}
		kinds := min(len(o.Insert), 1) + min(o.Retain, 1) + min(o.Delete, 1)
		if kinds > 1 || min(o.Retain, o.Delete) < 0 || max(o.Retain, o.Delete) > math.MaxInt32 {
			return fmt.Errorf("delta: op %d must have one of insert, retain and delete, with a possible length", i)
		}
		if kinds == 0 {
			continue
		}
		if len(w.Attributes) > 0 && o.Delete == 0 {
			a, ok := formats[string(w.Attributes)]
			if !ok {
				var err error
				a, err = parseAttributes(w.Attributes)
				if err != nil {
					return fmt.Errorf("delta: attributes of op %d: %w", i, err)
				}
				formats[string(w.Attributes)] = a
			}
			if o.Insert != "" && slices.ContainsFunc(a, func(m Attribute) bool { return m.Value == "" }) {
				a = Attributes(nil).Apply(a)
			}
			o.Attributes = a
		}
		out = append(out, o)
	}
	*d = out
	return nil
}

func parseAttributes(data []byte) (a Attributes, err error) {
	var types map[string]json.RawMessage
	if err := json.Unmarshal(data, &types); err != nil {
		return nil, err
	}
	for typ, raw := range types {
		named := map[string]json.RawMessage{}
		switch raw[0] {
		case '[':
			var names []string
			if json.Unmarshal(raw, &names) != nil || slices.Contains(names, "") {
				return nil, fmt.Errorf("%q must list names, none of them empty", typ)
			}
			for _, name := range names {
				named[name] = json.RawMessage("true")
			}
		case '{':
			if err := json.Unmarshal(raw, &named); err != nil {
				return nil, err
			}
		default:
			a = append(a, Attribute{Type: typ, Value: canonical(raw)})
		}
		for name, raw := range named {
			a = append(a, Attribute{typ, name, canonical(raw)})
		}
	}
	slices.SortFunc(a, compareKeys)
	return a, nil
}

// canonical spells a string one way however it was escaped, since values are compared as text.
func canonical(raw []byte) string {
	v := string(raw)
	var s string
	switch {
	case v == "null":
		return ""
	case v[0] == '"' && strings.Contains(v, `\`) && json.Unmarshal(raw, &s) == nil:
		return Quote(s)
	}
	return v
}
