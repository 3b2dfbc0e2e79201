package blocks

import (
	"encoding/json"
	"slices"
	"strings"

	"github.com/stetsync/stet/delta"
)

// A Restyling is a change to a marker, which can be made to another that its words have gone to.
type Restyling struct{ Was, Now delta.Attributes }

// styleOf returns a marker's type and containers, with their attributes. Suggestions are about the break, and so are left out.
func styleOf(marker delta.Attributes) delta.Attributes {
	return slices.DeleteFunc(slices.Clone(marker), func(a delta.Attribute) bool {
		return !IsStyle(a.Type) || IsSuggestion(a) || a.Type == "block.restyle"
	})
}

// IsStyle reports whether a type of mark gives a block its type, its containers, or an attribute of those.
func IsStyle(markType string) bool {
	family, _, _ := strings.Cut(markType, ".")
	return family == "block" || family == "in"
}

// Restyled returns the change from one state of a marker to another, if there is one that is not merely suggested.
func Restyled(was, now delta.Attributes) (_ Restyling, ok bool) {
	r := Restyling{styleOf(was), styleOf(now)}
	suggested := now.Get("block.restyle", "")
	return r, !r.Was.Equal(r.Now) && (suggested == "" || suggested == was.Get("block.restyle", ""))
}

// For returns what to set on another marker. Wherever that differs from how the first one was, it keeps its own.
func (r Restyling) For(marker delta.Attributes) delta.Attributes {
	if marker.Get("end", "") != "" {
		return nil
	}
	isAsItWas := func(markType string) bool { return marker.Get(markType, "") == r.Was.Get(markType, "") }
	enclosure := func(marks delta.Attributes) []pathStep {
		return storedBlock{path: parsePath(stringIn(marks, "in"))}.enclosure()
	}
	staysWithin := slices.Equal(enclosure(r.Was), enclosure(r.Now))
	return slices.DeleteFunc(styleOf(r.Was).Diff(styleOf(r.Now)), func(a delta.Attribute) bool {
		family, _, _ := strings.Cut(a.Type, ".")
		return !isAsItWas(family) || !isAsItWas(a.Type) || family == "in" && !staysWithin
	})
}

// String returns it as JSON, which ParseRestyling reads.
func (r Restyling) String() string {
	return string(delta.Delta{{Insert: "-", Attributes: r.Was}, {Insert: "+", Attributes: r.Now}}.AppendJSON(nil))
}

// ParseRestyling reads what any writer may have stored. What is malformed changes nothing.
func ParseRestyling(value string) Restyling {
	var both delta.Delta
	if json.Unmarshal([]byte(value), &both) != nil || len(both) != 2 {
		return Restyling{}
	}
	return Restyling{both[0].Attributes, both[1].Attributes}
}
