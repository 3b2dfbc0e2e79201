package delta

import "slices"

// A Kinship says whether the other version of a text has had a character.
type Kinship uint8

const (
	Unknown Kinship = iota // only comparing the texts can tell
	Never                  // it has not
	Copied                 // as Unknown, but a salvage has brought the character here, so it may well have
	Had                    // it has, and may since have deleted it
	Gone                   // it has deleted it
)

// Erased is the Rune of a deleted character whose content is not known.
const Erased = -1

// A Char is one character in one of two versions of a text.
type Char struct {
	Rune    rune
	Twin    int32 // 1 more than the index of the same character in the other version, or 0
	Kin     Kinship
	Dead    bool
	Guessed bool // Merge has found the twin by comparing texts, and lets it stand for this
	Dropped bool // of theirs: Merge has deleted it, though nobody is known to have; it may have added it again
	renewed bool // that twin is replaced by a copy, which no deletion of the twin can take

	// In mine, Was is the format without the marks that theirs lacks. If it is Unsure, theirs may lack more of them, and
	// then the Was of theirs, if there is one, is the format where the two parted.
	Unsure      bool
	Format, Was *Attributes

	At int32 // Merge sets it, in mine, to the character's position in the result, or to Deleted or Somewhere
}

// Where a character is that has no position.
const (
	Deleted   = -1
	Somewhere = -2 // theirs has had it, but Merge has not found it there
)

func (c *Char) twin() int { return int(c.Twin) - 1 }

// Chars returns the characters of a document.
func Chars(doc Delta) []Char {
	f := flatten(doc)
	chars := make([]Char, len(f.text))
	for i, r := range f.text {
		chars[i] = Char{Rune: r, Format: f.format[i], Was: f.format[i]}
	}
	return chars
}

// Merge returns a patch to what theirs shows that brings in mine. It reports whether it had to guess.
//
// Twins are the same character, and Merge looks for more only among those that may have one. Each live character of mine
// then has a twin of its own, or is added, or is known to have reached theirs. A character of theirs is deleted only if
// its twin is, or if mine is known to have had it and has no twin for it. A space is added where words would run together.
func Merge(mine, theirs []Char) (patch Delta, guessed bool) {
	compare(mine, theirs)
	keepWhatIsInDoubt(mine, theirs)
	var shown []int // of mine
	for i := range mine {
		m := &mine[i]
		if m.At = Deleted; !m.Dead {
			shown = append(shown, i)
			if m.Twin == 0 && m.Kin == Had {
				m.At = Somewhere
			}
		}
		guessed = guessed || m.renewed || m.Guessed && m.Kin != Had || m.lacking() && m.Kin != Never
	}
	out := splicer{mine: mine, joined: make([]bool, len(mine)), goesOn: make([]bool, len(mine)), last: -1}
	for k := 1; k < len(shown); k++ {
		if a, b := shown[k-1], shown[k]; inWord(mine[a].Rune) && inWord(mine[b].Rune) {
			out.goesOn[a], out.joined[b] = true, true
		}
	}

	pieces := place(mine, theirs, out.joined)
	for j := range len(theirs) + 1 {
		for ; len(pieces) > 0 && pieces[0].before == j; pieces = pieces[1:] {
			out.insert(pieces[0].chars)
		}
		if j == len(theirs) || theirs[j].Dead {
			continue
		}
		switch t := &theirs[j]; {
		case t.Twin == 0 && t.Kin >= Had, t.Twin != 0 && mine[t.twin()].Dead:
			t.Dropped = t.Twin == 0 && t.Kin == Had
			guessed = guessed || t.Dropped
			out.Delete(1)
			out.spliced = true
		default:
			out.keep(t)
		}
	}
	return out.Delta(), guessed
}

// lacking reports whether a character of mine is to be added.
func (c *Char) lacking() bool { return !c.Dead && c.Twin == 0 && c.Kin < Had }

// A piece is some characters of mine, and the one of theirs before which they are added.
type piece struct {
	chars  []int
	before int
}

