package player

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/lab/script"
	"github.com/stetsync/stet/protocol"
	"github.com/stetsync/stet/replay"
	"github.com/stetsync/stet/text"
)

var errMisread = errors.New("silently misread")

// coverage counts how often each rare thing happened, so that a test can fail if it never did.
type coverage map[string]int

const (
	readings        = "readings checked"
	droppedAtEnd    = "histories that ended with all dead text dropped"
	droppedUnderPin = "dead text dropped while a laptop was away"
	rootsKept       = "retention roots kept"
	lateEdits       = "edits logged two or more cuts late"
	cutWithUnsent   = "laptops compacting with edits unsent or in flight"
	crashLostEdits  = "crashes that lost unacknowledged edits"
	laptopsLeft     = "laptops that left"
	forgedRefused   = "forged edits refused"
	forgedInvalid   = "forged edits logged that did nothing"
	forgedValid     = "forged edits logged that were valid"
	salvages        = "salvages"
)

func (c coverage) note(what string, happened bool) {
	if happened {
		c[what]++
	}
}

// checkLogged checks that the log gets each laptop's edits unchanged, in order and once.
func (w *world) checkLogged(index uint64, l replay.Line) {
	w.log = append(w.log, loggedLine{index, l})
	d := w.devices[l.By]
	if d == nil || d.hostile || w.disaster {
		return
	}
	if d.logged >= len(d.wrote) || !reflect.DeepEqual(l, d.wrote[d.logged]) {
		w.fail(fmt.Errorf("the log has %+v as %s's edit %d, but it made %+v", l, d.name, d.logged, d.wrote))
	}
	d.logged++
	w.seen.note(lateEdits, l.ID[0]+2 <= uint64(w.service.Ledger().Newest().Cut))
}

// checkPatch follows a laptop's patches, and checks that no letter goes unless somebody deleted it.
func (w *world) checkPatch(d *device, patch delta.Delta) {
	before := d.patched
	d.patched = delta.Compose(before, patch)
	if w.forged || d.options.ReadOnly && w.disaster || !slices.ContainsFunc(patch, func(op delta.Op) bool { return op.Delete > 0 }) {
		return
	}
	after := d.patched.Text()
	for _, letter := range before.Text() {
		if w.deleted[letter] || strings.ContainsRune(after, letter) {
			continue
		}
		// A salvage may move a letter, by deleting it and typing it again, so then it need only be back after the step.
		if d.missing = append(d.missing, letter); !w.disaster {
			w.fail(fmt.Errorf("%s has dropped %q, which nobody deleted: %q became %q", d.name, letter, before.Text(), after))
		}
	}
}

// checkMoves checks that the letters which a laptop has stopped showing are back.
func (w *world) checkMoves() {
	for _, d := range w.devices {
		for _, letter := range d.missing {
			if !w.deleted[letter] && !strings.ContainsRune(d.patched.Text(), letter) {
				w.fail(fmt.Errorf("%s has dropped %q, which nobody deleted, and shows %s", d.name, letter, markUp(d.patched)))
			}
		}
		d.missing = nil
	}
}

// checkNotices allows a salvage only after a disaster, and an alarm never.
func (w *world) checkNotices() {
	for _, l := range w.order {
		for _, n := range l.notices {
			if n.Kind != protocol.Salvaged || !w.disaster {
				w.fail(fmt.Errorf("%s tells its user, for no good reason: %s", l.name, n.Reason))
			}
			w.seen.note(salvages, true)
			w.tell("%s salvages, because %s; it keeps a copy of %s", l.name, n.Reason, markUp(n.Copy))
		}
		l.notices = nil
	}
}

// replayAt returns the never-compacted replay of the log up to a position.
func (w *world) replayAt(at protocol.Position) *replay.Doc {
	log, ended := w.logs[at.Term]
	if !ended {
		log = w.log
	}
	doc := replay.New()
	for i := 0; i < len(log) && log[i].index <= at.Index; i++ {
		w.fail(doc.Add(&log[i].Line))
	}
	return doc
}

func (w *world) compare(who string, doc *text.Doc, spec *replay.Doc) error {
	w.seen.note(readings, true)
	got, want := doc.Delta(), spec.Read()
	if !slices.EqualFunc(got, want, func(a, b delta.Op) bool { return a.Insert == b.Insert && slices.Equal(a.Attributes, b.Attributes) }) {
		return fmt.Errorf("%w: %s reads %s, but the replay %s", errMisread, who, markUp(got), markUp(want))
	}
	return doc.Verify()
}

