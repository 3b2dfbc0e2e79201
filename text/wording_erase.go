package text

import (
	"slices"
	"sort"
	"strings"

	"github.com/stetsync/stet/delta"
)

// An Erasure says whether a cut erases hidden characters' wording; see wording.go. It may do so only if every Keep that can
// still come carries just that: each pin must be later than the last Edit that MayReword an older character.
type Erasure uint8

const (
	SparesWording Erasure = iota
	BeginsErasing         // the cut before did not erase
	GoesOnErasing
)

func (d *Doc) erase(e Erasure) { d.hasErased = d.settleWording(true, e != SparesWording) }

// A rewording is what one record's format is to become.
type rewording struct {
	id     uint32
	format format
}

// settleWording takes in what Keeps have brought to a shelf, and at a cut does that one's part. It reports
// whether it has changed anything. No unsent Keep may show a record that the log hides.
func (d *Doc) settleWording(atCut, erases bool) bool {
	if !slices.ContainsFunc(d.attrs, func(a delta.Attribute) bool {
		k := Key{Type: a.Type, Name: a.Name}
		return k.isOfErasure() || erases && len(d.fates) > 0 && k.mayHaveWording()
	}) {
		return false
	}
	var changes []rewording
	for r := range d.all() {
		if r.format == r.gapFormat || r.deletionLogged() {
			continue
		}
		next := *r
		if next.format = d.withBroughtWording(r); atCut {
			next.format = d.formatAfterCut(&next, erases)
		}
		if !d.equal(next.format, r.format) {
			changes = append(changes, rewording{r.id + r.length - 1, next.format})
		}
	}
	for _, c := range changes {
		d.rememberWording(d.find(c.id), d)
		d.reword(c)
	}
	d.visibleCounts, d.flagged = nil, nil
	notes := d.notesOfCovering()
	for r := range d.all() {
		for _, note := range notes {
			r.format, r.gapFormat = d.drop(r.format, note, nil), d.drop(r.gapFormat, note, nil)
		}
	}
	return len(changes)+len(notes) > 0
}

func (d *Doc) reword(c rewording) {
	at := d.isolate(d.find(c.id), 1)
	at.leaf.unshare()
	at.run().format = c.format
	d.balance(at.leaf)
}

// ownWrite returns a write with the stamp of a run's last record.
func (d *Doc) ownWrite(r *run, a attr) write {
	w := d.writeOf(a)
	w.stamp = d.pins.rankOnly(r.stampAt(r.length - 1))
	return w
}

// formatAfterCut returns the format that a cut leaves on a run's last record.
func (d *Doc) formatAfterCut(r *run, erases bool) format {
	f, hidden := r.format, d.fate(r.fate).hidden()
	for _, w := range d.endingOn(r) {
		key := d.key(w.attr)
		if !hidden && w.isAnchor() && strings.HasPrefix(key.Name, erasedPrefix) {
			f = d.drop(f, w, nil)
		}
		if !erases || !hidden || w.unsent || !(attr{key, d.attrs[w.attr].Value}).isWording() {
			continue
		}
		f = d.put(f, d.ownWrite(r, attr{Key{Type: AnchorType, Name: erasedPrefix + key.Type}, "true"}), nil)
		if removal := d.ownWrite(r, attr{key: key}); d.pins.needRemoval(&key, removal.stamp.Cut) {
			f = d.put(f, removal, nil)
		} else {
			f = d.drop(f, removal, nil)
		}
	}
	return f
}

// awaits reports whether a cut has erased a key of a format, and the log has not written it since. It is given an ownWrite.
func (d *Doc) awaits(f format, own write) bool {
	logged, _ := d.writesFor(f, own.attr)
	flag := delta.Attribute{Type: AnchorType, Name: erasedPrefix + d.attrs[own.attr].Type}
	return d.value(f, &flag) != "" && (logged == nil || logged.removal && !own.stamp.less(d.pins.rankOnly(logged.stamp)))
}

// bringWording is the part of a valid Keep that comes before its characters show.
func (d *Doc) bringWording(e arrival) {
	ids, wording := d.wordingByRecord(e.Wording(), e.Spans, e.Stamp.Cut)
	for _, id := range ids {
		for _, a := range wording[id] {
			if d.isOutline {
				d.noteBrought(id, a)
			} else {
				d.bringIfAwaited(e, id, attr{Key{Type: a.Type}, a.Value})
			}
		}
	}
}

func (d *Doc) bringIfAwaited(e arrival, id uint32, a attr) {
	if r := d.find(id).run(); d.awaits(r.format, d.ownWrite(r, attr{key: a.key})) {
		d.applyDeferred()
		d.bring(e, d.find(id), a)
	}
}

// bring gives a value back to a record that has its flag, and so is a run by itself.
func (d *Doc) bring(e arrival, at location, a attr) {
	r := at.run()
	f, w := r.format, d.ownWrite(r, a)
	if _, unsent := d.writesFor(f, w.attr); d.awaits(f, w) && !r.deletionLogged() && (e.logged || unsent == nil) {
		if !e.logged {
			w.stamp, w.unsent, d.outbox.lends = e.Stamp, true, true
		}
		f = d.put(f, w, nil)
	}
	if e.logged {
		f = d.withoutLent(f, w.attr)
	}
	d.rewordShowing(at, f)
}

