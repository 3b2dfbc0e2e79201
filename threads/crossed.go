package threads

import (
	"fmt"
	"hash/crc32"
	"slices"
	"strings"
)

// Notes that are written apart have no order of their own. These rules say what they come to.

// brief stands for a remark in a resolving's Saw.
func brief(id string) string { return fmt.Sprintf("%08x", crc32.ChecksumIEEE([]byte(id))) }

func sightOf(remarks []Remark) string {
	var all []string
	for _, r := range remarks {
		all = append(all, brief(r.ID))
	}
	return strings.Join(all, " ")
}

// hasSeen reports whether a note's author had some remarks. One that does not say is taken to have had them.
func (n *note) hasSeen(remarks []Remark) bool {
	if n.Saw == "" {
		return true
	}
	saw := map[string]bool{}
	for id := range strings.FieldsSeq(n.Saw) {
		saw[id] = true
	}
	return !slices.ContainsFunc(remarks, func(r Remark) bool { return !saw[brief(r.ID)] })
}

// superseded returns the rewordings whose author has signed a later one of the same remark.
func (n *Notes) superseded() map[*note]bool {
	latest, older := map[[4]string]*note{}, map[*note]bool{}
	for _, line := range n.lines {
		if line.Reworded == 0 || line.Thread == "" {
			continue
		} else if by := n.authorOf(line); by != nil {
			which := [4]string{line.Thread, line.ID, by.Subject, by.Name}
			if other := latest[which]; other != nil && other.Reworded >= line.Reworded {
				older[line] = true
			} else {
				older[other], latest[which] = true, line
			}
		}
	}
	return older
}

// disowned returns the unsigned copies of remarks that are there under their author's signature too; see Disown.
func (n *Notes) disowned() map[*note]bool {
	unsigned, copies := map[string][]*note{}, map[*note]bool{}
	for _, line := range n.lines {
		if line.Signature == "" {
			unsigned[line.message] = append(unsigned[line.message], line)
		}
	}
	for _, line := range n.lines {
		if twins := unsigned[line.message]; twins != nil && n.signerOf(line) != nil {
			for _, twin := range twins {
				copies[twin] = true
			}
		}
	}
	return copies
}

// Has reports whether there is a thread with an id.
func (n *Notes) Has(thread string) bool {
	_, exists := n.thread(thread)
	return exists
}

func (n *note) is(line string) bool { return strings.TrimSpace(n.written) == strings.TrimSpace(line) }
