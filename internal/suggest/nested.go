package suggest

// What is added can reach beyond its own characters in two ways.

import (
	"encoding/json"
	"slices"
	"strings"

	"github.com/stetsync/stet/delta"
)

// spareContainers keeps a new first block from giving its attributes to a container that is there already, since the first
// marker's count. The pieces follow the kept marker head.
func spareContainers(head piece, pieces []piece, list func(string)) {
	before, next := pathOf(head.was), 0
	for i := range pieces {
		p := &pieces[i]
		if !p.isMarker() {
			continue
		}
		if next <= i {
			next = i + indexOrEnd(pieces[i:], func(p piece) bool { return p.isMarker() && p.fate != added && !isEnd(p.was) })
		}
		path := pathOf(p.marks())
		if p.fate == added && next < len(pieces) {
			old := pieces[next].was
			for depth, end := shared(path, before), shared(path, pathOf(old)); depth < end; depth++ {
				_, id, _ := strings.Cut(path[depth], ":")
				isOwn := func(a delta.Attribute) bool { return strings.HasPrefix(a.Type, "in."+id+".") && !isTracking(a) }
				if change := only(p.now.Diff(old), isOwn); len(change) > 0 {
					p.now = p.now.Apply(change)
					list(containerLeft)
				}
			}
		}
		if isEnd(p.marks()) { // which opens nothing
			path = path[:min(shared(path, before), max(len(path)-1, 0))]
		}
		before = path
	}
}

// shared counts the containers that two paths start with alike.
func shared(a, b []string) (n int) {
	for n < min(len(a), len(b)) && a[n] == b[n] {
		n++
	}
	return n
}

// withoutNestedAuthors takes tracked changes out of the JSON that holds a block's own marks or an inline node's children.
func withoutNestedAuthors(marks delta.Attributes, list func(string)) {
	isSuggestion := func(v any) bool {
		fields, _ := v.(map[string]any)
		for key, value := range fields {
			if strings.EqualFold(key, "type") && (value == insertion || value == deletion) {
				list(nestedLeft)
				return true
			}
		}
		return false
	}
	var clean func(v any) any
	clean = func(v any) any {
		switch v := v.(type) {
		case map[string]any:
			for key := range v {
				v[key] = clean(v[key])
			}
		case []any:
			for i := range v {
				v[i] = clean(v[i])
			}
			return slices.DeleteFunc(v, isSuggestion)
		}
		return v
	}
	for i, a := range marks {
		if strings.HasSuffix(a.Type, ".$marks") || strings.HasSuffix(a.Type, ".$content") {
			var value any
			json.Unmarshal([]byte(a.Value), &a.Value) // unless it is not in a string
			json.Unmarshal([]byte(strings.TrimPrefix(a.Value, asJSON)), &value)
			written, _ := json.Marshal(clean(value)) // always, so that no repeated key reads otherwise elsewhere
			marks[i].Value = delta.Quote(asJSON + string(written))
		}
	}
}
