package manuscriptlog

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/text"
)

// oldLink is put on "old" just before that is deleted.
var oldLink = delta.Attribute{Type: "link", Value: `"https://old"`}

// thinState returns a stored log, and a thin state that is two cuts further. Since the stored log's end, "SECRET" has come and gone.
func thinState(t testing.TB) (StoredLog, State) {
	s, log := NewState(), Segment{}
	add := func(e Entry) {
		if log.Add(&e); s.Apply(&e) != nil {
			t.Fatalf("%+v does not apply", e)
		}
	}
	edit := func(edits []text.Edit, _ error) { add(Entry{Kind: Edits, Replica: 1, Edits: edits}) }
	cut := func(shelving Shelving, archived bool) {
		add(Entry{Kind: Cut, Granted: []int{0}, Shelving: shelving})
		add(Entry{Kind: Seal, Number: s.Ledger.Index, Digest: s.Doc.Digest(), Archived: archived})
		add(Entry{Kind: Confirm, Replica: 1, Cut: s.Doc.Cut()})
	}
	ann := text.Author{Replica: 1}
	add(Entry{Kind: Term, Number: 2})
	add(Entry{Kind: Grant, ID: 1 << 40})
	edit(s.Doc.Insert(ann, 0, "old words"))
	cut(Shelving{}, false)
	add(Entry{Kind: Grant, ID: 2 << 40, Cut: 1})
	cut(Shelving{Stage: Trailing}, true)
	add(Entry{Kind: MarkPin, ID: archiveID, Number: BackupPointID(1), Cut: 2})
	storedLog := StoredLog{Segments: []Segment{log}}
	edit(s.Doc.Insert(ann, 4, "SECRETnëwer "))
	edit(s.Doc.Mark(ann, 5, 4, delta.Attribute{Type: "link", Value: `"https://SECRET"`}))
	edit(s.Doc.Mark(ann, 5, 4, delta.Attribute{Type: "comment", Name: "SECRET", Value: "true"}))
	edit(s.Doc.Mark(ann, 0, 3, oldLink))
	edit(s.Doc.Delete(ann, 0, 10))
	edit(s.Doc.SetDetails(ann, []text.Detail{{Value: "SECRET"}, {Value: "Emma"}}))
	for range 2 {
		cut(Shelving{Stage: Thin, HotFrom: 2, Unarchived: 500}, false)
	}
	return storedLog, s
}

func TestATrailHasNoDeletedWordsAndYetCompletesAState(t *testing.T) {
	t.Parallel()
	storedLog, thin := thinState(t)
	offer := thin.Snapshot()
	parts, _ := readSnapshot(offer)
	for _, segment := range parts.trail.earlier {
		if rows, err := segment.From(segment.After); err != nil || bytes.Contains(rows.Data, []byte("SECRET")) {
			t.Errorf("the trail has %q: %v", rows.Data, err)
		}
	}
	snapshot, err := storedLog.Complete(offer, thin.Doc)
	if err != nil {
		t.Fatal(err)
	}
	thawed, err := StoredLog{Base: thin.Ledger.Index, Snapshot: snapshot}.Thaw(ThawOrder{End: thin.Ledger.Index, Own: []uint32{1}}, Memory{})
	if err != nil {
		t.Fatal(err)
	}
	state, err := thawed[0].Follow(thawed[0].Last())
	if err != nil || state.Doc.Text() != "nëwer words" || !slices.Contains(state.Doc.Pins(), 1) || slices.Contains(thin.Doc.Pins(), 1) {
		t.Errorf("%v; pins %v became %v", err, thin.Doc.Pins(), thawed[0].Pins)
	}
	if title := state.Ledger.Details.Title(); title != "Emma" {
		t.Errorf("the title is %q", title)
	}
	err = state.Doc.Apply(text.Edit{Stamp: text.Stamp{Cut: 1, Era: 1, Replica: 2, Tick: 1}, At: text.Name{Number: 1}, Text: "!"})
	if got := state.Doc.Range(0, 1); err != nil || !got.Equal(delta.Delta{{Insert: "!", Attributes: delta.Attributes{oldLink}}}) {
		t.Errorf("typing under the cold pin, inside the deleted link, gives %v: %v", got, err)
	}
}

func TestAFalseOrShortTrailIsRefused(t *testing.T) {
	t.Parallel()
	for name, forge := range map[string]func(e *Entry){
		"without a cut":    func(e *Entry) { e.Kind = map[bool]Kind{true: Revive, false: e.Kind}[e.Kind == Cut] },
		"with a plain cut": func(e *Entry) { e.Shelving = Shelving{} },
		"without edits":    func(e *Entry) { e.Edits = nil },
		"with more work":   func(e *Entry) { e.Edits = slices.Repeat(e.Edits, 50) },
	} {
		storedLog, thin := thinState(t)
		log := thin.trail.log()
		*thin.trail = trail{rows: Segment{After: log.Base, Last: log.Base}}
		_ = log.Each(log.Base, log.Last(), func(e *Entry) error { forge(e); thin.trail.rows.Add(e); return nil })
		if _, err := storedLog.Complete(thin.Snapshot(), thin.Doc); !errors.Is(err, errFalseTrail) {
			t.Errorf("%s: %v", name, err)
		}
		thin.trail = nil
		if _, err := storedLog.Complete(thin.Snapshot(), thin.Doc); !errors.Is(err, ErrTrailTooShort) {
			t.Errorf("with no trail: %v", err)
		}
	}
}

func FuzzTrail(f *testing.F) {
	storedLog, thin := thinState(f)
	honest := thin.trail.log()
	rows := Segment{}
	_ = honest.Each(honest.Base, honest.Last(), func(e *Entry) error { rows.Add(e); return nil })
	f.Add(rows.Data)
	f.Fuzz(func(t *testing.T, data []byte) {
		forged := thin.Logged()
		forged.trail = &trail{rows: Segment{After: honest.Base, Last: honest.Last(), Data: data}}
		if snapshot, err := storedLog.Complete(forged.Snapshot(), forged.Doc); err == nil {
			if err := (StoredLog{Snapshot: snapshot}).VerifyShelf(); err != nil {
				t.Fatal(err)
			}
		}
	})
}