// checkLaptop compares a laptop with the replay of just the edits that it should have.
func (w *world) checkLaptop(d *device) error {
	spec := w.replayAt(d.Ledger().Position())
	var unlogged []replay.Line
	if w.disaster { // salvage rewrites the outbox, so only the laptop knows what is in it
		for _, e := range d.Unsent() {
			unlogged = append(unlogged, script.EditLine(w.name, d.name, &e))
		}
	} else {
		unlogged = d.wrote[d.loggedBy(d.Ledger().Index):]
		if saved := d.Status().Saved; saved > 0 && d.actions[saved] > d.logged {
			return fmt.Errorf("%s believes that %d edits are saved, but the log has %d", d.name, d.actions[saved], d.logged)
		}
	}
	for i := range unlogged {
		w.fail(spec.Add(&unlogged[i]))
	}
	if err := w.compare(d.name, d.Doc(), spec); err != nil {
		return err
	}
	if !d.patched.Equal(d.Doc().Delta()) {
		return fmt.Errorf("%s reads %s, but its patches add up to %s", d.name, markUp(d.Doc().Delta()), markUp(d.patched))
	}
	if w.say != nil {
		w.say("%s", markUp(d.patched))
	}
	return nil
}

// checkService compares what the service stores with the replay of the whole log.
func (w *world) checkService() (text.Stats, error) {
	state, err := w.state()
	if err != nil {
		return text.Stats{}, err
	}
	s, typed := state.Doc.Stats(), 0
	for _, l := range w.log {
		if d := w.devices[l.By]; d != nil && !d.hostile {
			typed += utf8.RuneCountInString(l.Text)
		}
	}
	held := state.Ledger.Held()
	away := len(held) > 0 && held[0]+2 <= state.Doc.Cut()
	w.seen.note(droppedUnderPin, away && typed > s.Live+s.Tombstones+s.Roots)
	w.seen.note(rootsKept, s.Roots > 0)
	w.tell("live %d, tombstones %d, roots %d, mark runs %d, pins %v", s.Live, s.Tombstones, s.Roots, s.MarkRuns, held)
	return s, w.compare("the service", state.Doc, w.replayAt(state.Ledger.Position()))
}

// settle ends all faults. Every edit must then reach every laptop, and all dead text must go.
func (w *world) settle() error {
	say := w.say
	defer func() { w.say = say }()
	var honest []*device
	for _, l := range w.order {
		d := w.devices[l.name]
		for _, zombie := range d.zombies {
			zombie.Close()
		}
		if d.hangUp(); d.hostile {
			w.service.Retire(d.ID())
		} else {
			honest = append(honest, d)
		}
	}
	for round := range 3 {
		for _, d := range honest {
			if d.save(); round == 2 && d.Status().Left {
				continue
			}
			if err := w.sync(d.laptop); err != nil {
				return err
			}
		}
		if w.checkNotices(); round > 0 {
			w.fail(w.service.Cut())
		}
	}

	w.say = nil
	stats, err := w.checkService()
	spec := w.replayAt(w.service.Ledger().Position())
	for _, d := range honest {
		err = errors.Join(err, w.checkLaptop(d))
		left := d.Status().Left
		w.seen.note(laptopsLeft, left)
		if !left && !d.patched.Equal(spec.Read()) {
			err = errors.Join(err, fmt.Errorf("%s ends with %s, but the log with %s", d.name, markUp(d.patched), markUp(spec.Read())))
		}
		if !w.disaster && d.logged != len(d.wrote) {
			err = errors.Join(err, fmt.Errorf("%s made %d edits, but the log has %d", d.name, len(d.wrote), d.logged))
		}
	}
	if invalid := spec.Invalid(); len(invalid) > 0 && !w.forged {
		err = errors.Join(err, fmt.Errorf("an honest edit is invalid: %w", invalid[0]))
	}
	w.seen[forgedInvalid] += len(spec.Invalid())
	w.seen[forgedValid] -= len(spec.Invalid())
	if dead := stats.Tombstones + stats.Roots; w.policy != text.Off && dead > 0 && !w.disaster {
		err = errors.Join(err, fmt.Errorf("%d dead characters outlive every pin; held: %v", dead, w.service.Ledger().Held()))
	} else {
		w.seen.note(droppedAtEnd, dead == 0 && len(w.deleted) > 0)
	}
	if say != nil {
		say("all read %s", markUp(spec.Read()))
	}
	return err
}

// markUp shows a reading on one line, as in: The [fox]{bold link=x} jumped.
func markUp(doc delta.Delta) string {
	var b strings.Builder
	for _, op := range doc {
		var marks []string
		for _, a := range op.Attributes {
			mark := strings.TrimSuffix(a.Type+":"+a.Name, ":")
			if a.Value != "true" {
				mark += "=" + strings.Trim(a.Value, `"`)
			}
			marks = append(marks, mark)
		}
		if marks == nil {
			b.WriteString(op.Insert)
		} else {
			fmt.Fprintf(&b, "[%s]{%s}", op.Insert, strings.Join(marks, " "))
		}
	}
	return fmt.Sprintf("%q", b.String())
}
