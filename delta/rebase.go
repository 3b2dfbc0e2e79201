package delta

// Rebase takes a patch to base and returns it as it applies to theirs, a later document whose history is unknown.
// Unlike Merge it guesses only at where things go: it inserts exactly what the patch does, and of what the patch
// deletes, only what theirs surely still has.
func Rebase(base, patch, theirs Delta) Delta {
	b, t := flatten(base), flatten(theirs)
	words := matchWords(b.text, t.text)
	sure := trusted(b.text, t.text, words)
	surely, maybe := survivors(b.text, t.text, sure), survivors(b.text, t.text, words)
	place := places(b.text, t.text, sure)

	var marks, out Builder
	at, marked, done := 0, 0, 0 // in base, and for each patch in theirs
	for _, o := range patch {
		end := min(at+o.Len(), len(b.text))
		switch {
		case o.Insert != "":
			to := max(done, place[at])
			out.Retain(to-done, nil).Push(o)
			done, end = to, at
		case o.Delete > 0:
			for i, j := at, at; i < end; i = j {
				for j++; j < end && surely[i] >= 0 && surely[j] == surely[i]+j-i; {
					j++
				}
				if from, to := surely[i], surely[i]+j-i; from >= done {
					if !joins(b.text, at, end) {
						from, to = spareSpace(t.text, from, to)
					}
					out.Retain(from-done, nil).Delete(to - from)
					done = to
				}
			}
		case len(o.Attributes) > 0:
			for i := at; i < end; i++ {
				to := surely[i]
				if to < 0 {
					to = maybe[i] // formatting a stray does little harm
				}
				if to >= marked {
					marks.Retain(to-marked, nil).Retain(1, t.format[to].Diff(t.format[to].Apply(o.Attributes)))
					marked = to + 1
				}
			}
		}
		at = end
	}
	return Compose(marks.Delta(), out.Delta())
}

// joins reports whether deleting a range would leave a word with no space after it.
func joins(s []rune, from, to int) bool {
	return from > 0 && inWord(s[from-1]) && (to == len(s) || inWord(s[to]))
}

// spareSpace shortens a range to be deleted, if a space at its edge is all that would keep two words apart.
func spareSpace(s []rune, from, to int) (int, int) {
	if joins(s, from, to) && s[from] == ' ' {
		from++
	}
	return from, to
}

// Restore returns a patch to theirs that remakes what turned base into mine, when theirs probably has some of that
// already. So unlike Merge it looks everywhere in theirs for what mine has added. With an empty base it removes nothing.
func Restore(base, mine, theirs Delta) Delta {
	b, m := flatten(base), flatten(mine)
	var changes Builder
	old := make([]bool, len(m.text))
	around(gap{0, len(b.text), 0, len(m.text)}, trusted(b.text, m.text, matchWords(b.text, m.text)), func(g gap, kept match) {
		changes.Delete(g.a1 - g.a0)
		for i := range kept.n {
			changes.Retain(1, b.format[kept.a+i].Diff(*m.format[kept.b+i]))
			old[kept.b+i] = true
		}
	})
	first := Rebase(base, changes.Delta(), theirs)

	var out Builder
	t := flatten(Compose(theirs, first))
	all := gap{0, len(m.text), 0, len(t.text)}
	around(all, withOverlaps(m.text, t.text, trusted(m.text, t.text, matchWords(m.text, t.text))), func(g gap, same match) {
		at := between(t.text, g.b0, g.b1)
		out.Retain(at-g.b0, nil)
		before, end := t.text[:at], -1
		for i, j := g.a0, g.a0; i < g.a1; i = j {
			for j < g.a1 && old[j] == old[i] {
				j++
			}
			if !old[i] {
				keepApart(&out, before, m.text[i:], splitsWord(m.text, i))
				m.slice(i, j).insert(&out)
				before, end = m.text[:j], j
			}
		}
		if end >= 0 {
			keepApart(&out, before, t.text[at:], splitsWord(m.text, end))
		}
		out.Retain(g.b1-at, nil)
		for i := range same.n {
			if old[same.a+i] {
				out.Retain(1, nil)
			} else {
				out.Retain(1, m.format[same.a+i].without(*t.format[same.b+i]))
			}
		}
	})
	return Compose(first, out.Delta())
}

// keepApart inserts a space between two texts, if words would otherwise run together that are not meant to.
func keepApart(out *Builder, before, after []rune, meant bool) {
	if !meant && len(before) > 0 && len(after) > 0 && inWord(before[len(before)-1]) && inWord(after[0]) {
		out.Insert(" ", nil)
	}
}

// between returns the end of a range at which to put other text: the last, unless only the first follows a space.
func between(s []rune, from, to int) int {
	if to > from && inWord(s[to-1]) && (from == 0 || !inWord(s[from-1])) {
		return from
	}
	return to
}

// places returns where in b to put what is typed at each position of a: beside a neighbour that is still there, or
// else at one end of what has replaced them.
func places(a, b []rune, ms []match) []int {
	place := make([]int, len(a)+1)
	around(gap{0, len(a), 0, len(b)}, ms, func(g gap, m match) {
		x, y := a[g.a0:g.a1], b[g.b0:g.b1]
		head, tail := ends(x, y)
		if head+tail < min(len(x), len(y)) {
			head, tail = 0, 0 // only if one is the other with more letters are they the same word
		}
		for i := range len(x) + 1 {
			switch {
			case i <= head && (i > 0 || g.a0 > 0 || len(x) > 0):
				place[g.a0+i] = g.b0 + i
			case len(x)-i <= tail && (i < len(x) || m.n > 0):
				place[g.a0+i] = g.b1 - (len(x) - i)
			default:
				place[g.a0+i] = between(b, g.b0+head, g.b1-tail)
			}
		}
		for i := 1; i <= m.n; i++ {
			place[m.a+i] = m.b + i
		}
	})
	return place
}
