// Package links finds the addresses in a text's marks, and keeps those that run a script out of what an application reads.
// It must agree with web/src/script-links.ts; testdata/script-links.json has the cases of both.
package links

import (
	"encoding/json"
	"regexp"
	"slices"
	"strings"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/text"
)

// WithoutScripts returns a text or a patch without such links. Where a patch sets one, it removes the link that was there.
func WithoutScripts(d delta.Delta) delta.Delta {
	hasAny := func(op delta.Op) bool {
		return slices.ContainsFunc(op.Attributes, func(a delta.Attribute) bool { return SafeValue(a) != a.Value })
	}
	if !slices.ContainsFunc(d, hasAny) {
		return d
	}
	var out delta.Builder
	for _, op := range d {
		var kept delta.Attributes
		for _, a := range op.Attributes {
			if a.Value = SafeValue(a); a.Value != "" || op.Retain > 0 {
				kept = append(kept, a)
			}
		}
		op.Attributes = kept
		out.Push(op)
	}
	return out.Delta()
}

// SafeValue returns the value that a mark reads as, or "" if it is left out.
func SafeValue(a delta.Attribute) string {
	a.Value = text.Shallow(a.Value)
	if a.Type == "link" || strings.HasSuffix(a.Type, ".href") {
		address, isJSON := JSONIn(a.Type, a.Value)
		if !isJSON {
			json.Unmarshal([]byte(a.Value), &address)
		}
		if runsScript(a.Name) || runsScript(address) {
			return ""
		}
	}
	if !MayHoldObject(a) {
		return a.Value
	}
	safe, keep := WithSafeJSON(a, func(name string, value any) bool { return name != "href" || !runsScript(value) })
	if !keep {
		return ""
	}
	return safe.Value
}

// Browsers skip spaces and controls before a scheme, and some within it.
var (
	scriptScheme = regexp.MustCompile(`(?i)^[\x00- ]*(javascript|vbscript|data|blob):`)
	skipped      = strings.NewReplacer("\t", "", "\n", "", "\r", "")
)

func runsScript(address any) bool {
	if list, ok := address.([]any); ok { // JavaScript would make a string of it
		return slices.ContainsFunc(list, runsScript)
	}
	written, _ := address.(string)
	return scriptScheme.MatchString(skipped.Replace(written))
}
