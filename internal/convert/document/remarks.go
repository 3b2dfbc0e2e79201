package document

import (
	"fmt"
	"hash/fnv"
	"slices"
	"strings"
)

// RemarkTag returns the id that a file gives to a thread's ith remark. It is what Word allows as a paragraph's, and Word keeps those.
func RemarkTag(thread string, i int) string {
	hash := fnv.New64a()
	fmt.Fprintln(hash, thread, i)
	return fmt.Sprintf("%08X", 1+hash.Sum64()%(1<<31-2))
}

// matchTagged matches the file's threads whose first remarks have kept the tags of its export. Where a program has only taken
// the name off a tagged remark, as Word does for privacy, that gets it back.
func (d *Document) matchTagged(known []Thread, renamed map[string]string, taken map[string]bool) {
	type exported struct {
		thread, key string
		isFirst     bool
	}
	byTag, byKey := map[string]exported{}, map[[2]string]Remark{}
	for _, t := range d.Exported.Threads {
		for i, r := range t.Remarks {
			tag := RemarkTag(t.ID, i)
			if other, twice := byTag[tag]; twice && other.thread != t.ID {
				byTag[tag] = exported{}
			} else if !twice {
				byTag[tag] = exported{t.ID, r.Key, i == 0}
			}
		}
	}
	for _, t := range known {
		for _, r := range t.Remarks {
			byKey[[2]string{t.ID, r.key()}] = r
		}
	}
	for _, t := range d.Threads {
		for i, tag := range d.RemarkTags[t.ID] {
			was := byTag[tag]
			if i == 0 && was.thread != "" && !(was.isFirst && taken[was.thread]) {
				renamed[t.ID], taken[was.thread] = was.thread, taken[was.thread] || was.isFirst
			}
			if r, found := byKey[[2]string{was.thread, was.key}]; found && slices.Equal(r.words(), t.Remarks[i].words()) {
				t.Remarks[i].By = r.By
			}
		}
	}
}

// matchPlaced matches those whose tags have gone from their remarks, but are still at their places.
func (d *Document) matchPlaced(renamed map[string]string, taken map[string]bool) {
	byTag := map[string]ThreadState{}
	for _, t := range d.Exported.Threads {
		byTag[RemarkTag(t.ID, 0)] = t
	}
	for _, t := range d.Threads {
		for _, tag := range d.PlaceTags[t.ID] {
			was, key := byTag[tag], t.Remarks[0].key()
			i := slices.IndexFunc(was.Remarks, func(r RemarkState) bool { return r.Key == key }) // a reply may have become a thread
			if renamed[t.ID] == "" && (i > 0 || i == 0 && !taken[was.ID]) {
				renamed[t.ID], taken[was.ID] = was.ID, taken[was.ID] || i == 0
			}
		}
	}
}

// Confusable returns the ids of the threads that have a remark like one in another.
func Confusable(threads []Thread) map[string]bool {
	ids, holder := map[string]bool{}, map[string]string{}
	for _, t := range statesOf(threads) {
		for _, r := range t.Remarks {
			if other := holder[r.Key]; other != "" && other != t.ID {
				ids[other], ids[t.ID] = true, true
			}
			holder[r.Key] = t.ID
		}
	}
	return ids
}

// Wording is what every word processor keeps of a remark's text. Tabs and control characters are not among that.
func (r Remark) Wording() string {
	return strings.Map(func(char rune) rune {
		if char < ' ' && char != '\n' || char == 0xfffe || char == 0xffff {
			return ' '
		}
		return char
	}, r.Text)
}

func (r Remark) words() []string { return strings.Fields(r.Wording()) }

// key stands for what a word processor keeps of a remark.
func (r Remark) key() string { return NewID(r.By, "\x00", r.words()) }

var undated = (Remark{}).At.Unix() / 60

// A tally is the remarks that some state of a thread has, and that no remark of a file has been taken for yet.
type tally struct {
	byKey map[string]int
	exact map[RemarkState]int
	dated bool // the file has kept their dates, which some programs change
}

func tallyOf(t, inFile ThreadState) tally {
	all := tally{byKey: countsOf(t), exact: map[RemarkState]int{}}
	for _, r := range t.Remarks {
		all.exact[r]++
	}
	all.dated = slices.ContainsFunc(inFile.Remarks, func(r RemarkState) bool { return r.Minute != undated && all.exact[r] > 0 })
	return all
}

// take reports whether a remark is one of them. The same words at another time are another remark.
func (t tally) take(r RemarkState) bool {
	if t.byKey[r.Key] == 0 || t.dated && r.Minute != undated && t.exact[r] <= 0 {
		return false
	}
	t.byKey[r.Key]--
	t.exact[r]--
	return true
}

// WithoutRewordedDeletions returns the file's threads, less those that were exported with a base, have been deleted since, and have no
// new remark. It lists any of those that the file has reworded.
func (d *Document) WithoutRewordedDeletions(base ExportedComments, known []Thread) []Thread {
	exported, present, byFirst := byID(base.Threads), byID(statesOf(known)), map[string][]string{}
	for _, tags := range d.RemarkTags {
		byFirst[tags[0]] = tags
	}
	return slices.DeleteFunc(slices.Clone(d.Threads), func(t Thread) bool {
		was, tags, own := exported[t.ID], byFirst[RemarkTag(t.ID, 0)], map[string]bool{}
		for i := range was.Remarks {
			own[RemarkTag(t.ID, i)] = true
		}
		if len(present[t.ID].Remarks) > 0 || len(tags) != len(t.Remarks) || slices.ContainsFunc(tags, func(tag string) bool { return !own[tag] }) {
			return false
		}
		if keys := countsOf(was); slices.ContainsFunc(t.Remarks, func(r Remark) bool { return keys[r.key()] == 0 }) {
			d.Lost.Add(fmt.Sprintf("the comment %.40q has been deleted, so its new wording was left out", t.Remarks[0].Text))
		}
		return true
	})
}
