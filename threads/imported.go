package threads

import (
	"strings"
	"time"
)

// Unsigned returns the line that the action would add, under a name for which nobody vouches. Imports write those.
func (a Action) Unsigned(by string) string { return a.note(by).line() }

// IDsIn returns the thread of each of some lines.
func IDsIn(lines string) (ids []string) {
	for _, line := range skim(lines).filter(func(*note) bool { return true }) {
		ids = append(ids, line.Thread)
	}
	return ids
}

// AsOwn turns such lines into remarks that one person makes now, for a token that speaks only for its holder. It leaves out those
// that the comments have already, under whatever name. It also leaves out any that resolve or reopen, and reports whether there were some.
func (n *Notes) AsOwn(lines string, by Person, now time.Time) (own string, settled bool) {
	stored := map[string]bool{}
	for _, line := range n.lines {
		stored[line.ID] = true
	}
	var out strings.Builder
	for written := range strings.Lines(lines) {
		if line := parse(n.Name, written); line.Text == "" {
			settled = true
		} else if !stored[line.ID] {
			line.By, line.At = by.Name, float64(now.UnixMilli())
			out.WriteString(n.sign(line, by))
		}
	}
	return out.String(), settled
}
