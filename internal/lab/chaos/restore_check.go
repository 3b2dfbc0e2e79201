//go:build linux

package chaos

import (
	"reflect"
	"strings"
)

// A disaster is what the check must know of a restore. The record then tells of two logs, the lost one and the
// restored one, and the replay needs the one history that they make together.
type disaster struct {
	restored  int64                  // Unix milliseconds; what laptops heard before this was of the lost log
	recovered map[string]recoveryEnd // by manuscript
}

// A recoveryEnd is a manuscript's state when every laptop was back and had saved all.
type recoveryEnd struct {
	cut     uint32 // the newest, which is the furthest laptop's
	edits   int    // logged since that cut, by the service's count
	readers int    // how many give a final reading
}

// place takes in that somebody heard of some edits in a window.
//
// Up to the furthest laptop's cut, the lost log is the history. Whatever else is saved before the recovery ends belongs
// in the window after that cut, however early the restored log first had it, since each adoption logs it again.
func (s *story) place(e event) {
	cut := s.disaster.recovered[s.doc].cut
	for _, id := range e.IDs {
		f := s.fate(id)
		switch {
		case e.Time != 0 && e.Time < s.disaster.restored:
			f.window, f.inLostLog = min(e.Window, cut), true
		case !f.inLostLog:
			f.window = max(f.window, e.Window, cut)
		}
		f.logged = true
	}
}

// takePushed takes in an edit that a browser has sent, perhaps not for the first time. It was on the browser's disk, so
// it must be in the log.
func (s *story) takePushed(e event) {
	f := s.fate(e.Edit.ID)
	if f.line != nil && !reflect.DeepEqual(f.line, e.Edit) {
		s.blame(&s.Doubled, s.doc, "two edits have the stamp %v", e.Edit.ID)
	}
	if !f.logged {
		f.window = s.disaster.recovered[s.doc].cut
	}
	f.line, f.acked, f.logged = e.Edit, true, true
	s.pushedText.WriteString(e.Edit.Text)
}

// checkRecovery checks what the readings cannot show: an edit that is logged twice may read as if it were there once.
func (s *story) checkRecovery(log []*fate) {
	end, edits := s.disaster.recovered[s.doc], 0
	for _, f := range log {
		if f.window == end.cut {
			edits++
		}
	}
	if edits < end.edits {
		s.blame(&s.Doubled, s.doc, "the service has %d edits in window %d, but only %d belong there", end.edits, end.cut, edits)
	} else if edits > end.edits {
		s.blame(&s.Lost, s.doc, "the service has only %d edits in window %d, but %d belong there", end.edits, end.cut, edits)
	}
	for _, word := range s.typedWords {
		if !strings.Contains(s.pushedText.String(), word) {
			s.blame(&s.Lost, s.doc, "a browser acknowledged %s, but never sent it", word)
		}
	}
}
