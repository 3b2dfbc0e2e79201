package load

import (
	"time"
	"unicode/utf8"

	"github.com/stetsync/stet/internal/lab/light"
	"github.com/stetsync/stet/internal/lab/script"
	"github.com/stetsync/stet/text"
)

// A seat makes the calls that the editor does, in web/internal/engine: it announces itself once, and selects before and after each
// edit. What of that is sent, replica.Announcer decides for both.

// noState is what the editor announces.
var noState = []byte("{}")

// beginPresence has every seat show itself, once the stage is set.
func (r *run) beginPresence() {
	if !r.Presence {
		return
	}
	r.shows.Store(true)
	parallel(r.ctx, 32, r.laptops, func(l *laptop) {
		for _, s := range l.seats {
			s.show()
		}
	})
	r.sleep(time.Second) // real laptops have come at different times
}

// show starts a seat's presence, if the run's has begun. After a restart of its laptop, it starts it again.
func (s *seat) show() {
	switch m := s.m; {
	case !s.run.shows.Load():
	case s.light != nil:
		s.light.Announce(noState)
	case m != nil:
		_ = m.Announce(noState) // it fails only once the laptop is closed
	}
}

// A selector is either kind of laptop.
type selector interface{ Select(anchor, head int) }

// clicks selects the place of a step, and reports whether it has: a key at the caret needs no click.
func (t *typist) clicks(c core, s script.Step, length int) bool {
	isKey := s.Op == script.Insert && s.At == t.cursor.Pos() || s.Op == script.Delete && s.Len == 1 && s.At+1 == t.cursor.Pos()
	if isKey && t.atCaret {
		return false
	}
	from := min(s.At, length)
	to := min(from+s.Len, length)
	if isKey {
		from = to
	}
	c.(selector).Select(from, to)
	t.atCaret = isKey
	return true
}

// selectAfter leaves the selection where a step would. A mark leaves it as it is.
func selectAfter(c core, s script.Step, edits []text.Edit) {
	if s.Op != script.Insert && s.Op != script.Delete {
		return
	}
	at := s.At + utf8.RuneCountInString(s.Text)
	if m, isLight := c.(*light.Manuscript); isLight {
		m.SelectAfter(edits, at)
	} else {
		c.(selector).Select(at, at)
	}
}
