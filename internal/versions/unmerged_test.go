package versions

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/store"
)

func TestUnmergedTextIsKeptThoughTheNamedVersionsAreFull(t *testing.T) {
	ctx, log, lost := t.Context(), Of(new(store.Memory), "book"), delta.Delta{{Insert: "A saved chapter."}}
	err := log.Update(ctx, func(s *Set) error {
		for i := range maxNamed {
			must(s.Add(Version{Reason: Named, Name: fmt.Sprint(i), Time: noon}, delta.Delta{{Insert: fmt.Sprint("Draft ", i)}}))
		}
		return nil
	})
	state := manuscriptlog.Base{Ledger: manuscriptlog.NewLedger(), Text: func() (delta.Delta, error) { return lost, nil }}
	if err := errors.Join(err, log.KeepUnmerged(ctx, state, "ann", noon)); err != nil {
		t.Fatal(err)
	}
	set := must(log.Load(ctx))
	if _, isKept := set.Find(lost.Digest()); !isKept {
		t.Error("no version has the lost text")
	}
	if _, err := set.Add(Version{Reason: Named, Name: unmergedName, Time: noon}, delta.Delta{{Insert: "More."}}); !errors.Is(err, ErrFull) {
		t.Errorf("a writer has used the reserve: %v", err)
	}
}