// withoutLent returns a format without the value that an unsent Keep has given an attr's key.
func (d *Doc) withoutLent(f format, attr uint32) format {
	if _, unsent := d.writesFor(f, attr); unsent != nil {
		if own := d.outbox.find(unsent.stamp); own != nil && own.Kind == Keep {
			return d.drop(f, *unsent, nil)
		}
	}
	return f
}

// unflag follows a logged mark. No Keep brings its key back where it reaches.
func (d *Doc) unflag(c coverage, e arrival) {
	if d.isOutline {
		c.attr = attr{Key{Type: AnchorType, Name: coveredPrefix + c.key.Type}, "true"}
		d.cover(c, e)
		return
	}
	flag := attr{Key{Type: AnchorType, Name: erasedPrefix + c.key.Type}, "true"}
	ids := d.flaggedWith(flag.key)
	before := func(id uint32) int {
		return sort.Search(len(ids), func(i int) bool { return !earlier(d.find(ids[i]), d.find(id)) })
	}
	from, to := before(c.first), before(c.last)
	if c.last == sentinel.id {
		to = len(ids)
	} else if c.through && to < len(ids) && ids[to] == c.last {
		to++
	}
	for _, id := range ids[from:to] {
		d.reword(rewording{id, d.drop(d.find(id).run().format, d.writeOf(flag), nil)})
	}
	if from < to {
		d.flagged[flag.key], d.visibleCounts = slices.Delete(ids, from, to), nil
	}
}

// flaggedWith returns the ids of the records that have a flag, in stored order. The first call takes one pass over the runs.
func (s *state) flaggedWith(flag Key) []uint32 {
	if s.flagged == nil {
		s.flagged = map[Key][]uint32{}
		for r := range s.all() {
			for _, w := range s.endingOn(r) {
				if key := s.key(w.attr); key.isOfErasure() {
					s.flagged[key] = append(s.flagged[key], r.id+r.length-1)
				}
			}
		}
	}
	return s.flagged[flag]
}

// recallLent follows a logged mark. It beats what an unsent Keep has brought, whatever their stamps.
func (d *Doc) recallLent(c coverage) {
	d.applyDeferred()
	var changes []rewording
	for at := d.find(c.first); at.leaf != nil; at = at.following() {
		r := at.run()
		if own := d.ownWrite(r, c.attr); !d.awaits(r.format, own) && d.withoutLent(r.format, own.attr) != r.format {
			changes = append(changes, rewording{r.id, d.withoutLent(r.format, own.attr)})
		}
		if c.last-r.id < r.length {
			break
		}
	}
	for _, c := range changes {
		d.rewordShowing(d.find(c.id), c.format)
	}
}

// rewordShowing is reword for a record that may show.
func (d *Doc) rewordShowing(at location, f format) {
	id, was, shows := at.id(), at.run().format, at.run().visible()
	if d.reword(rewording{id, f}); shows && d.watch != nil {
		reader := d.patchReader()
		d.notify(new(delta.Builder).Retain(d.position(d.find(id)), nil).Retain(1, reader.change(was, f)).Delta())
	}
}

// rememberWording notes, for PassageOf, the wording that a document has for one of d's records. It is in memory only.
func (d *Doc) rememberWording(at location, from *Doc) {
	if d.localIDs == nil {
		return
	}
	id := d.idOf(at)
	if was, _ := from.record(IDSpan{id, 1}); was.leaf != nil {
		d.localIDs.noteWording(id, from.wordingOf(was.run(), from.localIDs.wording[id]))
	}
}

// inheritWording does that for each record whose wording is erased, once d has the IDs of the document that it replaces.
func (d *Doc) inheritWording(from *Doc) {
	if !slices.ContainsFunc(d.attrs, func(a delta.Attribute) bool { return Key{Type: a.Type, Name: a.Name}.isOfErasure() }) {
		return
	}
	for r := range d.all() {
		if slices.ContainsFunc(d.endingOn(r), func(w write) bool { return d.key(w.attr).isOfErasure() }) {
			d.rememberWording(d.find(r.id), from)
		}
	}
}

// LearnWording tells PassageOf the wording that some characters had, where a cut erased that before the document had IDs.
func (d *Doc) LearnWording(ids []IDSpan, content delta.Delta) {
	var span IDSpan
	for _, op := range content {
		isWorded := slices.ContainsFunc(op.Attributes, func(a delta.Attribute) bool { return attr{Key{Type: a.Type, Name: a.Name}, a.Value}.isWording() })
		for left := op.Len(); left > 0 && span.Len+len(ids) > 0; {
			if span.Len == 0 {
				span, ids = ids[0], ids[1:]
			}
			n := min(left, span.Len)
			for id := span.First; isWorded && id < span.First+ID(n); id++ {
				if t := d.idsInUse(); len(t.wording[id]) == 0 {
					t.noteWording(id, op.Attributes)
				}
			}
			span, left = span.From(n), left-n
		}
	}
}

func (t *idTable) noteWording(id ID, wording delta.Attributes) {
	if t.wording == nil {
		t.wording = map[ID]delta.Attributes{}
	}
	t.wording[id] = wording
}
