package replay

import (
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"unicode/utf8"
)

// A character shows unless it is deleted, or has a Hide that no Keep cancels.
//
// A cut erases the letter of a hidden character, so each Keep brings its letters along. Cuts go on numbering the character
// for a while, so that its Hide can be undone, and then close it. A Keep that was written under an earlier cut opens it again.

// grace is how many cuts number a hidden character after its last Hide. Early cuts do not count.
const grace = 3

// maxHiders is how many replicas can have a standing Hide of one character that they can undo. It bounds what a hostile writer
// can make the engine remember.
const maxHiders = 8

// hiding is the part of a Doc that holds its Hides and Keeps.
type hiding struct {
	pleas   []plea           // pleas[0] stands for none
	keeps   map[Stamp][]char // the characters of each Keep
	keptIn  map[Stamp]int32  // and the window that logged it
	watched map[char]bool    // those that the next cut may have to close
	age     []int            // by window: how many cuts before it were not early
}

func newHiding() hiding {
	return hiding{pleas: make([]plea, 1), keeps: map[Stamp][]char{}, keptIn: map[Stamp]int32{}, watched: map[char]bool{}, age: []int{0}}
}

// A claim is a Hide or a Keep.
type claim struct {
	edit, window int32
	id           Stamp
	keep         bool
	size         int64
	verdict      bool
	undoes       uint64
	seen         []Stamp
	generation   uint64
}

// A plea is a claim on one character.
type plea struct {
	*claim
	letter   rune              // for a Keep
	wording  map[string]string // likewise, by type
	previous int32             // the character's plea before this one

	// For a Hide, what cuts have made of its generation.
	superseded, forgotten bool

	final bool // it is a Hide that cannot be undone; see maxHiders
}

// cancels reports whether a Keep cancels a Hide. It cancels the earlier ones of the replica that it undoes. It cancels any
// that has not seen it, if both are verdicts, or if it is a move no larger than the Hide.
func cancels(keep, hide plea) bool {
	undoes := !hide.final && keep.undoes == hide.id.replica() && hide.edit < keep.edit
	listed := slices.ContainsFunc(hide.seen, func(last Stamp) bool {
		return last.cut() == keep.id.cut() && last.replica() == keep.id.replica() && last.tick() >= keep.id.tick()
	})
	seen := uint64(keep.window) < hide.id.cut() || listed && keep.edit < hide.edit
	verdicts := keep.verdict && hide.verdict
	rescues := 0 < keep.size && keep.size <= hide.size
	return undoes || !seen && (verdicts || rescues)
}

// hidden reports whether, among some of the edits, a character has a Hide that no Keep cancels.
func (d *Doc) hidden(c char, among func(edit int32) bool) bool {
	for p := range d.pleasOf(c) {
		if d.stands(p, c, among) {
			return true
		}
	}
	return false
}

// stands reports whether a plea is a Hide that no Keep cancels, among some of the edits.
func (d *Doc) stands(hide plea, c char, among func(edit int32) bool) bool {
	if hide.keep || !among(hide.edit) {
		return false
	}
	for p := range d.pleasOf(c) {
		if p.keep && among(p.edit) && cancels(p, hide) {
			return false
		}
	}
	return true
}

func anyEdit(int32) bool { return true }

// isFinal reports whether a replica's next Hide of a character could not be undone.
func (d *Doc) isFinal(c char, replica uint64) bool {
	var others []uint64
	for p := range d.pleasOf(c) {
		if by := p.id.replica(); by != replica && !p.final && !slices.Contains(others, by) && d.stands(p, c, anyEdit) {
			others = append(others, by)
		}
	}
	return replica == 0 || len(others) >= maxHiders
}

// pleasOf yields a character's Hides and Keeps, the last in the log first.
func (d *Doc) pleasOf(c char) iter.Seq[plea] {
	return func(yield func(plea) bool) {
		for i := d.tree.nodes[c].plea; i != 0 && yield(d.pleas[i]); i = d.pleas[i].previous {
		}
	}
}

// letter returns a shown character's letter. If a cut has ever erased it, it is what the first Keep after the last such
// cut brought along. Honest Keeps agree, and a forged one cannot alter text that shows.
func (d *Doc) letter(c char, r reader) rune {
	letter, erasedBy := d.tree.nodes[c].letter, int32(-1)
	for p := range d.pleasOf(c) {
		cut := min(p.window, r.cut) // to a reader, its own unsent edits follow its own cut
		switch {
		case !p.keep || !r.holds(p.edit):
		case cut == erasedBy:
			letter = p.letter
		case erasedBy < 0 && d.hidden(c, func(edit int32) bool { return d.edits[edit].window < cut }):
			letter, erasedBy = p.letter, cut
		}
	}
	return letter
}