// place puts what theirs lacks after the twin of the character before it. Whatever only theirs has there comes first,
// as it does in an exact merge, unless that would split a word.
func place(mine, theirs []Char, joined []bool) (pieces []piece) {
	start, end := 0, -1 // of what only theirs has after the last twin; the end is found when it is needed
	for i := 0; i < len(mine); i++ {
		if mine[i].Twin != 0 {
			start, end = mine[i].twin()+1, -1
		}
		if !mine[i].lacking() {
			continue
		}
		if end < 0 {
			end = endOfGap(theirs, start)
		}
		p, leads := piece{before: end}, i == 0 || mine[i-1].At != Somewhere
		for ; i < len(mine) && mine[i].Twin == 0 && mine[i].At != Somewhere; i++ {
			if mine[i].lacking() {
				p.chars = append(p.chars, i)
			}
		}
		if leads && (joined[p.chars[0]] || i < len(mine) && mine[i].At == Somewhere) {
			p.before = start
		}
		pieces, start, i = append(pieces, p), p.before, i-1
	}
	slices.SortStableFunc(pieces, func(a, b piece) int { return a.before - b.before })
	return pieces
}

// endOfGap returns the index of the next twin, or start if only that is between words.
func endOfGap(theirs []Char, start int) int {
	end, word := start, false
	for ; end < len(theirs) && theirs[end].Twin == 0; end++ {
		if t := &theirs[end]; !t.Dead && t.Kin < Had {
			word = inWord(t.Rune)
		}
	}
	if word && !afterWord(theirs, start) {
		return start
	}
	return end
}

// afterWord reports whether the last character that shows before an index is part of a word.
func afterWord(chars []Char, at int) bool {
	for at > 0 && chars[at-1].Dead {
		at--
	}
	return at > 0 && inWord(chars[at-1].Rune)
}

// A splicer builds a patch, and keeps apart the words that this brings together.
type splicer struct {
	Builder
	mine           []Char
	joined, goesOn []bool // for each of mine: it continues a word; a word continues after it
	length         int32
	word           bool // the result so far ends within a word
	last           int  // and with this character of mine, or -1
	spliced        bool // something has been added or deleted since the last character of theirs
}

// next notes a character of the result, which is the given one of mine, or -1.
func (s *splicer) next(r rune, i int) {
	if s.spliced && s.word && inWord(r) && !(i >= 0 && s.joined[i]) && !(s.last >= 0 && s.goesOn[s.last]) {
		s.Insert(" ", nil)
		s.length++
	}
	if i >= 0 {
		s.mine[i].At = s.length
	}
	s.length, s.word, s.last = s.length+1, inWord(r), i
}

func (s *splicer) insert(chars []int) {
	s.spliced = true
	for _, i := range chars {
		s.next(s.mine[i].Rune, i)
		s.Insert(string(s.mine[i].Rune), *s.mine[i].Format)
	}
}

func (s *splicer) keep(t *Char) {
	s.next(t.Rune, t.twin())
	s.spliced = false
	format := *t.Format
	if t.Twin != 0 {
		m := &s.mine[t.twin()]
		if m.Unsure && t.Was != nil {
			format = format.Apply(t.Was.Diff(*m.Was))
		} else if m.Unsure {
			format = format.Apply(m.Was.without(format))
		}
		format = format.Apply(m.Was.Diff(*m.Format))
	}
	if t.Twin != 0 && s.mine[t.twin()].renewed {
		s.Insert(string(t.Rune), format).Delete(1)
		s.mine[t.twin()].Guessed, t.Dropped = false, true
	} else {
		s.Retain(1, t.Format.Diff(format))
	}
}

// Rebase takes a patch to base and returns it as it applies to theirs, a later document whose history is unknown.
// It guesses only at where things go: it inserts all that the patch does, and of what the patch deletes,
// only what theirs surely still has.
func Rebase(base, patch, theirs Delta) Delta {
	var mine []Char
	rest := Chars(base)
	for i := range rest {
		rest[i].Kin = Had
	}
	for _, o := range patch {
		for _, c := range Chars(Delta{o}) {
			c.Kin = Never
			mine = append(mine, c)
		}
		n := min(o.Retain+o.Delete, len(rest))
		for _, c := range rest[:n] {
			if c.Dead = o.Delete > 0; len(o.Attributes) > 0 {
				c.Format = new(c.Format.Apply(o.Attributes))
			}
			mine = append(mine, c)
		}
		rest = rest[n:]
	}
	patch, _ = Merge(append(mine, rest...), Chars(theirs))
	return patch
}