func (d *Doc) hide(l *Line, index int32) error {
	chars, err := d.findAll(l)
	switch {
	case err != nil:
		return err
	case l.Size <= 0:
		return errors.New("it has no size")
	case slices.ContainsFunc(l.Seen, func(keep Stamp) bool { return keep.compare(l.ID) >= 0 }):
		return errors.New("it does not outrank a Keep that it has seen")
	}
	hide := &claim{edit: index, window: d.edits[index].window, id: l.ID, size: l.Size, verdict: l.Verdict, seen: slices.Clone(l.Seen)}
	hide.generation = l.Generation
	for _, c := range chars {
		d.plead(c, plea{claim: hide, final: d.isFinal(c, l.ID.replica())})
	}
	return nil
}

func (d *Doc) keep(l *Line, index int32) error {
	chars, err := d.findAll(l)
	letters := []rune(l.Text)
	wording, errWording := wordingIn(l)
	switch {
	case err != nil || errWording != nil:
		return errors.Join(err, errWording)
	case len(letters) != len(chars) || !utf8.ValidString(l.Text):
		return errors.New("it needs one letter for each character")
	case l.Size < 0:
		return errors.New("its size is negative")
	}
	keep := &claim{edit: index, window: d.edits[index].window, id: l.ID, keep: true, size: l.Size, verdict: l.Verdict, undoes: l.Undoes}
	d.keeps[l.ID], d.keptIn[l.ID] = chars, keep.window
	for i, c := range chars {
		d.plead(c, plea{claim: keep, letter: letters[i], wording: wording[i]})
		d.tree.setClosed(c, false) // even if the Keep loses: its author may have seen the character show
	}
	return nil
}

// plead notes a Hide or a Keep of a character. Neither does anything to a slot.
func (d *Doc) plead(c char, p plea) {
	if n := &d.tree.nodes[c]; !n.slot {
		p.previous, n.plea = n.plea, int32(len(d.pleas))
		d.pleas, d.watched[c] = append(d.pleas, p), true
	}
}

// takeCut closes each hidden character whose grace is over. No cut numbers it then, until a Keep comes.
func (d *Doc) takeCut(early bool) {
	maps.DeleteFunc(d.watched, func(c char, _ bool) bool {
		return d.tree.nodes[c].dead || !d.hidden(c, anyEdit)
	})
	newest := map[uint64]uint64{} // each replica's highest generation
	for c := range d.watched {
		if h := d.lastHide(c); !h.forgotten && !d.tree.nodes[c].closed {
			newest[h.id.replica()] = max(newest[h.id.replica()], h.generation)
		}
	}
	now := d.age[len(d.age)-1]
	for c := range d.watched {
		h := d.lastHide(c)
		givenUp := !h.forgotten && h.generation != 0 && h.generation+2 <= newest[h.id.replica()]
		h.superseded = h.superseded || givenUp // its writer can no longer undo it, so it needs no grace
		if givenUp || !early && (h.superseded || now-d.age[h.window] >= grace) {
			d.tree.setClosed(c, true)
			delete(d.watched, c)
		}
		h.forgotten = h.forgotten || h.superseded || d.tree.nodes[c].closed
	}
	if !early {
		now++
	}
	d.age = append(d.age, now)
}

// lastHide returns a hidden character's last Hide in the log, whether or not that stands.
func (d *Doc) lastHide(c char) *plea {
	p := &d.pleas[d.tree.nodes[c].plea]
	for p.keep {
		p = &d.pleas[p.previous]
	}
	return p
}

// findKept returns a character that is named by its place in a Keep. To the cuts that the Keep was too late for, it is
// like a late insertion, and so it names those of its characters that have no other name under such a cut.
func (d *Doc) findKept(n Name, by Stamp) (char, error) {
	chars := d.keeps[n.stamp]
	if n.number < 0 || n.number >= int64(len(chars)) {
		return 0, fmt.Errorf("no Keep %v with a character %d is logged before it", n.stamp, n.number)
	}
	if by.cut() <= n.stamp.cut() || by.cut() > uint64(d.keptIn[n.stamp]) {
		return 0, fmt.Errorf("the Keep %v was not late for cut %d", n.stamp, by.cut())
	}
	c := chars[n.number]
	if typed := d.edits[d.tree.nodes[c].edit]; uint64(typed.window) >= by.cut() || d.cuts[by.cut()].has(c) || d.tree.nodes[c].slot {
		return 0, fmt.Errorf("character %d of the Keep %v has another name under cut %d", n.number, n.stamp, by.cut())
	}
	return c, nil
}
